package check

import (
	"runtime/debug"

	"quillhouse.example/pemba/internal/model/condition"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/eval"
	"quillhouse.example/pemba/internal/query/fetch"
	"quillhouse.example/pemba/internal/query/resident"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// Batch starts checks a few dozen at a time, so that their waits for memory overlap. One goroutine
// uses it, and must call Flush before it waits for anything.
//
// Nearly all are decided together. Only one that is not becomes a task.
type Batch struct {
	engine *Engine
	// paced is set if the caller limits how many checks it has under way.
	paced    bool
	snapshot *replica.Snapshot
	// checks and started are in step.
	checks  []skeleton.Check
	started []started
}

type started struct {
	request  Request
	receiver Receiver
	tag      int
}

// NewBatch returns an empty batch.
func (e *Engine) NewBatch() *Batch { return &Batch{engine: e} }

// Start adds a check at a snapshot that the node has applied. If all that it needs is in memory,
// the receiver has its outcome by the end of the next Flush.
func (b *Batch) Start(snapshot *replica.Snapshot, r *Request, to Receiver, tag int) {
	permission, subjectType := snapshot.Plan.Type(r.Resource.Type).Relation(r.Permission), snapshot.Plan.Type(r.Subject.Type)
	if permission == nil || subjectType == nil || r.Subject.Relation != "" && subjectType.Relation(r.Subject.Relation) == nil {
		to.Checked(tag, Outcome{Err: snapshot.Schema.CheckQuery(r.Resource.Type, r.Permission, r.Subject.Type, r.Subject.Relation)})
		return
	}
	if snapshot != b.snapshot {
		b.Flush()
		b.snapshot = snapshot
	}
	cluster := b.engine.Replica.Cluster()
	b.checks = append(b.checks, skeleton.Check{
		Resource: cluster.Of(r.Resource), Subject: cluster.Of(r.Subject.Object), Permission: permission, SubjectType: subjectType,
		Walked: r.Subject.Relation != "" || r.Lenient,
	})
	b.started = append(b.started, started{*r, to, tag})
	if len(b.checks) == skeleton.BatchSize {
		b.Flush()
	}
}

// Flush runs the checks that have been added.
func (b *Batch) Flush() {
	if len(b.checks) == 0 {
		return
	}
	e := b.engine
	u := e.beginTurn()
	d := &u.decider
	for i := range b.started {
		d.contexts = append(d.contexts, b.started[i].request.Context)
	}
	view, graph := e.cache.View(b.snapshot), e.skeleton.View(b.snapshot)
	u.decide(view, graph, b.checks)
	for i := range b.checks {
		c, s := &b.checks[i], &b.started[i]
		if c.Verdict != skeleton.Undecided {
			s.receiver.Checked(s.tag, Outcome{Result: Result{Answer: answerOfBatch(c.Verdict)}})
			continue
		}
		t := e.tasks.Get().(*task)
		t.job = job{request: s.request, view: view, skeleton: graph, receiver: s.receiver, tag: s.tag, paced: b.paced, query: eval.Query{
			Resource: c.Resource, Permission: c.Permission, Context: s.request.Context, Lenient: s.request.Lenient,
			Subject: c.Subject, SubjectType: c.SubjectType, SubjectName: s.request.Subject.ID, SubjectRelation: c.SubjectType.Relation(s.request.Subject.Relation),
		}}
		t.goOn(c, u)
	}
	u.end()
	clear(b.started)
	b.checks, b.started = b.checks[:0], b.started[:0]
}

func answerOfBatch(v skeleton.Verdict) Answer {
	return [...]Answer{skeleton.Denied: No, skeleton.Allowed: Yes}[v]
}

// goOn takes a task on from what its batch made of it.
func (t *task) goOn(c *skeleton.Check, u *turn) {
	t.awaitsLists = c.LacksResource || c.LacksSubject
	switch {
	case c.Verdict != skeleton.Undecided:
		t.finish(Outcome{Result: Result{Answer: answerOfBatch(c.Verdict), Rounds: t.rounds, Solved: t.solved}})
	case c.LacksResource && !c.Permission.Type.Inner: // A pass could learn nothing but that.
		wants := append(make([]eval.Want, 0, 2), eval.Want{Name: list.Name{Side: list.Resource, Type: c.Permission.Type, ID: c.Resource}})
		if c.LacksSubject {
			wants = append(wants, eval.Want{Name: list.Name{Side: list.Subject, Type: c.SubjectType, ID: c.Subject}})
		}
		if err := t.mayWait(); err != nil {
			t.finish(Outcome{Err: err})
		} else {
			t.gather(u, wants)
		}
	case c.Long: // A quick pass would only run out in the same search.
		t.goLong()
	default:
		t.run(u)
	}
}

// runAll takes on some tasks whose rounds have ended. Those that lacked only their first lists are decided together.
func (e *Engine) runAll(tasks []fetch.Waiter) {
	u := e.beginTurn()
	d := &u.decider
	for _, waiter := range tasks {
		t := waiter.(*task)
		if !t.awaitsLists || t.round.err != nil {
			t.run(u)
			continue
		}
		if len(d.tasks) == skeleton.BatchSize || len(d.tasks) > 0 && d.tasks[0].view.Snapshot != t.view.Snapshot {
			u.decideTasks()
		}
		d.tasks = append(d.tasks, t)
	}
	u.decideTasks()
	u.end()
}

func (u *turn) decideTasks() {
	d := &u.decider
	if len(d.tasks) == 0 {
		return
	}
	for _, t := range d.tasks {
		q := &t.query
		d.checks = append(d.checks, skeleton.Check{Resource: q.Resource, Subject: q.Subject, Permission: q.Permission, SubjectType: q.SubjectType})
		d.contexts = append(d.contexts, q.Context)
	}
	u.decide(d.tasks[0].view, d.tasks[0].skeleton, d.checks)
	for i, t := range d.tasks {
		t.goOn(&d.checks[i], u)
	}
	clear(d.tasks)
	d.tasks, d.checks = d.tasks[:0], d.checks[:0]
}

// decider is the working memory of a batch. It implements skeleton.Inputs.
type decider struct {
	evaluator skeleton.Evaluator
	view      resident.View
	lists     resident.Source
	spare     *condition.Work
	// contexts holds each check's. If the checks have had a round, tasks and checks hold those too.
	contexts []map[string]any
	tasks    []*task
	checks   []skeleton.Check
}

// decide gives checks their verdicts. A panic leaves them all undecided, so that it fails only the check that causes it.
func (u *turn) decide(view resident.View, graph skeleton.View, checks []skeleton.Check) {
	e, d := u.engine, &u.decider
	defer func() {
		if cause := recover(); cause != nil {
			e.Logger.Error("a batch of checks hit a bug", "panic", cause, "stack", string(debug.Stack()))
			d.evaluator = skeleton.Evaluator{}
			for i := range checks {
				checks[i].Reset()
			}
		}
		clear(d.contexts)
		d.view, d.contexts = resident.View{}, d.contexts[:0]
	}()
	d.view, d.spare = view, &u.spare
	d.lists.Reset(&d.view)
	counts := d.evaluator.Run(graph, checks, d, eval.LinksPerStep*e.Thresholds.QuickSteps)
	e.batched.Add(uint64(counts.Decided))
	if counts.Meetings > 0 {
		e.meetings.Add(uint64(counts.Meetings))
	}
}

func (d *decider) Prefetch(refs []list.Ref) { d.view.Prefetch(refs) }

func (d *decider) List(check int, ref list.Ref) (list.List, bool) {
	if len(d.tasks) > 0 {
		if l, ok := d.tasks[check].fetched.Get(ref.Key()); ok {
			return l, true
		}
	}
	return d.lists.Get(ref)
}

// Condition leaves whatever is costly, fails or lacks context to a pass, which has the last word on those.
func (d *decider) Condition(check int, payload tuple.Payload) skeleton.Verdict {
	outcome, err := d.view.Schema.Caveat(payload.Caveat).Compiled.EvalWithin(d.spare, payload.Context, d.contexts[check])
	switch {
	case err != nil || len(outcome.Missing) > 0:
		return skeleton.Undecided
	case outcome.Holds:
		return skeleton.Allowed
	}
	return skeleton.Denied
}
