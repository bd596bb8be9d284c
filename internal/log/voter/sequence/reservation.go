package sequence

import (
	"time"

	"quillhouse.example/pemba/internal/model/change"
)

// A reservation ends by itself after this long, or rather than hold back more than this much.
const (
	reservationLife = 2 * time.Second
	maxHeldBytes    = 16 << 20
)

// reservation holds back the writes that would falsify the claims of an import that is about to be proposed.
//
// Nothing is safe because of it: the import's claims are resolved like any others, so a reservation may end at
// any time. Writes wait and are not rejected, because a rejection must hold for every later copy of a proposal.
type reservation struct {
	claims    []claim
	age       time.Duration
	held      []*Prepared
	heldBytes int
}

func (r *reservation) covers(p *Prepared) bool {
	for i := range r.claims {
		for j := range p.touches {
			if r.claims[i].falsifiedBy(&p.touches[j]) {
				return true
			}
		}
	}
	return false
}

// admit adds the record of a proposal that conflicts with nothing, unless it must wait.
func (s *Sequencer) admit(p *Prepared) {
	if r := &s.reserved; r.covers(p) {
		if r.held, r.heldBytes = append(r.held, p), r.heldBytes+p.SizeBytes; r.heldBytes > maxHeldBytes {
			s.reserve(nil)
		}
		return
	}
	if p.Kind == change.Tick {
		s.reserve(p.claims) // First, so that the writes which this releases come before the record.
	}
	if s.add(p); p.Kind == change.Import {
		if end, restoring := s.state.EndOfRestore(); restoring {
			s.add(Prepare(&change.Proposal{Body: end}))
		}
		s.reserve(nil)
	}
}

// reserve replaces the reservation, and resolves the writes that the last one held back.
func (s *Sequencer) reserve(claims []claim) {
	held := s.reserved.held
	s.reserved = reservation{}
	for _, p := range held {
		s.Propose(p)
	}
	s.reserved = reservation{claims: claims}
}
