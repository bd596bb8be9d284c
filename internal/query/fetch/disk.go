package fetch

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/list"
	"quillhouse.example/pemba/internal/query/plan"
	"quillhouse.example/pemba/internal/query/resident"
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
			f.resume(f.landed(nil, job.flight, &Arrival{Readings: []resident.Reading{r}}))
		}
	}
}

// diskReader turns rows of the store into lists.
type diskReader struct {
	fetcher *Fetcher
	builder list.Builder

	// What is being read.
	plan    *plan.Plan
	cluster *ident.Cluster
	side    list.Side
	anchor  *plan.Type
	kind    *plan.Kind // Of the last edge.
}

// diskRevision returns the revision at which to read the disk for a view.
func (d *diskReader) diskRevision(view *resident.View) (tuple.Revision, error) {
	at := min(view.Revision, d.fetcher.replica.DiskRevision())
	if !view.Reaches(at) {
		return 0, resident.ErrBehind
	}
	return at, nil
}

// read returns a list at the view's revision, and leaves it in memory.
func (d *diskReader) read(view *resident.View, name *list.Name) (resident.Reading, error) {
	if r, ok := view.Find(name); ok {
		return r, nil
	}
	at, err := d.diskRevision(view)
	if err != nil {
		return resident.Reading{}, err
	}
	d.fetcher.counts.disk.Add(1)
	if name.Side == list.Probe {
		err = d.probe(name, at)
	} else {
		err = d.fetcher.replica.Edges(d.begin(view.Plan, name.Side, name.Type), name.Type.Name, name.ID, at, d.addUntilLast)
	}
	r := resident.Reading{Key: name.Key(), List: slices.Clone(d.builder.Finish()), From: at, Through: at}
	if err != nil {
		return r, err
	}
	view.Adopt(false, r)
	return view.Advance(r)
}

func (d *diskReader) probe(name *list.Name, at tuple.Revision) error {
	subject := tuple.Subject{Object: tuple.Object{Type: name.Kind.Subject.Name, ID: name.SubjectName}}
	payload, found, err := d.fetcher.replica.Lookup(name.Type.Name, name.ID, name.Kind.Relation.Name, subject, at)
	if found {
		d.builder.Add(list.Entry{Tag: name.Kind.Tag, ID: name.SubjectID, Payload: payload, Limit: 1})
	}
	return err
}

// begin prepares for the edges of anchors of one type, and returns the side of the store that has them.
func (d *diskReader) begin(p *plan.Plan, side list.Side, anchor *plan.Type) store.Side {
	d.plan, d.cluster, d.side, d.anchor, d.kind = p, d.fetcher.replica.Cluster(), side, anchor, nil
	if side == list.Subject {
		return store.BySubject
	}
	return store.ByResource
}

// addUntilLast is add for the edges of one anchor. They come in order of relation, and most of a
// subject's are usually not in its list, so it stops after the last relation that can be.
func (d *diskReader) addUntilLast(e *store.Edge) store.Step {
	if d.side == list.Subject && e.NewRun && string(e.Relation) > d.anchor.LastHeld {
		return store.Stop
	}
	return d.add(e)
}

// add puts an edge in the list being built, if it belongs there.
func (d *diskReader) add(e *store.Edge) store.Step {
	wildcard := string(e.PeerID) == tuple.Wildcard
	if e.NewRun || d.kind == nil || d.kind.Wildcard {
		d.kind = d.kindOf(e, wildcard)
	}
	switch {
	case d.kind == nil && wildcard:
		return store.Next
	case d.kind == nil:
		return store.SkipRun
	}
	limit := d.fetcher.cache.Limits().Of(d.side, d.kind)
	if !d.builder.Add(list.Entry{Tag: d.kind.Tag, ID: ident.Of(d.cluster, e.PeerType, e.PeerID), Payload: e.Payload, Limit: limit}) {
		return store.SkipRun
	}
	return store.Next
}

// kindOf returns the edge's kind, or nil if such edges are not in this side's lists.
func (d *diskReader) kindOf(e *store.Edge, wildcard bool) *plan.Kind {
	if d.side == list.Subject {
		kind := d.plan.Type(string(e.PeerType)).Relation(string(e.Relation)).Kind(d.anchor.Name, string(e.SubjectRelation), false)
		if kind != nil && kind.Held {
			return kind
		}
	} else if kind := d.anchor.Relation(string(e.Relation)).Kind(string(e.PeerType), string(e.SubjectRelation), wildcard); kind != nil && kind.Listed() {
		return kind
	}
	return nil
}
