package front

import (
	"runtime"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/platform/pause"
)

// events says why a connection needs a worker.
type events uint8

const (
	readable events = 1 << iota
	// writable means that there is output, or room for it.
	writable
	// hungUp means that the client has closed its end, so reading must go on past a short read.
	hungUp
	// dismissed means that the server wants the connection to end.
	dismissed
)

// Without ticks, work arrives at any time, and would queue behind a worker that is often busy. So once the loop uses
// spreadCores, a worker calls another before it begins spreadTime of work, which is a few times the cost of waking one.
const (
	spreadCores = 0.35
	spreadTime  = 100 * time.Microsecond
)

// Every stuckTime while there is work, the loop makes sure that a worker who is held up has not left the sockets unwatched.
const stuckTime = 10 * time.Millisecond

// loop serves every connection of HTTP/2, on as few workers as the load needs.
//
// Waking a thread costs as much as several checks, and so does a packet. So under load the loop looks at its
// sockets once a tick, and serves all that are ready in slices: it reads each, flushes their one batch, and
// writes each once. A connection may be read again while that batch is being flushed. One worker at a time watches the poller. The others are parked, until one that has
// more than a slice to do calls for help.
type loop struct {
	newBatch func() Batch
	// newPoller is called once a connection could use one.
	newPoller func() (poller, error)
	turns     *turns
	// reserve may be nil.
	reserve Reserve
	running sync.WaitGroup

	mu     sync.Mutex // Guards the rest, and the loopState of every connection.
	poller poller
	ready  readyQueue
	ticker ticker
	usage  usage
	// polledAt is when the poller was last looked at, and tickAt when it is next due to be. A look in between does not put that off.
	polledAt, tickAt time.Time
	// stopped is stoppedBy(polledAt).
	stopped time.Duration
	// arrived counts all that has been read.
	arrived arrivals
	// watched is set while a worker is in the poller, and interrupted once that one has been told to return.
	watched, interrupted bool
	parked               sync.Cond
	// behind is what the reserve was last told.
	behind bool
	// supervised is set while the supervisor is due to call supervise.
	supervisor *time.Timer
	supervised bool
	// 0 <= parkedWorkers <= workers <= maxWorkers.
	parkedWorkers, workers, maxWorkers int
	closed                             bool
}

// loopState is a connection's place in the loop.
type loopState struct {
	// events holds what has happened since a worker last took the connection.
	events events
	// quietAt is that of the poller's first report of bytes since then, or zero.
	quietAt time.Time
	// claimed is set while the connection is in the queue, or a worker has it.
	claimed bool
	// These are the loop's polledAt, stopped and count of messages when it joined the queue.
	readyAt        time.Time
	stoppedBefore  time.Duration
	messagesBefore int
	// owner is the client in whose queue it waits, before next.
	owner string
	next  *conn
}

func newLoop(newBatch func() Batch, t *turns, r Reserve) *loop {
	l := &loop{newBatch: newBatch, newPoller: newPoller, turns: t, reserve: r, poller: newSleeper(), maxWorkers: runtime.GOMAXPROCS(0)}
	l.parked.L = &l.mu
	return l
}

// notify has a worker serve a connection: at once, or under load with the next tick.
func (l *loop) notify(c *conn, e events) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.enqueue(c, e)
	switch {
	case l.workers == 0:
		l.recruit()
	case !l.ticker.on && !l.ready.empty():
		l.interrupt()
	}
}

func (l *loop) enqueue(c *conn, e events) {
	state := &c.loopState
	state.events |= e
	if state.events != 0 && !state.claimed {
		state.claimed, state.readyAt, state.stoppedBefore, state.messagesBefore = true, l.polledAt, l.stopped, l.arrived.messages
		l.ready.push(c)
	}
}

func (l *loop) interrupt() {
	if l.watched && !l.interrupted {
		l.interrupted = true
		l.poller.interrupt()
	}
}

// recruit gets another worker, to serve what is ready or to watch for more.
func (l *loop) recruit() {
	switch {
	case l.closed, l.watched && l.ready.empty():
	case l.parkedWorkers > 0:
		l.parkedWorkers--
		l.parked.Signal()
	case l.workers < l.maxWorkers:
		l.workers++
		l.running.Go(l.work)
	default:
		l.interrupt()
	}
}

func (l *loop) work() {
	w := newWorker(l.newBatch())
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.await(w) {
		l.serveSlice(w)
	}
}

// await returns once a connection is ready, or false once the loop is closed.
func (l *loop) await(w *worker) bool {
	for !l.closed {
		now := time.Now()
		untilTick := l.tickAt.Sub(now)
		switch idle := l.ready.empty(); {
		case idle && l.watched:
			l.setBehind(false)
			l.parkedWorkers++
			l.parked.Wait()
			w.rested(time.Now())
		case idle && !l.ticker.on:
			l.poll(w, untilReady)
		case idle && untilTick > 0:
			l.poll(w, untilTick)
		case now.Sub(w.yieldedAt) > tick:
			l.setBehind(!l.hasSpareWorker())
			l.mu.Unlock()
			l.turns.yield()
			l.mu.Lock()
			w.yieldedAt = time.Now()
		case untilTick <= 0 && !l.watched:
			// Even with a queue, so that a flood does not hide other clients.
			l.poll(w, 0)
		default:
			return true
		}
	}
	return false
}

func (l *loop) hasSpareWorker() bool {
	return l.watched || l.parkedWorkers > 0 || l.workers < l.maxWorkers
}

func (l *loop) setBehind(behind bool) {
	if behind != l.behind && l.reserve != nil {
		l.behind = behind
		l.reserve.SetBehind(behind)
	}
}

func (l *loop) poll(w *worker, delay time.Duration) {
	if delay != 0 {
		l.setBehind(false)
	}
	p, limit := l.poller, l.sleepLimit(delay)
	l.watched = true
	l.mu.Unlock()
	found, slept := p.poll(delay, limit)
	now := time.Now()
	if slept && l.reserve != nil {
		l.reserve.Rested(now)
	}
	l.mu.Lock()
	l.watched, l.interrupted = false, false
	l.ticker.update(l.polledAt, l.arrived)
	l.stopped, l.polledAt = l.stoppedBy(now), now
	if delay == untilReady || !now.Before(l.tickAt) {
		l.tickAt = now.Add(l.ticker.period())
	}
	if l.usage.update(now, l.arrived.calls) {
		l.ticker.noteLoad(l.usage.cores / float64(l.maxWorkers))
	}
	if slept {
		w.rested(now)
	}
	for _, r := range found {
		if state := &r.conn.loopState; r.events != writable && state.quietAt.IsZero() {
			state.quietAt = r.quietAt
		}
		l.enqueue(r.conn, r.events)
	}
}

// stoppedBy adds up how late the looks at the poller have been. While connections wait, only a pause of the process makes them so.
func (l *loop) stoppedBy(now time.Time) time.Duration {
	if l.polledAt.IsZero() {
		return 0
	}
	return l.stopped + max(now.Sub(l.polledAt)-lookEvery, 0)
}

// sleepLimit returns when a busy loop on the only processor must wake, whether or not Go has reported its sockets or its tick.
// See pause.Limit. With more processors an idle one polls, and would be woken to watch the timer.
func (l *loop) sleepLimit(delay time.Duration) time.Duration {
	switch {
	case l.maxWorkers > 1:
		return 0
	case delay > 0:
		return delay + pause.PollDelay
	case l.ticker.freeRate >= minTickRate:
		return tick
	}
	return 0
}

func (l *loop) serveSlice(w *worker) {
	began := time.Now()
	w.ticking, w.gathered, w.declinedChecks = l.ticker.on, false, 0
	l.superviseSoon()
	spare := l.hasSpareWorker()
	helped := false
	for expected := time.Duration(0); !helped && !w.full() && !l.ready.empty(); {
		if len(w.slice) > 0 && l.ready.nextIsHeavy() {
			break
		}
		c := l.ready.pop()
		if c.loopState.events != writable {
			expected += c.expectedWork
		}
		w.gathered = w.gathered || c.gathers
		helped = spare && l.callHelp(w, expected)
		l.read(w, c)
	}
	l.release(w, false)
	overworked := !helped && (w.full() || began.Sub(w.restedAt) > tick)
	if overworked || !l.ready.empty() {
		l.recruit()
	}
	l.mu.Unlock()
	if l.maxWorkers == 1 {
		w.startDeclined()
	}
	w.finishSlice()
	l.mu.Lock()
	l.release(w, true)
	clear(w.slice)
	w.slice, w.work = w.slice[:0], 0
	l.usage.busy += time.Since(began)
}

// release lets other workers have the connections of a slice that are owned, or those that are not.
func (l *loop) release(w *worker, owned bool) {
	for _, p := range w.slice {
		if c := p.conn; p.owned == owned {
			c.loopState.claimed, c.loopState.owner = false, c.client
			l.enqueue(c, 0)
		}
	}
}

// callHelp recruits another worker, if a slice of so much work needs that. It reports whether it did.
func (l *loop) callHelp(w *worker, expected time.Duration) (called bool) {
	if w.ticking || w.gathered {
		// Such work arrives all at once, and the connections that are left should not wait for this slice.
		called = expected >= sliceTime && !l.ready.empty()
	} else {
		called = expected >= spreadTime && l.usage.cores > spreadCores
		if called && l.reserve != nil {
			l.reserve.Spare()
		}
	}
	if called {
		l.recruit()
	}
	return called
}

// superviseSoon has supervise run after stuckTime.
func (l *loop) superviseSoon() {
	switch {
	case l.supervisor == nil:
		l.supervisor = time.AfterFunc(stuckTime, l.supervise)
	case !l.supervised:
		l.supervisor.Reset(stuckTime)
	}
	l.supervised = true
}

func (l *loop) supervise() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.supervised = false
	if l.watched || l.closed {
		return
	}
	if time.Since(l.polledAt) > 2*tick {
		l.recruit()
	}
	l.superviseSoon()
}

func (l *loop) read(w *worker, c *conn) {
	state := &c.loopState
	if invariants.Enabled {
		invariants.Assert(state.claimed && state.next == nil, "a worker has a connection that another could take")
		invariants.Assert(0 <= l.parkedWorkers && l.parkedWorkers < l.workers && l.workers <= l.maxWorkers, "%d of %d workers are parked", l.parkedWorkers, l.workers)
	}
	e, quietAt := state.events, state.quietAt
	state.events, state.quietAt = 0, time.Time{}
	now := time.Now()
	queued := wait{now.Sub(state.readyAt), l.arrived.messages - state.messagesBefore, l.stoppedBy(now) - state.stoppedBefore}
	l.mu.Unlock()
	left, arrived := w.read(c, e, quietAt, now, queued)
	l.mu.Lock()
	state.events |= left
	l.arrived.add(arrived)
	l.ready.charge(c)
}

// adopt moves a connection's socket from Go's poller to the loop's own, and reports whether it could.
func (l *loop) adopt(c *conn) bool {
	if c.socket.raw == nil {
		return false
	}
	l.mu.Lock()
	if _, none := l.poller.(sleeper); none {
		if own, err := l.newPoller(); err == nil {
			l.interrupt()
			l.poller = own
		}
	}
	p := l.poller
	l.mu.Unlock()
	return c.socket.detach(p, c)
}

// close ends the workers, once no connection is left.
func (l *loop) close() {
	l.mu.Lock()
	l.closed = true
	l.interrupt()
	l.parked.Broadcast()
	l.mu.Unlock()
	l.running.Wait()
	l.poller.close()
}
