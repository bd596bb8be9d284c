package check

import (
	"quillhouse.example/pemba/internal/query/fetch"
	"quillhouse.example/pemba/internal/query/resident"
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
	if b.engine.tap.listeners.Load() > 0 {
		b.engine.tap.offer(r)
	}
	t.paced, t.receiver, t.tag = b.paced, to, tag
	if b.tasks = append(b.tasks, t); len(b.tasks) == resident.ScoutBatch {
		b.Flush()
	}
}

// Flush runs the checks that have been added.
func (b *Batch) Flush() {
	b.engine.runAll(b.tasks)
	b.tasks = b.tasks[:0]
}

// runAll takes some tasks as far as they can go, in two stages that each begin with a scout: as far
// as the groups that they name, and then, for those still open, into the groups. It reorders them.
func (e *Engine) runAll(tasks []fetch.Waiter) {
	if len(tasks) == 0 {
		return
	}
	scout, view := e.scouts.Get().(*resident.Scout), *tasks[0].View()
	for _, waiter := range tasks {
		if t := waiter.(*task); t.view.Plan == view.Plan {
			t.announce(scout)
		}
	}
	scout.Run(&view, false)
	open, spare := tasks[:0], spareWork
	for _, t := range tasks {
		if t.View().Plan != view.Plan || !t.(*task).glance(scout, &spare) {
			open = append(open, t)
		}
	}
	scout.Run(&view, true)
	e.scouts.Put(scout)
	for _, t := range open {
		t.(*task).run(&spare)
	}
	e.fetcher.Flush()
}
