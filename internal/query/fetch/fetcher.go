// Package fetch brings in what a check lacks: lists, from this node's disk or from their owners, and the results of subproblems.
//
// Nobody waits for anybody to catch up. A source answers at the revision that it has, if that is
// below the wanted one, and the asker applies the rest from its own memory of the log, or believes a result if the log has
// changed none of its inputs since. So a source that lags costs next to nothing, and one that is slow, paused or dead is bypassed.
// Revisions mean the same to both, since a link names its history when it opens, and closes when either end takes another.
//
// All that is decided (whom to ask, when to send, when to ask another) is decided by the dispatcher, which has no clock,
// network or goroutine. The Fetcher gives it events under one lock, a batch at a time, and does the work that it hands back.
package fetch

import (
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/query/resident"
	"quillhouse.example/pemba/internal/query/subproblem"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Request is one thing that a check lacks.
type Request struct {
	list.Name
	// Relation makes it a subproblem, about that set of the list's object. The answer may still be the list.
	Relation *plan.Relation
	View     resident.View
	// Costly marks one of many requests, or one for a widened list. Any disk reads it in the time that other checks leave.
	Costly bool
	// Within, unless it is zero, has the request refused at once if the queues at its sources are longer.
	Within time.Duration
	Waiter Waiter
}

// Waiter is a check that has made requests.
type Waiter interface {
	// Arrived is called once for each request, perhaps before Start returns, and must not block or keep its
	// argument. It reports whether the waiter now has all that it waited for, and is to be resumed.
	Arrived(*Arrival) bool
}

// Arrival is how a request ended: with a list or an error. Where requests were shared, it may be for an
// earlier revision than the waiter's. Only a list that is widened or Long may be kept without a copy.
type Arrival struct {
	resident.Reading
	Widening list.Widening
	// Long is set for a list that is too long to copy for each check. If it has many waiters, they should Share it.
	Long, HasManyWaiters bool
	versions             []*Shared
	// Result stands in for the list, if it has a Body.
	Result subproblem.Result
	// If Referred is set, there is neither. The result's set is to be searched by the owner of the slot Home.
	Referred bool
	Home     ident.Slot
	// ByOwnCell is set if the referral is from a node of this cell.
	ByOwnCell bool
	// Trips counts the round trips to a peer that it took.
	Trips int
	Err   error
}

// Batch is how many checks, or requests of a peer, are worth taking together, so that their waits for memory overlap.
const Batch = 32

// Config names the parts of a node that a fetcher uses.
type Config struct {
	Replica  *replica.Replica
	Endpoint *mesh.Endpoint
	Budget   *budget.Budget
	// Cache must already observe the replica.
	Cache  *resident.Cache
	Solver *subproblem.Solver
	// HomeOf returns the slot whose owner keeps all that one of this node's objects leads to, if another does.
	HomeOf func(ident.ID) (ident.Slot, bool)
	// Resume is given the waiters in batches, as they become ready.
	Resume func([]Waiter)
	// NotePacket, unless it is nil, is told of each frame in a region so wide that a frame seldom has more than one request.
	NotePacket func()
}

// Fetcher fetches for this node's checks, and serves other nodes'.
type Fetcher struct {
	Config

	ctx   context.Context
	stop  context.CancelFunc
	tasks sync.WaitGroup

	// A job that is not costly goes to newJobs, and from there to diskJobs if it suits no batch.
	newJobs, diskJobs, costlyJobs, longJobs chan diskJob
	batchWanted                             chan struct{}
	// These are parts of Counts.
	diskReads, solved, stale atomic.Uint64
	// hasBacklog repeats whether the dispatcher knows of one.
	hasBacklog atomic.Bool

	mu         sync.Mutex // Guards the rest. Nothing that may wait is done under it.
	dispatcher dispatcher
	ticker     *time.Timer
}

// Counts is what a fetcher has done.
type Counts struct {
	// Disk, Remote and Hedged count the lists that were read from disk, the requests of peers, and those that were second ones.
	Disk, Remote, Hedged uint64
	// Asked counts the subproblems that were sent to peers, and Shared those that joined one which had been.
	// Stale counts the results that the log had overtaken, and Solved those that this node gave to others.
	Asked, Shared, Stale, Solved uint64
}

// New starts a fetcher.
func New(config Config) *Fetcher {
	f := &Fetcher{
		Config: config, dispatcher: newDispatcher(), newJobs: make(chan diskJob, diskQueue), batchWanted: make(chan struct{}, 1),
		diskJobs: make(chan diskJob, diskQueue), costlyJobs: make(chan diskJob, diskQueue), longJobs: make(chan diskJob, diskQueue),
	}
	f.ctx, f.stop = context.WithCancel(context.Background())
	f.ticker = time.AfterFunc(time.Hour, func() { f.step(func(d *dispatcher) { d.tick() }) })
	f.ticker.Stop() // The dispatcher says when it wants a tick.
	for range max(runtime.GOMAXPROCS(0), leastBatchReaders) {
		f.tasks.Go(f.readBatches)
	}
	for range diskReaders {
		f.tasks.Go(func() { f.readDisk(f.diskJobs, pace.Owner{Class: pace.Checks}, f.longListBytes()) })
	}
	for range costlyReaders {
		f.tasks.Go(func() {
			f.readDisk(f.costlyJobs, pace.Owner{Class: pace.LongChecks}, f.longListBytes())
		})
	}
	f.tasks.Go(func() { f.readDisk(f.longJobs, pace.Owner{Class: pace.Checks}, math.MaxInt) })
	config.Endpoint.HandleStream(service, f.serve)
	mesh.Handle(config.Endpoint, bulkMethod, f.serveBulk)
	return f
}

// Close stops the fetcher. The requests that are left fail.
func (f *Fetcher) Close() {
	f.mu.Lock()
	f.stop() // Under the lock, so that no link starts after the wait has.
	f.ticker.Stop()
	f.mu.Unlock()
	f.tasks.Wait()
	f.step((*dispatcher).abandon)
}

// Counts returns the totals since the start.
func (f *Fetcher) Counts() Counts {
	f.mu.Lock()
	defer f.mu.Unlock()
	c := f.dispatcher.counts
	c.Disk, c.Solved, c.Stale = f.diskReads.Load(), f.solved.Load(), f.stale.Load()
	return c
}

// Trusts reports whether a peer has lately been neither slow nor down.
func (f *Fetcher) Trusts(member *placement.Member) bool { return f.health(member) == good }

// FindsSlow reports whether a peer is connected, but is being bypassed for answering late.
func (f *Fetcher) FindsSlow(member *placement.Member) bool { return f.health(member) == slow }

func (f *Fetcher) health(member *placement.Member) health {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.dispatcher.now = time.Now()
	if p := f.dispatcher.peers[idOf(member)]; p != nil {
		return f.dispatcher.health(p)
	}
	return good
}

func (f *Fetcher) noteFrame() {
	if f.NotePacket != nil && len(f.Replica.Routes().Region()) > narrowRegion {
		f.NotePacket()
	}
}

// Start makes a batch of requests. Those for one peer go in one frame.
func (f *Fetcher) Start(requests []Request) {
	var room [4 * Batch]*flight
	flights := room[:0]
	for i := range requests {
		flights = append(flights, f.newFlight(&requests[i]))
	}
	if len(flights) > 0 {
		f.step(func(d *dispatcher) { d.start(flights) })
	}
}

var works = sync.Pool{New: func() any { return new(work) }}

// step gives the dispatcher an event, and does the work that follows from it.
func (f *Fetcher) step(event func(*dispatcher)) {
	w, routes := works.Get().(*work), f.Replica.Routes()
	f.mu.Lock()
	d := &f.dispatcher
	d.now, d.routes, d.self, d.work, d.stopped = time.Now(), routes, routes.Self, w, f.ctx.Err() != nil
	event(d)
	if hasBacklog := !d.backlogAt.IsZero(); hasBacklog != f.hasBacklog.Load() {
		f.hasBacklog.Store(hasBacklog)
	}
	if wait, sooner := d.nextTick(); sooner && !d.stopped {
		f.ticker.Reset(wait)
	}
	for _, p := range w.dials {
		f.tasks.Go(func() { f.runLink(p) })
	}
	f.mu.Unlock()
	f.perform(w)
	w.reset()
	works.Put(w)
}

func (f *Fetcher) perform(w *work) {
	f.write(w.frames)
	f.queueDisk(w.reads...)
	for _, l := range w.landings {
		w.ready = l.flight.land(w.ready, l.arrival)
		// One goroutine could not keep up with all the checks that wait for a busy peer. A batch from the disk has its own.
		if len(w.ready) >= Batch && len(w.landings) > disk.MostGathered {
			go f.Resume(w.ready)
			w.ready = make([]Waiter, 0, Batch)
		}
	}
	if len(w.ready) > 0 {
		f.Resume(w.ready)
	}
}
