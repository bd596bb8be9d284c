package cover

import (
	"context"
	"maps"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	maxCachedRelations = 16
	maxCachedBytes     = 64 << 20
	// cacheIdleTime outlasts a long weekend.
	cacheIdleTime = 5 * 24 * time.Hour
	// yieldTime outlasts a large call.
	yieldTime = time.Minute
	// maxEditBytes bounds one relation's edits, to about 8,000, since each cover goes through them all.
	maxEditBytes, editBytes = 1 << 20, 96
)

// Cache keeps the tables that covers have swept, and the log's edits since, so that later covers need no sweep.
// It only saves time: a relation that it cannot follow is dropped, and swept again. It must observe the replica.
//
// Invariant: an entry has every edit of its relation after its floor and up to applied. Its table's revision is in that range.
type Cache struct {
	grant       *budget.Grant
	newlyWanted chan struct{}

	mu      sync.Mutex // guards the fields below
	entries map[tuple.Filter]*entry
	// wantedAt holds the relations that are worth keeping warm, and when a cover last went through each.
	wantedAt  map[tuple.Filter]time.Time
	applied   tuple.Revision
	sizeBytes int
	yieldedAt time.Time
}

type entry struct {
	floor tuple.Revision
	// edits is only appended to, so a cover may read a part of it without the lock.
	edits []edit
	// table is nil until a cover has made one.
	table                 *swept
	tableBytes, editBytes int
	usedAt                time.Time
	sweeping              chan struct{}
}

// NewCache returns a cache that takes only memory that the grant can spare, and gives it up for a call that needs it.
func NewCache(grant *budget.Grant) *Cache {
	c := &Cache{grant: grant, newlyWanted: make(chan struct{}, 1), entries: map[tuple.Filter]*entry{}, wantedAt: map[tuple.Filter]time.Time{}}
	grant.Yield(c.yield)
	return c
}

func (c *Cache) yield() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.yieldedAt = time.Now()
	for _, e := range c.entries {
		c.empty(e)
	}
}

// hasJustYielded reports whether a sweep in the background would take back what a call may still need.
func (c *Cache) hasJustYielded() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.yieldedAt) < yieldTime
}

// entryOf returns a relation's entry. From now on the cache follows that relation.
func (c *Cache) entryOf(filter tuple.Filter) *entry {
	e := c.entries[filter]
	if e == nil {
		if len(c.entries) == maxCachedRelations {
			c.dropLeastUsed()
		}
		e = &entry{floor: c.applied, sweeping: make(chan struct{}, 1)}
		c.entries[filter] = e
	}
	e.usedAt = time.Now()
	return e
}

// want notes that a relation is worth keeping warm, unless too many others are.
func (c *Cache) want(filter tuple.Filter) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, known := c.wantedAt[filter]; known || len(c.wantedAt) < maxCachedRelations {
		c.wantedAt[filter] = time.Now()
		pause.Wake(c.newlyWanted)
	}
}

// wanted returns the relations that are still worth keeping warm.
func (c *Cache) wanted() []tuple.Filter {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.wantedAt, func(_ tuple.Filter, at time.Time) bool { return time.Since(at) > cacheIdleTime })
	return slices.Collect(maps.Keys(c.wantedAt))
}

// hasOrdered reports whether the cache has a relation in its fastest form.
func (c *Cache) hasOrdered(filter tuple.Filter) (has bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.entries[filter]; e != nil && e.table != nil {
		_, has = e.table.bySubject.(*table)
	}
	return has
}

// awaitTurn lets one cover at a time sweep a relation, so that those behind it can use its table.
func (c *Cache) awaitTurn(ctx context.Context, filter tuple.Filter) (done func(), _ error) {
	c.mu.Lock()
	sweeping := c.entryOf(filter).sweeping
	c.mu.Unlock()
	select {
	case sweeping <- struct{}{}:
		return func() { <-sweeping }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// get returns a relation's table and the edits that bring it to a revision, or nil.
func (c *Cache) get(filter tuple.Filter, at tuple.Revision) (*swept, []edit) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.entryOf(filter)
	if e.table == nil || at < e.table.revision || at > c.applied {
		return nil, nil
	}
	firstAfter := func(revision tuple.Revision) int {
		return sort.Search(len(e.edits), func(i int) bool { return e.edits[i].revision > revision })
	}
	return e.table, e.edits[firstAfter(e.table.revision):firstAfter(at)]
}

// offer keeps a table, if there is room and every edit since its revision is known. It replaces a larger one of the same revision.
// It reports false only for want of room.
func (c *Cache) offer(filter tuple.Filter, t *swept) (fits bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.entries[filter]
	switch follows := e != nil && e.floor <= t.revision && t.revision <= c.applied; {
	case !follows:
	case e.table == nil:
		if !c.take(t.sizeBytes) {
			return false
		}
		e.table, e.tableBytes = t, t.sizeBytes
	case e.table != nil && e.table.revision == t.revision && t.sizeBytes <= e.tableBytes:
		c.give(e.tableBytes - t.sizeBytes)
		e.table, e.tableBytes = t, t.sizeBytes
	}
	return true
}

func (c *Cache) take(sizeBytes int) bool {
	if c.sizeBytes+sizeBytes > maxCachedBytes || c.grant.Spare(sizeBytes) != nil {
		return false
	}
	c.sizeBytes += sizeBytes
	return true
}

func (c *Cache) give(sizeBytes int) {
	c.grant.Return(sizeBytes)
	c.sizeBytes -= sizeBytes
}

// empty has an entry begin again after what has been applied.
func (c *Cache) empty(e *entry) {
	c.give(e.tableBytes + e.editBytes)
	*e = entry{floor: c.applied, usedAt: e.usedAt, sweeping: e.sweeping}
}

func (c *Cache) drop(filter tuple.Filter) {
	c.empty(c.entries[filter])
	delete(c.entries, filter)
}

func (c *Cache) dropLeastUsed() {
	var least tuple.Filter
	for filter, e := range c.entries {
		if other := c.entries[least]; other == nil || e.usedAt.Before(other.usedAt) {
			least = filter
		}
	}
	c.drop(least)
}

// Apply implements replica.Observer.
func (c *Cache) Apply(records []list.Resolved, head *replica.Snapshot) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.applied = head.Revision
	for filter, e := range c.entries {
		if time.Since(e.usedAt) > cacheIdleTime {
			c.drop(filter)
		} else if !c.follow(&filter, e, records) {
			c.empty(e)
		}
	}
}

// follow adds to an entry its edits in some records, and reports whether it still has all.
func (c *Cache) follow(filter *tuple.Filter, e *entry, records []list.Resolved) bool {
	for _, record := range records {
		if record.Kind == change.Import { // Its rows are not in the log.
			return false
		}
		for i := range record.Updates {
			u := &record.Updates[i]
			if u.Relation != filter.Relation || !filter.Matches(u.Key) {
				continue
			}
			sizeBytes := editBytes + len(u.Resource.ID) + len(u.Subject.ID) + len(u.Caveat) + len(u.Context)
			if e.editBytes+sizeBytes > maxEditBytes || !c.take(sizeBytes) {
				return false
			}
			link := replica.Link{ResourceID: strings.Clone(u.Resource.ID), SubjectID: strings.Clone(u.Subject.ID), Payload: clonePayload(u.Payload)}
			e.edits, e.editBytes = append(e.edits, edit{link, record.Revision, u.Delete}), e.editBytes+sizeBytes
		}
	}
	return true
}

// Reset implements replica.Observer.
func (c *Cache) Reset(head *replica.Snapshot) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.applied = head.Revision
	for filter := range c.entries {
		c.drop(filter)
	}
}
