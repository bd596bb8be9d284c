package testcluster

import (
	"runtime"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/server/node"
)

// Processors stands for a node's. While UsedUp is set, checks leave them no time for other work.
type Processors struct{ UsedUp atomic.Bool }

// Configure is for Options.Configure.
func (p *Processors) Configure(c *node.Config) { c.Processors = p }

// Idle implements pace.Processors.
func (*Processors) Idle() bool { return true }

// AwaitRest implements pace.Processors.
func (*Processors) AwaitRest(time.Duration) {}

// Await implements pace.Processors.
func (p *Processors) Await(limit time.Duration) bool {
	usedUp := p.UsedUp.Load()
	if usedUp {
		time.Sleep(limit)
	}
	return !usedUp
}

// Load is what else the processors of a simulated cluster have to do.
type Load struct {
	// While Saturated is set, work that gives way to checks gets next to no time. While Stalled is
	// set, no paced work goes on.
	Saturated, Stalled atomic.Bool
}

// cores stands for a node's processors on a simulated clock. Each step of paced work keeps one for stepTime.
type cores struct {
	*Load
	busy chan struct{}
}

const (
	stepTime = 100 * time.Microsecond
	// starvedWait is how long work that gives way then waits for each slice, however many cores there are.
	starvedWait = 200 * time.Millisecond
	// freeSteps is more than the store takes, under a lock, to write a few rows. A simulated
	// clock stands still while any goroutine waits for a lock.
	freeSteps = 4
)

// Configure is for Options.Configure.
func (l *Load) Configure(c *node.Config) {
	c.Processors = &cores{l, make(chan struct{}, runtime.GOMAXPROCS(0))}
}

// Stepper implements pace.Simulated.
func (c *cores) Stepper() func() {
	steps := 0
	return func() {
		if steps++; steps <= freeSteps {
			return
		}
		for c.Stalled.Load() {
			time.Sleep(starvedWait)
		}
		if c.Idle() { // Otherwise the governor lets few work at once, and would take a wait here for work.
			c.busy <- struct{}{}
			defer func() { <-c.busy }()
		}
		time.Sleep(stepTime)
	}
}

// Idle implements pace.Processors.
func (c *cores) Idle() bool { return !c.Saturated.Load() }

// AwaitRest implements pace.Processors.
func (*cores) AwaitRest(time.Duration) {}

// Await implements pace.Processors.
func (c *cores) Await(time.Duration) bool {
	if c.Idle() {
		return true
	}
	time.Sleep(starvedWait)
	return false
}
