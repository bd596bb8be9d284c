package sequence

import (
	"math"
	"time"

	"quillhouse.example/pemba/internal/model/change"
)

// A new schema rejects every write that is on its way, and most of those have no ticket. They share one reservation, for
// which the next schema waits whatever its rank. So schemas cost a write one more attempt, and no more.

const (
	// retriesTicket is that reservation's. A request's own is odd.
	retriesTicket = math.MaxUint64 - 1
	// retriesLife is enough for two attempts under the slowest leader that keeps the lead.
	retriesLife = 2500 * time.Millisecond
)

// awaitRetry is shown each proposal that conflicts.
func (s *Sequencer) awaitRetry(p *Prepared) {
	if p.Kind != change.Write || p.IsInquiry() || p.ReadAt >= s.schemaChanged {
		return
	}
	r := s.reserved.find(retriesTicket)
	if r == nil {
		r = &reservation{ticket: retriesTicket, rank: s.reserved.next, left: retriesLife}
		s.reserved.all = append(s.reserved.all, r)
	}
	r.awaited++
}

// noteRetry is shown each proposal that has been admitted. It cannot tell whose retry that is, so the reservation may end early.
func (s *Sequencer) noteRetry(p *Prepared) {
	if p.Kind != change.Write || p.Ticket == importTicket {
		return
	}
	if r := s.reserved.find(retriesTicket); r != nil {
		if r.awaited--; r.awaited == 0 {
			s.release(retriesTicket)
		}
	}
}
