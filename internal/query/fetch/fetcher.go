// Package fetch brings in the lists that a check lacks, from this node's disk or from their owners.
// Where a list would come with many more and be used once, it asks the owner a question instead.
//
// Nobody waits for anybody to catch up. A source answers at the revision that it has, if that is
// below the wanted one, and the asker applies the rest from its own memory of the log. So a source
// that lags costs nothing, and one that is slow, paused or dead is bypassed.
package fetch

import (
	"context"
	"sync"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/query/resident"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Waiter is a check that lacks a list.
type Waiter interface {
	// View returns the snapshot at which the list is wanted.
	View() *resident.View
	// Arrived is called once for each Fetch, perhaps before it returns, and must not block or keep its
	// argument. It reports whether the waiter now has all that it waited for, and is to be resumed.
	Arrived(*Arrival) bool
}

// Arrival is how a fetch ended: with lists, an answer or an error.
type Arrival struct {
	// Readings has the list, and then any that came with it. They must be advanced to the view, and copied.
	Readings []resident.Reading
	// Answered is the relation of a question about the object Of, and Holds is its answer.
	Answered *plan.Relation
	Of       ident.ID
	Holds    bool

	Remote bool
	Err    error
}

// Posed is a peer's question. Whoever decides it sets Decided and Holds.
type Posed struct {
	View     resident.View
	Resource ident.ID
	list.Question
	Decided, Holds bool
}

// Fetcher fetches lists for this node's checks, and serves its own to other nodes.
type Fetcher struct {
	replica  *replica.Replica
	endpoint *mesh.Endpoint
	cache    *resident.Cache
	resume   func([]Waiter)
	decide   func([]Posed)

	ctx   context.Context
	stop  context.CancelFunc
	tasks sync.WaitGroup

	diskJobs chan diskJob
	active   chan struct{}
	debuted  atomic.Bool
	warm     atomic.Pointer[ident.SlotSet]
	usual    usualWait
	// links maps addresses to their *link. Dialing is held to start one, and to stop the fetcher.
	links     sync.Map
	dialing   sync.Mutex
	gathering gathering
	counts    counters

	mu sync.Mutex // Guards flights. It is taken before a flight's lock.
	// flights holds the flights that later checks may join.
	flights map[list.Key]*flight
}

type counters struct{ disk, remote, answered, hedged atomic.Uint64 }

// Counts tells how many lists were read from disk, asked of peers, and asked again of a second peer,
// and how many of those asked of peers were Answered without being sent.
type Counts struct{ Disk, Remote, Hedged, Answered uint64 }

// New starts a fetcher. The cache must already observe the replica. Waiters are resumed in batches, as
// they become ready. Peers' questions are decided in batches too, which must not wait for anything.
func New(r *replica.Replica, endpoint *mesh.Endpoint, cache *resident.Cache, resume func([]Waiter), decide func([]Posed)) *Fetcher {
	f := &Fetcher{
		replica: r, endpoint: endpoint, cache: cache, resume: resume, decide: decide,
		diskJobs: make(chan diskJob, diskQueue), active: make(chan struct{}, 1), flights: map[list.Key]*flight{},
	}
	f.warm.Store(new(ident.SlotSet))
	f.ctx, f.stop = context.WithCancel(context.Background())
	for range diskReaders {
		f.tasks.Go(f.readDisk)
	}
	f.tasks.Go(f.watchLinks)
	f.tasks.Go(f.keepWarm)
	f.tasks.Go(f.supplyClosures)
	endpoint.HandleStream(service, f.serve)
	return f
}

// Close stops the fetcher. Checks that still wait for lists may never hear of them.
func (f *Fetcher) Close() {
	f.dialing.Lock()
	f.stop() // Under the lock, so that no link starts after the wait has.
	f.dialing.Unlock()
	f.tasks.Wait()
}

// Debut ends the time in which peers are told to prefer other owners to this node.
func (f *Fetcher) Debut() { f.debuted.Store(true) }

// Debuted reports whether Debut has been called.
func (f *Fetcher) Debuted() bool { return f.debuted.Load() }

// Counts returns the totals since the start.
func (f *Fetcher) Counts() Counts {
	c := &f.counts
	return Counts{Disk: c.disk.Load(), Remote: c.remote.Load(), Hedged: c.hedged.Load(), Answered: c.answered.Load()}
}

// Fetch gets a list for a waiter, or the answer to the question that would do instead. Flush must follow.
func (f *Fetcher) Fetch(name *list.Name, w Waiter) {
	use := once
	if f.cache.Admits(name.Key()) {
		use = copied
	}
	f.start(name, w.View(), use, w)
}

// supplyClosures fetches the lists that closures lack. Without its closure a check of a large hierarchy
// takes a thousand times as long, and a node that left the fetching to such checks might never catch up.
func (f *Fetcher) supplyClosures() {
	for {
		select {
		case name := <-f.cache.Lacking():
			if head := f.cache.View(f.replica.Head()); head.Plan.Type(name.Type.Name) == name.Type {
				f.start(&name, &head, copied, nil)
				f.Flush()
			}
		case <-f.ctx.Done():
			return
		}
	}
}
