package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// A load is taken to have ended when no rows have come for twice as long as the last share took to
	// arrive, within these bounds. That is about how long a client takes to send the next.
	shortestGap, longestGap = 2 * time.Second, 20 * time.Second
	// holdAfter is how much longer compactions wait, so that warming goes first.
	holdAfter = 3 * time.Second
	// A hold ends when a read may have to consult maxHeldLayers tables, and the next may start once
	// compactions have brought that down to fewLayers.
	maxHeldLayers = 32
	fewLayers     = 8
)

// compactions is Pebble's scheduler, replaced by one that starts nothing while imports arrive.
//
// Each share spans all the keys, so Pebble would rewrite everything loaded so far after every second
// one. Merging many at once costs far less, and until then a read pays one bloom filter for each.
type compactions struct {
	failure    *disk.Guard
	db         pebble.DBForCompaction
	wake, stop chan struct{}
	granting   sync.WaitGroup
	// lastImport is when rows of an import last arrived or were applied, or nil.
	lastImport atomic.Pointer[time.Time]
	// lastStaging is how long the last share took to arrive, in nanoseconds.
	lastStaging atomic.Int64
	givingWay   atomic.Bool

	mu       sync.Mutex // guards the fields below
	running  int
	draining bool
}

// hold is called as an import arrives, with the depth of Pebble's level 0.
func (c *compactions) hold(layers int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.draining = layers >= maxHeldLayers || c.draining && layers > fewLayers
	c.noteImport()
}

func (c *compactions) noteImport() { c.lastImport.Store(new(time.Now())) }

// isLoading reports whether a load is under way, or ended less than the given time ago.
func (c *compactions) isLoading(after time.Duration) bool {
	last, gap := c.lastImport.Load(), min(max(2*time.Duration(c.lastStaging.Load()), shortestGap), longestGap)
	return last != nil && time.Since(*last) < gap+after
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
	if c.failure.Err() != nil || c.running >= c.db.GetAllowedWithoutPermission() || !c.draining && c.isLoading(holdAfter) {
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
	pacer
}

func (c *compactions) newGrant() *grant { return &grant{c, pacer{givingWay: &c.givingWay}} }

func (*grant) Started()                                  {}
func (*grant) MeasureCPU(pebble.CompactionGoroutineKind) {}

// CumulativeStats is called every hundred or so rows, and may block.
func (g *grant) CumulativeStats(pebble.CompactionGrantHandleStats) { g.pace() }

func (g *grant) Done() {
	g.from.release()
	g.from.UpdateGetAllowedWithoutPermission()
}

// Loading reports whether another large import is likely to follow soon, so that work which each one
// undoes had better wait.
func (s *Store) Loading() bool { return s.compactions.isLoading(0) }

func (s *Store) holdCompactions() { s.compactions.hold(int(s.db.Metrics().Levels[0].Sublevels)) }
