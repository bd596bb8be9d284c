package life

import (
	"cmp"
	"hash/fnv"
	"slices"
)

// Member names a voter and says where it is.
type Member struct {
	Name, Region, Addr string
}

// PhantomID is a Raft id that no member has.
const PhantomID = 1

// ID returns the member's Raft id, clear of those that Raft reserves.
func (m Member) ID() uint64 {
	h := fnv.New64a()
	h.Write([]byte(m.Name))
	return h.Sum64()>>2 + PhantomID + 1
}

// Seat is a member's place in the group.
type Seat struct {
	Member
	// Learner is set while a new member catches up. It does not vote.
	Learner bool
	// Replaces names the member that is to leave once this one votes.
	Replaces string
	// Demoted is set while a voter has lost its vote for being silent. See demotion.go.
	Demoted bool `cbor:",omitempty"`
}

// Voting reports whether the member has a vote.
func (s Seat) Voting() bool { return !s.Learner && !s.Demoted }

// Roster is the group as of a Raft entry. It is immutable. Index is zero if it comes only from configuration.
type Roster struct {
	Index uint64
	// Term is the entry's. It is zero in the first roster, and in one that an earlier release has kept.
	Term  uint64
	Seats []Seat
	// Cluster is set in one that was heard from another voter. One with no cluster's name may have heard any cluster's.
	Cluster Cluster `cbor:",omitzero"`
	// Epochs is set in such a one too. It is the token.Epochs of a voter that has applied the entry.
	Epochs []byte `cbor:",omitempty"`
}

// RosterOf returns the roster that a config lists.
func RosterOf(members []Member) (r Roster) {
	for _, m := range members {
		r.Seats = append(r.Seats, Seat{Member: m})
	}
	slices.SortFunc(r.Seats, func(a, b Seat) int { return cmp.Compare(a.Name, b.Name) })
	return r
}

// Seat finds a member.
func (r Roster) Seat(id uint64) (Seat, bool) {
	if i := slices.IndexFunc(r.Seats, func(s Seat) bool { return s.ID() == id }); i >= 0 {
		return r.Seats[i], true
	}
	return Seat{}, false
}

// Has reports whether a voter is a member, with a vote or not.
func (r Roster) Has(id uint64) bool {
	_, seated := r.Seat(id)
	return seated
}

// Votes reports whether a member has a vote.
func (r Roster) Votes(id uint64) bool {
	s, ok := r.Seat(id)
	return ok && s.Voting()
}

// locates reports whether the roster has a member at the address that it gives itself.
func (r Roster) locates(m Member) bool {
	s, seated := r.Seat(m.ID())
	return seated && s.Addr == m.Addr
}

// Voters counts the members that have a vote.
func (r Roster) Voters() (n int) {
	for _, s := range r.Seats {
		if s.Voting() {
			n++
		}
	}
	return n
}

// OnlyVoter reports whether a member has the only vote.
func (r Roster) OnlyVoter(id uint64) bool { return r.Voters() == 1 && r.Votes(id) }

// Quorum returns the size of a majority.
func (r Roster) Quorum() int { return r.Voters()/2 + 1 }

// Replacing reports whether a member's successor votes already.
func (r Roster) Replacing(id uint64) bool {
	return slices.ContainsFunc(r.Seats, func(s Seat) bool { return !s.Learner && s.Replaces != "" && Member{Name: s.Replaces}.ID() == id })
}

func (r Roster) sameNames(other Roster) bool {
	return slices.EqualFunc(r.Seats, other.Seats, func(a, b Seat) bool { return a.Name == b.Name })
}

// GrowsWith reports whether a member's vote would be an added one. That of a demoted voter is not, whoever takes it.
func (r Roster) GrowsWith(s Seat) bool {
	return !s.Demoted && !r.Restored().Votes(Member{Name: s.Replaces}.ID())
}

// Deciding returns the roster by which a voter counts votes and acknowledgements, while its log holds a next one that it
// has not applied.
//
// Raft goes by the present voters until then. But two of three are not a majority of the two or four that come next, so a
// survey of those could miss what they have committed, or whom they have elected. A change from an odd number therefore
// counts at once. That is only stricter, since a majority of the next voters includes one of the present ones.
func (r Roster) Deciding(next Roster, self uint64) Roster {
	switch {
	case next.Index <= r.Index || r.Voters()%2 == 0 || next.Voters() == r.Voters() || !r.Votes(self):
		return r
	case !next.Votes(self):
		// Raft lets nobody lead without a vote. One more voter, which never answers, cancels this one's vote instead.
		r.Seats = append(slices.Clip(r.Seats), Seat{Member: Member{Name: "\x00"}})
		return r
	}
	r.Seats = slices.Clone(r.Seats)
	for i, s := range r.Seats {
		r.Seats[i].Learner, r.Seats[i].Demoted = !next.Votes(s.ID()), false
	}
	return r
}

// PausesWritesFor reports whether a leader must append nothing behind a change until it has applied it. A member that
// gains a vote could otherwise hold a write that its vote commits, and be unable to tell a survey that it has one.
func (r Roster) PausesWritesFor(next Roster) bool {
	return next.Index > r.Index && next.Voters() > r.Voters()
}
