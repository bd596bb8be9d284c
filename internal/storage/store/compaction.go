package store

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/pause"
)

// compactions is Pebble's scheduler, replaced by one whose compactions give way to checks.
type compactions struct {
	failure    *disk.Guard
	db         pebble.DBForCompaction
	wake, stop chan struct{}
	granting   sync.WaitGroup
	pebblePace

	mu      sync.Mutex // guards running
	running int
}

func (c *compactions) Register(_ int, db pebble.DBForCompaction) {
	c.db, c.wake, c.stop = db, make(chan struct{}, 1), make(chan struct{})
	c.granting.Go(func() {
		for ; ; c.grant() {
			select {
			case <-time.After(time.Second):
			case <-c.wake:
			case <-c.stop:
				return
			}
		}
	})
}

func (c *compactions) Unregister() {
	if c.stop != nil {
		close(c.stop)
		c.granting.Wait()
	}
}

// grant starts the compactions that Pebble was refused earlier.
func (c *compactions) grant() {
	for c.reserve() {
		if waiting, _ := c.db.GetWaitingCompaction(); !waiting || !c.db.Schedule(c.newGrant()) {
			c.release()
			return
		}
	}
}

func (c *compactions) reserve() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.failure.Err() != nil || c.running >= c.db.GetAllowedWithoutPermission() {
		return false
	}
	c.running++
	return true
}

func (c *compactions) release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.running--
}

func (c *compactions) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	return c.reserve(), c.newGrant()
}

func (c *compactions) UpdateGetAllowedWithoutPermission() {
	pause.Wake(c.wake)
}

// grant is the permission for one compaction.
type grant struct {
	from *compactions
	pace func()
}

func (c *compactions) newGrant() *grant { return &grant{c, c.pacer()} }

func (*grant) Started()                                  {}
func (*grant) MeasureCPU(pebble.CompactionGoroutineKind) {}

// CumulativeStats is called every hundred or so rows, and may block.
func (g *grant) CumulativeStats(pebble.CompactionGrantHandleStats) { g.pace() }

func (g *grant) Done() {
	g.from.release()
	g.from.UpdateGetAllowedWithoutPermission()
}
