package fetch

import (
	"errors"

	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/query/resident"
	"quillhouse.example/pemba/internal/query/subproblem"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/segment"
	"quillhouse.example/pemba/internal/storage/store"
)

const (
	// diskReaders is enough reads at once to keep a solid-state disk busy.
	diskReaders = 48
	// costlyReaders serve a queue of their own, so that one check of many lists does not hold up the checks of few.
	costlyReaders = 8
	diskQueue     = 1 << 14
)

var errDiskBusy = errors.New("this node's disk has too many reads waiting")

// diskJob is a read for this node or for a peer.
type diskJob interface{ run(*diskReader) }

type diskRead struct {
	number uint64
	name   list.Name
	view   resident.View
	costly bool
}

func (job *diskRead) run(d *diskReader) {
	r, err := d.read(&job.view, &job.name)
	d.fetcher.receive(&d.fetcher.dispatcher.disk, follows, []reply{{number: job.number, arrival: Arrival{Reading: r}, err: err}})
}

func (f *Fetcher) queueDisk(job diskJob, costly bool) bool {
	jobs := f.diskJobs
	if costly {
		jobs = f.costlyJobs
	}
	select {
	case jobs <- job:
		return true
	default:
		return false
	}
}

// readDisk takes a new pacer after each wait for a job, since the old one would charge for that wait.
func (f *Fetcher) readDisk(jobs <-chan diskJob, owner pace.Owner) {
	d, governor := &diskReader{fetcher: f}, f.Replica.Store().Governor()
	for step := governor.Pacer(owner); ; step() {
		waits := len(jobs) == 0
		select {
		case job := <-jobs:
			if waits {
				step = governor.Pacer(owner)
			}
			job.run(d)
		case <-f.ctx.Done():
			return
		}
	}
}

// diskReader gets the lists that would hold up a connection's goroutine: those on disk, and those that take long to put together.
type diskReader struct {
	fetcher *Fetcher
	lists   segment.ListReader
	solving subproblem.Scratch
}

// read returns a list at the view's revision.
func (d *diskReader) read(view *resident.View, name *list.Name) (resident.Reading, error) {
	if name.Widening > 0 {
		return d.build(view, name)
	}
	if r, ok := view.Find(name, new(store.Scratch)); ok {
		return r, nil
	}
	if r, ok := view.Outdated(name.Key()); ok {
		return view.Advance(r)
	}
	if name.Side != list.Probe && view.Owns(name.ID) {
		l, from, ok, err := d.fetcher.Replica.Store().Read(view.Layers, name.Ref(), view.Revision, &d.lists)
		if ok || err != nil {
			d.fetcher.diskReads.Add(1)
			return resident.Reading{Key: name.Key(), List: l, From: from, Through: view.Revision}, err
		}
	}
	return d.build(view, name)
}

// build makes a list from rows.
func (d *diskReader) build(view *resident.View, name *list.Name) (_ resident.Reading, err error) {
	d.fetcher.diskReads.Add(1)
	node := d.fetcher.Replica
	at := min(view.Revision, node.DiskRevision())
	r := resident.Reading{Key: name.Key(), From: at, Through: at}
	if !view.Reaches(at) {
		return r, resident.ErrBehind
	}
	if r.List, err = node.BuildList(view.Plan, name, at); err != nil {
		return r, err
	}
	r, err = view.Advance(r)
	r.From = max(r.From, view.SchemaRevision) // It lacks any kind that the schema dropped after the disk's revision.
	return r, err
}
