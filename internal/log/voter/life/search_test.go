//go:build !race

package life

import (
	"flag"
	"strings"
	"testing"
)

var deep = flag.Bool("deep", false, "also run the searches that take minutes")

// search is every order of moves that a budget allows, from a healthy log and after some first moves.
type search struct {
	name             string
	voters, learners int
	first            string
	gossip           gossip
	coarse           bool
	budget
}

func (s search) run(t *testing.T, without flaw) (counterexample string) {
	t.Helper()
	w := newWorld(s.voters, s.learners)
	for line := range strings.SplitSeq(s.first, ",") {
		if line != "" && !w.play(parseMove(line)) {
			t.Fatalf("the move %q is not possible", line)
		}
	}
	w.left, w.flaw, w.gossip, w.coarse = s.budget, without, s.gossip, s.coarse
	states, counterexample := explore(w)
	t.Logf("%d states\n%s", states, counterexample)
	return counterexample
}

// demotedOfFive are the moves that demote e.
const demotedOfFive = "a tends bc 4, a sends b 3, a sends c 3, a sends b 3, a sends c 3"

var quickSearches = []search{
	{name: "three, disks", voters: 3, gossip: sparse, budget: budget{Writes: 1, Elections: 1, Restarts: 1, Losses: 1, Forgetful: 1}},
	{name: "three, copies", voters: 3, gossip: free, budget: budget{Writes: 1, Elections: 1, Twins: 1, Forgetful: 1}},
	{name: "three, a removal", voters: 3, budget: budget{Elections: 1, Changes: 1, Losses: 1, Forgetful: 1}},
	{name: "two and a learner", voters: 2, learners: 1, budget: budget{Writes: 1, Elections: 1, Changes: 1, Losses: 1, Forgetful: 1}},
	{name: "three, a demotion", voters: 3, budget: budget{Elections: 1, Demotions: 2, Losses: 1, Forgetful: 1}},
}

var deepSearches = []search{
	{name: "three, disks and gossip", voters: 3, gossip: free, budget: budget{Writes: 1, Elections: 1, Restarts: 1, Losses: 1, LostAcks: 1, Forgetful: 1}},
	{name: "three, two elections", voters: 3, budget: budget{Writes: 1, Elections: 2, Restarts: 1, Losses: 1, Forgetful: 1}},
	{name: "three, two losses", voters: 3, budget: budget{Writes: 1, Elections: 1, Restarts: 1, Losses: 2, Forgetful: 1}},
	{name: "three, copies and disks", voters: 3, budget: budget{Writes: 1, Elections: 1, Losses: 1, Twins: 1, Forgetful: 1}},
	{name: "three, copies and restarts", voters: 3, budget: budget{Writes: 1, Elections: 1, Restarts: 1, Twins: 1, Forgetful: 1}},
	{name: "three, overrides", voters: 3, budget: budget{Writes: 1, Elections: 1, Restarts: 2, Losses: 1, Overrides: 2, Forgetful: 1}},
	{name: "three, a swap", voters: 3, learners: 1, gossip: instant, coarse: true, budget: budget{Writes: 1, Elections: 1, Changes: 2, Losses: 1, Forgetful: 1}},
	{name: "three, a removal and two elections", voters: 3, budget: budget{Writes: 1, Elections: 2, Changes: 1, Losses: 1, Forgetful: 1}},
	{name: "three, demotions", voters: 3, gossip: instant, coarse: true, budget: budget{Writes: 1, Elections: 1, Demotions: 3, Restarts: 1, Losses: 1, Forgetful: 1}},
	{name: "three, demotions and two elections", voters: 3, budget: budget{Elections: 2, Demotions: 2, Losses: 1, Forgetful: 1}},
	{name: "five, disks", voters: 5, gossip: instant, budget: budget{Writes: 1, Elections: 1, Losses: 2, Forgetful: 2}},
	{name: "five, copies", voters: 5, budget: budget{Writes: 1, Elections: 1, Twins: 1, Forgetful: 2}},
	{name: "five, a removal", voters: 5, gossip: instant, coarse: true, budget: budget{Elections: 1, Changes: 1, Losses: 1, Forgetful: 1}},
	{name: "five, a demotion", voters: 5, gossip: instant, coarse: true, budget: budget{Elections: 1, Demotions: 1, Losses: 2, Forgetful: 2}},
	{name: "five, one demoted", voters: 5, gossip: instant, coarse: true, first: demotedOfFive, budget: budget{Writes: 1, Elections: 1, Losses: 2, Forgetful: 2}},
	{name: "five, a promotion", voters: 5, gossip: instant, coarse: true, first: demotedOfFive, budget: budget{Elections: 1, Demotions: 1, Losses: 2, Forgetful: 2}},
}

func TestNoCommittedEntryIsLost(t *testing.T) {
	searches := quickSearches
	if *deep {
		searches = deepSearches
	}
	for _, s := range searches {
		t.Run(s.name, func(t *testing.T) {
			if s.run(t, nil) != "" {
				t.Error("those moves break a promise")
			}
		})
	}
}

// Each case is named after its entry in journal/bugs.
func TestTheSearchFindsEachLossWithoutItsFix(t *testing.T) {
	for _, c := range []struct {
		search
		without flaw
	}{
		{search{name: "half-refilled-voter", voters: 3, budget: budget{Writes: 1, Elections: 1, Restarts: 1, Losses: 1, Overrides: 1, Forgetful: 1}}, withoutLossyNote},
		{search{name: "replaced-voter-split-brain", voters: 3, budget: budget{Writes: 1, Elections: 1, Twins: 1, Forgetful: 1}}, withoutOrderedClaims},
		{search{name: "unheard-removal-loses-writes", voters: 4, first: "a removes d, a sends b 3, a sends c 3", budget: budget{Writes: 1, Elections: 1, Losses: 1, Forgetful: 1}}, withoutUnapplied},
	} {
		t.Run(c.name, func(t *testing.T) {
			if c.run(t, c.without) == "" {
				t.Error("the search found no loss")
			}
			if *deep && c.run(t, nil) != "" {
				t.Error("the loss is there with the fix too")
			}
		})
	}
}

func withoutLossyNote(_ *View, e Event) Event {
	if started, ok := e.(Started); ok {
		started.Note.Lossy = false
		return started
	}
	return e
}

// withoutOrderedClaims gives every greeting the same claim, and has nobody pass claims on.
func withoutOrderedClaims(_ *View, e Event) Event {
	switch e := e.(type) {
	case Hello:
		e.Disk, e.Generation, e.Incarnation = 100, 100, 1
		return e
	case Received:
		e.Identity = nil
		return e
	}
	return e
}

func withoutUnapplied(v *View, e Event) Event {
	v.Unapplied = nil
	if answered, ok := e.(Answered); ok {
		answered.Testimony.Unapplied = nil
		return answered
	}
	return e
}
