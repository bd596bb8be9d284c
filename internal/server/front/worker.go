package front

import (
	"time"

	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	readBytes = 32 << 10
	// A slice ends once it holds sliceTime of work: what its reads took, and writeTime for each connection's replies.
	sliceTime = 750 * time.Microsecond
	writeTime = 8 * time.Microsecond
	// Only a connection that brings a few calls each tick gains by peeking: see socket.take.
	peekBytes = 4 << 10
)

// worker is what one of the loop's goroutines owns.
type worker struct {
	batch Batch
	// ticking is the loop's state as the slice began.
	ticking bool
	// gathered is set if the slice has a connection whose client gathers its calls.
	gathered bool
	// raw takes a read from a socket, and plain a connection's frames if they are not whole in raw.
	raw, plain []byte
	// slice holds the connections that have been read and not yet written, and work their cost.
	slice []*conn
	work  time.Duration
	// restedAt is when it last slept, and yieldedAt when it last let Go look for other work.
	restedAt, yieldedAt time.Time
}

func newWorker(batch Batch) *worker {
	w := &worker{batch: batch, raw: make([]byte, readBytes)}
	w.rested(time.Now())
	return w
}

func (w *worker) rested(now time.Time) { w.restedAt, w.yieldedAt = now, now }

func (w *worker) full() bool { return w.work >= sliceTime }

// read adds a connection to the slice. It returns the events that one read did not settle, and how many inline calls it brought.
func (w *worker) read(c *conn, e events, overdue bool) (left events, calls int) {
	began := time.Now()
	defer func() {
		c.work = time.Since(began) + writeTime
		w.slice, w.work = append(w.slice, c), w.work+c.work
	}()
	if e&dismissed != 0 && c.readErr == nil {
		c.readErr = errDismissed
	}
	c.wasRead = e != writable && c.readErr == nil
	if !c.wasRead {
		return 0, 0
	}
	data, fed, err := c.socket.take(w.raw, w.ticking && c.lastReadBytes < peekBytes && began.Sub(c.readAt) < 4*tick)
	c.beginRead(w.batch, began, len(data), overdue)
	c.readErr = c.consume(w, data, err)
	if fed && c.readErr == nil {
		pause.Wake(c.socket.emptied)
	}
	if len(data) == readBytes || e&hungUp != 0 && len(data) > 0 {
		left = e
	}
	c.limit.inlined += c.inlined
	return left, c.inlined
}

// finishSlice answers the calls that were read, and returns their connections.
func (w *worker) finishSlice() []*conn {
	served, began := w.slice, time.Now()
	w.batch.Flush()
	share := time.Since(began) / time.Duration(len(served))
	for _, c := range served {
		if c.wasRead {
			c.expectedWork = max(c.work+share, c.expectedWork*3/4)
		}
		c.endSlice()
	}
	w.slice, w.work = w.slice[:0], 0
	return served
}
