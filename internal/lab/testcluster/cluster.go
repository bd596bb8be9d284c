// Package testcluster runs a whole cluster inside one test: real voters and nodes, on disks and a
// network in memory. It works under testing/synctest too, unless Options.Loopback is set.
package testcluster

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/server/node"
)

// Key is the read-write key that every node accepts.
const Key = "test-key"

const (
	defaultMemoryBytes = 32 << 20
	// patience bounds every wait. It is generous, so that only a hang reaches it.
	patience     = 90 * time.Second
	pollInterval = 5 * time.Millisecond
)

// Options is the shape of a cluster. The zero value is one region with one node.
type Options struct {
	// Regions is at most 5. Nodes counts those of one region, which are dealt into Cells.
	Regions, Nodes, Cells int
	// VoterOnlyRegions is how many of the last regions have no nodes.
	VoterOnlyRegions int
	// MemoryBytes is each node's budget for caches.
	MemoryBytes int64
	// RequestBytes is the room that each node's process has for requests. Zero means no limit.
	RequestBytes int
	// VoterBytes is each voter's memory. Zero means all that it has use for.
	VoterBytes int
	// Watermarks gives each voter a SharedMemory. Without that, each of its starts is like one after a reboot.
	Watermarks bool
	// History, if set, is every process's, and the log's tail too.
	History time.Duration
	// Delays puts netem's round trips between the regions.
	Delays bool
	// Loopback gives each node a real port for clients, for programs outside the test.
	Loopback bool
	// Format, if set, holds the cluster at that level until RaiseFormat. Below format.Oldest the cluster serves all the same,
	// so that a test can give it the log of an early release.
	Format format.Level
	// Configure may adjust a node's config each time that it starts.
	Configure func(*node.Config)
	// LogLevel is the least that reaches the test's output. The default shows only errors.
	LogLevel slog.Leveler
}

// Cluster is a running cluster. It stops when its test ends.
type Cluster struct {
	// Voters has one process for each region, and Nodes lists the first region's first. They are
	// named as in a local cluster: us-east-log, us-east-1 and so on.
	Voters, Nodes []*Process
	// Network cuts and delays links, by the processes' names.
	Network *mesh.Memory

	t       testing.TB
	options Options
	logger  *slog.Logger
	voters  []voter.Member
	initial []placement.Member
	// unlisted holds the voters that others have replaced, which may still run.
	unlisted []*Process
	// held is set while new processes start as outdated ones.
	held bool
}

// Start starts a cluster and waits until all of it serves.
func Start(t testing.TB, o Options) *Cluster {
	t.Helper()
	held := o.Format != 0
	o.Format = cmp.Or(o.Format, format.Level1)
	o.MemoryBytes = cmp.Or(o.MemoryBytes, defaultMemoryBytes)
	c := &Cluster{Network: mesh.NewMemory(), t: t, options: o, held: held}
	level := cmp.Or[slog.Leveler](o.LogLevel, slog.LevelError)
	c.logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: level}))
	bugs := fault.Bugs()
	t.Cleanup(func() {
		if c.Stop(); fault.Bugs() > bugs {
			t.Error("a call panicked, in this test or one beside it")
		}
	})

	for _, region := range netem.Regions()[:cmp.Or(o.Regions, 1)] {
		name := region + "-log"
		c.voters = append(c.voters, voter.Member{Name: name, Region: region, Addr: name})
		for i := range cmp.Or(o.Nodes, 1) {
			c.initial = append(c.initial, member(fmt.Sprintf("%s-%d", region, i+1), region))
		}
	}
	c.initial = c.initial[:len(c.initial)-o.VoterOnlyRegions*cmp.Or(o.Nodes, 1)]
	placement.AssignCells(c.initial, cmp.Or(o.Cells, 1))
	for _, v := range c.voters {
		c.Voters = append(c.Voters, c.newProcess(member(v.Name, v.Region), true))
	}
	for _, m := range c.initial {
		c.Nodes = append(c.Nodes, c.newProcess(m, false))
	}
	for _, p := range c.Processes() {
		p.Start()
	}
	c.AwaitServing()
	return c
}

func member(name, region string) placement.Member {
	return placement.Member{Name: name, Region: region, Addr: name, API: name + "-api"}
}

// AddNode starts a node that the cluster does not know yet.
func (c *Cluster) AddNode(name, region string, cell int) *Process {
	m := member(name, region)
	m.Cell = cell
	p := c.newProcess(m, false)
	c.Nodes = append(c.Nodes, p)
	p.Start()
	return p
}

// Processes returns the voters and then the nodes.
func (c *Cluster) Processes() []*Process { return slices.Concat(c.Voters, c.Nodes) }

// CrashAll cuts the power to every process at the same instant.
func (c *Cluster) CrashAll() {
	for _, p := range c.Processes() {
		p.unplug()
	}
	c.each((*Process).Crash)
}

func (c *Cluster) each(do func(*Process)) {
	var all sync.WaitGroup
	for _, p := range append(c.Processes(), c.unlisted...) {
		all.Go(func() { do(p) })
	}
	all.Wait()
}

// AwaitServing waits until every running node reports that it serves.
func (c *Cluster) AwaitServing() {
	c.t.Helper()
	for _, p := range c.Nodes {
		c.Await(p.Name+" to serve", func() bool {
			if p.Node == nil {
				return true
			}
			if err := p.Node.Err(); err != nil {
				c.t.Fatalf("%s failed: %v", p.Name, err)
			}
			return p.Node.API.Serving()
		})
	}
}

// Await polls until the condition holds, and fails the test if it never does.
func (c *Cluster) Await(what string, holds func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			c.t.Fatalf("waited %v for %s", patience, what)
		}
	}
}

// AwaitSettled waits until every running node is an active member that serves all of its slots, and no slots are moving.
func (c *Cluster) AwaitSettled() {
	c.t.Helper()
	c.AwaitServing()
	for _, p := range c.Nodes {
		c.Await(p.Name+" to hold its slots", func() bool {
			if !p.Running() {
				return true
			}
			routes := p.Node.Replica.Routes()
			self := routes.Placement.Member(p.Name)
			return self != nil && self.State == placement.Active && !routes.Placement.CellOf(self).Moving() &&
				routes.Placement.Slots(p.Name).Minus(routes.Served()).Empty()
		})
	}
}

// RaiseFormat ends Options.Format, with no restart, and waits until the newest format is in force on every node.
// Every process must be running.
func (c *Cluster) RaiseFormat() {
	c.t.Helper()
	c.held = false
	for _, p := range c.Processes() {
		p.Outdated.Store(false)
	}
	c.Await("the format to be raised", func() bool { return c.Nodes[0].Node.Controller.RaiseFormat(c.t.Context()) == nil })
	for _, p := range c.Nodes {
		c.Await(p.Name+" to have the newest format", func() bool { return p.Node.Replica.Head().Format == format.Newest })
	}
}

// AwaitTrimmed waits until most voters have forgotten the revision. It needs a short node.Config.LogTail.
func (c *Cluster) AwaitTrimmed(revision tuple.Revision) {
	c.t.Helper()
	c.Await("the log to be trimmed", func() bool {
		trimmed := 0
		for _, p := range c.Voters {
			if p.Running() && p.Voter.Log.Status().Trimmed >= revision {
				trimmed++
			}
		}
		return trimmed > len(c.Voters)/2
	})
}
