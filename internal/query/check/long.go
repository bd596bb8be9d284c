package check

import (
	"cmp"
	"context"
	"time"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/query/eval"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

const (
	// passesPerCore bounds one client's long passes that have begun, since each holds memory.
	passesPerCore = 2
	// For shortWalkTime after a walk ahead of the skeleton has run out, others get a shortWalkShare of its steps.
	shortWalkTime, shortWalkShare = 10 * time.Millisecond, 8
)

// runLong makes a pass of any length, in the time that other checks leave, for as long as the caller wants it.
func (t *task) runLong() {
	e, l, ctx := t.engine, t.lane, t.context()
	if t.single {
		l.singles.Add(-1)
		defer l.singles.Add(1)
	}
	if t.skeleton == (skeleton.View{}) { // It may be reading an import, from which walks of deep groups would take the time.
		if t.awaitSkeleton(ctx) {
			return
		}
		t.noteLong(true)
	}
	l.long.Add(1)
	defer l.long.Add(-1)
	select {
	case l.begun <- struct{}{}:
		defer func() { <-l.begun }()
	case <-ctx.Done():
		t.finish(Outcome{Err: ctx.Err()})
		return
	case <-time.After(maxTime + t.since - e.clock()):
		t.finish(Outcome{Err: fault.Unavailable("too many costly checks from this client are waiting")})
		return
	}
	if t.hasQueuedTooLong(ctx) {
		t.finish(Outcome{Err: errOverloaded})
		return
	}
	step := pace.Pacer(e.Replica.Store().Governor().Begin(ctx, t.owner(ctx)))
	u := &turn{spare: spareWork}
	defer e.endTurn(u)
	meter, began := WorkMeterOf(ctx), e.clock()
	metered := began
	t.pass(eval.Effort{Steps: int(cmp.Or(t.request.MaxSteps, MaxSteps)), Pause: func() error {
		if t.request.Hurried && e.clock()-began > hurriedTime {
			return eval.ErrTooLong
		}
		if meter != nil { // The step may wait for the governor, and that is no work.
			meter.addStep(e.clock() - metered)
		}
		step()
		metered = e.clock()
		return t.overdue(metered)
	}}, u)
}

// hasQueuedTooLong reports whether a check has spent half of its time in a crowd of long passes.
// If such checks began, each pass in turn would begin later, until all ended past their deadlines.
func (t *task) hasQueuedTooLong(ctx context.Context) bool {
	deadline, ok := ctx.Deadline()
	return ok && !t.paced && t.lane.long.Load() > crowd/2 && t.engine.clock()-t.since > time.Until(deadline)
}

// awaitSkeleton waits for a skeleton that is behind the check's snapshot, and reports whether a quick pass was then enough.
func (t *task) awaitSkeleton(ctx context.Context) bool {
	t.lane.waiting.Add(-1)
	defer t.lane.waiting.Add(1)
	t.noteLong(false)
	ctx, cancel := context.WithTimeout(ctx, skeleton.ImportWait)
	defer cancel()
	t.skeleton = t.engine.skeleton.Await(ctx, t.view.Snapshot)
	return t.skeleton != (skeleton.View{}) && t.ahead.pass == nil && t.passAgain()
}

// owner returns whom a long pass is charged to.
func (t *task) owner(ctx context.Context) pace.Owner {
	if t.request.Client == "" { // It is a lookup's.
		return pace.OwnerOf(ctx)
	}
	return pace.Owner{Class: pace.LongChecks, Key: t.request.Client}
}

// passAgain makes another quick pass, and reports whether that was enough. Most checks that have waited for the skeleton
// need no more. Queued for long passes, they could outlast its memory of their snapshot, and would then have to walk.
func (t *task) passAgain() bool {
	u := &turn{spare: spareWork}
	defer t.engine.endTurn(u)
	return t.passQuickly(u, t.engine.Thresholds.QuickSteps)
}

// passQuickly makes a quick pass of so many steps, and reports whether that was enough.
//
// While the skeleton reads an import, a pass walks lists. One through deep groups then runs out, having cost as much as
// fifty checks, and waits for the skeleton after all. So after each of those, others give up sooner for a while.
func (t *task) passQuickly(u *turn, steps int) bool {
	e, walks := t.engine, t.isAheadOfSkeleton()
	if t.request.Hurried {
		u.spare = max(u.spare, hurriedWork)
	}
	effort := eval.Effort{Steps: steps, Spare: &u.spare}
	if walks {
		effort.Steps = min(steps, e.walkSteps())
	}
	enough := t.pass(effort, u)
	if walks && !enough && effort.Steps == e.Thresholds.QuickSteps {
		e.shortWalksUntil.Store(int64(e.clock() + shortWalkTime))
	}
	return enough
}

// walkSteps returns those that a quick pass ahead of the skeleton may take now.
func (e *Engine) walkSteps() int {
	if e.clock() < time.Duration(e.shortWalksUntil.Load()) {
		return max(e.Thresholds.QuickSteps/shortWalkShare, 1)
	}
	return e.Thresholds.QuickSteps
}

func (t *task) isAheadOfSkeleton() bool {
	if t.skeleton != (skeleton.View{}) {
		return false
	}
	newest := t.engine.skeleton.Newest()
	return newest != nil && newest.Revision < t.view.Revision
}
