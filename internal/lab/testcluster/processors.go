package testcluster

import (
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
