package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/log/voter"
)

// TestCopySeeds runs each seed with one node a region, and with disks that turn up at other addresses.
func TestCopySeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		run(t, fmt.Sprint(seed), &world{seed: seed, voterFaults: copyFaults})
	}
}

var copyFaults = []fault{
	{"a minority moves", func(w *world) func() { return w.moveVoters(1 + w.random.IntN(2)) }, false},
	{"a copy of the running cluster", (*world).copyRunningCluster, false},

	{"a majority moves", func(w *world) func() { return w.moveVoters(3 + w.random.IntN(3)) }, false},
	{"a copy of the stopped log", (*world).copyStoppedLog, false},
}

// moveVoters carries some voters' disks to new machines, while the others run on or restart.
func (w *world) moveVoters(count int) func() {
	w.settle()
	leaving := w.some(count, w.Voters)
	w.crash(leaving...)
	restart := w.crash(pick(w.random, nil, without(w.Voters, leaving))...)
	for _, old := range leaving {
		moved := w.listVoter(old, true)
		moved.Disk = old.Disk
		w.wait(0, time.Second)
		w.startVoter(moved)
	}
	restart()
	if 2*count > len(w.Voters) {
		w.declareMove(w.Cluster)
	}
	if count == len(w.Voters) { // No voter is left to tell the nodes, so they need the new config.
		w.crash(w.Nodes...)()
	}
	if 2*count > len(w.Voters) {
		w.Promote()
	}
	return func() {}
}

// declareMove requires that a log has not resumed by itself, and then runs the operator's command.
func (w *world) declareMove(c *testcluster.Cluster) {
	w.wait(5*time.Second, 7*time.Second)
	for _, p := range c.Voters {
		if p.Voter.Log.Status().Serving {
			w.Errorf("%s serves, though most voters have moved and nobody has said so", p.Addr)
		}
	}
	if _, err := c.Admin().Move(w.Context()); err != nil {
		w.Fatalf("the move failed: %v", err)
	}
}

// copyRunningCluster uses a copy while some of the real voters are down.
func (w *world) copyRunningCluster() func() {
	w.settle()
	staging := w.Copy("-warm")
	restart := w.crash(w.some(w.random.IntN(3), w.Voters)...)
	w.useCopy(staging)
	restart()
	return staging.Stop
}

// copyStoppedLog makes a copy that has all that the real nodes have heard of, so that it would pass for their log.
// Too few of the real voters start beside it to recover, until it has been used.
func (w *world) copyStoppedLog() func() {
	w.settle()
	early := w.some(1+w.random.IntN(4), w.Voters)
	startEarly, startRest := w.crash(early...), w.crash(without(w.Voters, early)...)
	staging := w.Copy("-cold")
	startEarly()
	w.useCopy(staging)
	startRest()
	return staging.Stop
}

// useCopy starts a copy, swaps one of its voters, and changes its schema, which the real cluster's clients must never see.
func (w *world) useCopy(staging *testcluster.Cluster) {
	for _, p := range w.some(len(staging.Processes()), staging.Processes()) {
		p.Start()
	}
	w.declareMove(staging)
	staging.AwaitServing()

	old := pick(w.random, staging.Voters...)
	w.note("the copy swaps %s", old.Name)
	fresh := staging.ListVoter(old.Addr+"+", old.Addr+"+", old.Region, old)
	fresh.Start()
	w.wait(0, 4*time.Second)
	ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
	defer cancel()
	if err := staging.Admin().ChangeMembers(ctx, voter.MemberChange{Add: &fresh.AsVoter, Remove: old.AsVoter.Name}); err != nil {
		w.Errorf("the copy's swap failed: %v", err)
	}

	w.wait(0, 4*time.Second)
	client := pick(w.random, staging.Nodes...).Client()
	w.Await("a write to the copy", func() bool {
		read, err := client.ReadSchema(w.Context(), &v1.ReadSchemaRequest{})
		if err == nil {
			_, err = client.WriteSchema(w.Context(), &v1.WriteSchemaRequest{Schema: read.SchemaText + "\n// staging\n"})
		}
		return err == nil
	})
}
