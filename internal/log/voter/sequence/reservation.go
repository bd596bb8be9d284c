package sequence

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/change"
)

const (
	// A reservation ends by itself after reservationLife, and a second more for each lifeBytes of the proposal
	// that must be made again. That doubles each time that it proves too short, up to maxLife, which is enough for a node
	// that lags by its whole lease. It also ends rather than hold back more than maxHeldBytes.
	reservationLife = 2 * time.Second
	lifeBytes       = 2 << 20
	maxLife         = 10 * time.Second
	maxHeldBytes    = 16 << 20
	// lapsedLife is how long the rank and the life of one that has ended by itself are kept for its ticket.
	lapsedLife = time.Minute
	// maxReservedClaims bounds the comparisons that each update costs. A proposal that finds no room tries its luck.
	maxReservedClaims = 2048
	// importTicket is shared by all imports, to hold back writes.
	importTicket = 0
)

// reservation holds back the writes, imports and schemas that would spoil a proposal that is about to be made: an
// import, or the next attempt of one that has been rejected. Between regions an attempt takes so long that one
// which reads anything that is written ten times a second would otherwise never commit.
//
// Nothing is safe because of it: those claims are resolved like any others, so a reservation may end at
// any time. Writes wait and are not rejected, because a rejection must hold for every later copy of a proposal.
//
// A proposal waits only for reservations that are older than its own, or than itself if it has none. So no two
// wait for each other, the oldest commits, and none waits for longer than one reservation lasts.
type reservation struct {
	ticket uint64
	rank   rank
	// exact holds the effects that falsify the claims about single keys, by fingerprint, and wide the other claims.
	exact map[uint64]effect
	wide  []claim
	reads guardedReads
	// importing is set for an import's own ticket. That has no claims, since it may last longer than writes should wait.
	importing  bool
	life, left time.Duration
	held       []waiting
	heldBytes  int
}

// rank orders reservations by age.
type rank uint64

// waiting is a proposal that yields to the reservations below its rank.
type waiting struct {
	*Prepared
	rank rank
	// borrowed is set while its memory is still that of the caller of Propose.
	borrowed bool
}

// kept returns the proposal in memory that its caller will not reuse.
func (w waiting) kept() waiting {
	if w.borrowed {
		own := *w.Prepared
		own.Proposal, own.touches = w.Clone(), slices.Clone(w.touches)
		w.Prepared, w.borrowed = &own, false
	}
	return w
}

func (r *reservation) claim(claims []claim) {
	r.exact, r.wide = map[uint64]effect{}, nil
	for _, c := range claims {
		if c.exact {
			r.exact[c.fingerprint] |= c.effects
		} else {
			r.wide = append(r.wide, c)
		}
	}
}

func (r *reservation) covers(p *Prepared) bool {
	if p.Kind == change.Import { // Its rows are not known here.
		holdsRows := r.ticket != importTicket && len(r.exact)+len(r.wide) > 0
		return r.importing || holdsRows
	}
	if r.reads.overruledBy(p) {
		return true
	}
	for i := range p.touches {
		t := &p.touches[i]
		if r.exact[t.fingerprint]&t.effect != 0 {
			return true
		}
		for j := range r.wide {
			if r.wide[j].falsifiedBy(t) {
				return true
			}
		}
	}
	return false
}

// reservations is in order of rank.
type reservations struct {
	all  []*reservation
	next rank
	// lapsed holds those that have ended by themselves, by ticket. They have no claims.
	lapsed map[uint64]*reservation
}

func (rs *reservations) find(ticket uint64) *reservation {
	if i := slices.IndexFunc(rs.all, func(r *reservation) bool { return r.ticket == ticket }); i >= 0 {
		return rs.all[i]
	}
	return nil
}

func (rs *reservations) rankOf(p *Prepared) rank {
	oldest := rs.next
	if own := cmp.Or(rs.find(p.Ticket), rs.lapsed[p.Ticket]); own != nil && p.Ticket != importTicket {
		oldest = own.rank
	}
	if shared := rs.find(importTicket); shared != nil && p.Kind == change.Import {
		oldest = min(oldest, shared.rank)
	}
	return oldest
}

// open adds a reservation for a proposal's ticket, which has none.
func (rs *reservations) open(p *Prepared) *reservation {
	r := &reservation{ticket: p.Ticket, rank: rs.next, life: reservationLife + time.Duration(p.SizeBytes/lifeBytes)*time.Second}
	rs.next++
	if last := rs.lapsed[p.Ticket]; last != nil {
		r.rank, r.life = last.rank, max(r.life, 2*last.life)
		delete(rs.lapsed, p.Ticket)
	}
	r.life = min(r.life, maxLife)
	r.left = r.life
	place, _ := slices.BinarySearchFunc(rs.all, r.rank, func(other *reservation, own rank) int { return cmp.Compare(other.rank, own) })
	rs.all = slices.Insert(rs.all, place, r)
	return r
}

// admit adds the record of a proposal that conflicts with nothing, unless it must wait.
func (s *Sequencer) admit(p waiting) {
	blocks := func(r *reservation) bool { return r.covers(p.Prepared) || s.changesSchema(&p.Body) }
	for _, r := range s.reserved.all {
		if r.rank < p.rank && blocks(r) {
			r.held, r.heldBytes = append(r.held, p.kept()), r.heldBytes+p.SizeBytes
			if r.heldBytes > maxHeldBytes {
				s.release(r.ticket)
			}
			return
		}
	}
	if p.Kind == change.Tick {
		s.release(importTicket) // First, so that the writes which this releases come before the record.
		s.reserve(p.Prepared)
	}
	s.add(p.Prepared)
	if end, restoring := s.state.EndOfRestore(); restoring && p.Kind == change.Import {
		s.add(Prepare(&change.Proposal{Body: end}))
	}
	if p.Kind == change.Import {
		s.release(importTicket)
	}
	if p.Ticket != importTicket {
		s.release(p.Ticket)
	}
}

// reserve gives a proposal's claims to its ticket. If that has a reservation already, it keeps its rank and its end.
func (s *Sequencer) reserve(p *Prepared) {
	if len(p.claims) == 0 && p.Kind == change.Tick {
		s.release(p.Ticket)
		return
	}
	r := s.reserved.find(p.Ticket)
	if r == nil {
		r = s.reserved.open(p)
	}
	r.importing = p.Kind == change.Import
	if !r.importing {
		r.claim(p.claims)
		r.reads = guardReads(p)
	}
	claims := 0
	for _, r := range s.reserved.all {
		claims += 1 + len(r.wide)
	}
	if claims > maxReservedClaims && p.Ticket != importTicket {
		s.release(p.Ticket)
	}
}

// release ends a ticket's reservation, if it has one, and resolves the writes that it held back.
func (s *Sequencer) release(ticket uint64) {
	delete(s.reserved.lapsed, ticket)
	if r := s.reserved.find(ticket); r != nil {
		s.reserved.all = slices.DeleteFunc(s.reserved.all, func(other *reservation) bool { return other == r })
		for _, p := range r.held {
			s.resolve(p)
		}
	}
}

// age ends the reservations whose time is up.
func (s *Sequencer) age(elapsed time.Duration) {
	maps.DeleteFunc(s.reserved.lapsed, func(_ uint64, r *reservation) bool {
		r.left -= elapsed
		return r.left <= 0
	})
	var ended []*reservation
	for _, r := range s.reserved.all {
		if r.left -= elapsed; r.left <= 0 {
			ended = append(ended, r)
		}
	}
	for _, r := range ended {
		s.release(r.ticket)
		if r.ticket != importTicket && len(s.reserved.lapsed) < maxReservedClaims {
			s.reserved.lapsed[r.ticket] = &reservation{ticket: r.ticket, rank: r.rank, life: r.life, left: lapsedLife}
		}
	}
}
