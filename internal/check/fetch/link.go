package fetch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/check/resident"
	"quillhouse.example/pemba/internal/mesh"
	"quillhouse.example/pemba/internal/pause"
	"quillhouse.example/pemba/internal/placement"
)

const (
	// While a frame is unanswered, requests gather for the next, but for no longer than gatherTime.
	// So a batch grows with the load, and an idle link adds no delay.
	gatherTime = 3 * time.Millisecond

	watchEvery = 5 * time.Millisecond
	// A slow peer gets no requests, so it is sent empty frames to learn when it has recovered.
	// Slow peers share one such frame in each pingEvery, so that many of them make no flood.
	pingEvery  = 50 * time.Millisecond
	redialTime = 250 * time.Millisecond
	reviveTime = time.Second
	dialTime   = 2 * time.Second
	// maxPending bounds the requests that one peer has yet to answer.
	maxPending = 1 << 16
)

var (
	errRefused = errors.New("its owner does not serve it at this revision")
	errSilent  = errors.New("its owner did not answer")
)

type health int32

const (
	good health = iota
	slow
	down
)

// link carries this node's requests to one peer.
type link struct {
	fetcher *Fetcher
	addr    string
	far     bool
	state   atomic.Int32
	wake    chan struct{}

	mu sync.Mutex // Guards the rest.
	// connected is set from the start of a dial until the stream has failed.
	connected bool
	pending   map[uint32]request
	lastID    uint32
	outbox    []byte
	// due is set once the writer has been told to send.
	due bool
	// unanswered holds the times at which frames became due that the peer has not acknowledged.
	unanswered []time.Time
	lastDue    time.Time
	// These belong to watch.
	lastSweep time.Time
	wasSlow   bool
}

type request struct {
	flight *flight
	sent   time.Time
}

// link returns the link to a member, and reconnects it if it is time to. The caller holds f.mu.
func (f *Fetcher) link(m, self *placement.Member) *link {
	l := f.links[m.Addr]
	if l == nil {
		l = &link{fetcher: f, addr: m.Addr, far: m.Region != self.Region, wake: make(chan struct{}, 1), pending: map[uint32]request{}}
		f.links[m.Addr] = l
		l.connect()
	} else if l.health() == down {
		l.connect()
	}
	return l
}

func (l *link) health() health { return health(l.state.Load()) }

// connect dials, unless that is under way or has just failed. A link stays down until its peer has
// acknowledged a frame. The caller holds the fetcher's lock.
func (l *link) connect() {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if l.connected || now.Sub(l.lastDue) < redialTime || l.fetcher.ctx.Err() != nil {
		return
	}
	l.connected = true
	l.makeDue(now)
	l.fetcher.tasks.Go(func() {
		l.fail(l.run())
		l.revive()
	})
}

// revive reconnects to a peer in this region without waiting to need it. Otherwise the first checks
// to need it, however long after its return, would find the link down and go to another region.
func (l *link) revive() {
	f := l.fetcher
	isPeer := func(m *placement.Member) bool { return m.Addr == l.addr }
	if pause.For(f.ctx, reviveTime) && slices.ContainsFunc(f.replica.Routes().Region(), isPeer) {
		f.mu.Lock()
		defer f.mu.Unlock()
		l.connect()
	}
}

// send queues a request, and reports whether it could.
func (l *link) send(fl *flight, now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.connected || len(l.pending) >= maxPending {
		return false
	}
	l.lastID++
	l.pending[l.lastID] = request{flight: fl, sent: now}
	l.outbox = appendRequest(l.outbox, l.lastID, &fl.name, &fl.view)
	if len(l.unanswered) == 0 || now.Sub(l.lastDue) > gatherTime {
		l.makeDue(now)
	}
	return true
}

// makeDue has the writer send the outbox, even if it is empty. The caller holds l.mu.
func (l *link) makeDue(now time.Time) {
	if l.due {
		return
	}
	l.due, l.lastDue, l.unanswered = true, now, append(l.unanswered, now)
	pause.Wake(l.wake)
	pause.Wake(l.fetcher.active)
}

func (l *link) run() error {
	f := l.fetcher
	dialing, cancel := context.WithTimeout(f.ctx, dialTime)
	stream, err := f.endpoint.OpenStream(dialing, l.addr, service)
	cancel()
	if err != nil {
		return err
	}
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stream.Close()
	defer context.AfterFunc(f.ctx, stream.Close)()
	writer.Go(func() { l.write(stream) })

	var b bundle
	var ready []Waiter
	for frame := []byte(nil); ; {
		if frame, err = stream.RecvInto(reusable(frame)); err != nil {
			return err
		}
		in := reader{rest: frame}
		if in.byte() == acknowledges {
			l.acknowledged()
		}
		for len(in.rest) > 0 {
			if id := in.response(&b); !in.failed {
				ready = l.deliver(ready, id, &b)
			}
			// One goroutine could not keep up with all the checks that wait for a busy peer.
			if len(ready) >= resident.ScoutBatch {
				go f.resume(ready)
				ready = make([]Waiter, 0, resident.ScoutBatch)
			}
		}
		f.resume(ready)
		if ready = ready[:0]; in.failed {
			return errMalformed
		}
	}
}

func (l *link) write(stream *mesh.Stream) {
	var frame []byte
	for {
		select {
		case <-l.wake:
		case <-stream.Context().Done():
			return
		}
		l.mu.Lock()
		due := l.due
		if due {
			frame, l.outbox, l.due = l.outbox, frame[:0], false
		}
		l.mu.Unlock()
		if due && stream.Send(frame) != nil {
			return
		}
	}
}

func (l *link) acknowledged() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.unanswered) == 0 {
		return
	}
	now := time.Now()
	wait := now.Sub(l.unanswered[0])
	if !l.far {
		l.fetcher.usual.note(wait)
	}
	if wait < l.patience() {
		l.state.Store(int32(good))
	} else {
		l.state.Store(int32(slow))
	}
	l.unanswered = slices.Delete(l.unanswered, 0, 1)
	if len(l.outbox) > 0 {
		l.makeDue(now)
	}
}

func (l *link) deliver(ready []Waiter, id uint32, b *bundle) []Waiter {
	l.mu.Lock()
	r, ok := l.pending[id]
	delete(l.pending, id)
	l.mu.Unlock()
	switch {
	case !ok:
	case len(b.readings) == 0 || b.readings[0].Through > r.flight.view.Revision || !b.name(r.flight.key, r.flight.view.Plan):
		l.fetcher.missed(r.flight, errRefused)
	default:
		ready = l.fetcher.landed(ready, r.flight, b.readings, true)
	}
	return ready
}

// fail sends every request of a broken link elsewhere.
func (l *link) fail(cause error) {
	l.mu.Lock()
	pending := l.pending
	l.state.Store(int32(down))
	l.connected, l.due, l.lastDue = false, false, time.Now()
	l.pending, l.outbox, l.unanswered = map[uint32]request{}, nil, nil
	l.mu.Unlock()
	for _, r := range pending {
		l.fetcher.missed(r.flight, fmt.Errorf("its owner at %s: %w", l.addr, cause))
	}
}
