package check

import (
	"context"
	"errors"

	"quillhouse.example/pemba/internal/query/eval"
	"quillhouse.example/pemba/internal/query/fetch"
	"quillhouse.example/pemba/internal/query/resident"
	"quillhouse.example/pemba/internal/storage/list"
)

var errGuest = errors.New("a peer's question may not wait")

// guests are the questions of a peer, while they are being decided.
type guests []fetch.Posed

// decide answers those of a peer's questions that a quick pass over the lists in memory can.
func (e *Engine) decide(posed []fetch.Posed) {
	receiver, tasks := Receiver(guests(posed)), make([]fetch.Waiter, 0, resident.ScoutBatch)
	for i := range posed {
		q, t := &posed[i], e.tasks.Get().(*task)
		t.job = job{view: q.View, receiver: receiver, tag: i, guest: true, query: eval.Query{
			Resource: q.Resource, Permission: q.Relation, Subject: q.Subject, SubjectType: q.SubjectType, Blind: true,
		}}
		t.fetched.Add(list.SubjectKey(q.Subject), q.Held)
		tasks = append(tasks, t)
	}
	e.runAll(tasks)
}

func (guests) Context() context.Context { return context.Background() }

func (g guests) Checked(i int, o Outcome) {
	g[i].Decided, g[i].Holds = o.Err == nil && o.Answer != Conditional, o.Answer == Yes
}
