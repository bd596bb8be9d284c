// Package fetch brings in the lists that a check lacks, from this node's disk or from their owners.
//
// Nobody waits for anybody to catch up. A source answers at the revision that it has, if that is
// below the wanted one, and the asker applies the rest from its own memory of the log. So a source
// that lags costs nothing, and one that is slow, paused or dead is bypassed.
package fetch

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/check/list"
	"quillhouse.example/pemba/internal/check/resident"
	"quillhouse.example/pemba/internal/fault"
	"quillhouse.example/pemba/internal/mesh"
	"quillhouse.example/pemba/internal/placement"
	"quillhouse.example/pemba/internal/replica"
)

const (
	// A list that has not come after flightTimeout fails the checks that wait for it.
	flightTimeout = 4 * time.Second
	// Other regions are asked after regionPatience (longer if every peer is slow), or at once if no owner in this one can be reached.
	regionPatience = 150 * time.Millisecond
	// When every source has refused, they are asked again after a pause that grows with the wait.
	leastPause = time.Millisecond
)

var errNoSource = errors.New("no node that holds it can be reached")

// Waiter is a check that lacks a list.
type Waiter interface {
	// View returns the snapshot at which the list is wanted.
	View() *resident.View
	// Arrived is called once for each Fetch, perhaps before it returns, and must not block. It gets
	// the list, and then any that came with it. They must be advanced to the view, and
	// copied. It reports whether the waiter now has all that it waited for, and is to be resumed.
	Arrived(readings []resident.Reading, remote bool, err error) bool
}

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
	warming  atomic.Bool
	started  atomic.Bool
	counts   counters
	usual    usualWait

	mu sync.Mutex // Guards the maps, and the state of every flight.
	// flights holds the flights that later checks may join.
	flights map[list.Key]*flight
	links   map[string]*link
}

type counters struct{ disk, remote, hedged atomic.Uint64 }

// Counts tells how many lists were read from disk, asked of peers, and asked again of a second peer.
type Counts struct{ Disk, Remote, Hedged uint64 }

// flight is the fetch of one list.
type flight struct {
	name    list.Name
	key     list.Key
	view    resident.View
	keep    bool
	started time.Time

	waiters []Waiter
	first   [1]Waiter
	// asked has a bit for each source that was asked in this turn, and open counts those yet to answer.
	asked uint64
	open  int
	err   error
	done  bool
	// overdue is set once the flight has been to this node's disk, which no link watches.
	overdue *time.Timer
}

// New starts a fetcher. The cache must already observe the replica. Waiters are resumed in batches, as they become ready.
func New(r *replica.Replica, endpoint *mesh.Endpoint, cache *resident.Cache, resume func([]Waiter)) *Fetcher {
	f := &Fetcher{
		replica: r, endpoint: endpoint, cache: cache, resume: resume,
		diskJobs: make(chan diskJob, diskQueue), active: make(chan struct{}, 1),
		flights: map[list.Key]*flight{}, links: map[string]*link{},
	}
	f.ctx, f.stop = context.WithCancel(context.Background())
	for range diskReaders {
		f.tasks.Go(f.readDisk)
	}
	f.tasks.Go(f.watchLinks)
	f.tasks.Go(f.keepWarm)
	endpoint.HandleStream(service, f.serve)
	return f
}

// Close stops the fetcher. Checks that still wait for lists may never hear of them.
func (f *Fetcher) Close() {
	f.mu.Lock()
	f.stop() // Under the lock, so that no link starts after the wait has.
	f.mu.Unlock()
	f.tasks.Wait()
}

// Counts returns the totals since the start.
func (f *Fetcher) Counts() Counts {
	return Counts{Disk: f.counts.disk.Load(), Remote: f.counts.remote.Load(), Hedged: f.counts.hedged.Load()}
}

// Fetch gets a list for a waiter, sharing a fetch that is already under way if it can.
func (f *Fetcher) Fetch(name *list.Name, w Waiter) { f.start(name, w.View(), false, w) }

// start begins or joins a flight. The waiter may be nil.
func (f *Fetcher) start(name *list.Name, view *resident.View, keep bool, w Waiter) {
	key := name.Key()
	f.mu.Lock()
	fl := f.flights[key]
	joins := fl != nil && view.Follows(&fl.view)
	if !joins {
		fl = &flight{name: *name, key: key, view: *view, keep: keep, started: time.Now()}
		fl.waiters = fl.first[:0]
		f.flights[key] = fl
	}

	if w != nil {
		fl.waiters = append(fl.waiters, w)
	}
	if joins {
		f.mu.Unlock()
		return
	}
	f.proceed(fl, fl.started)
}

// proceed asks the next source of a flight that has none open. It releases f.mu.
func (f *Fetcher) proceed(fl *flight, now time.Time) {
	age := now.Sub(fl.started)
	if fl.done || age > flightTimeout || f.ctx.Err() != nil {
		f.abandon(fl)
		return
	}
	defer f.mu.Unlock()
	if f.ask(fl, now) {
		return
	}
	fl.asked = 0
	if fl.err == nil {
		fl.err = errNoSource
	}
	time.AfterFunc(leastPause+age/8, func() {
		f.mu.Lock()
		f.proceed(fl, time.Now())
	})
}

// abandon fails a flight, unless it has ended. It releases f.mu.
func (f *Fetcher) abandon(fl *flight) {
	if fl.done {
		f.mu.Unlock()
		return
	}
	err := fault.Unavailable("the check needs a list of a %s that cannot be read now: %v", fl.name.Type.Name, fl.err)
	f.resume(f.finish(nil, fl, nil, false, err))
}

// ask sends the flight to the best source that it has not been to, if there is one. A slow peer
// is better than none, but no use as a second. The caller holds f.mu.
func (f *Fetcher) ask(fl *flight, now time.Time) bool {
	routes, slot := f.replica.Routes(), fl.key.Slot()
	reachable := routes.Serves(slot)
	if reachable && fl.asked&1 == 0 {
		fl.asked |= 1
		if f.queueDisk(diskJob{flight: fl}) {
			if fl.open++; fl.overdue == nil {
				fl.overdue = time.AfterFunc(diskPatience, func() { f.bypassDisk(fl) })
			}
			return true
		}
		fl.err = errDiskBusy
	}
	try := func(members []*placement.Member, firstBit int, worst health) bool {
		for i, m := range members {
			bit := uint64(1) << (firstBit + i)
			if bit == 0 || m.Name == routes.Self.Name {
				continue
			}
			l := f.link(m, routes.Self)
			h := l.health()
			reachable = reachable || h != down
			if fl.asked&bit == 0 && h <= worst && l.send(fl, now) {
				fl.asked |= bit
				fl.open++
				f.counts.remote.Add(1)
				return true
			}
		}
		return false
	}
	near := routes.Owners(slot)
	if try(near, 1, good) || fl.open == 0 && try(near, 1, slow) {
		return true
	}
	if reachable && now.Sub(fl.started) < max(regionPatience, patienceFactor*f.usual.allowed()) {
		return false
	}
	far := routes.Remote(slot)
	return try(far, 1+len(near), good) || fl.open == 0 && try(far, 1+len(near), slow)
}

// hedge asks a second source, because an open one is slow. A list that is only wanted for keeping can wait.
func (f *Fetcher) hedge(fl *flight, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if awaited := !fl.keep || len(fl.waiters) > 1; awaited && !fl.done && fl.open > 0 && f.ask(fl, now) {
		f.counts.hedged.Add(1)
	}
}

// missed notes that a source has not given the list.
func (f *Fetcher) missed(fl *flight, err error) {
	f.mu.Lock()
	fl.open--
	if fl.err = err; fl.done || fl.open > 0 {
		f.mu.Unlock()
		return
	}
	f.proceed(fl, time.Now())
}

// landed takes a source's answer: the list, and then any others that came with it.
// It appends to ready the waiters that the caller must resume.
func (f *Fetcher) landed(ready []Waiter, fl *flight, readings []resident.Reading, remote bool) []Waiter {
	var err error
	switch readings[0], err = fl.view.Advance(readings[0]); {
	case err != nil:
		f.missed(fl, err)
		return ready
	case remote && fl.keep:
		fl.view.Adopt(true, readings...)
	case remote:
		fl.view.Offer(readings)
	}
	f.mu.Lock()
	if fl.done {
		f.mu.Unlock()
		return ready
	}
	return f.finish(ready, fl, readings, remote, nil)
}

// finish tells the waiters. It releases f.mu.
func (f *Fetcher) finish(ready []Waiter, fl *flight, readings []resident.Reading, remote bool, err error) []Waiter {
	if fl.done = true; fl.overdue != nil {
		fl.overdue.Stop()
	}
	if f.flights[fl.key] == fl {
		delete(f.flights, fl.key)
	}
	f.mu.Unlock()
	for _, w := range fl.waiters {
		if w.Arrived(readings, remote, err) {
			ready = append(ready, w)
		}
	}
	return ready
}
