package check

import (
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/batch"
	"quillhouse.example/pemba/internal/query/eval"
	"quillhouse.example/pemba/internal/query/fetch"
	"quillhouse.example/pemba/internal/query/resident"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// decider is the working memory of the checks that are decided together. It implements batch.Inputs and batch.Solver.
type decider struct {
	engine *Engine
	// checks is in step with started if they are new, and with tasks if they have had a round. The other is empty.
	checks  []batch.Check
	started []started
	tasks   []*task

	evaluator batch.Evaluator
	view      resident.View
	lists     resident.NumberedSource
	farSets
	turn
}

// runAll takes on some tasks whose rounds have ended. Those that lacked only their first lists are decided together.
func (e *Engine) runAll(tasks []fetch.Waiter) {
	d := e.deciders.Get().(*decider)
	d.spare = spareWork
	for _, waiter := range tasks {
		t := waiter.(*task)
		if !t.awaitsLists || t.roundErr != nil {
			t.run(&d.turn)
			continue
		}
		if !d.hasRoomFor(t) {
			d.decideTasks()
		}
		q := &t.query
		d.tasks = append(d.tasks, t)
		d.checks = append(d.checks, batch.Check{Resource: q.Resource, Subject: q.Subject, Permission: q.Permission, SubjectType: q.SubjectType})
	}
	d.decideTasks()
	e.endTurn(&d.turn)
	e.deciders.Put(d)
}

func (d *decider) hasRoomFor(t *task) bool {
	if len(d.tasks) == 0 {
		return true
	}
	return len(d.tasks) < batch.Size && d.tasks[0].view.Snapshot == t.view.Snapshot
}

func (d *decider) decideTasks() {
	if len(d.tasks) == 0 {
		return
	}
	d.decide(d.tasks[0].view, d.tasks[0].skeleton.Remaining())
	for i, t := range d.tasks {
		d.goOn(t, i)
	}
	d.clear()
}

// decide gives the checks their verdicts. A panic leaves them all undecided, so that it fails only the check that causes it.
func (d *decider) decide(view resident.View, graph skeleton.View) {
	e := d.engine
	defer func() {
		if cause := recover(); cause != nil {
			_ = fault.Bug(cause)
			d.evaluator, d.farSets = batch.Evaluator{}, farSets{}
			for i := range d.checks {
				d.checks[i].Reset()
			}
		}
	}()
	d.view, d.spare = view, spareWork
	d.lists.Reset(&d.view, graph.Numbering())
	counts := d.evaluator.Run(graph, d.checks, d, eval.LinksPerStep*e.Thresholds.QuickSteps)
	e.batched.Add(uint64(counts.Decided))
	if counts.Bidirectional > 0 {
		e.searches.Add(uint64(counts.Bidirectional))
	}
}

// clear lets go of the checks and their snapshot.
func (d *decider) clear() {
	d.lists.Release()
	clear(d.started)
	clear(d.tasks)
	d.findings, d.unions = d.findings[:0], d.unions[:0]
	d.checks, d.started, d.tasks, d.view = d.checks[:0], d.started[:0], d.tasks[:0], resident.View{}
}

func (d *decider) Prefetch(refs []list.Ref) { d.lists.Prefetch(refs) }

func (d *decider) List(check int, ref list.Ref) (list.Stored, bool) {
	if len(d.tasks) > 0 {
		if l, ok := d.tasks[check].fetched.Get(ref.Key()); ok {
			return list.Stored(l), true
		}
	}
	return d.lists.Stored(ref)
}

func (d *decider) request(check int) *Request {
	if len(d.tasks) > 0 {
		return &d.tasks[check].request
	}
	return &d.started[check].request
}

// Condition leaves whatever is costly, fails or lacks context to a pass, which has the last word on those.
func (d *decider) Condition(check int, payload tuple.Payload) batch.Verdict {
	outcome, err := d.view.Schema.Caveat(payload.Caveat).Compiled.EvalWithin(&d.spare, payload.Context, d.request(check).Context)
	switch {
	case err != nil || len(outcome.Missing) > 0:
		return batch.Undecided
	case outcome.Holds:
		return batch.Allowed
	}
	return batch.Denied
}
