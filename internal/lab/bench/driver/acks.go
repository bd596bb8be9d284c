package driver

import (
	"math/bits"
	"math/rand/v2"
	"sync/atomic"
	"time"
	"unsafe"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	freshFor = time.Second
	// An old token is one of the newest that are past history.MaxStaleness. All generators together have oldTokens of them.
	oldTokens = 1 << 16
	// keptFor is how many seconds' acks have room beside the old tokens.
	keptFor    = 20 * time.Second
	acksInPage = 1024
	// usualTokenBytes is the room that a page has for each token at first.
	usualTokenBytes = 40
)

// ack is an acknowledged write, and a check that asks about it.
type ack struct {
	history.Snapshot
	probe workload.Query
}

// storedAck is an ack without pointers. There are hundreds of thousands, and a collection that had to scan them
// would stop a generator of one thread for longer than a check may take.
type storedAck struct {
	revision tuple.Revision
	// newest is the highest revision acknowledged so far.
	newest tuple.Revision
	at     time.Duration
	probe  workload.Query
	// The token is this part of its page's tokens.
	tokenStart, tokenEnd uint32
}

// ackPage holds consecutive acks. Neither an ack nor a token changes once it has been added.
type ackPage struct {
	acks *[acksInPage]storedAck
	// tokens is replaced by a longer copy when it is full.
	tokens atomic.Pointer[[]byte]
}

func newAckPage() *ackPage {
	p := &ackPage{acks: new([acksInPage]storedAck)}
	p.tokens.Store(new(make([]byte, acksInPage*usualTokenBytes)))
	return p
}

// acks holds the latest acknowledgements in order, for senders to read without a lock.
// Number zero is the snapshot that the run started from, which has no probe.
type acks struct {
	// pages is a ring, whose length is a power of two.
	pages []atomic.Pointer[ackPage]
	last  atomic.Uint64
	// oldTokens is this generator's share.
	oldTokens uint64
}

// newAcks is for one of the generators that share a rate of writes.
func newAcks(start history.Snapshot, writesPerSecond float64, generators int) *acks {
	kept := uint((oldTokens + writesPerSecond*keptFor.Seconds()) / float64(generators))
	a := &acks{pages: make([]atomic.Pointer[ackPage], 1<<bits.Len(kept/acksInPage+1)), oldTokens: uint64(max(1, oldTokens/generators))}
	a.put(0, storedAck{revision: start.Revision, newest: start.Revision}, []byte(start.Token))
	return a
}

func (a *acks) page(n uint64) *atomic.Pointer[ackPage] {
	return &a.pages[n/acksInPage&uint64(len(a.pages)-1)]
}

func (a *acks) stored(n uint64) *storedAck { return &a.page(n).Load().acks[n%acksInPage] }

func (a *acks) get(n uint64) ack {
	p := a.page(n).Load()
	s := &p.acks[n%acksInPage]
	token := (*p.tokens.Load())[s.tokenStart:s.tokenEnd]
	return ack{history.Snapshot{Token: unsafe.String(unsafe.SliceData(token), len(token)), Revision: s.revision}, s.probe}
}

// add returns the new ack. It must not be called concurrently.
func (a *acks) add(token []byte, revision tuple.Revision, at time.Duration, probe workload.Query) ack {
	n := a.last.Load() + 1
	a.put(n, storedAck{revision: revision, newest: max(revision, a.stored(n-1).newest), at: at, probe: probe}, token)
	a.last.Store(n)
	return a.get(n)
}

func (a *acks) put(n uint64, s storedAck, token []byte) {
	if n%acksInPage == 0 {
		a.page(n).Store(newAckPage())
	} else {
		s.tokenStart = a.stored(n - 1).tokenEnd
	}
	s.tokenEnd = s.tokenStart + uint32(len(token))
	p := a.page(n).Load()
	tokens := *p.tokens.Load()
	if int(s.tokenEnd) > len(tokens) {
		longer := make([]byte, 2*s.tokenEnd)
		copy(longer, tokens)
		p.tokens.Store(&longer)
		tokens = longer
	}
	copy(tokens[s.tokenStart:], token)
	p.acks[n%acksInPage] = s
}

// window is one sender's place in the acks: up to old they are old, and after stale they are fresh.
type window struct {
	*acks
	old, stale, end uint64
}

func (w *window) advance(now time.Duration) {
	w.end = w.last.Load()
	for w.stale < w.end && w.stored(w.stale+1).at < now-freshFor {
		w.stale++
	}
	for w.old < w.stale && w.stored(w.old+1).at < now-history.MaxStaleness {
		w.old++
	}
}

// floor returns a revision that every answer should have reached, since it is older than any may be stale.
func (w *window) floor() tuple.Revision {
	if w.old == 0 {
		return 0
	}
	return w.stored(w.old).newest
}

// fresh returns the number of a write acknowledged in the last second, or else of the latest. It is zero before the first.
func (w *window) fresh(random *rand.Rand) uint64 {
	return w.end - random.Uint64N(max(1, w.end-w.stale))
}

// oldToken returns the number of an ack that is old.
func (w *window) oldToken(random *rand.Rand) uint64 {
	return w.old - random.Uint64N(min(w.oldTokens, w.old+1))
}
