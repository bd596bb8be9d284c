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
}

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
	return ok && !s.Learner
}

// locates reports whether the roster has a member at the address that it gives itself.
func (r Roster) locates(m Member) bool {
	s, seated := r.Seat(m.ID())
	return seated && s.Addr == m.Addr
}

// Voters counts the members that have a vote.
func (r Roster) Voters() (n int) {
	for _, s := range r.Seats {
		if !s.Learner {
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

// GrowsWith reports whether a learner's vote would be an added one, and not that of a voter which it replaces.
func (r Roster) GrowsWith(learner Seat) bool {
	return learner.Replaces == "" || !r.Votes(Member{Name: learner.Replaces}.ID())
}
