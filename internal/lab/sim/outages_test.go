package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/log/voter/life"
)

// TestOutageSeeds runs every other seed with three regions or five, of which a bare majority is left for so long that a voter is demoted.
func TestOutageSeeds(t *testing.T) {
	for seed := *firstSeed + *firstSeed%2; seed < *firstSeed+*seedCount; seed += 2 {
		shape := &testcluster.Options{Regions: 3, Nodes: 1, Cells: 1}
		if seed%3 == 0 {
			shape.Regions = 5
		}
		run(t, fmt.Sprint(seed), &world{seed: seed, voterFaults: outageFaults, shape: shape, judgesRefusals: true})
	}
}

var outageFaults = []fault{
	{"a restart in a long outage", (*world).restartInOutage, false},
	{"a disk is lost as a vote changes", (*world).loseDiskAsVoteChanges, false},
}

// beginOutage crashes or cuts off as many regions as may be lost. It returns a voter that is left, which may be the
// leader, and a copy of its disk or an empty one.
func (w *world) beginOutage() (survivor *testcluster.Process, lesserDisk *vfs.MemFS, end func()) {
	w.settle()
	for _, p := range w.Voters {
		w.Await(p.Name+" to vote", func() bool { return p.Voter.Log.Status().Ready() })
	}
	survivor = pick(w.random, w.leader(), pick(w.random, w.Voters...))
	lesserDisk = pick(w.random, survivor.CopyDisk(), vfs.NewCrashableMem())
	lost := w.regionsOf(w.some(len(w.Voters)/2, without(w.Voters, processes{survivor}))...)
	if w.random.IntN(2) == 0 {
		return survivor, lesserDisk, w.crash(lost...)
	}
	return survivor, lesserDisk, w.isolate(lost)
}

// restartInOutage requires that writes and checks resume within 5 s of the start of a voter that was killed.
func (w *world) restartInOutage() func() {
	survivor, _, end := w.beginOutage()
	time.Sleep(life.DemotionTime + 5*time.Second)
	w.crash(survivor)
	w.wait(0, 7*time.Second)
	w.startVoter(survivor)
	began, before := time.Now(), w.log.last()
	w.Await("the log to resume", func() bool { return survivor.Voter.Log.Status().Serving && w.log.last() > before+5 })
	for _, p := range without(w.regionsOf(survivor), w.Voters) {
		if !w.clocks.mayBeInDispute() {
			w.Await(p.Name+" to serve", p.Node.API.Serving)
		}
	}
	if w.note("resumed after %v", time.Since(began)); time.Since(began) > 5*time.Second {
		w.Error("that is over 5 s")
	}
	return end
}

// loseDiskAsVoteChanges has a voter forget its writes at about the moment of a demotion, or of the promotion that ends it.
func (w *world) loseDiskAsVoteChanges() func() {
	survivor, lesserDisk, end := w.beginOutage()
	w.wait(life.DemotionTime-500*time.Millisecond, life.DemotionTime+500*time.Millisecond)
	if w.random.IntN(2) == 0 {
		end()
		end = func() {}
		w.wait(0, 2*time.Second)
	}
	w.crash(survivor)
	survivor.Disk = lesserDisk
	heal := w.isolate(w.some(1, w.Voters))
	w.startVoter(survivor)
	return both(both(end, heal), w.disturb(w.Voters...)) // The log may wait for those that are away, or for one that has no vote yet.
}
