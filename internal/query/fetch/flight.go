package fetch

import (
	"errors"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/query/resident"
	"quillhouse.example/pemba/internal/storage/list"
)

const (
	// A list that has not come after flightTimeout fails the checks that wait for it.
	flightTimeout = 4 * time.Second
	// Other regions are asked after regionPatience (longer if every peer is slow), or at once if no owner in this one can be reached.
	regionPatience = 150 * time.Millisecond
	// Until then, slowness turns a flight only to the first eagerOwners that are answering. Where many are slow the region
	// is overloaded, and requests that scatter over more links share fewer packets.
	eagerOwners = 2
	// When every source has refused, they are asked again after a pause that grows with the wait.
	leastPause = time.Millisecond
)

var errNoSource = errors.New("no node that holds it can be reached")

// flight is the fetch of one list.
type flight struct {
	name    list.Name
	key     list.Key
	view    resident.View
	started time.Time
	// copied is not set for a list that nobody has wanted lately, which is most of those that are fetched.
	// Such a flight is not shared either, so it takes no lock that other checks take.
	copied bool

	mu      sync.Mutex // Guards the rest.
	waiters []Waiter
	first   [1]Waiter
	// asked has a bit for each source that was asked in this turn, and open counts those yet to answer.
	asked uint64
	open  int
	err   error
	done  bool
	// askedEarlier is set once the list has also been asked for under the schema before.
	askedEarlier bool
	// overdue is set once the flight has been to this node's disk, which no link watches.
	overdue *time.Timer
}

// start begins or joins a flight.
func (f *Fetcher) start(name *list.Name, copied bool, w Waiter) {
	fl := &flight{name: *name, key: name.Key(), view: *w.View(), copied: copied, started: time.Now()}
	if fl.waiters = append(fl.first[:0], w); !copied || !f.join(fl) {
		fl.mu.Lock()
		f.proceed(fl, fl.started)
	}
}

// join hands a new flight's waiters to one that is under way, and reports whether it could.
// If not, later flights may join this one.
func (f *Fetcher) join(fl *flight) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if earlier := f.flights[fl.key]; earlier != nil && fl.view.Follows(&earlier.view) {
		earlier.mu.Lock()
		defer earlier.mu.Unlock()
		if !earlier.done {
			earlier.waiters = append(earlier.waiters, fl.waiters...)
			return true
		}
	}
	f.flights[fl.key] = fl
	return false
}

// proceed asks the next source of a flight that has none open. It releases fl.mu.
func (f *Fetcher) proceed(fl *flight, now time.Time) {
	age := now.Sub(fl.started)
	if fl.done || age > flightTimeout || f.ctx.Err() != nil {
		f.abandon(fl)
		return
	}
	defer fl.mu.Unlock()
	if f.ask(fl, now) {
		return
	}
	fl.asked = 0
	if fl.err == nil {
		fl.err = errNoSource
	}
	time.AfterFunc(leastPause+age/8, func() {
		fl.mu.Lock()
		f.proceed(fl, time.Now())
		f.Flush()
	})
}

// abandon fails a flight, unless it has ended. It releases fl.mu.
func (f *Fetcher) abandon(fl *flight) {
	err := fault.Unavailable("the check needs a list of a %s that cannot be read now: %v", fl.name.Type.Name, fl.err)
	f.resume(f.finish(nil, fl, &Arrival{Err: err}))
}

// ask sends the flight to the best source that it has not been to, if there is one. A slow peer
// is better than none, but no use as a second. The caller holds fl.mu.
func (f *Fetcher) ask(fl *flight, now time.Time) bool {
	routes, slot := f.replica.Routes(), fl.key.Slot()
	reachable := routes.Serves(slot)
	if fl.asked&1 == 0 && (reachable || fl.isOutdated()) {
		fl.asked |= 1
		if f.queueDisk(diskJob{flight: fl}) {
			if fl.open++; fl.overdue == nil {
				fl.overdue = time.AfterFunc(diskPatience, func() { f.bypassDisk(fl) })
			}
			return true
		}
		fl.err = errDiskBusy
	}
	try := func(members []*placement.Member, firstBit int, worst health, most int) bool {
		for i, m := range members {
			if most == 0 {
				break
			}
			bit := uint64(1) << (firstBit + i)
			if bit == 0 || m.Name == routes.Self.Name {
				continue
			}
			l := f.link(m, routes.Self)
			h := l.health()
			if reachable = reachable || h != down; h != down && !l.silent.Load() {
				most--
			}
			if fl.asked&bit == 0 && h <= worst && l.send(fl, now) {
				fl.asked |= bit
				fl.open++
				return true
			}
		}
		return false
	}
	near := routes.Owners(slot)
	if try(near, 1, good, eagerOwners) || fl.open == 0 && try(near, 1, slow, len(near)) {
		return true
	}
	if reachable && now.Sub(fl.started) < max(regionPatience, patienceFactor*f.usual.allowed()) {
		return false
	}
	far := routes.Remote(slot)
	return try(near, 1, good, len(near)) || try(far, 1+len(near), good, len(far)) || fl.open == 0 && try(far, 1+len(near), slow, len(far))
}

// isOutdated reports whether the node has a copy that only needs bringing up to date.
func (fl *flight) isOutdated() bool {
	if !fl.copied {
		return false
	}
	_, outdated := fl.view.Outdated(fl.key)
	return outdated
}

// hedge asks a second source, because an open one is slow.
func (f *Fetcher) hedge(fl *flight, now time.Time) {
	fl.mu.Lock()
	defer fl.mu.Unlock()
	if !fl.done && fl.open > 0 && f.ask(fl, now) {
		f.counts.hedged.Add(1)
		f.Flush()
	}
}

// missed notes that a source has not given the list.
func (f *Fetcher) missed(fl *flight, err error) {
	fl.mu.Lock()
	fl.open--
	if fl.err = err; fl.done || fl.open > 0 {
		fl.mu.Unlock()
		return
	}
	f.proceed(fl, time.Now())
	f.Flush()
}

// landed takes what a source has given, and appends to ready the waiters that the caller must resume.
func (f *Fetcher) landed(ready []Waiter, fl *flight, a *Arrival) []Waiter {
	var err error
	if a.Reading, err = fl.view.Advance(a.Reading); err != nil {
		f.missed(fl, err)
		return ready
	}
	if fl.copied {
		fl.view.Adopt(a.Reading)
	}
	fl.mu.Lock()
	return f.finish(ready, fl, a)
}

// finish tells the waiters, unless the flight has ended. It releases fl.mu.
func (f *Fetcher) finish(ready []Waiter, fl *flight, a *Arrival) []Waiter {
	ended := fl.done
	if fl.done = true; fl.overdue != nil {
		fl.overdue.Stop()
	}
	fl.mu.Unlock()
	if ended {
		return ready
	}
	if fl.copied {
		f.mu.Lock()
		if f.flights[fl.key] == fl {
			delete(f.flights, fl.key)
		}
		f.mu.Unlock()
	}
	for _, w := range fl.waiters {
		if w.Arrived(a) {
			ready = append(ready, w)
		}
	}
	return ready
}
