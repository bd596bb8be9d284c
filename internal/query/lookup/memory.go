package lookup

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
)

const (
	maxParked = 64
	parkFor   = time.Minute
	// stepBytes is how far a walk may run ahead of what it has been charged.
	stepBytes = 8 << 20
)

// parking keeps walks between the pages of an answer. Without them each page would replay the reads of
// all pages before it. They save only time, so they give way to running lookups, and to large calls.
type parking struct {
	mu     sync.Mutex // guards parked
	parked []*parked  // oldest first
}

type walkKey struct {
	revision       tuple.Revision
	query, assumed string
	order          order
}

type parked struct {
	key    walkKey
	walk   *ascent
	grant  *budget.Grant
	expiry *time.Timer
}

// charge makes sizeBytes the memory that the lookup holds, until its call ends.
func (c *call) charge(ctx context.Context, sizeBytes int) error {
	if limit := c.sizes.memoryBytes; sizeBytes > limit {
		return fault.New(codes.ResourceExhausted, "",
			"the lookup passes through more groups and folders than fit in %d MiB; look up a narrower permission", limit>>20)
	}
	// What a walk frees it usually needs again, and a tree is needed until it has been sent.
	more := budget.Excess(sizeBytes) - c.chargedBytes
	if more <= 0 {
		return nil
	}
	grant := budget.FromContext(ctx)
	for grant.Spare(more) != nil {
		if !c.parking.removeOldest() {
			if err := grant.Await(ctx, more); err != nil {
				return err
			}
			break
		}
	}
	c.chargedBytes += more
	return nil
}

// keepUp is charge for the midst of a step, in which each row may add as much as the schema is long.
// It lets through what an ordinary step adds, and ends the step if the call has ended.
func (c *call) keepUp(ctx context.Context, sizeBytes int) error {
	if err := ctx.Err(); err != nil || sizeBytes <= c.chargedBytes+stepBytes {
		return err
	}
	return c.charge(ctx, sizeBytes)
}

// park keeps a copy of the walk, unless replaying it would be cheap or there is no room.
func (c *call) park(ctx context.Context, key walkKey, a *ascent) {
	if isCheap := a.steps <= 3 && a.position <= uint64(c.sizes.firstRows); isCheap {
		return
	}
	grant := budget.FromContext(ctx)
	grant.Return(c.chargedBytes)
	c.chargedBytes = 0
	p := &parked{key: key, walk: new(*a), grant: grant.Sibling()}
	if p.grant.Spare(a.sizeBytes()+len(key.assumed)) != nil {
		return
	}
	m := c.parking
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.parked) == maxParked {
		m.remove(m.parked[0])
	}
	drop := func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.remove(p)
	}
	p.expiry = time.AfterFunc(parkFor, drop)
	p.grant.Yield(drop)
	m.parked = append(m.parked, p)
}

// unpark takes the walk that is nearest before the position, if there is one.
func (e *Engine) unpark(key walkKey, position uint64) *ascent {
	m := e.parking
	m.mu.Lock()
	defer m.mu.Unlock()
	var best *parked
	for _, p := range m.parked {
		if p.key == key && p.walk.position <= position && (best == nil || p.walk.position > best.walk.position) {
			best = p
		}
	}
	if best == nil {
		return nil
	}
	m.remove(best)
	return best.walk
}

// DropWalks forgets the walks that were kept for later pages.
func (e *Engine) DropWalks() {
	for e.parking.removeOldest() {
		continue
	}
}

func (m *parking) removeOldest() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.parked) == 0 {
		return false
	}
	m.remove(m.parked[0])
	return true
}

func (m *parking) remove(p *parked) {
	if i := slices.Index(m.parked, p); i >= 0 {
		p.expiry.Stop()
		p.grant.Close()
		m.parked = slices.Delete(m.parked, i, i+1)
	}
}
