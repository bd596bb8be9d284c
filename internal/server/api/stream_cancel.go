package api

import (
	"context"
	"sync"
	"sync/atomic"
)

// cancellers ends, by their IDs, those of a stream's queries that have taken long enough to have
// contexts. The zero value is empty.
type cancellers struct {
	// any spares most answers the lock.
	any atomic.Bool

	mu   sync.Mutex // Guards byID.
	byID map[uint64]context.CancelFunc
}

func (c *cancellers) add(id uint64, stop context.CancelFunc) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byID == nil {
		c.byID = map[uint64]context.CancelFunc{}
		c.any.Store(true)
	}
	c.byID[id] = stop
}

// remove must precede the query's reply, after which its ID may be another's.
func (c *cancellers) remove(id uint64) {
	if !c.any.Load() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if delete(c.byID, id); len(c.byID) == 0 {
		c.byID = nil
		c.any.Store(false)
	}
}

func (c *cancellers) cancel(id uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if stop := c.byID[id]; stop != nil {
		stop()
	}
}
