package sequence

import (
	"maps"
	"time"

	"quillhouse.example/pemba/internal/model/change"
)

// leaseSweepInterval is how often the leases that have run out are forgotten.
const leaseSweepInterval = time.Second

// leases holds the last renewal for each proposal, which may itself be yet to arrive. Only this
// leader knows them. To forget one is safe, and costs at most another attempt.
type leases struct {
	renewed map[change.RequestID]change.Lease
	// sweptAt is the sequencer's led at the last sweep.
	sweptAt time.Duration
}

func (s *Sequencer) renew(id change.RequestID, later change.Lease) {
	if s.holds(later) && later.From >= s.leases.renewed[id].From {
		s.leases.renewed[id] = later
	}
}

func (s *Sequencer) holds(l change.Lease) bool {
	return s.now < l.Until && !s.mayHavePassed(l.From, l.Until)
}

// hasLapsed reports whether a proposal needs a lease, and has none that holds.
func (s *Sequencer) hasLapsed(p *change.Proposal) bool {
	return p.Lease != change.Lease{} && !s.holds(p.Lease) && !s.holds(s.leases.renewed[p.ID])
}

func (s *Sequencer) sweepLeases() {
	if s.led-s.leases.sweptAt >= leaseSweepInterval {
		s.leases.sweptAt = s.led
		maps.DeleteFunc(s.leases.renewed, func(_ change.RequestID, l change.Lease) bool { return !s.holds(l) })
	}
}
