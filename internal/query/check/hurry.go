package check

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/query/batch"
	"quillhouse.example/pemba/internal/query/eval"
	"quillhouse.example/pemba/internal/storage/replica"
)

// The long pass of a hurried check may take this many steps, and this much time.
const hurriedSteps, hurriedTime = 4096, 250 * time.Microsecond

// hurriedWork is left for the conditions of each hurried check, whatever its batch has used.
// A long pass for each small condition would cost more than the condition.
const hurriedWork = spareWork / 8

// A hurried check ends with one of these if it would hold up the others. Neither is for a client.
var (
	// ErrCostly is for one that needs a processor for long.
	ErrCostly = errors.New("the check is too costly to be hurried")
	// ErrWaits is for one that waits, as for a peer, a disk or memory.
	ErrWaits = errors.New("the check waits for too long to be hurried")
)

// checkHurried is CheckAll for hurried checks. It waits for each window of them only so long.
func (e *Engine) checkHurried(ctx context.Context, snapshot *replica.Snapshot, requests []Request) ([]Outcome, error) {
	outcomes := make([]Outcome, len(requests))
	for from := 0; from < len(requests) && ctx.Err() == nil; from += maxWindow {
		to := min(from+maxWindow, len(requests))
		e.hurry(ctx, snapshot, requests[from:to], outcomes[from:to])
	}
	return outcomes, ctx.Err()
}

func (e *Engine) hurry(ctx context.Context, snapshot *replica.Snapshot, requests []Request, outcomes []Outcome) {
	ctx, abandon := context.WithCancel(ctx)
	defer abandon()
	// A check that is abandoned still ends in the collector, so that has outcomes of its own.
	all := &hurriedCollector{
		collector: collector{ctx: ctx, outcomes: make([]Outcome, len(requests)), done: make(chan int, len(requests))},
		isLong:    make([]atomic.Bool, len(requests)),
	}
	b := Batch{engine: e, paced: true, inBulk: len(requests) > 1}
	for i, request := range requests {
		if i > 0 && i%batch.Size == 0 {
			b.Flush()
			pace.Step(ctx)
		}
		request.MaxSteps, outcomes[i].Err = hurriedSteps, ErrWaits
		b.Start(snapshot, &request, all, i)
	}
	b.Flush()
	defer time.AfterFunc(patience, abandon).Stop()
	defer all.blameLong(outcomes)
	for range requests {
		i, ended := all.next()
		if !ended {
			return
		}
		switch o := all.outcomes[i]; {
		case errors.Is(o.Err, eval.ErrTooLong):
			outcomes[i].Err = ErrCostly
		case !o.crowded && !errors.Is(o.Err, context.Canceled):
			outcomes[i] = o
		}
	}
}

// hurriedCollector also knows which of its checks are in a long pass, or queue for one.
type hurriedCollector struct {
	collector
	isLong []atomic.Bool
}

// noteLong says whether a task needs a processor now, if it is hurried.
func (t *task) noteLong(isLong bool) {
	if all, isHurried := t.receiver.(*hurriedCollector); isHurried {
		all.isLong[t.tag].Store(isLong)
	}
}

// blameLong calls those checks costly that were given up while they needed a processor.
func (c *hurriedCollector) blameLong(outcomes []Outcome) {
	for i := range outcomes {
		if errors.Is(outcomes[i].Err, ErrWaits) && c.isLong[i].Load() {
			outcomes[i].Err = ErrCostly
		}
	}
}

// next returns the tag of a check that has ended. It waits for one only until the context ends.
func (c *collector) next() (tag int, ended bool) {
	if len(c.done) > 0 {
		return <-c.done, true
	}
	select {
	case tag = <-c.done:
		return tag, true
	case <-c.ctx.Done():
		return 0, false
	}
}
