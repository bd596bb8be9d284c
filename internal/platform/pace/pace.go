// Package pace has background work give way to checks.
//
// While a node is busy, all its background work together gets a share of the cores: what everything else leaves
// free, within bounds. Each piece of work runs for a slice, is charged for it on a clock that it shares with the others,
// and rests until that clock has caught up. So the share holds for one worker or a hundred, and a rest that the
// runtime has made too long shortens the next.
package pace

import (
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// leastShare and mostShare bound the part of the cores that background work gets on a busy node.
	leastShare, mostShare = 1.0 / 8, 1.0 / 2
	// fullShare is the part of the cores that can be used before checks queue.
	fullShare = 2.0 / 3

	slice = 250 * time.Microsecond
	// A step that took longer than mostCharged has mostly waited, for a disk or a peer.
	mostCharged = 4 * slice
	// Time that went unused is made up for if it is within mostCredit. An idle runtime rounds a sleep up to a millisecond.
	mostCredit = 2 * time.Millisecond
	// A class that has not worked for activeTime leaves its half to the other.
	activeTime = 10 * time.Millisecond
)

// Class is a kind of work. While both have some, each gets half of the share, so neither starves.
type Class int

// The classes.
const (
	// Upkeep is what the node does for itself, such as merges.
	Upkeep Class = iota
	// Requested work is for clients or other nodes, such as imports.
	Requested
)

// Governor paces one node's background work. The zero value is that of a node that is not busy.
type Governor struct {
	busy atomic.Bool

	mu sync.Mutex // guards the fields below
	// taken is the part of the cores that other work has lately used.
	taken float64
	// paidUntil is each class's clock.
	paidUntil [2]time.Time
	// worked is all that has been charged since sampledAt, when the process had used sampledCPU.
	worked, sampledCPU time.Duration
	sampledAt          time.Time
}

// Sample says whether the node is busy, and measures how much of it is free. Call it about once a second.
func (g *Governor) Sample(busy bool) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for a bad argument.
	g.sample(busy, time.Duration(usage.Utime.Nano()+usage.Stime.Nano()))
}

func (g *Governor) sample(busy bool, cpu time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if elapsed := time.Since(g.sampledAt); !g.sampledAt.IsZero() && elapsed > 0 {
		taken := float64(cpu-g.sampledCPU-g.worked) / float64(elapsed) / float64(runtime.GOMAXPROCS(0))
		// Writes are admitted by the share and count as other work, so a share that followed at once would swing.
		g.taken += (min(max(taken, 0), 1) - g.taken) / 3
	}
	g.worked, g.sampledCPU, g.sampledAt = 0, cpu, time.Now()
	g.busy.Store(busy)
}

// Busy reports what Sample was last told.
func (g *Governor) Busy() bool { return g.busy.Load() }

// Cores returns how many cores background work may use.
func (g *Governor) Cores() float64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.cores()
}

func (g *Governor) cores() float64 {
	share := mostShare
	if g.Busy() {
		share = min(max(fullShare-g.taken, leastShare), mostShare)
	}
	return share * float64(runtime.GOMAXPROCS(0))
}

// Pacer returns what one goroutine calls between the steps of its work, each of some tens of microseconds.
func (g *Governor) Pacer(class Class) func() {
	resumed := time.Now()
	return func() {
		if worked := time.Since(resumed); worked >= slice {
			time.Sleep(g.charge(class, min(worked, mostCharged)))
			resumed = time.Now()
		}
	}
}

// charge returns how long to rest after some work.
func (g *Governor) charge(class Class, worked time.Duration) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.worked += worked; !g.Busy() {
		return 0
	}
	now, cores := time.Now(), g.cores()
	if now.Sub(g.paidUntil[1-class]) < activeTime {
		cores /= 2
	}
	ahead := max(g.paidUntil[class].Sub(now), -mostCredit) + time.Duration(float64(worked)/cores)
	g.paidUntil[class] = now.Add(ahead)
	return ahead
}
