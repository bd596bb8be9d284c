package lookup

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/storage/replica"
)

// On a node that is not busy, a page's reads get a goroutine for each readsPerWorker, up to maxWorkers.
const (
	readsPerWorker = 8
	maxWorkers     = 4
)

// call is one request's use of the engine.
//
// Lookups leave the cores to checks. On a busy node each uses one goroutine for all its work there, and others
// only to wait for peers.
type call struct {
	*Engine
	// chargedBytes is what the lookup has taken from its grant.
	chargedBytes int
	// snapshot is where relationships are read.
	snapshot *replica.Snapshot
	// hasMany is as in Publicity.
	hasMany func(tuple.Filter) bool
	// decide, unless it is nil, evaluates the conditions of the rows that are read.
	decide func(*tuple.Payload) Truth
}

// page does a bounded amount of work. Pages do not nest.
func (c *call) page(ctx context.Context, work func() error) error {
	pace.Step(ctx)
	return work()
}

// read is one scan, whose relationships go to one list, or to several unopened ones that share an anchor.
type read struct {
	lists  []*list
	limit  int
	decide func(*tuple.Payload) Truth

	count int
	// last is set if count has reached the limit.
	last tuple.Key
	err  error
}

func (r *read) filter() tuple.Filter {
	if len(r.lists) > 1 {
		return r.lists[0].anchor()
	}
	return r.lists[0].filter
}

// take reports whether the read wants more.
func (r *read) take(t *tuple.Tuple) bool {
	for _, l := range r.lists {
		if len(r.lists) == 1 || (l.filter.Relation == t.Relation && l.filter.Matches(t.Key)) {
			l.add(t, r.decide)
		}
	}
	if r.count++; r.count == r.limit {
		r.last = t.Key
	}
	return r.count < r.limit
}

// readAll makes the reads, in one round trip.
func (c *call) readAll(ctx context.Context, reads []read) error {
	var remote sync.WaitGroup
	var local []*read
	for i := range reads {
		if r := &reads[i]; c.graph.Holds(r.filter()) {
			local = append(local, r)
		} else {
			remote.Go(func() { c.scan(ctx, r) })
		}
	}
	c.scanLocal(ctx, local)
	remote.Wait()
	var err error
	for i := range reads {
		err = cmp.Or(err, reads[i].err)
	}
	return cmp.Or(err, ctx.Err())
}

func (c *call) scanLocal(ctx context.Context, reads []*read) {
	workers := 1
	if !c.busy() {
		workers = min(max(1, len(reads)/readsPerWorker), maxWorkers)
	}
	var taken atomic.Int64
	work := func() {
		for i := taken.Add(1); i <= int64(len(reads)); i = taken.Add(1) {
			c.scanHeld(ctx, reads[i-1])
		}
	}
	var others sync.WaitGroup
	for range workers - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
}

func (c *call) scanHeld(ctx context.Context, r *read) {
	defer fault.Contain(&r.err)
	before := len(r.lists[0].rows)
	if c.graph.ScanHeld(ctx, c.snapshot, r.filter(), r.lists[0].more, r.take) == nil {
		return
	}
	for _, l := range r.lists {
		l.rows, r.count = l.rows[:before], 0
	}
	c.scan(ctx, r)
}

// scan finds exactly the limit unless there are fewer. Where a page ends thus depends on the
// snapshot alone, not on the node that read it.
func (c *call) scan(ctx context.Context, r *read) {
	defer fault.Contain(&r.err)
	for after, more := r.lists[0].more, true; more; more = r.err == nil && after != "" && r.count < r.limit {
		var tuples []tuple.Tuple
		tuples, after, r.err = c.graph.Scan(ctx, c.snapshot, r.filter(), after, r.limit-r.count)
		for i := range tuples {
			r.take(&tuples[i])
		}
	}
}

// outcomesOf makes some checks at the call's snapshot.
func (c *call) outcomesOf(ctx context.Context, requests []check.Request) ([]check.Outcome, error) {
	if len(requests) == 0 {
		return nil, ctx.Err()
	}
	return c.checker.CheckAll(ctx, c.snapshot, requests)
}

// checkAll stores the result of each request, or returns the first failure.
func (c *call) checkAll(ctx context.Context, requests []check.Request, results []*check.Result) error {
	outcomes, err := c.outcomesOf(ctx, requests)
	return storeResults(outcomes, err, results)
}

// storeResults returns err, or else the first failure among the outcomes.
func storeResults(outcomes []check.Outcome, err error, results []*check.Result) error {
	for i, outcome := range outcomes {
		*results[i], err = outcome.Result, cmp.Or(err, outcome.Err)
	}
	return err
}
