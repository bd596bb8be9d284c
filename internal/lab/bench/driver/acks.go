package driver

import (
	"math/bits"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	freshFor = time.Second
	// An old token is one of the newest that are past history.MaxStaleness. All generators together have oldTokens of them.
	oldTokens = 1 << 16
	// keptFor is how many seconds' acks have room beside the old tokens.
	keptFor     = 20 * time.Second
	acksInChunk = 1024
)

// ack is an acknowledged write. It is immutable.
type ack struct {
	history.Snapshot
	at    time.Duration
	probe workload.Query
	// newest is the highest revision acknowledged so far.
	newest tuple.Revision
}

// acks holds the latest acknowledgements in order, for senders to read without a lock.
// Number zero is the snapshot that the run started from, which has no probe.
type acks struct {
	// ring's length is a power of two. The collector scans it, so it is no longer than the rate of writes needs.
	ring []atomic.Pointer[ack]
	last atomic.Uint64
	// oldTokens is this generator's share.
	oldTokens uint64
	// room and tokens hold many acks in each allocation, which shortens the collector's marking.
	room   []ack
	tokens texts
}

// newAcks is for one of the generators that share a rate of writes.
func newAcks(start history.Snapshot, writesPerSecond float64, generators int) *acks {
	kept := uint((oldTokens + writesPerSecond*keptFor.Seconds()) / float64(generators))
	a := &acks{ring: make([]atomic.Pointer[ack], 1<<bits.Len(kept)), oldTokens: uint64(max(1, oldTokens/generators))}
	a.ring[0].Store(&ack{Snapshot: start, newest: start.Revision})
	return a
}

func (a *acks) place(n uint64) *atomic.Pointer[ack] { return &a.ring[n&uint64(len(a.ring)-1)] }

func (a *acks) get(n uint64) *ack { return a.place(n).Load() }

// add returns the new ack. It must not be called concurrently.
func (a *acks) add(written history.Snapshot, at time.Duration, probe workload.Query) *ack {
	if len(a.room) == 0 {
		a.room = make([]ack, acksInChunk)
	}
	next, last := &a.room[0], a.last.Load()
	a.room = a.room[1:]
	written.Token = a.tokens.add([]byte(written.Token))
	*next = ack{Snapshot: written, at: at, probe: probe, newest: max(written.Revision, a.get(last).newest)}
	a.place(last + 1).Store(next)
	a.last.Store(last + 1)
	return next
}

// window is one sender's place in the acks: up to old they are old, and after stale they are fresh.
type window struct {
	*acks
	old, stale, end uint64
}

func (w *window) advance(now time.Duration) {
	w.end = w.last.Load()
	for w.stale < w.end && w.get(w.stale+1).at < now-freshFor {
		w.stale++
	}
	for w.old < w.stale && w.get(w.old+1).at < now-history.MaxStaleness {
		w.old++
	}
}

// floor returns a revision that every answer should have reached, since it is older than any may be stale.
func (w *window) floor() tuple.Revision {
	if w.old == 0 {
		return 0
	}
	return w.get(w.old).newest
}

// fresh returns a write acknowledged in the last second, or else the latest. It is nil before the first.
func (w *window) fresh(random *rand.Rand) *ack {
	if w.end == 0 {
		return nil
	}
	return w.get(w.end - random.Uint64N(max(1, w.end-w.stale)))
}

func (w *window) oldToken(random *rand.Rand) *ack {
	return w.get(w.old - random.Uint64N(min(w.oldTokens, w.old+1)))
}
