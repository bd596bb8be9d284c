//go:build !race

package life

import (
	"flag"
	"slices"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/model/token"
)

var deep = flag.Bool("deep", false, "also run the searches that take minutes")

// search is every order of moves that a budget allows, from a healthy log and after some first moves.
type search struct {
	name                                                    string
	voters, learners                                        int
	first                                                   string
	gossip                                                  gossip
	coarse, epochs, onlyEmpty, replays, oneAddress, reboots bool
	currentConfigs, staleWatermarks                         bool
	// deciding, if set, takes the place of Membership.Deciding.
	deciding func(applied, last Membership, self uint64) Membership
	budget
}

func (s search) run(t *testing.T, without flaw) (counterexample string) {
	t.Helper()
	w := newWorld(s.voters, s.learners)
	w.epochs, w.onlyEmpty, w.oneAddress, w.reboots = s.epochs, s.onlyEmpty, s.oneAddress, s.reboots
	w.currentConfigs, w.staleWatermarks = s.currentConfigs, s.staleWatermarks
	w.replacedIsOld = s.reboots || s.Resumes+s.Lapses > 0
	for line := range strings.SplitSeq(s.first, ",") {
		if line == goesOn {
			w.goOnUndeclared()
		} else if line != "" && !w.play(parseMove(line)) {
			t.Fatalf("the move %q is not possible", line)
		}
	}
	w.left, w.flaw, w.gossip, w.coarse = s.budget, without, s.gossip, s.coarse
	if w.replays = s.replays; s.deciding != nil {
		w.deciding = s.deciding
	}
	states, cut, counterexample := explore(w)
	t.Logf("%d states, %d cut\n%s", states, cut, counterexample)
	return counterexample
}

// demotedOfFive are the moves that demote e.
const demotedOfFive = "a tends bc 4, a sends b 3, a sends c 3, a sends b 3, a sends c 3"

// secondTerm are the moves by which a and b commit a batch in a term that c knows nothing of.
const secondTerm = "a wins b, a sends b 3, a opens b, a sends b 4"

// rolledBack are the moves by which c is given a new disk, all are put back, b begins an epoch, and that is declared.
const rolledBack = "c forgets, c hears ab, a writes, a writes, a sends b 4, a sends b 4, a sends c 4, a hears bc, b hears ac, a reverts," +
	"a hears bc, b hears ac, c hears ab, b wins a, b sends a 3, b opens ac, b sends a 4, b sends a 4, b sends c 4, b declares"

// undeclared are the moves by which all are put back, b begins an epoch, and then commits a batch that a lacks.
const undeclared = "a writes, a writes, a sends b 4, a sends b 4, a sends c 4, a reverts, a hears bc, b hears ac, c hears ab," +
	"b wins a, b sends a 3, b opens ac, b sends a 4, b sends a 4, b writes, b sends c 5," + goesOn

// goesOn is no move. It has entries count again, though no rollback has been declared.
const goesOn = "the log goes on"

// fiveGoOn are the moves by which c is given a new disk, and a, b and c apply two batches. Voters d and e apply neither.
const fiveGoOn = "c forgets, c hears abde, a writes, a writes, a sends b 4, a sends d 4, a sends b 4, a sends c 4,"

// fiveRolledBack are the moves by which all five are then put back, and that is declared.
const fiveRolledBack = "a hears bcde, b hears acde, a reverts," +
	"a hears bcde, b hears acde, c hears abde, d hears abce, e hears abcd, b wins ac, b sends a 3, b sends c 3, b opens acde," +
	"b sends a 4, b sends c 4, b sends a 4, b sends c 4, b sends d 4, b sends e 4, b declares"

// demotedOfThree are the moves that demote c.
const demotedOfThree = "a tends b, a sends b 3, a sends b 3"

// firstOfTwoReplaced are the moves by which the learner c takes the place of b.
const firstOfTwoReplaced = "a promotes c, a sends b 5, a sends c 5, a removes b, a sends c 6"

var (
	demotedAndDoubled = search{name: "three, one demoted and a copy", voters: 3, coarse: true, first: demotedOfThree + ", a doubles", budget: budget{Writes: 1, Elections: 1, Losses: 1, Forgetful: 1}}
	fourAndDoubled    = search{name: "four, a copy and a disk", voters: 4, coarse: true, onlyEmpty: true, first: "b doubles, a writes, a sends c 3", budget: budget{Elections: 1, Losses: 1, Forgetful: 1}}
	rebooted          = search{name: "two, a reboot, a clone and a disk", voters: 2, coarse: true, oneAddress: true, reboots: true, budget: budget{Writes: 1, Elections: 2, Restarts: 1, Twins: 1, Losses: 1, Forgetful: 1}}
	halfSwapped       = search{name: "three, half a swap", voters: 3, learners: 1, gossip: instant, coarse: true, first: "a swaps d 3, a sends b 4, a sends c 4, a writes", budget: budget{Elections: 1, Losses: 1, Forgetful: 1}}
	replayedChanges   = search{name: "two, each replaced", voters: 2, learners: 2, gossip: instant, coarse: true, onlyEmpty: true, replays: true, first: firstOfTwoReplaced, budget: budget{Changes: 2, Losses: 1, Forgetful: 1}}

	resumedBesideALoss = search{name: "three, a resumption and a disk", voters: 3, coarse: true, budget: budget{Writes: 1, Elections: 1, Resumes: 1, Losses: 1, Forgetful: 1}}
	resumedBesideACopy = search{name: "three, a resumption and a copy", voters: 3, coarse: true, first: "b doubles, d hears ac, a sends d 2", budget: budget{Writes: 1, Elections: 1, Resumes: 1, Forgetful: 1}}
	staleWatermark     = search{name: "three, a stale watermark", voters: 3, coarse: true, onlyEmpty: true, staleWatermarks: true, first: "b restarts", budget: budget{Writes: 1, Elections: 1, Losses: 1, Forgetful: 1}}

	rewoundFollower = search{name: "three, a follower put back", voters: 3, coarse: true, first: "b remembers", budget: budget{Writes: 1, Elections: 2, Rewinds: 1, Forgetful: 1}}
	rewoundLeader   = search{name: "three, the leader put back", voters: 3, coarse: true, first: "a remembers", budget: budget{Writes: 1, Elections: 1, Rewinds: 1, Forgetful: 1}}

	mostDisksOld = search{name: "three, most disks old", voters: 3, gossip: instant, coarse: true, epochs: true, first: secondTerm, budget: budget{Elections: 1, Losses: 2, Forgetful: 3}}
	strayDisk    = search{name: "three, a stray disk", voters: 3, gossip: free, coarse: true, epochs: true, first: rolledBack, budget: budget{Strays: 1, Restarts: 1}}

	undeclaredStray   = search{name: "three, an undeclared stray and an old disk", voters: 3, coarse: true, epochs: true, first: undeclared + ", c strays, b forgets 2 2", budget: budget{Elections: 1}}
	forgottenRollback = search{name: "three, a forgotten rollback", voters: 3, gossip: free, coarse: true, epochs: true, first: rolledBack + ", a forgets 2 2", budget: budget{Strays: 1}}
)

var quickSearches = []search{
	{name: "three, disks", voters: 3, gossip: sparse, budget: budget{Writes: 1, Elections: 1, Restarts: 1, Losses: 1, Forgetful: 1}},
	{name: "three, copies", voters: 3, gossip: free, budget: budget{Writes: 1, Elections: 1, Twins: 1, Forgetful: 1}},
	{name: "three, a removal", voters: 3, budget: budget{Elections: 1, Changes: 1, Losses: 1, Forgetful: 1}},
	{name: "two and a learner", voters: 2, learners: 1, budget: budget{Writes: 1, Elections: 1, Changes: 1, Losses: 1, Forgetful: 1}},
	{name: "three, a demotion", voters: 3, budget: budget{Elections: 1, Demotions: 2, Losses: 1, Forgetful: 1}},
	{name: "three, a snapshot", voters: 3, budget: budget{Writes: 1, Elections: 1, Snapshots: 1, Losses: 1, Forgetful: 1}},
	strayDisk, demotedAndDoubled, fourAndDoubled, replayedChanges, halfSwapped, undeclaredStray,
	resumedBesideALoss, resumedBesideACopy, staleWatermark, rewoundFollower, rewoundLeader,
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
	{name: "three, demotions", voters: 3, gossip: instant, budget: budget{Writes: 1, Elections: 1, Demotions: 3, Restarts: 1, Losses: 1, Forgetful: 1}},
	{name: "three, demotions and two elections", voters: 3, budget: budget{Elections: 2, Demotions: 2, Losses: 1, Forgetful: 1}},
	{name: "three, snapshots and a restart", voters: 3, budget: budget{Writes: 1, Elections: 1, Snapshots: 2, Restarts: 1, Losses: 1, Forgetful: 1}},
	{name: "three, a snapshot and a removal", voters: 3, budget: budget{Writes: 1, Elections: 1, Snapshots: 1, Changes: 1, Losses: 1, Forgetful: 1}},
	{name: "three, a snapshot and demotions", voters: 3, budget: budget{Elections: 1, Snapshots: 1, Demotions: 2, Losses: 1, Forgetful: 1}},
	{name: "three, one demoted, any copy and a disk", voters: 3, coarse: true, first: demotedOfThree, budget: budget{Writes: 1, Elections: 1, Twins: 1, Losses: 1, Forgetful: 1}},
	{name: "three, a demotion, a copy and a disk", voters: 3, coarse: true, onlyEmpty: true, budget: budget{Elections: 1, Demotions: 1, Twins: 1, Losses: 1, Forgetful: 1}},
	{name: "three, a promotion, a copy and a disk", voters: 3, coarse: true, onlyEmpty: true, first: demotedOfThree, budget: budget{Writes: 1, Elections: 1, Demotions: 1, Twins: 1, Losses: 1, Forgetful: 1}},
	{name: "three, a change, a copy and a disk", voters: 3, coarse: true, onlyEmpty: true, first: "b doubles", budget: budget{Writes: 1, Elections: 1, Changes: 1, Losses: 1, Forgetful: 1}},
	{name: "two, a copy and a disk", voters: 2, budget: budget{Writes: 1, Elections: 2, Twins: 1, Losses: 1, Forgetful: 1}},
	{name: "two, a power cut, a clone and disks", voters: 2, coarse: true, oneAddress: true, reboots: true, first: "a reboots, b reboots", budget: budget{Elections: 2, Twins: 1, Losses: 2, Forgetful: 1}},
	{name: "two, reboots, a clone and a disk", voters: 2, coarse: true, oneAddress: true, reboots: true, budget: budget{Elections: 2, Restarts: 2, Twins: 1, Losses: 1, Forgetful: 1}},
	{name: "three, one demoted, a power cut, a clone and a disk", voters: 3, coarse: true, oneAddress: true, reboots: true, first: demotedOfThree + ", a reboots, b reboots, c reboots", budget: budget{Elections: 2, Twins: 1, Losses: 1, Forgetful: 1}},
	{name: "three, one demoted, a power cut and instant news", voters: 3, gossip: instant, coarse: true, oneAddress: true, reboots: true, first: demotedOfThree + ", a reboots, b reboots, c reboots", budget: budget{Elections: 2, Twins: 1, Losses: 1, Forgetful: 1}},
	{name: "four, a copy anywhere and a disk", voters: 4, coarse: true, first: "b doubles", budget: budget{Writes: 1, Elections: 1, Losses: 1, Forgetful: 1}},
	{name: "four, a new address, a change and a disk", voters: 4, coarse: true, onlyEmpty: true, first: "b doubles, e hears acd, a sends e 2", budget: budget{Elections: 1, Changes: 1, Losses: 1, Forgetful: 1}},
	{name: "five, one demoted, a copy and a disk", voters: 5, coarse: true, onlyEmpty: true, first: demotedOfFive + ", a sends d 3, b doubles, a writes, a sends c 4, f hears acd, a sends f 4, a forgets", budget: budget{Elections: 1}},
	{name: "three, the swap of the leader", voters: 3, learners: 1, gossip: instant, coarse: true, first: "a swaps d 1", budget: budget{Writes: 1, Elections: 1, Changes: 1, Losses: 1, Forgetful: 1}},
	{name: "three, the swap of a follower", voters: 3, learners: 1, gossip: instant, coarse: true, first: "a swaps d 3", budget: budget{Writes: 1, Elections: 1, Changes: 1, Losses: 1, Forgetful: 1}},
	{name: "three, a swap and two elections", voters: 3, learners: 1, gossip: instant, coarse: true, first: "a swaps d 3", budget: budget{Elections: 2, Changes: 1}},
	{name: "five, a swap", voters: 5, learners: 1, gossip: instant, coarse: true, onlyEmpty: true, first: "a swaps f 5, a sends b 4, a sends c 4", budget: budget{Elections: 1, Losses: 2, Forgetful: 2}},
	mostDisksOld,
	{name: "three, most disks old and two elections", voters: 3, gossip: instant, coarse: true, epochs: true, first: secondTerm, budget: budget{Elections: 2, Losses: 2, Forgetful: 3}},
	{name: "three, most disks old and sparse news", voters: 3, coarse: true, epochs: true, first: secondTerm, budget: budget{Elections: 1, Losses: 2, Forgetful: 3}},
	{name: "three, all disks old", voters: 3, gossip: instant, coarse: true, epochs: true, first: secondTerm, budget: budget{Elections: 1, Losses: 3, Forgetful: 3}},
	{name: "three, a stray, an empty disk and an election", voters: 3, coarse: true, epochs: true, onlyEmpty: true, first: rolledBack, budget: budget{Writes: 1, Elections: 1, Strays: 1, Losses: 1, Forgetful: 1}},
	{name: "three, a stray and an empty disk", voters: 3, gossip: free, coarse: true, epochs: true, first: rolledBack, budget: budget{Strays: 1, Losses: 1, Forgetful: 1}, onlyEmpty: true},
	{name: "three, a stray and an old disk", voters: 3, gossip: free, coarse: true, epochs: true, first: rolledBack, budget: budget{Strays: 1, Losses: 1, Forgetful: 1}},
	{name: "three, a stray, an old disk and an election", voters: 3, coarse: true, epochs: true, first: rolledBack, budget: budget{Writes: 1, Elections: 1, Strays: 1, Losses: 1, Forgetful: 1}},
	{name: "five, a stray and a forgotten rollback", voters: 5, coarse: true, epochs: true, first: fiveGoOn + "a sends d 4, a sends e 4," + fiveRolledBack + ", a forgets 2 2", budget: budget{Strays: 1}},
	{name: "five, a stray, a forgotten rollback and an election", voters: 5, coarse: true, epochs: true, first: fiveGoOn + "a sends d 4, a sends e 4," + fiveRolledBack + ", a forgets 2 2", budget: budget{Elections: 1, Strays: 1}},
	{name: "resumptions of three, and a disk", voters: 3, budget: budget{Writes: 1, Elections: 1, Resumes: 2, Losses: 1, Forgetful: 1}},
	{name: "resumptions of three, a restart and a disk", voters: 3, coarse: true, budget: budget{Writes: 1, Elections: 1, Resumes: 1, Restarts: 1, Losses: 1, Forgetful: 1}},
	{name: "resumptions of three, and two elections", voters: 3, coarse: true, budget: budget{Writes: 1, Elections: 2, Resumes: 1, Losses: 1, Forgetful: 1}},
	{name: "resumptions of three, and any copy", voters: 3, coarse: true, budget: budget{Writes: 1, Elections: 1, Resumes: 1, Twins: 1, Forgetful: 1}},
	{name: "resumptions of three, a copy and a disk", voters: 3, coarse: true, onlyEmpty: true, first: "b doubles", budget: budget{Writes: 1, Elections: 1, Resumes: 1, Losses: 1, Forgetful: 1}},
	{name: "resumptions of three, and stale watermarks", voters: 3, coarse: true, onlyEmpty: true, staleWatermarks: true, budget: budget{Writes: 1, Elections: 1, Restarts: 1, Resumes: 1, Losses: 1, Forgetful: 1}},
	{name: "resumptions of three, and a removal", voters: 3, coarse: true, budget: budget{Elections: 1, Changes: 1, Resumes: 1, Losses: 1, Forgetful: 1}},
	{name: "resumptions of three, and demotions", voters: 3, coarse: true, budget: budget{Elections: 1, Demotions: 2, Resumes: 1, Losses: 1, Forgetful: 1}},
	{name: "resumptions of three, and an override", voters: 3, coarse: true, budget: budget{Writes: 1, Elections: 1, Resumes: 1, Restarts: 1, Losses: 1, Overrides: 1, Forgetful: 1}},
	{name: "resumptions of three, and a swap", voters: 3, learners: 1, gossip: instant, coarse: true, first: "a swaps d 3", budget: budget{Elections: 1, Changes: 1, Resumes: 1, Losses: 1, Forgetful: 1}},
	{name: "resumptions of three, and most disks old", voters: 3, gossip: instant, coarse: true, epochs: true, first: secondTerm, budget: budget{Elections: 1, Resumes: 1, Losses: 2, Forgetful: 3}},
	{name: "resumptions of three, and a stray disk", voters: 3, gossip: free, coarse: true, epochs: true, first: rolledBack, budget: budget{Strays: 1, Resumes: 1}},
	{name: "resumptions of two, a clone and a disk", voters: 2, coarse: true, oneAddress: true, reboots: true, budget: budget{Elections: 2, Resumes: 1, Twins: 1, Losses: 1, Forgetful: 1}},
	{name: "resumptions of four, a copy and a disk", voters: 4, coarse: true, onlyEmpty: true, first: fourAndDoubled.first + ", e hears acd, a sends e 3", budget: budget{Elections: 1, Resumes: 1, Losses: 1, Forgetful: 1}},
	{name: "resumptions of five, and disks", voters: 5, gossip: instant, coarse: true, budget: budget{Writes: 1, Elections: 1, Resumes: 1, Losses: 2, Forgetful: 2}},
	{name: "resumptions of five, after a lost acknowledgement", voters: 5, coarse: true, first: "a writes, a sends b 3, b forgets, b hears cde", budget: budget{Elections: 1, Resumes: 1, Forgetful: 2}},
	{name: "lapses of three, and a disk", voters: 3, budget: budget{Writes: 1, Elections: 1, Lapses: 2, Losses: 1, Forgetful: 1}},
	{name: "lapses of three, and any copy", voters: 3, coarse: true, budget: budget{Writes: 1, Elections: 1, Lapses: 1, Twins: 1, Forgetful: 1}},
	{name: "lapses of three, a resumption and a return", voters: 3, coarse: true, first: "b remembers", budget: budget{Writes: 1, Elections: 1, Lapses: 1, Resumes: 1, Rewinds: 1, Forgetful: 1}},
	{name: "lapses of three, a restart and two returns", voters: 3, coarse: true, first: "a writes, a remembers", budget: budget{Writes: 1, Elections: 1, Restarts: 1, Rewinds: 2, Forgetful: 1}},
	{name: "lapses of three, a return and a removal", voters: 3, coarse: true, first: "b remembers", budget: budget{Writes: 1, Elections: 1, Changes: 1, Rewinds: 1, Forgetful: 1}},
	{name: "lapses of three, a return and demotions", voters: 3, coarse: true, first: "a remembers", budget: budget{Elections: 1, Demotions: 2, Rewinds: 1, Forgetful: 1}},
	{name: "lapses of three, and an override", voters: 3, coarse: true, budget: budget{Writes: 1, Elections: 1, Lapses: 1, Losses: 1, Overrides: 1, Forgetful: 1}},
	{name: "lapses of two, a clone and a disk", voters: 2, coarse: true, oneAddress: true, reboots: true, budget: budget{Elections: 2, Lapses: 1, Twins: 1, Losses: 1, Forgetful: 1}},
	{name: "lapses of five, a return and a disk", voters: 5, gossip: instant, coarse: true, first: "b remembers", budget: budget{Writes: 1, Elections: 1, Rewinds: 1, Losses: 1, Forgetful: 2}},
	{name: "five, disks", voters: 5, gossip: instant, budget: budget{Writes: 1, Elections: 1, Losses: 2, Forgetful: 2}},
	{name: "five, copies", voters: 5, budget: budget{Writes: 1, Elections: 1, Twins: 1, Forgetful: 2}},
	{name: "five, a removal", voters: 5, gossip: instant, budget: budget{Elections: 1, Changes: 1, Losses: 1, Forgetful: 1}},
	{name: "five, a demotion", voters: 5, gossip: instant, budget: budget{Elections: 1, Demotions: 1, Losses: 2, Forgetful: 2}},
	{name: "five, one demoted", voters: 5, gossip: instant, first: demotedOfFive, budget: budget{Writes: 1, Elections: 1, Losses: 2, Forgetful: 2}},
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

// The first three cases are named after their entries in journal/bugs.
func TestTheSearchFindsEachLossWithoutItsFix(t *testing.T) {
	for _, c := range []struct {
		search
		without flaw
	}{
		{search{name: "half-refilled-voter", voters: 3, budget: budget{Writes: 1, Elections: 1, Restarts: 1, Losses: 1, Overrides: 1, Forgetful: 1}}, withoutLossyNote},
		{search{name: "replaced-voter-split-brain", voters: 3, budget: budget{Writes: 1, Elections: 1, Twins: 1, Forgetful: 1}}, withoutOrderedClaims},
		{search{name: "unheard-removal-loses-writes", voters: 4, first: "a removes d, a sends b 3, a sends c 3", budget: budget{Writes: 1, Elections: 1, Losses: 1, Forgetful: 1}}, withoutUnapplied},
		{demotedAndDoubled, withoutAddresses},
		{fourAndDoubled, withoutAddresses},
		{halfSwapped, withoutSwaps},
		{mostDisksOld, withoutColdness},
		{strayDisk, withoutOrigins},
		{forgottenRollback, withoutUnanimity},
		{undeclaredStray, withoutRivalHistories},
		{resumedBesideALoss, withoutWatermarks},
		{resumedBesideACopy, withoutInheritedClaims},
		{staleWatermark, withoutInheritedClaims},
		{rewoundFollower, withoutLapses},
		{rewoundLeader, withoutLapses},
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

// An override waits for watermarks to lapse, so a process that was stopped throughout can only restart, and a paused one lapses.
func TestAReplacedVoterHarmsAnOverrideOnlyIfItRunsMeanwhile(t *testing.T) {
	for meanwhile, loses := range map[string]bool{"": true, "b resumes": true, "b restarts": false, "b lapses": false} {
		s := search{voters: 3, coarse: true, oneAddress: true, budget: budget{Writes: 1, Elections: 2, Forgetful: 2}}
		s.first = "b doubles 2 2," + meanwhile + ", d hears c, d overrides c"
		if found := s.run(t, nil) != ""; found != loses {
			t.Errorf("after %q, the search finds a loss: %v", s.first, found)
		}
	}
}

func TestAnOverrideLosesNothingThoughTheReplacedVoterLivesOn(t *testing.T) {
	knownbug.Expect(t, "watermark-outlives-override", "the search finds a loss", func(t *testing.T) {
		s := search{voters: 3, coarse: true, oneAddress: true, budget: budget{Writes: 1, Elections: 2, Forgetful: 2}}
		if s.first = "b doubles 2 2, d hears c, d overrides c"; s.run(t, nil) != "" {
			t.Error("the search finds a loss")
		}
	})
}

// Each search may put back a whole earlier membership, of which one voter is still a member.
func TestOneCurrentConfigKeepsAnEarlierMembershipFromLeading(t *testing.T) {
	for _, s := range []search{
		{name: "one of two replaced, and a third added", voters: 2, learners: 2, first: "a swaps c 2, a sends b 5, a sends c 5, a removes b, a sends c 6," +
			"a promotes d, a sends c 7, a sends d 7, a sends c 7, b forgets 2 2, a forgets 2 2"},
		{name: "two of three replaced", voters: 3, learners: 2, first: "a swaps d 2, a sends c 5, a sends d 5, a removes b, a sends c 6, a sends d 6," +
			"a swaps e 3, a sends d 7, a sends e 7, a removes c, a sends d 8, a sends e 8, a sends d 8, b forgets 2 2, c forgets 2 2, a forgets 2 2"},
		{name: "four shrunk to two", voters: 4, first: "a removes d, a sends b 3, a sends c 3, a removes c, a sends b 4, a sends b 4, c forgets 2 2, d forgets 2 2, a forgets 2 2"},
	} {
		t.Run(s.name, func(t *testing.T) {
			s.gossip, s.coarse, s.budget = instant, true, budget{Elections: 1}
			if s.run(t, nil) == "" {
				t.Error("the search finds no loss with old configs")
			}
			if s.currentConfigs = true; s.run(t, nil) != "" {
				t.Error("those moves break a promise")
			}
		})
	}
}

func TestTheSearchFindsAVoterThatTakesItsLastMembersForTheNext(t *testing.T) {
	flawed := replayedChanges
	flawed.deciding = func(applied, last Membership, self uint64) Membership {
		if last.Index <= applied.Index {
			return applied
		}
		return applied.countingBy(last, self)
	}
	if !strings.Contains(flawed.run(t, nil), "tells Raft of the voters") {
		t.Error("the search found nothing wrong")
	}
}

func TestAVoterThatMissedTheDeclarationPassesOnNoStrayClaim(t *testing.T) {
	if forgottenRollback.run(t, nil) != "" {
		t.Error("those moves break a promise")
	}
}

// After a second cold start, the declaration names a record beyond the stray's last, so the stray does not know that it lacks it.
func TestAShortStrayTakesNoDeclarationOnTrust(t *testing.T) {
	late := forgottenRollback
	late.first = strings.Replace(late.first, "b declares", "b writes, b sends a 5, b sends a 5, b sends c 5, a restarts, b restarts, c restarts,"+
		"a hears bc, b hears ac, c hears ab, b wins a, b sends a 6, b opens ac, b sends a 7, b sends a 7, b sends c 7, b declares", 1)
	if late.run(t, nil) != "" {
		t.Error("those moves break a promise")
	}
}

func TestAStrayThatAppliedNothingPastTheCopyStopsNoVoter(t *testing.T) {
	lagging := search{voters: 5, coarse: true, epochs: true, first: fiveGoOn + fiveRolledBack + ", a forgets 2 2, a hears bcd, d strays"}
	if lagging.run(t, nil) != "" {
		t.Error("those moves break a promise")
	}
	if !strings.Contains(lagging.run(t, withoutLocksets), "stops after the rollback was declared") {
		t.Error("no voter stops without the fix either")
	}
}

func TestTwoProcessesAtOneAddressNeverSplitAnEvenNumber(t *testing.T) {
	for _, shared := range []search{demotedAndDoubled, fourAndDoubled} {
		if shared.oneAddress = true; shared.run(t, nil) != "" {
			t.Error("those moves break a promise")
		}
	}
}

func TestTwoStrangersGoOnOnlyIfNoPredecessorCanRejoinThem(t *testing.T) {
	w := newWorld(2, 0)
	for line := range strings.SplitSeq("a reboots, b reboots, a hears b, b hears a, a hears b, b hears a, a wins b", ",") {
		if !w.play(parseMove(line)) {
			t.Fatalf("the move %q is not possible", line)
		}
	}
	if rebooted.run(t, nil) != "" {
		t.Error("those moves break a promise")
	}
	credulous := func(_ *View, e Event) Event {
		if answered, ok := e.(Answered); ok {
			answered.Testimony.BothStrangers, answered.Testimony.Bound = true, true
			return answered
		}
		return e
	}
	cloned := rebooted
	cloned.first, cloned.budget = "a reboots, b reboots, a hears b, a doubles 2 2", budget{Elections: 2, Losses: 2, Forgetful: 1}
	if cloned.run(t, nil) != "" {
		t.Error("those moves break a promise")
	}
	if cloned.run(t, credulous) == "" {
		t.Error("the search finds no loss if one stranger is enough")
	}
}

func TestAVoterThatHasJoinedAStrangerTrustsNoLocksetOfItsUntilItIsTold(t *testing.T) {
	for _, first := range []string{"b reboots, a restarts, a doubles 2 2", "a reboots, b reboots, a hears b, a doubles 2 2", "a reboots, b reboots, b hears a, a hears b, a hears b, a doubles 2 2"} {
		joined := rebooted
		joined.first, joined.budget = first, budget{Elections: 2, Losses: 1, Forgetful: 1}
		if joined.run(t, nil) != "" {
			t.Error("those moves break a promise")
		}
	}
}

func TestTwoStrangersGoOnThoughOneRestartsAsTheOtherJoinsIt(t *testing.T) {
	meeting := slices.Repeat([]string{"a hears b", "b hears a"}, 2)
	for at := range len(meeting) + 1 {
		for _, restarts := range [][]string{{"a restarts"}, {"b restarts"}, {"a restarts", "b restarts"}} {
			w, moves := newWorld(2, 0), slices.Concat([]string{"a reboots", "b reboots"}, meeting[:at], restarts, meeting)
			for _, line := range moves {
				w.play(parseMove(line))
			}
			for _, h := range w.hosts {
				if !h.machine.phase.InRaft() {
					t.Error(moves, h.machine.Problem())
				}
			}
		}
	}
}

func TestVotersThatArePutBackWithTheirMemoryGiveNoTokenTwice(t *testing.T) {
	knownbug.Expect(t, "reused-revisions", "gives a second record the token", func(t *testing.T) {
		w := newWorld(3, 0)
		w.epochs, w.undeclared = true, true
		snapshot := w.clone()
		write := func(w *world) {
			w.edit(0).election++ // That is how the model tells two records apart.
			w.extend(0, entry{})
			w.replicateAll(0, 7)
		}
		w = w.clone()
		write(w)
		w.hosts, w.owned = snapshot.hosts, snapshot.owned
		w.edit(0).election++
		if write(w); w.broken != "" {
			t.Error(w.broken)
		}
	})
}

func TestAnEmptyVoterThatHasHeardAStrayStopsNoOther(t *testing.T) {
	emptied := strayDisk
	emptied.first += ", a forgets"
	if emptied.Restarts = 0; emptied.run(t, nil) != "" {
		t.Error("those moves break a promise")
	}
}

func withoutLossyNote(_ *View, e Event) Event {
	if started, ok := e.(Started); ok {
		started.Note.Lossy = false
		return started
	}
	return e
}

// withoutWatermarks takes every disk for the latest.
func withoutWatermarks(_ *View, e Event) Event {
	if started, ok := e.(Started); ok {
		started.DiskIsLatest = true
		return started
	}
	return e
}

func withoutLapses(_ *View, e Event) Event {
	if _, ok := e.(Lapsed); ok {
		return ViewChanged{}
	}
	return e
}

// withoutInheritedClaims has a run that resumes claim its name above every other, as any other run does.
func withoutInheritedClaims(_ *View, e Event) Event {
	if started, ok := e.(Started); ok && started.DiskIsLatest {
		own := started.Note.Claims.Of(started.Config.Self.ID())
		own.Disk, own.Generation = own.Disk+100, own.Generation+100
		started.Note.Claims = started.Note.Claims.with(own)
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

// withoutColdness has every voter say that it has followed a leader, so that none begins an epoch.
func withoutColdness(_ *View, e Event) Event {
	if answered, ok := e.(Answered); ok {
		answered.Testimony.Cold = false
		return answered
	}
	return e
}

// withoutRivalHistories has each witness's history compared only with that of the voter which asks.
func withoutRivalHistories(v *View, e Event) Event {
	if answered, ok := e.(Answered); ok {
		t := &answered.Testimony
		t.Diverged, t.Applied = t.Diverged || v.History.lacks(t.Applied), token.Stamp{}
		return answered
	}
	return e
}

// withoutOrigins has no greeting name its history. Unanimity would refuse the stray too, so that is also taken out.
func withoutOrigins(v *View, e Event) Event {
	if hello, ok := withoutUnanimity(v, e).(Hello); ok {
		hello.Origin = Origin{Cluster: hello.Cluster}
		return hello
	}
	return e
}

// withoutUnanimity has no voter say that it is starting, so that none is refused for having forgotten a rollback.
func withoutUnanimity(_ *View, e Event) Event {
	if hello, ok := e.(Hello); ok {
		hello.Unvouched = false
		return hello
	}
	return e
}

// withoutAddresses has no witness say where the log has the voters, so that an empty one does not know that it is elsewhere.
// Locksets would show that too, so they are also taken out.
func withoutAddresses(v *View, e Event) Event {
	e = withoutLocksets(v, e)
	if answered, ok := e.(Answered); ok {
		answered.Testimony.Membership = binding{}.usable(Member{Addr: "elsewhere"}, answered.Testimony.Membership)
		return answered
	}
	return e
}

// withoutLocksets has no voter hear of a stranger, itself included.
func withoutLocksets(_ *View, e Event) Event {
	switch e := e.(type) {
	case Started:
		e.Config.Lockset = Lockset{}
		return e
	case Hello:
		e.Lockset = Lockset{}
		return e
	case Answered:
		e.Testimony.Stranger = false
		return e
	}
	return e
}

// withoutSwaps has no survey know that a new voter replaces another, and so that the bystanders may decide alone.
func withoutSwaps(v *View, e Event) Event {
	hide := func(applied *Membership, unapplied *[]Membership) {
		all := append(slices.Clone(*unapplied), *applied)
		for i := range all {
			all[i].List = slices.Clone(all[i].List)
			for j := range all[i].List {
				all[i].List[j].Replaces = ""
			}
		}
		*unapplied, *applied = all[:len(all)-1], all[len(all)-1]
	}
	hide(&v.Members, &v.Unapplied)
	if answered, ok := e.(Answered); ok {
		hide(&answered.Testimony.Membership, &answered.Testimony.Unapplied)
		return answered
	}
	return e
}
