package check

import (
	"context"
	"errors"
	"runtime/debug"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/query/eval"
	"quillhouse.example/pemba/internal/query/resident"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

const (
	// MaxSteps bounds the sets and relationships that one check may visit.
	MaxSteps = 4_000_000
	maxTime  = 30 * time.Second
)

// task is one check. It has no goroutine: whichever one brings the last answer of its round runs the next pass.
type task struct {
	engine *Engine
	job
	fetched eval.Fetched
	round   round
}

// job is the part of a task that is new for each check.
type job struct {
	request  Request
	query    eval.Query
	view     resident.View
	skeleton skeleton.View
	receiver Receiver
	tag      int
	// rounds counts those that took a trip, and doublings those that reached their bound.
	rounds, doublings int
	solved            []Solved
	// costly is set once its reads must give way to those of other checks, and fansOut once a pass has had many wants.
	costly, fansOut bool
	ahead           readAhead
	// awaitsLists is set if its batch left it undecided only for want of its two lists.
	awaitsLists bool
	// ctx is the receiver's, once the check has taken long enough to ask for it.
	ctx context.Context
	// lane and since are set once the check has had to wait.
	lane   *lane
	since  time.Duration
	paced  bool
	charge charge
}

func errStopping() error { return fault.Unavailable("this node is stopping; try another") }

// pass is the working memory of one pass.
type pass struct {
	eval.Pass
	lists resident.Source
}

// run makes a quick pass, and hands the check on to a long one if that is not enough.
func (t *task) run(u *turn) {
	if t.fansOut && t.goAhead(u) {
		return
	}
	if !t.pass(eval.Effort{Steps: t.quickSteps(), Spare: &u.spare}, u) {
		t.goLong()
	}
}

func (t *task) goLong() {
	if err := t.mayWait(); err != nil {
		t.finish(Outcome{Err: err})
		return
	}
	t.costly = true
	go t.runLong()
}

// pass evaluates the check, and ends it or begins a round. If it is not long, it may return false instead.
func (t *task) pass(effort eval.Effort, u *turn) bool {
	p := t.engine.passes.Get().(*pass)
	defer t.engine.passes.Put(p)
	for t.round.err == nil {
		out := t.evaluate(p, effort)
		tooLong := out.Err != nil && errors.Is(out.Err, eval.ErrTooLong)
		switch {
		case effort.Pause == nil && (tooLong || out.Visits != nil):
			return false
		case tooLong:
			t.round.err = fault.New(codes.FailedPrecondition, "MAXIMUM_DEPTH_EXCEEDED",
				"the answer depends on more than %d sets and relationships", MaxSteps)
		case out.Visits != nil:
			t.round.err = t.cycleError(&out)
		case len(out.Wants) == 0:
			t.finish(Outcome{Result: Result{Answer: answerOf(out.Verdict), Missing: out.Missing, Rounds: t.rounds, Solved: t.solved}, Err: out.Err})
			return true
		default:
			if t.round.err = t.mayWait(); t.round.err == nil && t.gather(u, out.Wants) {
				return true
			}
		}
	}
	t.finish(Outcome{Err: t.round.err})
	return true
}

// evaluate turns a panic into an error, because a client would otherwise retry the check on each
// node until it had stopped them all.
func (t *task) evaluate(p *pass, effort eval.Effort) (out eval.Outcome) {
	defer func() {
		if cause := recover(); cause != nil {
			t.engine.Logger.Error("a check hit a bug", "panic", cause, "stack", string(debug.Stack()))
			*p = pass{}
			out = eval.Outcome{Err: fault.New(codes.Internal, "", "the check hit a bug in Pemba; the node's log has the details")}
		}
	}()
	v := &t.view
	p.lists.Reset(v)
	defer p.Release()
	before := p.Searches().Meetings
	out = p.Run(&t.query, eval.Graph{Lists: &p.lists, Skeleton: t.skeleton, Schema: v.Schema, Time: v.Time, Shapes: t.engine.shapes(v.Snapshot)}, &t.fetched, effort)
	if meetings := p.Searches().Meetings - before; meetings > 0 {
		t.engine.meetings.Add(uint64(meetings))
	}
	return out
}

func answerOf(v eval.Verdict) Answer {
	return [...]Answer{eval.No: No, eval.Yes: Yes, eval.Open: Conditional}[v]
}

// mayWait admits the check to its client's lane, or reports why it cannot go on.
func (t *task) mayWait() error {
	if t.lane == nil {
		t.lane, t.since = t.engine.laneOf(t.request.Client), t.engine.clock()
		if err := t.lane.enter(t.since, t.paced); err != nil {
			return err
		}
		return t.charge.begin(t.lane, &t.request)
	}
	return t.overdue(t.engine.clock())
}

// overdue reports why a check that has had to wait cannot go on. Most end too soon to be worth a context.
func (t *task) overdue(now time.Duration) error {
	switch waited := now - t.since; {
	case t.engine.ctx.Err() != nil:
		return errStopping()
	case waited > maxTime:
		return fault.Unavailable("the check did not end within %v", maxTime)
	case t.ctx == nil && waited < promptTime:
		return nil
	}
	return t.context().Err()
}

func (t *task) context() context.Context {
	if t.ctx == nil {
		t.ctx = t.receiver.Context()
	}
	return t.ctx
}

func (t *task) finish(o Outcome) {
	if o.Err != nil {
		o.Result = Result{}
	}
	if t.lane != nil {
		t.lane.leave(t.since, t.engine.clock(), o.Err == nil)
		t.charge.end(t.lane)
		t.fetched.Clear()
	}
	t.round.err, t.ahead = nil, readAhead{}
	receiver, tag := t.receiver, t.tag
	t.view, t.skeleton, t.receiver = resident.View{}, skeleton.View{}, nil // A pooled task must not keep those alive.
	t.engine.tasks.Put(t)
	receiver.Checked(tag, o)
}
