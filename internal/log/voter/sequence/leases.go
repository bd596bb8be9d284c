package sequence

import (
	"maps"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

// leaseSweepInterval is how often the leases that have run out are forgotten.
const leaseSweepInterval = time.Second

// leases holds the last renewal for each proposal, which may itself be yet to arrive. Only this
// leader knows them. To forget a renewal is safe, and costs at most another attempt.
type leases struct {
	renewed map[change.RequestID]change.Lease
	// lapsed holds the snapshot of each proposal that this leader has rejected for its lease, until
	// that is too old. A renewal may still be on its way, and must revive no copy.
	lapsed map[change.RequestID]tuple.Revision
	// An earlier leader may have rejected any proposal whose snapshot is before ledFrom.
	ledFrom tuple.Revision
	// sweptAt is the sequencer's led at the last sweep.
	sweptAt time.Duration
}

func newLeases(ledFrom tuple.Revision) leases {
	return leases{renewed: map[change.RequestID]change.Lease{}, lapsed: map[change.RequestID]tuple.Revision{}, ledFrom: ledFrom}
}

func (s *Sequencer) renew(id change.RequestID, later change.Lease) {
	if s.holds(later) && later.From >= s.leases.renewed[id].From {
		s.leases.renewed[id] = later
	}
}

func (s *Sequencer) holds(l change.Lease) bool {
	return s.now < l.Until && !s.mayHavePassed(l.From, l.Until)
}

// hasLapsed reports whether a proposal needs a lease, and has none that holds or may once have had none.
func (s *Sequencer) hasLapsed(p *change.Proposal) bool {
	if p.Lease == (change.Lease{}) {
		return false
	}
	readAt, wasRejected := s.leases.lapsed[p.ID]
	return (wasRejected && p.ReadAt <= readAt) || p.ReadAt < s.leases.ledFrom || (!s.holds(p.Lease) && !s.holds(s.leases.renewed[p.ID]))
}

// noteLapsed makes a rejection hold for the proposal's later copies, under any leader.
func (s *Sequencer) noteLapsed(p *change.Proposal) {
	s.leases.lapsed[p.ID] = max(s.leases.lapsed[p.ID], p.ReadAt)
	if p.ReadAt == s.state.Revision {
		s.Tick() // The next leader must lead from after its snapshot.
	}
}

func (s *Sequencer) sweepLeases() {
	if s.led-s.leases.sweptAt >= leaseSweepInterval {
		s.leases.sweptAt = s.led
		maps.DeleteFunc(s.leases.renewed, func(_ change.RequestID, l change.Lease) bool { return !s.holds(l) })
		maps.DeleteFunc(s.leases.lapsed, func(_ change.RequestID, readAt tuple.Revision) bool { return readAt < s.state.Horizon })
	}
}
