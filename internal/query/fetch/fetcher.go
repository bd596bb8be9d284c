// Package fetch brings in the lists that a check lacks, from this node's disk or from their owners.
//
// Nobody waits for anybody to catch up. A source answers at the revision that it has, if that is
// below the wanted one, and the asker applies the rest from its own memory of the log. So a source
// that lags costs nothing, and one that is slow, paused or dead is bypassed.
package fetch

import (
	"context"
	"sync"
	"sync/atomic"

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

// Arrival is how a fetch ended: with a list, which must be advanced to the view and copied, or with an error.
type Arrival struct {
	resident.Reading
	Remote bool
	Err    error
}

// Batch is how many checks, or requests of a peer, are worth taking together, so that their waits for memory overlap.
const Batch = 32

// Fetcher fetches lists for this node's checks, and serves its own to other nodes.
type Fetcher struct {
	replica  *replica.Replica
	endpoint *mesh.Endpoint
	cache    *resident.Cache
	resume   func([]Waiter)

	ctx   context.Context
	stop  context.CancelFunc
	tasks sync.WaitGroup

	diskJobs chan diskJob
	active   chan struct{}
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

type counters struct{ disk, remote, hedged atomic.Uint64 }

// Counts tells how many lists were read from disk, asked of peers, and asked again of a second peer.
type Counts struct{ Disk, Remote, Hedged uint64 }

// New starts a fetcher. The cache must already observe the replica. Waiters are resumed in batches, as
// they become ready.
func New(r *replica.Replica, endpoint *mesh.Endpoint, cache *resident.Cache, resume func([]Waiter)) *Fetcher {
	f := &Fetcher{
		replica: r, endpoint: endpoint, cache: cache, resume: resume,
		diskJobs: make(chan diskJob, diskQueue), active: make(chan struct{}, 1), flights: map[list.Key]*flight{},
	}
	f.ctx, f.stop = context.WithCancel(context.Background())
	for range diskReaders {
		f.tasks.Go(f.readDisk)
	}
	f.tasks.Go(f.watchLinks)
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

// Counts returns the totals since the start.
func (f *Fetcher) Counts() Counts {
	c := &f.counts
	return Counts{Disk: c.disk.Load(), Remote: c.remote.Load(), Hedged: c.hedged.Load()}
}

// Fetch gets a list for a waiter. Flush must follow.
func (f *Fetcher) Fetch(name *list.Name, w Waiter) { f.start(name, f.cache.Admits(name), w) }
