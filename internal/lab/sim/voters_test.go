package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/log/voter"
)

// TestVoterSeeds runs each seed with one node a region, and with faults that are aimed at the voters' identities and memories.
func TestVoterSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		run(t, fmt.Sprint(seed), &world{seed: seed, voterFaults: voterFaults})
	}
}

var voterFaults = []fault{
	{"a voter lives on beside its replacement", (*world).replaceLivingVoter, false},
	{"old disks and cuts", (*world).putBackOldDisks, false},

	{"power cut during a refill", (*world).interruptRefill, false},
	{"a voter is swapped", (*world).swapVoter, false},

	{"crash after an override", (*world).crashAfterOverride, false},
	{"a lone voter's disk returns", (*world).putBackLoneDisk, false},
}

// listVoter lists a new machine in place of a voter, which is left as it is.
func (w *world) listVoter(old *testcluster.Process, keepsName bool) *testcluster.Process {
	machine, name := old.Name+"+", old.Name+"+"
	if keepsName {
		name = old.AsVoter.Name
	}
	w.note("%s, as %s, is to replace %s", machine, name, old.Name)
	return w.ListVoter(machine, name, old.Region, old)
}

func (w *world) startVoter(p *testcluster.Process) {
	p.Start()
	w.log.follow(p)
	w.noteStart(p)
}

func (w *world) changeVoters(r voter.MemberChange) {
	w.Helper()
	ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
	defer cancel()
	if err := w.Admin().ChangeMembers(ctx, r); err != nil {
		w.Fatalf("the change of members %+v failed: %v", r, err)
	}
}

// replaceLivingVoter gives up on a voter that is only cut off. The cut then moves, so that it and its replacement
// each reach two of the others.
func (w *world) replaceLivingVoter() func() {
	w.settle()
	old := pick(w.random, w.leader(), pick(w.random, w.Voters...))
	others := w.some(4, without(w.Voters, processes{old}))
	twin := w.listVoter(old, true)
	rejoin := w.isolate(processes{old})
	w.wait(0, 3*time.Second)
	w.startVoter(twin)
	w.Await(twin.Name+" to recover", func() bool { return twin.Voter.Log.Status().Serving })
	if w.random.IntN(2) == 0 {
		w.crash(w.some(1+w.random.IntN(5), w.Voters)...)()
		w.settle()
	}
	rejoin()
	heal := w.isolate(append(w.regionsOf(others[:2]...), old))
	w.wait(4*time.Second, 6*time.Second)
	return func() {
		heal()
		w.Await(old.Name+" to stop", func() bool { return old.Voter.Err() != nil })
		old.Crash()
	}
}

// swapVoter replaces a voter under a new name, alive or not, while another restarts.
func (w *world) swapVoter() func() {
	w.settle()
	old := pick(w.random, w.leader(), pick(w.random, w.Voters...))
	restarts := pick(w.random, without(w.Voters, processes{old})...)
	defer w.disturb(old)()
	fresh := w.listVoter(old, false)
	if w.random.IntN(2) == 0 {
		old.Crash()
	}
	w.startVoter(fresh)
	swapped, admin := make(chan error, 1), w.Admin()
	ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
	defer cancel()
	go func() {
		swapped <- admin.ChangeMembers(ctx, voter.MemberChange{Add: &fresh.AsVoter, Remove: old.AsVoter.Name})
	}()
	w.wait(0, 3*time.Second)
	w.crash(restarts)()
	if err := <-swapped; err != nil {
		w.Fatalf("the swap failed: %v", err)
	}
	return old.Crash
}

// commitOnThree keeps two voters from the log while the rest commit. It returns one that has those writes, two more
// that have them, and the two that do not, which are left without power. Before the writes, it calls prepare.
func (w *world) commitOnThree(prepare func(holders processes)) (holder *testcluster.Process, holders, ignorant processes) {
	w.settle()
	order := w.some(5, w.Voters)
	holder, holders, ignorant = order[0], order[1:3], order[3:]
	prepare(holders)
	w.crash(ignorant...)
	before := w.log.last()
	w.Await("more records", func() bool { return w.log.last() > before+20 })
	return holder, holders, ignorant
}

func (w *world) startVoters(these ...processes) {
	for _, p := range slices.Concat(these...) {
		w.startVoter(p)
	}
}

// putBackOldDisks makes two of a write's three holders forget it, and cuts the third off from some or all of the voters.
func (w *world) putBackOldDisks() func() {
	var disks []*vfs.MemFS
	holder, forgetful, _ := w.commitOnThree(func(holders processes) {
		for _, p := range holders {
			disks = append(disks, p.CopyDisk())
		}
	})
	w.crash(forgetful...)
	forgetful[0].Disk, forgetful[1].Disk = disks[0], disks[1]
	if w.random.IntN(2) == 0 {
		w.crash(holder)()
	}
	others := without(w.Voters, processes{holder})
	far := w.some(pick(w.random, 2, 3, 4, 4, 4), others)
	w.note("%s cannot reach %v", holder.Name, names(far))
	heal := both(w.cutFrom(processes{holder}, far), w.cutFrom(far, processes{holder}))
	w.startVoters(others)
	time.Sleep(5 * time.Second)
	return heal
}

// interruptRefill cuts the power while two empty voters are refilled from a write's last holder, which then stays
// down. The operator tries an override, which must be refused unless it loses nothing.
func (w *world) interruptRefill() func() {
	holder, emptied, ignorant := w.commitOnThree(func(processes) {})
	w.crash(emptied...)
	emptied[0].Disk, emptied[1].Disk = vfs.NewCrashableMem(), vfs.NewCrashableMem()
	heal := both(w.cutFrom(processes{holder}, ignorant), w.cutFrom(ignorant, processes{holder}))
	w.startVoters(emptied, ignorant)
	w.Await("a refill to begin", func() bool {
		return slices.ContainsFunc(emptied, func(p *testcluster.Process) bool { return p.Voter.Log.Status().Testimony.Last.Index > 0 })
	})
	w.crash(w.Voters...)
	heal()
	w.startVoters(emptied, ignorant)
	w.wait(time.Second, 4*time.Second)
	_, err := w.Admin().Override(w.Context(), false)
	w.note("an override gives %v", err)
	return func() { w.startVoter(holder) }
}

// crashAfterOverride lets four voters resume, and kills the only one of them that has the last writes.
func (w *world) crashAfterOverride() func() {
	holder, lost, ignorant := w.commitOnThree(func(processes) {})
	w.crash(holder, lost[0], lost[1])
	lost[0].Disk = vfs.NewCrashableMem()
	w.startVoters(processes{holder, lost[0]}, ignorant)
	time.Sleep(2 * time.Second)
	ctx, cancel := context.WithCancel(w.Context())
	defer cancel()
	admin, patience := w.Admin(), between(w.random, 100*time.Millisecond, 1200*time.Millisecond)
	admin.Waiting = func(string) { time.AfterFunc(voter.OverrideDelay+patience, cancel) }
	_, err := admin.Override(ctx, false)
	w.note("an override gives %v", err)
	w.crash(holder)
	time.Sleep(5 * time.Second)
	return func() { w.startVoters(processes{holder, lost[1]}) }
}

// putBackLoneDisk shrinks the log to one voter and grows it again. That voter then gets its disk from when it was alone.
func (w *world) putBackLoneDisk() func() {
	w.settle()
	order := w.some(5, w.Voters)
	lone, others := order[0], order[1:]
	for _, p := range others {
		w.changeVoters(voter.MemberChange{Remove: p.AsVoter.Name})
	}
	time.Sleep(time.Second)
	disk := lone.CopyDisk()
	for _, p := range others {
		w.changeVoters(voter.MemberChange{Add: &p.AsVoter})
	}
	w.settle()
	w.crash(lone)
	lone.Disk = disk
	heal := w.isolate(pick(w.random, w.regionsOf(lone), nil))
	w.startVoter(lone)
	return heal
}
