package front

import (
	"runtime"
	"time"

	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	readBytes = 32 << 10
	// A slice ends once it holds sliceTime of work: what its reads took, what flushing them is likely to take, and
	// writeTime for each connection's replies.
	sliceTime = 750 * time.Microsecond
	writeTime = 8 * time.Microsecond
	// Only a connection that brings a few calls each tick gains by peeking: see socket.take.
	peekBytes = 4 << 10
	// The handlers of up to fewDeclined checks add little to the wait of their slice's other calls: see startDeclined.
	fewDeclined = 4
)

// worker is what one of the loop's goroutines owns.
type worker struct {
	batch Batch
	// ticking is the loop's state as the slice began.
	ticking bool
	// gathered is set if the slice has a connection whose client gathers its calls.
	gathered bool
	// declinedChecks is the sum of the slice's connections'.
	declinedChecks int
	// raw takes a read from a socket, and plain a connection's frames if they are not whole in raw.
	raw, plain []byte
	// slice holds the connections that have been read and not yet written, and work their cost.
	slice []portion
	work  time.Duration
	// restedAt is when it last slept, and yieldedAt when it last let Go look for other work.
	restedAt, yieldedAt time.Time
}

// portion is one connection's part of a slice.
type portion struct {
	conn *conn
	// owned is set if the worker keeps the connection until it is written. Otherwise another may read it meanwhile.
	owned     bool
	sizeBytes int
}

func newWorker(batch Batch) *worker {
	w := &worker{batch: batch, raw: make([]byte, readBytes)}
	w.rested(time.Now())
	return w
}

func (w *worker) rested(now time.Time) { w.restedAt, w.yieldedAt = now, now }

func (w *worker) full() bool { return w.work >= sliceTime }

// read adds a connection to the slice. It returns the events that one read did not settle, and what it brought for inline handlers.
func (w *worker) read(c *conn, e events, quietAt, began time.Time, queued wait) (left events, _ arrivals) {
	mayRead, batchCost := c.beginSlice(e&dismissed != 0)
	if !mayRead || e == writable {
		w.add(portion{conn: c}, writeTime)
		return 0, arrivals{}
	}
	peek := w.ticking && c.lastReadBytes < peekBytes && began.Sub(c.readAt) < 4*tick
	if c.server.config.Forwards {
		// The replies that have come need not wait for this read, which adds none. They also carry its acknowledgement.
		c.flushEarly()
		peek = false
	}
	data, fed, err := c.socket.take(w.raw, peek)
	c.readTook = time.Since(began)
	c.arrival.note(c.socket, began, quietAt, len(data), fed)
	c.beginRead(w.batch, began, len(data), queued)
	err = c.consume(w, data, err)
	if err == nil {
		c.caughtUp(c.socket.taken)
	}
	c.endRead(err)
	w.declinedChecks += c.declinedChecks
	invariants.Poison(data)
	invariants.Poison(w.plain)
	if fed && err == nil {
		pause.Wake(c.socket.emptied)
	}
	endsAfterMore := e&hungUp != 0 && len(data) > 0
	if len(data) == readBytes || endsAfterMore {
		left = e
	}
	work := time.Since(began) + batchCost.of(len(data)) + writeTime
	// Two workers on one connection take its lock in turn for every call, which pays only if one cannot keep up.
	shared := (work >= tick || c.gathers) && len(c.socket.peeked) == 0
	w.add(portion{conn: c, owned: !shared, sizeBytes: len(data)}, work)
	c.expectedWork = max(c.work, c.expectedWork*3/4)
	return left, c.inlined
}

func (w *worker) add(p portion, work time.Duration) {
	p.conn.work = work
	w.slice = append(w.slice, p)
	w.work += work
}

// startDeclined is for a worker that has the only processor. A check that could not start at once usually waits for a
// peer or for the log. So its handler runs before the batch, and the peer works on it meanwhile.
func (w *worker) startDeclined() {
	if 0 < w.declinedChecks && w.declinedChecks <= fewDeclined {
		runtime.Gosched()
	}
}

// finishSlice answers the calls that were read.
func (w *worker) finishSlice() {
	began := time.Now()
	w.batch.Flush()
	batchCost := cost{took: time.Since(began)}
	for _, p := range w.slice {
		batchCost.sizeBytes += p.sizeBytes
	}
	for _, p := range w.slice {
		p.conn.endSlice(p, batchCost)
	}
}

// cost is how long the calls in some bytes took to flush.
type cost struct {
	took      time.Duration
	sizeBytes int
}

// of returns what other bytes are likely to take.
func (c cost) of(sizeBytes int) time.Duration {
	return c.took * time.Duration(sizeBytes) / time.Duration(max(c.sizeBytes, 1))
}

// add takes in the latest flush, and lets earlier ones fade.
func (c *cost) add(latest cost) {
	if latest.sizeBytes > 0 {
		*c = cost{c.took*3/4 + latest.took, c.sizeBytes*3/4 + latest.sizeBytes}
	}
}
