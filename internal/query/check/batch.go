package check

import (
	"slices"

	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/query/batch"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Batch starts checks up to a few hundred at a time, so that their waits for memory overlap. One goroutine
// uses it, and must call Flush before it waits for anything.
//
// Nearly all are decided together. Only one that is not becomes a task.
type Batch struct {
	engine *Engine
	// paced is set if the caller limits how many checks it has under way.
	paced bool
	// inBulk stands for InBulk in every request.
	inBulk bool
	// key is that of a lookup, whose checks name no client.
	key string
	// decider holds the checks, which are all at one snapshot. Both are nil while there are none, so an idle batch is small.
	decider  *decider
	snapshot *replica.Snapshot
}

// started is a check that has been added to a batch.
type started struct {
	request  Request
	receiver Receiver
	tag      int
}

// NewBatch returns an empty batch.
func (e *Engine) NewBatch() *Batch { return &Batch{engine: e} }

// Start adds a check at a snapshot that the node has applied. If all that it needs is in memory,
// the receiver has its outcome by the end of the next Flush. The request's names must stay valid until the receiver has the outcome.
func (b *Batch) Start(snapshot *replica.Snapshot, r *Request, to Receiver, tag int) {
	permission, subjectType := b.resolve(snapshot, r)
	isUserset := r.Subject.Relation != ""
	if permission == nil || subjectType == nil || (isUserset && subjectType.Relation(r.Subject.Relation) == nil) {
		to.Checked(tag, Outcome{Err: snapshot.Schema.CheckQuery(r.Resource.Type, r.Permission, r.Subject.Type, r.Subject.Relation)})
		return
	}
	if snapshot != b.snapshot {
		b.Flush()
		b.snapshot, b.decider = snapshot, b.engine.deciders.Get().(*decider)
	}
	d, cluster := b.decider, b.engine.Replica.Cluster()
	hasFacts := r.Known != nil && r.Known.SizeBytes() > 0 // Only a pass stops at those.
	c, s := grow(&d.checks), grow(&d.started)
	*c = batch.Check{Permission: permission, SubjectType: subjectType}
	c.Walked = isUserset || r.Lenient || hasFacts || r.Assumed != nil || permission.DeadBan != nil
	s.request, s.receiver, s.tag = *r, to, tag
	c.Resource, c.Subject = cluster.OfBoth(&r.Resource, &r.Subject.Object)
	if len(d.checks) == batch.MostSize {
		b.Flush()
	}
}

// grow adds an element for the caller to set in place, which spares a copy.
func grow[T any](list *[]T) *T {
	*list = slices.Grow(*list, 1)[:len(*list)+1]
	return &(*list)[len(*list)-1]
}

// resolve finds a check's names in the plan. Most checks have those of the one before.
func (b *Batch) resolve(snapshot *replica.Snapshot, r *Request) (permission *plan.Relation, subjectType *plan.Type) {
	if snapshot == b.snapshot {
		last := &b.decider.checks[len(b.decider.checks)-1]
		switch sameTypes := last.Permission.Type.Name == r.Resource.Type && last.SubjectType.Name == r.Subject.Type; {
		case sameTypes && last.Permission.Name == r.Permission:
			return last.Permission, last.SubjectType
		case sameTypes:
			return last.Permission.Type.Relation(r.Permission), last.SubjectType
		}
	}
	return snapshot.Plan.Type(r.Resource.Type).Relation(r.Permission), snapshot.Plan.Type(r.Subject.Type)
}

// Flush runs the checks that have been added.
func (b *Batch) Flush() {
	e, d, snapshot := b.engine, b.decider, b.snapshot
	if d == nil {
		return
	}
	b.decider, b.snapshot = nil, nil
	view, graph := e.cache.View(snapshot), e.skeleton.View(snapshot)
	d.decide(view, graph)
	for i := range d.checks {
		c, s := &d.checks[i], &d.started[i]
		if c.Verdict != batch.Undecided {
			s.receiver.Checked(s.tag, Outcome{Result: Result{Answer: answerOfBatch(c.Verdict)}, Prompt: true})
			continue
		}
		t := e.newTask(view, graph, c, s)
		t.paced, t.lookupKey, t.single = b.paced, b.key, !b.inBulk && !s.request.InBulk
		d.goOn(t, i)
	}
	d.clear()
	e.endTurn(&d.turn)
	e.deciders.Put(d)
}

func answerOfBatch(v batch.Verdict) Answer {
	return [...]Answer{batch.Denied: No, batch.Allowed: Yes}[v]
}
