package life

import (
	"fmt"
	"slices"
)

// WithLearner returns the membership that a new member has joined as a learner, or says why it must not join. If
// replaces is set, the member with that name leaves once the learner votes.
//
// The leader asks this of the membership that the change will follow in the log, so changes that race are judged one
// after the other. Whichever learner then catches up first, the log ends with the same members.
func (r Membership) WithLearner(m Member, replaces string) (Membership, error) {
	if replaces != "" && !r.Has(Member{Name: replaces}.ID()) {
		return r, fmt.Errorf("there is no voter named %s to replace", replaces)
	}
	for _, s := range r.List {
		if s.Replaces != "" && (replaces == s.Replaces || replaces == s.Name) {
			return r, fmt.Errorf("voter %s is already taking the place of %s: wait for that, or call it off with `pemba voter remove %[1]s`",
				s.Name, s.Replaces)
		}
	}
	for _, s := range r.List {
		if s.Region == m.Region && s.Name != replaces {
			return r, fmt.Errorf("region %s has voter %s already, and a majority of voters must be a majority of regions; replace it instead",
				m.Region, s.Name)
		}
	}
	r.List = append(slices.Clone(r.List), MemberState{Member: m, Learner: true, Replaces: replaces})
	return r, nil
}

// WithVoter returns the membership in which a learner has got its vote. A log that an earlier release led may have
// other learners that were to replace the same member. They leave, since each would add a vote.
func (r Membership) WithVoter(learner MemberState) Membership {
	r.List = slices.DeleteFunc(slices.Clone(r.List), func(s MemberState) bool {
		return s.Learner && s != learner && s.Replaces != "" && s.Replaces == learner.Replaces
	})
	r.List[slices.Index(r.List, learner)].Learner = false
	return r
}
