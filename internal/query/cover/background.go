package cover

import (
	"context"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/storage/replica"
)

// WorkAhead lets the engine fill its cache in the background, under the context's governor and until that ends.
// It must come before any cover.
func (e *Engine) WorkAhead(ctx context.Context) { e.background = ctx }

// warm sweeps a hierarchy that a narrow cover has gone through, so that a wide one need not wait for that.
func (c *call) warm(filter tuple.Filter) {
	if c.background == nil || filter.ResourceType != filter.SubjectType || !c.cache.claimWarming(filter) {
		return
	}
	memory := c.cache.grant.Sibling()
	ctx := budget.NewContext(c.background, memory)
	sweeper := c.newCall(ctx, c.at, Query{})
	go func() {
		defer memory.Close()
		if _, err := sweeper.estimateRows(ctx, filter); err == nil {
			_ = sweeper.sweep(ctx, filter, new(relation), sweeper.sizes.maxSweptRows) // A cover that needs it will try again.
		}
	}()
}

// keep has the cache hold a sweep as it was read, and then as a table, if there is memory to spare for making that.
func (c *call) keep(filter tuple.Filter, paged *swept, pages [][]replica.Link, workingBytes int) {
	cache, memory := c.cache, c.cache.grant.Sibling()
	order := func(step func()) {
		defer memory.Close()
		cache.offer(filter, newTable(paged.revision, pages, (&ticker{step: step}).tick))
	}
	switch cache.offer(filter, paged); {
	case memory.Spare(workingBytes) != nil:
	case c.background == nil:
		order(c.step)
	default:
		go order(pace.Pacer(c.background))
	}
}
