package driver

import (
	"sync/atomic"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/platform/prefetch"
)

const (
	// flightsAtOnce is how many flights are allocated together.
	flightsAtOnce = 512
	// flightsAhead is how long before its turn a flight is fetched into the cache.
	flightsAhead = 2
)

// flight is a place for one check that the Go client has.
type flight struct {
	call
	// done is made once, since a closure for each check would be an allocation.
	done func(client.Result, error)
	busy atomic.Bool
	// ids holds the check's two ids, which would otherwise be most of a generator's garbage. Once the check has ended,
	// the client reads them only for a copy of it whose answer it drops.
	ids [2 * workload.MaxIDBytes]byte
}

// flights hands out places in the order of their addresses, passing over those that are busy. A pool would shuffle them, and
// each would be a cache miss both where it starts and where it ends. One goroutine calls its methods.
type flights struct {
	// ended gets the end of each call, on any goroutine.
	ended func(*call, client.Result, error)

	places []*flight
	// next is the place to try, and found counts those before it that were free.
	next, found int
}

// begin returns a flight that holds the call until its done is called.
func (f *flights) begin(c *call) *flight {
	for {
		if f.next == len(f.places) {
			f.growOrRewind()
		}
		k := f.places[f.next]
		f.next++
		prefetch.One(f.places[min(f.next+flightsAhead, len(f.places)-1)])
		if !k.busy.Swap(true) {
			f.found++
			k.call = *c
			return k
		}
	}
}

// growOrRewind adds places if half were busy.
func (f *flights) growOrRewind() {
	if 2*f.found > len(f.places) {
		f.next, f.found = 0, 0
		return
	}
	more, ended := make([]flight, flightsAtOnce), f.ended
	for i := range more {
		k := &more[i]
		k.done = func(result client.Result, err error) {
			ended(&k.call, result, err)
			k.busy.Store(false)
		}
		f.places = append(f.places, k)
	}
}

// idle reports whether every call has ended. It looks at the latest first.
func (f *flights) idle() bool {
	for age := range f.places {
		if f.places[(f.next-1-age+len(f.places))%len(f.places)].busy.Load() {
			return false
		}
	}
	return true
}
