package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
)

// TestResumptionSeeds runs every fourth seed with voters that keep watermarks.
func TestResumptionSeeds(t *testing.T) {
	for seed := (*firstSeed + 3) / 4 * 4; seed < *firstSeed+*seedCount; seed += 4 {
		shape, faults := &testcluster.Options{Regions: 3, Nodes: 1, Cells: 1, Watermarks: true}, resumptionFaults
		if seed%3 != 0 {
			shape.Regions, faults = 5, append(voterFaults[:4:4], faults...)
		}
		run(t, fmt.Sprint(seed), &world{seed: seed, voterFaults: faults, shape: shape})
	}
}

var resumptionFaults = []fault{
	{"a restart early in an outage", (*world).restartEarlyInOutage, false},
	{"a disk is put back early in an outage", (*world).putBackEarlyInOutage, false},
}

// restartEarlyInOutage requires that, within 5 s of the start of a voter that was killed, its region serves and has saved a write.
func (w *world) restartEarlyInOutage() func() {
	w.calm() // The clients do little in an outage.
	survivor, _, end := w.beginOutage()
	w.wait(0, 10*time.Second)
	w.crash(survivor)
	w.wait(0, 7*time.Second)
	w.startVoter(survivor)
	began := time.Now()
	w.Await("the log to resume", func() bool { return survivor.Voter.Log.Status().Serving })
	node := without(w.regionsOf(survivor), w.Voters)[0]
	err := w.writeSchema(w.clients[slices.Index(w.Nodes, node)], 1<<28)
	w.Await(node.Name+" to serve", node.Node.API.Serving)
	if w.note("resumed after %v", time.Since(began)); err != nil || time.Since(began) > 5*time.Second {
		w.Errorf("that is over 5 s, or the write failed: %v", err)
	}
	return end
}

// putBackEarlyInOutage has a voter forget writes that only it and those that are lost have. The others were cut off meanwhile.
func (w *world) putBackEarlyInOutage() func() {
	w.calm()
	for _, p := range w.Voters {
		w.Await(p.Name+" to vote", func() bool { return p.Voter.Log.Status().Ready() })
	}
	order, minority := w.some(len(w.Voters), w.Voters), len(w.Voters)/2
	forgetful, lost, ignorant := order[0], order[1:1+minority], order[1+minority:]
	heal := w.isolate(w.regionsOf(ignorant...))
	time.Sleep(time.Second)
	old := forgetful.CopyDisk()
	time.Sleep(5 * time.Second)
	restart := w.crash(w.regionsOf(lost...)...)
	w.crash(forgetful)
	forgetful.Disk = old
	heal()
	w.startVoter(forgetful)
	time.Sleep(8 * time.Second)
	return restart
}
