package fetch

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/query/resident"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/segment"
	"quillhouse.example/pemba/internal/storage/store"
)

const (
	// Short lists are read in batches, by a reader for each core, and by at least so many that a slow disk has reads to overlap.
	leastBatchReaders = 8
	// diskReaders take the other lists one by one. That is enough reads at once to keep a solid-state disk busy.
	diskReaders = 48
	// costlyReaders serve a queue of their own, so that one check of many lists does not hold up the checks of few.
	costlyReaders = 8
	diskQueue     = 1 << 14
	// A list is long past a longShare of the node's memory for lists, and past leastLongBytes. Reading one holds readCopies
	// times its size, which no call pays for. So the other readers leave those to a single one, which has an account in the budget.
	longShare, leastLongBytes = 256, 1 << 20
	readCopies                = 2
	longAccount               = "long lists"
)

var (
	errDiskBusy = errors.New("this node's disk has too many reads waiting")
	errLong     = errors.New("the list is too long for this reader")
)

// diskJob is a read for this node or for a peer.
type diskJob interface {
	// addToBatch adds the job's blocks to the reader's batch, and reports whether the job will then be quick.
	addToBatch(*diskReader) bool
	// run answers the job, or reports false if its list is too long for the reader.
	run(*diskReader) bool
	refuse(*Fetcher)
	isCostly() bool
}

type diskRead struct {
	number uint64
	name   list.Name
	view   resident.View
	costly bool
}

func (job *diskRead) addToBatch(d *diskReader) bool { return d.addToBatch(&job.view, &job.name) }

func (job *diskRead) run(d *diskReader) bool {
	r, err := d.read(&job.view, &job.name)
	if errors.Is(err, errLong) {
		return false
	}
	d.replies = append(d.replies, reply{number: job.number, arrival: Arrival{Reading: r}, err: err})
	return true
}

func (job *diskRead) refuse(f *Fetcher) {
	f.receive(&f.dispatcher.disk, follows, []reply{{number: job.number, err: errDiskBusy}})
}

func (job *diskRead) isCostly() bool { return job.costly }

// longJob waits for the reader of long lists. It is refused once its flight is half over, or a queue would make every read too late.
type longJob struct {
	diskJob
	queuedAt time.Time
}

func (job longJob) run(d *diskReader) bool {
	timeout := flightTimeout
	if job.isCostly() {
		timeout = costlyTimeout
	}
	if time.Since(job.queuedAt) < timeout/2 {
		return job.diskJob.run(d)
	}
	job.refuse(d.fetcher)
	return true
}

func (f *Fetcher) longListBytes() int {
	return max(f.Replica.Store().ListBytes()/longShare, leastLongBytes)
}

// queueDisk wakes a reader only once all the jobs are queued, so that they make one batch.
func (f *Fetcher) queueDisk(jobs ...diskJob) {
	for _, job := range jobs {
		if job.isCostly() {
			f.queue(f.costlyJobs, job)
		} else {
			f.queue(f.newJobs, job)
		}
	}
	f.wakeBatchReader()
}

func (f *Fetcher) wakeBatchReader() {
	if len(f.newJobs) > 0 {
		pause.Wake(f.batchWanted)
	}
}

func (f *Fetcher) queue(jobs chan<- diskJob, job diskJob) {
	select {
	case jobs <- job:
	default:
		job.refuse(f)
	}
}

// readBatches takes the new jobs. It reads the short lists among them together, and resumes their checks together.
func (f *Fetcher) readBatches() {
	d := &diskReader{fetcher: f, mostBytes: f.longListBytes()}
	defer d.lists.Batch.Close()
	var jobs []diskJob
	for {
		select {
		case <-f.batchWanted:
		case <-f.ctx.Done():
			return
		}
		jobs = d.takeBatch(jobs)
		f.wakeBatchReader()
		f.Replica.Store().ReadBatch(&d.lists.Batch)
		for _, job := range jobs {
			d.run(job)
		}
		d.lists.Batch.Reset()
		d.deliver()
		jobs = emptied(jobs)
	}
}

// takeBatch appends the new jobs that suit the reader's batch, and leaves the others to readDisk.
func (d *diskReader) takeBatch(jobs []diskJob) []diskJob {
	for f := d.fetcher; d.lists.Batch.Len() < disk.MostGathered; {
		select {
		case job := <-f.newJobs:
			if job.addToBatch(d) {
				jobs = append(jobs, job)
			} else {
				f.queue(f.diskJobs, job)
			}
		default:
			return jobs
		}
	}
	return jobs
}

// readDisk takes a new pacer after each wait for a job, since the old one would charge for that wait.
func (f *Fetcher) readDisk(jobs <-chan diskJob, owner pace.Owner, mostBytes int) {
	d, governor := &diskReader{fetcher: f, mostBytes: mostBytes}, f.Replica.Store().Governor()
	for step := governor.Pacer(owner); ; step() {
		waits := len(jobs) == 0
		select {
		case job := <-jobs:
			if waits {
				step = governor.Pacer(owner)
			}
			d.run(job)
			d.deliver()
		case <-f.ctx.Done():
			return
		}
	}
}

// diskReader gets the lists that would hold up a connection's goroutine: those on disk, and those that take long to put together.
type diskReader struct {
	fetcher *Fetcher
	lists   segment.ListReader
	// mostBytes is the size of list past which it gives errLong.
	mostBytes int
	// grant pays for admittedBytes of the list that is being read. It is nil unless that is long.
	grant         *budget.Grant
	admittedBytes int
	// replies holds the answers to this node's own jobs, until they are delivered.
	replies []reply
}

func (d *diskReader) addToBatch(view *resident.View, name *list.Name) bool {
	defer fault.Contain(new(error)) // Then read meets the same bug, and fails the request.
	isOwnList := name.Widening == 0 && name.Side != list.Probe && view.Owns(name.ID)
	return isOwnList && view.Layers.AddToBatch(&d.lists.Batch, name.Ref(), view.Revision)
}

// run leaves a list that is too long for the reader to the one that takes any.
func (d *diskReader) run(job diskJob) {
	if !job.run(d) {
		d.fetcher.queue(d.fetcher.longJobs, longJob{job, time.Now()})
	}
}

func (d *diskReader) deliver() {
	if len(d.replies) > 0 {
		d.fetcher.receive(&d.fetcher.dispatcher.disk, follows, d.replies)
		d.replies = emptied(d.replies)
	}
}

// read returns a list at the view's revision. A panic fails only this read.
func (d *diskReader) read(view *resident.View, name *list.Name) (_ resident.Reading, err error) {
	defer fault.Contain(&err)
	defer d.endRead()
	if name.Widening > 0 {
		return d.build(view, name)
	}
	if r, ok := view.Find(name, new(store.Scratch)); ok {
		return r, nil
	}
	if r, ok := view.Outdated(name.Key()); ok {
		return view.AdvancePaying(r, func(sizeBytes int) error { return d.admit(name, sizeBytes) })
	}
	if name.Side != list.Probe {
		if err := d.admit(name, d.fetcher.Replica.Store().StoredBytes(name)); err != nil {
			return resident.Reading{}, err
		}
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

// admit takes the memory for the present read, if its list is known to have a size that is long.
func (d *diskReader) admit(name *list.Name, sizeBytes int) error {
	f := d.fetcher
	switch {
	case sizeBytes > d.mostBytes:
		return errLong
	case sizeBytes <= max(f.longListBytes(), d.admittedBytes):
		return nil
	case d.grant == nil:
		d.grant = f.Budget.Open(longAccount, budget.Checks)
	}
	if err := d.grant.Await(f.ctx, readCopies*(sizeBytes-d.admittedBytes)); err != nil {
		if fault.From(err).Code == codes.ResourceExhausted { // It will never fit, unless a merge drops rows that were deleted or replaced.
			f.Replica.Store().MergeSoon(name)
		}
		contents := map[list.Side]string{list.Resource: "subgroups, parents and groups", list.Subject: "memberships and grants"}
		return fmt.Errorf("this node has no room to read %d MiB of its %s; "+
			"divide them among several objects, or raise the process's memory limit", sizeBytes>>20, contents[name.Side])
	}
	d.admittedBytes = sizeBytes
	return nil
}

func (d *diskReader) endRead() {
	d.grant.Close()
	d.grant, d.admittedBytes = nil, 0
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
	admit := func(sizeBytes int) error { return d.admit(name, sizeBytes) } // No index has its size.
	if r.List, err = node.BuildList(view.Plan, name, at, admit); err != nil {
		return r, err
	}
	r, err = view.Advance(r)
	r.From = max(r.From, view.SchemaRevision) // It lacks any kind that the schema dropped after the disk's revision.
	return r, err
}
