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

// MemberState is a member's place in the group.
type MemberState struct {
	Member
	// Learner is set while a new member catches up. It does not vote.
	Learner bool
	// Replaces names the member that is to leave once this one votes.
	Replaces string
	// Replaced names that member once it has left.
	Replaced string `cbor:",omitempty"`
	// Demoted is set while a voter has lost its vote for being silent. See demotion.go.
	Demoted bool `cbor:",omitempty"`
}

// Voting reports whether the member has a vote.
func (s MemberState) Voting() bool { return !s.Learner && !s.Demoted }

// Membership is the group as of a Raft entry. It is immutable. Index is zero if it comes only from configuration.
type Membership struct {
	Index uint64
	// Term is the entry's. It is zero in the first membership, and in one that an earlier release has kept.
	Term uint64
	List []MemberState `cbor:"Seats"`
	// Cluster is set in one that was heard from another voter. One with no cluster's name may have heard any cluster's.
	Cluster Cluster `cbor:",omitzero"`
	// Epochs is set in such a one too. It is the token.Epochs of a voter that has applied the entry.
	Epochs []byte `cbor:",omitempty"`
}

// MembershipOf returns the membership that a config lists.
func MembershipOf(members []Member) (r Membership) {
	for _, m := range members {
		r.List = append(r.List, MemberState{Member: m})
	}
	slices.SortFunc(r.List, func(a, b MemberState) int { return cmp.Compare(a.Name, b.Name) })
	return r
}

// Find returns a member.
func (r Membership) Find(id uint64) (MemberState, bool) {
	if i := slices.IndexFunc(r.List, func(s MemberState) bool { return s.ID() == id }); i >= 0 {
		return r.List[i], true
	}
	return MemberState{}, false
}

// Has reports whether a voter is a member, with a vote or not.
func (r Membership) Has(id uint64) bool {
	_, isMember := r.Find(id)
	return isMember
}

// Votes reports whether a member has a vote.
func (r Membership) Votes(id uint64) bool {
	s, ok := r.Find(id)
	return ok && s.Voting()
}

// locates reports whether the membership has a member at the address that it gives itself.
func (r Membership) locates(m Member) bool {
	s, isMember := r.Find(m.ID())
	return isMember && s.Addr == m.Addr
}

// Voters counts the members that have a vote.
func (r Membership) Voters() (n int) {
	for _, s := range r.List {
		if s.Voting() {
			n++
		}
	}
	return n
}

// OnlyVoter reports whether a member has the only vote.
func (r Membership) OnlyVoter(id uint64) bool { return r.Voters() == 1 && r.Votes(id) }

// Quorum returns the size of a majority.
func (r Membership) Quorum() int { return r.Voters()/2 + 1 }

// Replacing reports whether a member's successor votes already.
func (r Membership) Replacing(id uint64) bool {
	return slices.ContainsFunc(r.List, func(s MemberState) bool { return !s.Learner && s.Replaces != "" && Member{Name: s.Replaces}.ID() == id })
}

func (r Membership) sameNames(other Membership) bool {
	return slices.EqualFunc(r.List, other.List, func(a, b MemberState) bool { return a.Name == b.Name })
}

// GrowsWith reports whether a member's vote would be an added one. That of a demoted voter is not, whoever takes it.
func (r Membership) GrowsWith(s MemberState) bool {
	return !s.Demoted && !r.Restored().Votes(Member{Name: s.Replaces}.ID())
}

// Deciding returns the membership by which a voter counts votes and acknowledgements, while its log holds a next one that it
// has not applied.
//
// Raft goes by the present voters until then. But two of three are not a majority of the two or four that come next, so a
// survey of those could miss what they have committed, or whom they have elected. A change from an odd number therefore
// counts at once. That is only stricter, since a majority of the next voters includes one of the present ones.
//
// Likewise a voter counts as gone once its successor votes, if they share a region and the number is odd. Otherwise half
// of the regions would be a majority.
func (r Membership) Deciding(next Membership, self uint64) Membership {
	// A voter that holds a change beyond the next is catching up, and applies the earlier ones before it can stand.
	if next.Index <= r.Index || !r.oneVoteFrom(next) {
		next = r.withOneVoteARegion()
	}
	return r.countingBy(next, self)
}

func (r Membership) countingBy(next Membership, self uint64) Membership {
	switch {
	case r.Voters()%2 == 0 || next.Voters() == r.Voters() || !r.Votes(self):
		return r
	case !next.Votes(self):
		// Raft lets nobody lead without a vote. One more voter, which never answers, cancels this one's vote instead.
		r.List = append(slices.Clip(r.List), MemberState{Member: Member{Name: "\x00"}})
		return r
	}
	r.List = slices.Clone(r.List)
	for i, s := range r.List {
		r.List[i].Learner, r.List[i].Demoted = !next.Votes(s.ID()), false
	}
	return r
}

// oneVoteFrom reports whether two memberships have the same voters but for one, which only one of them has.
func (r Membership) oneVoteFrom(other Membership) bool {
	shared := 0
	for _, s := range r.List {
		if s.Voting() && other.Votes(s.ID()) {
			shared++
		}
	}
	return r.Voters()+other.Voters() == 2*shared+1
}

// withOneVoteARegion leaves out a member whose successor votes in the same region.
func (r Membership) withOneVoteARegion() Membership {
	if leaver, successor, found := r.Swap(); found && leaver.Region == successor.Region {
		return r.Without(leaver.Name)
	}
	return r
}

// Swap returns the member whose successor votes already, if there is one, and that successor.
func (r Membership) Swap() (leaver, successor MemberState, found bool) {
	for _, s := range r.List {
		if s.Learner || s.Replaces == "" {
			continue
		}
		if leaver, found := r.Find(Member{Name: s.Replaces}.ID()); found {
			return leaver, s, true
		}
	}
	return MemberState{}, MemberState{}, false
}

// Bystanders returns the voters besides the two of a swap, if the number was odd before it. They may then decide alone, so
// that the loss of the region which has both stops nothing.
//
// A majority of them is one of the old voters and one of the new, and it meets every majority of all. So each voter may
// count in either way at any time, provided that a survey allows for both, and that no other voter leaves meanwhile.
func (r Membership) Bystanders() (_ Membership, found bool) {
	leaver, successor, swapping := r.Swap()
	if !swapping || !leaver.Voting() || !successor.Voting() || r.Voters()%2 == 1 || r.Voters() == 2 {
		return Membership{}, false
	}
	r.List = slices.Clone(r.List)
	for i, s := range r.List {
		// Their region counts once among those whose disks may be old, as a demoted voter does.
		r.List[i].Learner, r.List[i].Demoted = s.Learner || s == leaver, s.Demoted || s == successor
	}
	return r, true
}

// MayLeave reports whether a member's removal would leave a swap as it is, or else end it.
func (r Membership) MayLeave(name string) bool {
	leaver, successor, swapping := r.Swap()
	return !swapping || name == leaver.Name || name == successor.Name || !r.Votes(Member{Name: name}.ID())
}

// Without returns the membership that a member has left.
func (r Membership) Without(name string) Membership {
	r.List = slices.DeleteFunc(slices.Clone(r.List), func(s MemberState) bool { return s.Name == name })
	for i := range r.List {
		if r.List[i].Replaces == name {
			r.List[i].Replaces, r.List[i].Replaced = "", name
		}
	}
	return r
}

// PausesWritesFor reports whether a leader must append nothing behind a change until it has applied it. A member that
// gains a vote could otherwise hold a write that its vote commits, and be unable to tell a survey that it has one.
func (r Membership) PausesWritesFor(next Membership) bool {
	return next.Index > r.Index && next.Voters() > r.Voters()
}
