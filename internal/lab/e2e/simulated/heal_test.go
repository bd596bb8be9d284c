package simulated

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/query/halo"
	"quillhouse.example/pemba/internal/server/node"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

const healingSchema = `definition user {}
definition group { relation member: user | group#member }
definition folder {
	relation parent: folder
	relation viewer: group#member
	permission view = viewer + parent->view
}
definition doc {
	relation viewer: user
	relation parent: folder
	permission view = parent->view
}`

const healingArrow = "\ndefinition attachment {\nrelation doc: doc\npermission view = doc->view\n}"

// healing is a region whose paced work takes simulated time, step by step.
type healing struct {
	*testing.T
	*testcluster.Cluster
	*testcluster.Load
	random  *rand.Rand
	victim  *testcluster.Process
	imports int
}

// healingObjects is how many there are of each type. Number i lies in, or belongs to, a lower one of the next type.
const healingObjects = 6000

func inHealing(t *testing.T, o testcluster.Options, skeletonBytes int, test func(*healing)) {
	load := new(testcluster.Load)
	o.Configure = func(c *node.Config) {
		load.Configure(c)
		c.LogTail, c.Thresholds.SkeletonBytes = time.Second, skeletonBytes
	}
	testcluster.Simulate(t, o, func(t *testing.T, cluster *testcluster.Cluster) {
		defer load.Saturated.Store(false)
		defer load.Stalled.Store(false)
		h := &healing{t, cluster, load, rand.New(rand.NewPCG(*firstSeed, 0)), cluster.Nodes[len(cluster.Nodes)-1], 0}
		cluster.Nodes[0].Client().MustWriteSchema(healingSchema)
		h.importMore()
		h.rest()
		test(h)
	})
}

// importMore adds objects that are all within group 0 and folder 0 of their own import.
func (h *healing) importMore() {
	rows := []string{fmt.Sprintf("folder:%d-0#viewer@group:%[1]d-0#member", h.imports)}
	for i := 1; i < healingObjects; i++ {
		for _, form := range []string{
			"group:%d-%[3]d#member@group:%[1]d-%d#member", "group:%d-%[3]d#member@user:%[1]d-%d",
			"folder:%d-%d#parent@folder:%[1]d-%[3]d", "doc:%d-%d#parent@folder:%[1]d-%[3]d",
		} {
			rows = append(rows, fmt.Sprintf(form, h.imports, i, h.random.IntN(i)))
		}
	}
	importRows(h.T, h.Nodes[0].Client(), rows...)
	h.imports++
}

func (h *healing) rest() {
	h.Saturated.Store(false)
	h.AwaitSettled()
	awaitWarm(h.Cluster)
	time.Sleep(10 * time.Second)
}

func (h *healing) restart(damage func(*testcluster.Process), nodes ...*testcluster.Process) {
	for _, p := range nodes {
		must(p.Node.Replica.Store().Sync())
		p.Crash()
		damage(p)
	}
	for _, p := range nodes {
		p.Start()
	}
}

func loseSavedFiles(p *testcluster.Process) {
	p.LoseFile(skeleton.FileName)
	p.LoseFile(halo.FileName)
}

// timeToHeal returns how long it takes until no node is impaired, and each has all that it had before.
func (h *healing) timeToHeal(harm func(*healing)) time.Duration {
	before := h.victim.Node.Engine.Stats()
	harm(h)
	began := time.Now()
	h.Await("the nodes to heal", func() bool {
		return !slices.ContainsFunc(h.Nodes, func(p *testcluster.Process) bool {
			s := p.Node.Engine.Stats()
			return !p.Node.API.Serving() || s.Warming || s.Skeleton.Subjects != before.Skeleton.Subjects || s.Halo.Filled != before.Halo.Filled
		})
	})
	return time.Since(began)
}

func (h *healing) expectAnswers() {
	for range 20 {
		of, user := h.random.IntN(h.imports), h.random.IntN(h.imports+1)
		row := tuple.MustParse(fmt.Sprintf("doc:%d-%d#view@user:%d-%d", of, 1+h.random.IntN(healingObjects-1), user, 1+h.random.IntN(healingObjects-1)))
		got, _, err := h.victim.Client().Check(h.Context(), wire.Latest(), reference.Query{Resource: row.Resource, Permission: row.Relation, Subject: row.Subject})
		if err != nil || (got.Answer == reference.Yes) != (of == user) {
			h.Fatalf("%v is %v, %v", row, got, err)
		}
	}
}

var harms = map[string]func(*healing){
	"a restart":        func(h *healing) { h.restart(func(*testcluster.Process) {}, h.victim) },
	"no saved files":   func(h *healing) { h.restart(loseSavedFiles, h.victim) },
	"none on any node": func(h *healing) { h.restart(loseSavedFiles, h.Nodes...) },
	"an empty disk": func(h *healing) {
		h.restart(func(p *testcluster.Process) { p.Disk = vfs.NewCrashableMem() }, h.victim)
	},
	"a missed import": func(h *healing) {
		wasSaturated := h.Saturated.Swap(false)
		h.restart(func(*testcluster.Process) { h.importMore() }, h.victim)
		h.Saturated.Store(wasSaturated)
	},
	"a new arrow": func(h *healing) {
		h.Cleanup(keepBusy(h.T, h.Nodes...)) // A schema's links heal only once checks queue.
		c := h.Nodes[0].Client()
		c.MustWriteSchema(healingSchema)
		time.Sleep(10 * time.Second)
		c.MustWriteSchema(healingSchema + healingArrow)
		time.Sleep(10 * time.Millisecond)
	},
}

// The load is the worst there can be: checks leave no time at all, before and after the node has healed.
func TestASaturatedRegionHealsWithinThreeTimesWhatAnIdleOneTakes(t *testing.T) {
	// Some steps wait for a tick, or for one slice of other work.
	const slack = 2 * time.Second
	for shape, c := range map[string]struct {
		testcluster.Options
		skeletonBytes int
	}{
		"skeletons":  {testcluster.Options{Nodes: 2, Cells: 2}, 0},
		"wide cells": {testcluster.Options{Nodes: 4, Cells: 2}, 1},
	} {
		for name, harm := range harms {
			t.Run(shape+"/"+name, func(t *testing.T) {
				inHealing(t, c.Options, c.skeletonBytes, func(h *healing) {
					idle := h.timeToHeal(harm)
					h.rest()
					h.Saturated.Store(true)
					took := h.timeToHeal(harm)
					if t.Logf("idle %v, saturated %v", idle, took); took > 3*idle+slack {
						t.Error("that is too slow")
					}
					h.Saturated.Store(false)
					h.expectAnswers()
				})
			})
		}
	}
}

// stallOnceLoaded keeps some nodes from reading their skeletons, though they could answer.
func (h *healing) stallOnceLoaded(nodes ...*testcluster.Process) {
	isEarly := func(p *testcluster.Process) bool {
		return !p.Node.Replica.Store().IsLoaded() || !p.Node.Engine.Stats().Skeleton.Bare
	}
	for began := time.Now(); slices.ContainsFunc(nodes, isEarly); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			h.Fatal("a node was never without its skeleton")
		}
	}
	h.Stalled.Store(true)
}

func (h *healing) expectServing(after time.Duration, want bool) {
	h.Helper()
	time.Sleep(after)
	if is, isImpaired := h.victim.Node.API.Serving(), h.victim.Node.Engine.Impaired(); is != want || !isImpaired {
		h.Fatalf("the node serves: %v, and is impaired: %v", is, isImpaired)
	}
}

// part cuts or heals the links between one process and others, both ways.
func (*healing) part(change func(from, to string), p *testcluster.Process, others ...*testcluster.Process) {
	for _, other := range others {
		change(p.Name, other.Name)
		change(other.Name, p.Name)
	}
}

func TestClientsLeaveANodeThatHasLostItsSkeletonWhileAnotherCellHasOne(t *testing.T) {
	inHealing(t, testcluster.Options{Nodes: 2, Cells: 2}, 0, func(h *healing) {
		other, voter := h.Nodes[0], h.Voters[0]
		for _, otherIsLost := range []bool{false, true} {
			h.part(h.Network.Cut, h.victim, voter, other)
			time.Sleep(5 * time.Second) // Its connections end, with what they had yet to deliver.
			var last *v1.ZedToken
			for i := range 100 {
				last = other.Client().MustWrite(testcluster.Touch(fmt.Sprintf("group:late#member@user:late%d", i)))
			}
			h.AwaitTrimmed(testcluster.Revision(last))
			voter.Stop() // It would send the newest records from its memory.
			voter.Start()
			h.Await("the log", other.Node.API.Serving)
			h.part(h.Network.Heal, h.victim, voter, other)
			h.stallOnceLoaded(h.victim)
			if h.expectServing(3*time.Second, false); otherIsLost {
				h.part(h.Network.Cut, other, voter)
				h.expectServing(10*time.Second, true)
				h.part(h.Network.Heal, other, voter)
			}
			h.Stalled.Store(false)
			h.rest()
			h.AwaitServing()
			h.expectAnswers()
		}
	})
}

func TestNodesThatAreAllSlowToReadTheirSkeletonsServeMeanwhile(t *testing.T) {
	inHealing(t, testcluster.Options{Nodes: 2, Cells: 2}, 0, func(h *healing) {
		h.restart(loseSavedFiles, h.Nodes...)
		h.stallOnceLoaded(h.Nodes...)
		h.expectServing(5*time.Second, false)
		h.expectServing(7*time.Second, true)
	})
}
