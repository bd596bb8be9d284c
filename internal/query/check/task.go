package check

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/condition"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/query/batch"
	"quillhouse.example/pemba/internal/query/eval"
	"quillhouse.example/pemba/internal/query/resident"
	"quillhouse.example/pemba/internal/query/subproblem"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

const (
	// MaxSteps bounds the sets and relationships that one check may visit.
	MaxSteps = 4_000_000
	maxTime  = 30 * time.Second
	// spareWork is what the conditions of a batch's quick passes share: under half a millisecond.
	spareWork condition.Work = 4096
)

// task is one check. It has no goroutine: whichever one brings its last missing list runs the next pass.
type task struct {
	engine *Engine
	job
	fetched eval.Fetched

	// mu guards fetched and the rest while a round is under way.
	mu      sync.Mutex
	awaited int
	// trips is the most round trips that one of its answers has taken.
	trips    int
	roundErr error
}

// job is the part of a task that is new for each check.
type job struct {
	request  Request
	query    eval.Query
	view     resident.View
	skeleton skeleton.View
	receiver Receiver
	tag      int
	// fetches counts all rounds, and rounds those that asked another node.
	fetches, rounds int
	ahead           ahead
	// resultBytes is the size of the results that it has been given. Once fansOut is set, it asks for no more.
	resultBytes int
	fansOut     bool
	// referrals holds the homes that owners have named.
	referrals map[subproblem.Set]ident.Slot
	// awaitsLists is set if its batch left it undecided for want of lists or results, so that it gets another.
	awaitsLists bool
	// unchargedBytes is what its batch has given it before it had to wait.
	unchargedBytes int
	// ctx is the receiver's, once the check has taken long enough to ask for it.
	ctx context.Context
	// lane and since are set once the check has had to wait.
	lane   *lane
	since  time.Duration
	paced  bool
	charge charge
	// lookupKey is as in Batch.
	lookupKey string
	// single is set unless the check is in bulk.
	single bool
}

func errStopping() error { return fault.Unavailable("this node is stopping; try another") }

// newTask returns a task for a check that its batch has left undecided.
func (e *Engine) newTask(view resident.View, graph skeleton.View, c *batch.Check, s *started) *task {
	t, r := e.tasks.Get().(*task), &s.request
	t.job = job{request: *r, view: view, skeleton: graph, receiver: s.receiver, tag: s.tag, query: eval.Query{
		Resource: c.Resource, Permission: c.Permission,
		Subject: c.Subject, SubjectType: c.SubjectType, SubjectName: r.Subject.ID,
		SubjectRelation: c.SubjectType.Relation(r.Subject.Relation),
		Context:         r.Context, Lenient: r.Lenient, Known: r.Known, Assumed: r.Assumed,
	}}
	return t
}

// goOn takes a task on from what its batch made of it.
func (t *task) goOn(c *batch.Check, u *turn) {
	t.awaitsLists = t.fetches == 0 && (c.LacksResource || c.LacksSubject)
	switch {
	case c.Verdict != batch.Undecided:
		t.finish(Outcome{Result: Result{Answer: answerOfBatch(c.Verdict), Rounds: t.rounds}})
	case c.LacksResource && c.Permission.Type.Starts(): // A pass could learn nothing but that.
		wants := append(make([]eval.Want, 0, 2), eval.Want{Name: list.Name{Side: list.Resource, Type: c.Permission.Type, ID: c.Resource}})
		if c.LacksSubject {
			wants = append(wants, t.subjectWant())
		}
		t.fetchForBatch(wants, u)
	case c.Long: // A quick pass would only run out in the same search.
		t.goLong()
	default:
		t.run(u)
	}
}

func (t *task) subjectWant() eval.Want {
	return eval.Want{Name: list.Name{Side: list.Subject, Type: t.query.SubjectType, ID: t.query.Subject}}
}

// fetchForBatch starts a round for what the check's batch lacked.
func (t *task) fetchForBatch(wants []eval.Want, u *turn) {
	if err := t.mayWait(); err != nil {
		t.finish(Outcome{Err: err})
		return
	}
	t.ask(t.localFirst(wants), u)
	t.await(u)
}

// pass is the working memory of one pass.
type pass struct {
	eval.Pass
	lists resident.Source
}

// run makes a quick pass, and hands the check on to a long one if that is not enough.
func (t *task) run(u *turn) {
	if t.roundErr != nil {
		t.finish(Outcome{Err: t.roundErr})
		return
	}
	if t.ahead.pass == nil && t.passUnlessInVain(u) {
		return
	}
	t.goLong()
}

// passUnlessInVain is passQuickly, with fewer steps for a new check of a client whose checks all run out and are refused.
func (t *task) passUnlessInVain(u *turn) bool {
	steps := t.engine.Thresholds.QuickSteps
	if t.lane != nil || t.paced || t.request.Hurried || t.request.Client == "" {
		return t.passQuickly(u, steps)
	}
	l := t.engine.laneOf(t.request.Client)
	if l.curtails() {
		return t.passQuickly(u, max(steps/curtailedShare, 1))
	}
	enough := t.passQuickly(u, steps)
	if enough {
		l.noteEnough()
	}
	return enough
}

func (t *task) goLong() {
	if err := t.mayWait(); err != nil {
		if errors.Is(err, errOverloaded) {
			t.lane.wasted.Add(1)
		}
		t.finish(Outcome{Err: err})
		return
	}
	t.noteLong(true)
	go t.runLong()
}

// pass evaluates the check, and ends it or starts a round. If it is not long, it may return false instead.
func (t *task) pass(effort eval.Effort, u *turn) bool {
	if t.ahead.pass != nil && t.goAhead(effort, u) {
		return true
	}
	p := t.engine.passes.Get().(*pass)
	out := t.evaluate(p, effort)
	tooLong := out.Err != nil && errors.Is(out.Err, eval.ErrTooLong)
	switch {
	case effort.Pause == nil && (tooLong || out.Visits != nil):
		t.engine.passes.Put(p)
		return false
	case tooLong && t.request.MaxSteps > 0:
	case tooLong && t.engine.Impaired():
		out.Err = fault.Unavailable("the check is too long to walk, and this node has yet to read the groups and folders that could shorten it; try another")
	case tooLong:
		out.Err = fault.New(codes.FailedPrecondition, "MAXIMUM_DEPTH_EXCEEDED",
			"the answer depends on more than %d sets and relationships", MaxSteps)
	case len(out.Wants) > 0:
		if out.Err = t.mayWait(); out.Err == nil {
			t.fetch(p, &out, effort, u)
			return true
		}
	}
	outcome := Outcome{Result: Result{Answer: answerOf(out.Verdict), Missing: out.Missing, Rounds: t.rounds}, Err: out.Err, Steps: int32(p.Steps())}
	if out.Visits != nil {
		outcome.Err = t.cycleError(&out)
	}
	t.engine.passes.Put(p)
	t.finish(outcome)
	return true
}

// evaluate runs a pass, or resumes the one that was kept. A panic fails only this check.
func (t *task) evaluate(p *pass, effort eval.Effort) (out eval.Outcome) {
	defer func() {
		if cause := recover(); cause != nil {
			*p, out = pass{}, eval.Outcome{Err: fault.Bug(cause)}
		}
	}()
	v := &t.view
	p.lists.Reset(v)
	if pause := effort.Pause; pause != nil {
		var ended error
		chargeAndPause := func() error {
			ended = cmp.Or(ended, t.charge.work(t.lane, p.SizeBytes()+p.lists.SizeBytes()), pause())
			return ended
		}
		effort.Pause, p.lists.MayGrow = chargeAndPause, func() bool { return chargeAndPause() == nil }
	}
	defer p.Release()
	before := p.Searches().Bidirectional
	graph := eval.Graph{Lists: &p.lists, Skeleton: t.skeleton, Schema: v.Schema, Time: v.Time, MaxProbes: t.engine.Thresholds.Probes, Plan: v.Plan}
	if h := t.engine.halo; h.IsInUse() {
		graph.Halo, graph.Revision = h, v.Revision
	}
	if p == t.ahead.pass {
		out = p.Resume(graph, effort)
	} else {
		out = p.Run(&t.query, graph, &t.fetched, effort)
	}
	if effort.Pause != nil {
		t.engine.longSteps.Add(uint64(p.Steps()))
	}
	if p.SearchedHalo() {
		t.engine.haloSearches.Add(1)
	}
	if searches := p.Searches().Bidirectional - before; searches > 0 {
		t.engine.searches.Add(uint64(searches))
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
		if t.request.Client == "" {
			t.lane = t.engine.laneIn(&t.engine.lookupLanes, t.lookupKey)
		}
		if t.lane.waiting.Load() >= crowd {
			t.engine.noteCrowd(t.since)
		}
		if t.single {
			t.lane.singles.Add(1)
		}
		if err := t.lane.enter(t.since, t.paced); err != nil {
			return err
		}
		return t.charge.begin(t.lane, &t.request, t.unchargedBytes)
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
	case t.ctx == nil && waited < patience:
		return nil
	}
	return t.context().Err()
}

func (t *task) context() context.Context {
	if t.ctx == nil {
		t.ctx = t.receiver.Context(t.tag)
	}
	return t.ctx
}

// fetch starts a round for what a whole pass wants.
func (t *task) fetch(p *pass, out *eval.Outcome, effort eval.Effort, u *turn) {
	if effort.Pause != nil && t.keeps(out) {
		t.ahead = ahead{pass: p, wants: out.Wants, steps: p.Steps()}
		t.ask(t.ahead.take(t.engine.Thresholds.RoundLists), u)
	} else {
		t.ask(t.localFirst(out.Wants[:min(len(out.Wants), t.engine.Thresholds.RoundLists)]), u)
		t.engine.passes.Put(p)
	}
	t.await(u)
}

func (t *task) finish(o Outcome) {
	if o.Err != nil {
		o.Result, o.crowded = Result{}, t.charge.refused
	}
	if t.lane != nil {
		t.lane.leave(t.since, t.engine.clock(), o.Err == nil)
		if t.single {
			t.lane.singles.Add(-1)
		}
		t.charge.end(t.lane)
		t.dropAhead()
		t.roundErr = nil
	}
	t.fetched.Clear()
	receiver, tag := t.receiver, t.tag
	t.view, t.skeleton, t.receiver = resident.View{}, skeleton.View{}, nil // A pooled task must not keep those alive.
	t.engine.tasks.Put(t)
	receiver.Checked(tag, o)
}
