package check

import (
	"context"
	"runtime"
	"time"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/query/eval"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

const (
	// A long pass gives up its core after each slice, so that a short one need not wait for the longest.
	slice = 2 * time.Millisecond
	// passesPerCore bounds the passes that take turns on a core, since each holds memory.
	passesPerCore = 4
	// Go looks for ready sockets only when a processor is idle, or every 10 ms. So while long passes
	// have every core, each sleeps between its slices.
	rest = 500 * time.Microsecond
	// A pass that is long for want of a skeleton waits so long for one that is reading an import. Walks of deep groups would overload the node.
	skeletonPatience = time.Second
)

// runLong makes a pass of any length, on its client's share of the cores, for as long as the caller wants it.
func (t *task) runLong() {
	e, l, ctx := t.engine, t.lane, t.context()
	if t.skeleton == (skeleton.View{}) {
		waiting, cancel := context.WithTimeout(ctx, skeletonPatience)
		t.skeleton = e.skeleton.Await(waiting, t.view.Snapshot)
		cancel()
	}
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
	since := e.takeCore(l)
	defer e.leaveCore(l)
	defer e.fetcher.Flush()
	t.pass(eval.Effort{Steps: MaxSteps, Pause: func() error {
		now := e.clock()
		if now-since > slice {
			if int(e.longPasses.Load()) >= e.cores {
				time.Sleep(rest)
				runtime.Gosched() // A sleeper wakes ahead of all that became ready meanwhile.
			}
			e.leaveCore(l)
			since = e.takeCore(l)
		}
		return t.overdue(now)
	}})
}

// takeCore waits behind the lane's other passes, and returns the time.
func (e *Engine) takeCore(l *lane) time.Duration {
	l.running <- struct{}{}
	e.longPasses.Add(1)
	return e.clock()
}

func (e *Engine) leaveCore(l *lane) {
	e.longPasses.Add(-1)
	<-l.running
}
