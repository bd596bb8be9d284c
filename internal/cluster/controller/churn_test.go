package controller_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/cluster/controller"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

var seeds = flag.Int("seeds", 2, "how many seeds TestChurn tries")

// TestChurn overlaps joins, departures, deaths, cuts and lost disks at random. Meanwhile a read may fail but
// never be wrong, and afterwards every node must hold its slots with their history.
func TestChurn(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			simulate(t, testcluster.Options{Regions: 3, Nodes: 3, Cells: 2}, func(t *testing.T, c *testcluster.Cluster, ledger *testcluster.Ledger) {
				ch := churn{t: t, c: c, random: rand.New(rand.NewPCG(uint64(seed), 0)), oldDisks: map[string]*vfs.MemFS{}}
				for step := range 40 {
					ch.disturb(step)
					time.Sleep(time.Duration(ch.random.ExpFloat64() * float64(2*time.Second)))
					written := ledger.Write(1)
					if p := ch.pick(); p.Running() && p.Node.Err() == nil {
						if snapshot, err := p.Node.Replica.At(t.Context(), written); err == nil {
							_ = ledger.Compare(p, snapshot)
						}
					}
				}
				ch.calm()
				ledger.Verify(c.Nodes...)
			})
		})
	}
}

type churn struct {
	t        *testing.T
	c        *testcluster.Cluster
	random   *rand.Rand
	oldDisks map[string]*vfs.MemFS
	cuts     [][2]string
	leavers  []*testcluster.Process
}

// pick returns any node but the first, through which the test writes.
func (ch *churn) pick() *testcluster.Process { return ch.c.Nodes[1+ch.random.IntN(len(ch.c.Nodes)-1)] }

func (ch *churn) disturb(step int) {
	c, p := ch.c, ch.pick()
	switch action := ch.random.IntN(9); {
	case !p.Running():
		// Only one region, a minority, ever loses disks.
		if p.Region == "eu-west" && action < 3 {
			p.Disk = vfs.NewCrashableMem()
		} else if old := ch.oldDisks[p.Name]; p.Region == "eu-west" && action < 6 && old != nil {
			p.Disk, ch.oldDisks[p.Name] = old, nil
		}
		p.Start()
	case action < 3:
		p.Crash()
	case action == 3:
		ch.oldDisks[p.Name] = p.CopyDisk()
	case action == 4:
		c.AddNode(fmt.Sprint("joiner-", step), p.Region, ch.random.IntN(4)-1)
	case action == 5:
		if leave(ch.t, c, controller.Departure{Nodes: []string{p.Name}}) == nil {
			c.Nodes = slices.DeleteFunc(c.Nodes, func(other *testcluster.Process) bool { return other == p })
			ch.leavers = append(ch.leavers, p)
			ch.t.Cleanup(p.Stop)
		}
	case action == 6:
		ch.heal()
	default:
		from := ch.pick().Name
		c.Network.Cut(from, p.Name)
		ch.cuts = append(ch.cuts, [2]string{from, p.Name})
	}
}

func (ch *churn) heal() {
	for _, cut := range ch.cuts {
		ch.c.Network.Heal(cut[0], cut[1])
	}
	ch.cuts = nil
}

func (ch *churn) calm() {
	ch.heal()
	for _, p := range ch.c.Nodes {
		p.Start()
	}
	for _, p := range ch.leavers {
		ch.c.Await(p.Name+" to leave", func() bool { return errors.Is(p.Node.Err(), controller.ErrLeft) })
	}
	ch.c.AwaitSettled()
}
