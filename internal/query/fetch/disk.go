package fetch

import (
	"cmp"
	"errors"
	"time"

	"quillhouse.example/pemba/internal/query/resident"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/segment"
	"quillhouse.example/pemba/internal/storage/store"
)

const (
	// diskReaders is enough reads at once to keep a solid-state disk busy.
	diskReaders = 48
	diskQueue   = 1 << 14
	// diskPatience is longer than a full queue takes a disk that is only busy.
	diskPatience = time.Second
)

var (
	errDiskBusy    = errors.New("this node's disk has too many reads waiting")
	errDiskStalled = errors.New("this node's disk did not answer")
)

// diskJob is a flight of this node, or a request of a peer.
type diskJob struct {
	flight  *flight
	session *session
	asking  *asking
}

func (f *Fetcher) queueDisk(job diskJob) bool {
	select {
	case f.diskJobs <- job:
		return true
	default:
		return false
	}
}

// bypassDisk turns to another source for a list that this node's disk has not given, and in the end gives up.
func (f *Fetcher) bypassDisk(fl *flight) {
	now := time.Now()
	f.hedge(fl, now)
	fl.mu.Lock()
	if fl.done || now.Sub(fl.started) >= flightTimeout || f.ctx.Err() != nil {
		fl.err = cmp.Or(fl.err, errDiskStalled)
		f.abandon(fl)
		return
	}
	defer fl.mu.Unlock()
	fl.overdue.Reset(diskPatience)
}

func (f *Fetcher) readDisk() {
	d := &diskReader{fetcher: f}
	for {
		var job diskJob
		select {
		case job = <-f.diskJobs:
		case <-f.ctx.Done():
			return
		}
		if job.session != nil {
			job.session.answerFromDisk(d, job.asking)
		} else if r, err := d.read(&job.flight.view, &job.flight.name); err != nil {
			f.missed(job.flight, err)
		} else {
			f.resume(f.landed(nil, job.flight, &Arrival{Reading: r}))
		}
	}
}

// diskReader gets the lists that would hold up a connection's goroutine: those on disk, and those that take long to put together.
type diskReader struct {
	fetcher *Fetcher
	lists   segment.ListReader
}

// read returns a list at the view's revision.
func (d *diskReader) read(view *resident.View, name *list.Name) (resident.Reading, error) {
	if r, ok := view.Find(name, new(store.Scratch)); ok {
		return r, nil
	}
	if r, ok := view.Outdated(name.Key()); ok {
		return view.Advance(r)
	}
	node := d.fetcher.replica
	d.fetcher.counts.disk.Add(1)
	r := resident.Reading{Key: name.Key(), Through: view.Revision}
	var err error
	if name.Side != list.Probe && view.Owns(name.ID) {
		var ok bool
		if r.List, r.From, ok, err = node.Store().Read(view.Layers, name.Ref(), view.Revision, &d.lists); ok || err != nil {
			return r, err
		}
	}
	at := min(view.Revision, node.DiskRevision())
	if r.From, r.Through = at, at; !view.Reaches(at) {
		return r, resident.ErrBehind
	}
	if r.List, err = node.BuildList(view.Plan, name, at); err != nil {
		return r, err
	}
	r, err = view.Advance(r)
	r.From = max(r.From, view.SchemaRevision) // It lacks any kind that the schema dropped after the disk's revision.
	return r, err
}
