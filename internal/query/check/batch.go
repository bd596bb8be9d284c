package check

import (
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/query/arena"
	"quillhouse.example/pemba/internal/query/fetch"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Batch starts checks a few dozen at a time, so that their waits for memory overlap. One goroutine
// uses it, and must call Flush before it waits for anything.
type Batch struct {
	engine *Engine
	// paced is set if the caller limits how many checks it has under way.
	paced bool
	tasks []fetch.Waiter
}

// NewBatch returns an empty batch.
func (e *Engine) NewBatch() *Batch { return &Batch{engine: e} }

// Start adds a check at a snapshot that the node has applied. If all that it needs is in memory,
// the receiver has its outcome by the end of the next Flush.
func (b *Batch) Start(snapshot *replica.Snapshot, r *Request, to Receiver, tag int) {
	t, err := b.engine.newTask(snapshot, r)
	if err != nil {
		to.Checked(tag, Outcome{Err: err})
		return
	}
	t.paced, t.receiver, t.tag = b.paced, to, tag
	if b.tasks = append(b.tasks, t); len(b.tasks) == fetch.Batch {
		b.Flush()
	}
}

// Flush runs the checks that have been added.
func (b *Batch) Flush() {
	b.engine.runAll(b.tasks)
	b.tasks = b.tasks[:0]
}

// prefetcher is the working memory of prefetch.
type prefetcher struct {
	arena.Prefetcher
	refs []list.Ref
	ids  []ident.ID
}

// runAll takes some tasks as far as they can go.
func (e *Engine) runAll(tasks []fetch.Waiter) {
	if len(tasks) > 1 {
		p := e.prefetchers.Get().(*prefetcher)
		p.prefetch(tasks)
		e.prefetchers.Put(p)
	}
	spare := spareWork
	for _, t := range tasks {
		t.(*task).run(&spare)
	}
	e.fetcher.Flush()
}

// prefetch brings into the processor's cache the tasks' two lists, and then the objects that the resources lead to.
// One check is a chain of loads that each wait for the last, but those of many checks can overlap.
func (p *prefetcher) prefetch(tasks []fetch.Waiter) {
	first := tasks[0].(*task)
	p.refs, p.ids = p.refs[:0], p.ids[:0]
	for _, waiter := range tasks {
		if t := waiter.(*task); t.view.Plan == first.view.Plan {
			for _, ref := range [...]list.Ref{t.resourceRef(), list.RefOf(list.Subject, t.query.SubjectType, t.query.Subject)} {
				if _, fetched := t.fetched.Get(ref.Key()); !fetched {
					p.refs = append(p.refs, ref)
				}
			}
		}
	}
	first.view.Prefetch(&p.Prefetcher, p.refs)
	for _, waiter := range tasks {
		t := waiter.(*task)
		l, fetched := t.fetched.Get(t.query.Resource)
		if !fetched {
			l = t.view.Hint(t.resourceRef())
		}
		for id := range l.Onward(t.view.Plan) {
			if p.ids = append(p.ids, id); len(p.ids) >= 4*len(tasks) {
				break
			}
		}
	}
	p.Sink(first.skeleton.Warm(p.ids))
}

func (t *task) resourceRef() list.Ref {
	return list.RefOf(list.Resource, t.query.Permission.Type, t.query.Resource)
}
