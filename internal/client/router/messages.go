package router

import (
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/checkstream"
)

// enqueue reports whether the link has taken the check.
func (l *link) enqueue(k *Check, b *Batch) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ended {
		return false
	}
	out, started := &l.unsent, l.node.router.group.started
	if !out.hasRoom() {
		out.begin(time.Since(started))
		l.startWatching()
		if b != nil {
			b.links = append(b.links, l)
		} else {
			pause.Wake(l.queued)
		}
	}
	l.held.Add(1)
	l.unread.Add(1)
	q := &l.pending.add(k, out.begun).Query
	if q.Timeout = 0; l.takesTimeouts { // It is too long if anything, so the node never gives up before the caller.
		q.Timeout = checkstream.TimeoutOf(k.deadline().Sub(started) - out.begun)
	}
	out.add(q)
	return true
}

func (l *link) keepSending(stream grpc.ClientStream) {
	r, timer, pace := l.node.router, time.NewTimer(idlePing), pacer{due: time.Now()}
	defer timer.Stop()
	var batches []queries
	// holdBack waits until the next message is due, unless there is no need.
	holdBack := func() (held bool) {
		wait := pace.wait(time.Now())
		return wait > 0 && r.inFlight.Load() > fewChecks && l.await(l.hurried, timer, wait)
	}
	for held := false; ; {
		// After a message that was held back, the next will be too. Its first check need not wake a thread to learn that.
		held = held && holdBack() && len(l.queued) > 0
		if !held {
			if !l.await(l.queued, timer, idlePing) {
				return
			}
			held = holdBack()
		}
		var now time.Time
		batches, now = l.takeUnsent(batches)
		pace.sent(now)
		for _, batch := range batches {
			if stream.SendMsg(l.messageOf(batch.encoded, now)) != nil {
				return // RecvMsg has the cause.
			}
		}
	}
}

// messageOf reuses the last message's memory, which is most of a client's garbage otherwise. gRPC has copied that by the time that
// SendMsg returns. Only its tracing, or the interceptors and statistics that a caller's options may add, would look at it later.
func (l *link) messageOf(encoded []byte, now time.Time) *wrapperspb.BytesValue {
	l.message = l.message[:0]
	if mayBeKept := grpc.EnableTracing || len(l.node.router.group.config.DialOptions) > 0; mayBeKept {
		l.message = nil
	}
	if l.level2 {
		l.message = checkstream.AppendClock(l.message, l.clockAt(now))
	}
	l.message = append(l.message, encoded...)
	return wrapperspb.Bytes(l.message)
}

// takeUnsent returns the batches to send, in exchange for the last ones, and a time after all their checks began.
// If there are none, it returns an empty one, which is a ping.
func (l *link) takeUnsent(sent []queries) (batches []queries, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	select {
	case <-l.queued: // It was for these.
	default:
	}
	batches, now = l.unsent.exchange(sent), time.Now()
	counts := &l.node.router.group.Counts
	counts.Messages.Add(uint64(len(batches)))
	if batches = l.appendNotice(batches); len(batches) == 0 {
		batches = append(batches, queries{})
	}
	for _, batch := range batches {
		counts.Checks.Add(uint64(batch.count))
		counts.Bytes.Add(uint64(len(batch.encoded)))
		l.hedgeCredit = min(l.hedgeCredit+batch.count, maxHedges*hedgeCost)
		if l.level2 {
			l.queue.sent(now)
			l.intake.sent(batch.count)
		} else {
			l.unread.Add(-int32(batch.count))
		}
	}
	if len(l.queue.unread) == len(batches) {
		l.setAlarm(now)
		l.startWatching()
	}
	return batches, now
}

// await waits for a signal or a time, and reports whether the link still stands.
func (l *link) await(wake chan struct{}, timer *time.Timer, limit time.Duration) bool {
	timer.Reset(limit)
	select {
	case <-wake:
	case <-timer.C:
	case <-l.ctx.Done():
		return false
	}
	return true
}

func (l *link) keepReceiving(stream grpc.ClientStream) {
	defer l.end()
	pause.Wake(l.queued) // A ping measures the round trip better than the greeting did.
	message, err := receive(stream)
	if err == nil {
		l.measure(time.Since(l.greeted))
	}
	for ; err == nil; message, err = receive(stream) {
		if err = l.take(message); err != nil {
			break
		}
	}
	l.cancel(err)
}

func receive(stream grpc.ClientStream) (checkstream.NodeMessage, error) {
	var message wrapperspb.BytesValue
	if err := stream.RecvMsg(&message); err != nil {
		return checkstream.NodeMessage{}, err
	}
	return checkstream.ReadNodeMessage(message.GetValue())
}

func (l *link) take(message checkstream.NodeMessage) error {
	now := time.Now()
	l.mu.Lock()
	l.silence = 0
	if l.answered != nil {
		close(l.answered)
		l.answered = nil
	}
	if message.Busy {
		l.queue.saidBusy = now
	}
	if message.Directory == nil {
		if count := l.queue.newlyRead(message.Read); count > 0 {
			defer func(sent time.Time) { l.readBefore = sent.Sub(l.node.router.group.started) }(l.queue.unread[count-1])
		}
		l.noteRead(message.Read, now)
	}
	l.mu.Unlock()
	if message.Directory != nil {
		return l.node.router.learn(l, message.Directory)
	}
	return l.takeReplies(message, now)
}
