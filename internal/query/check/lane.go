package check

import (
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/budget"
)

const (
	// A lane takes no more than crowd checks that wait, for lists or for a long pass, while none of them
	// has ended within patience: a longer queue would only be slower. Otherwise the budget bounds them.
	crowd    = 1 << 10
	patience = 100 * time.Millisecond
	// Once it has refused wastedRun checks that ran out of their first pass, and none has ended in one meanwhile,
	// only one in probedShare gets a whole first pass. The rest get a curtailedShare of its steps.
	wastedRun, probedShare, curtailedShare = 32, 128, 32
)

// lane counts one client's checks that could not be answered at once.
type lane struct {
	// waiting leaves out those that wait for the skeleton. They are no queue: all go on together once it has caught up.
	waiting atomic.Int32
	// long counts those of them that make a long pass, or wait to.
	long atomic.Int32
	// singles counts those of them that wait for a disk or a peer, and are not in bulk.
	singles atomic.Int32
	// held counts their memory against grant.
	held  budget.Tally
	grant *budget.Grant
	// prompt is when one of them last ended within patience, by the engine's clock.
	prompt atomic.Int64
	// wasted counts the checks that it has refused a long pass, since a whole first pass was last enough.
	// tries counts the first passes since that reached wastedRun.
	wasted, tries atomic.Uint32
	// begun has room for the long passes that take turns.
	begun chan struct{}
}

func (e *Engine) laneOf(client string) *lane { return e.laneIn(&e.lanes, client) }

// laneIn finds a key's lane, or makes it. A key's two lanes share one account.
func (e *Engine) laneIn(lanes *sync.Map, key string) *lane {
	if l, found := lanes.Load(key); found {
		return l.(*lane)
	}
	made := &lane{grant: e.Budget.Open("lane "+key, budget.Checks), begun: make(chan struct{}, max(2, runtime.GOMAXPROCS(0))*passesPerCore)}
	made.held.Use(made.grant)
	l, _ := lanes.LoadOrStore(strings.Clone(key), made)
	return l.(*lane)
}

func (e *Engine) clock() time.Duration { return time.Since(e.started) }

// Crowded reports whether so many of a client's checks are waiting that Start may refuse more.
// CheckAll paces itself, and is refused only for memory.
func (e *Engine) Crowded(client string) bool { return e.laneOf(client).waiting.Load() > crowd/2 }

// Backlog reports whether a client's single checks that wait for a disk or a peer would crowd its
// lane by themselves, and counts its long passes. Checks in bulk are left out: a call has hundreds
// under way on purpose, so that they share round trips, and the governor bounds such calls.
func (e *Engine) Backlog(client string) (crowds bool, longPasses int) {
	l := e.laneOf(client)
	return l.singles.Load() > crowd/2, int(l.long.Load())
}

// enter counts a check in, and reports whether it must be refused. It must leave in either case.
func (l *lane) enter(now time.Duration, paced bool) error {
	waiting := l.waiting.Add(1)
	if waiting <= crowd/2 && now-time.Duration(l.prompt.Load()) > patience/2 {
		l.prompt.Store(int64(now)) // A burst on an idle lane gets its chance.
	}
	if waiting > crowd && !paced && now-time.Duration(l.prompt.Load()) > patience {
		return errOverloaded
	}
	return nil
}

// curtails reports whether a check's first pass is to be short. The passes of checks that are then
// refused would otherwise take all the time from those that have been admitted.
func (l *lane) curtails() bool {
	if l.wasted.Load() < wastedRun {
		return false
	}
	if l.waiting.Load() <= crowd/2 {
		l.wasted.Store(0)
		return false
	}
	return l.tries.Add(1)%probedShare != 0
}

// noteEnough follows a whole first pass that needed no long one.
func (l *lane) noteEnough() {
	if l.wasted.Load() != 0 {
		l.wasted.Store(0)
	}
}

var errOverloaded error = fault.Overload("this node is overloaded: too many checks from this client are waiting; try another")

func (l *lane) leave(entered, now time.Duration, answered bool) {
	if l.waiting.Add(-1) > crowd/2 && answered && now-entered < patience {
		l.prompt.Store(int64(now))
	}
}
