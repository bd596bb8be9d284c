package lookup

import (
	"cmp"
	"context"
	"sync"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/storage/replica"
)

// A lookup is paced once it has worked on this many pages or rows, so a short one never queues behind long ones.
const (
	freePages = 40
	freeRows  = 2048
)

// call is one request's use of the engine.
//
// Lookups leave the cores to checks. Each uses one goroutine for all its work on this node, and others
// only to wait for peers. Long lookups take turns with the other long reads, and short ones with each other.
type call struct {
	*Engine
	// chargedBytes is what the lookup has taken from its grant.
	chargedBytes int
	// snapshot is where relationships are read.
	snapshot    *replica.Snapshot
	pages, rows int
	paced       bool
}

// page does a bounded amount of work. Pages do not nest.
func (c *call) page(ctx context.Context, work func() error) error {
	if c.pages++; c.pages > freePages || c.rows > freeRows {
		c.paced = true
		return c.pace(ctx, work)
	}
	return work()
}

// read is one scan and, once it is made, its result.
type read struct {
	filter tuple.Filter
	after  replica.Cursor
	limit  int

	tuples []tuple.Tuple
	err    error
}

// readAll makes the reads, in one round trip.
func (c *call) readAll(ctx context.Context, reads []read) error {
	var remote sync.WaitGroup
	var local []*read
	for i := range reads {
		if r := &reads[i]; c.graph.Holds(r.filter) {
			local = append(local, r)
		} else {
			remote.Go(func() { c.scan(ctx, r) })
		}
	}
	err := c.scanLocal(ctx, local)
	remote.Wait()
	for _, r := range reads {
		c.rows += len(r.tuples)
		err = cmp.Or(err, r.err)
	}
	return cmp.Or(err, ctx.Err())
}

func (c *call) scanLocal(ctx context.Context, reads []*read) error {
	if len(reads) > 0 && !c.paced {
		select {
		case c.brief <- struct{}{}:
			defer func() { <-c.brief }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	for _, r := range reads {
		c.scan(ctx, r)
	}
	return nil
}

// scan finds exactly the limit unless there are fewer. Where a page ends thus depends on the
// snapshot alone, not on the node that read it.
func (c *call) scan(ctx context.Context, r *read) {
	r.tuples, r.after, r.err = c.graph.Scan(ctx, c.snapshot, r.filter, r.after, r.limit)
	for r.err == nil && r.after != "" && len(r.tuples) < r.limit {
		var rest []tuple.Tuple
		rest, r.after, r.err = c.graph.Scan(ctx, c.snapshot, r.filter, r.after, r.limit-len(r.tuples))
		r.tuples = append(r.tuples, rest...)
	}
}

// checkAll stores the result of each request, or returns the first failure.
func (c *call) checkAll(ctx context.Context, at *replica.Snapshot, requests []check.Request, results []*check.Result) error {
	if len(requests) == 0 {
		return ctx.Err()
	}
	outcomes, err := c.checker.CheckAll(ctx, at, requests)
	for i, outcome := range outcomes {
		*results[i], err = outcome.Result, cmp.Or(err, outcome.Err)
	}
	return err
}
