package router

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/checkstream"
)

const greetTimeout = 5 * time.Second

var streamDesc = &grpc.StreamDesc{StreamName: checkstream.Stream, ClientStreams: true, ServerStreams: true}

// departed keeps the place of a check that has left a link.
var departed = new(Check)

// link is one caller's stream to one node. It is up from the node's greeting until the stream fails, as it
// does when the node stops, stalls or cannot prove itself fresh. The checks that it holds then go to other nodes.
type link struct {
	caller *Caller
	line   *line
	node   *node
	ctx    context.Context
	cancel context.CancelCauseFunc
	// queued wakes the sender, and hurried has it send at once.
	queued, hurried chan struct{}
	// held counts the checks in pending.
	held atomic.Int32
	// silent is set while the node is overdue with any reply at all.
	silent atomic.Bool
	// progress holds a value of that type.
	progress atomic.Int32
	// terms are set before the link is up.
	terms checkstream.Terms

	mu    sync.Mutex // guards the fields below
	ended bool
	// pending holds checks by their IDs. The ID of one that has departed is free only once the node has replied.
	pending []*Check
	free    []uint64
	// unsent holds messages, of which the last may still grow, and unsentChecks counts their checks.
	unsent       [][]byte
	unsentChecks int
	// spare is the room of a message that has been sent.
	spare []byte
	// standard counts the standard calls to the node, so that it is watched while it has any.
	standard int
	silence
	queue queue
}

func newLink(ctx context.Context, c *Caller, to *line) *link {
	l := &link{caller: c, line: to, node: to.node, queued: make(chan struct{}, 1), hurried: make(chan struct{}, 1)}
	l.ctx, l.cancel = context.WithCancelCause(ctx)
	l.initSilence()
	return l
}

// run serves the link until it ends, and reports whether it was ever up.
func (l *link) run() (greeted bool) {
	stream, err := l.greet()
	greeted = err == nil
	for err == nil {
		err = l.receive(stream)
	}
	l.cancel(err)
	l.end(greeted, context.Cause(l.ctx))
	return greeted
}

// greet opens the stream, and puts the link up once the node has sent its directory.
func (l *link) greet() (grpc.ClientStream, error) {
	start, router := time.Now(), l.caller.router
	defer time.AfterFunc(greetTimeout, func() { l.cancel(errStalled) }).Stop()
	stream, err := l.node.conn.NewStream(checkstream.Offer(l.ctx, l.caller.wantsHashKey), streamDesc, checkstream.Method, l.caller.key)
	if err != nil {
		return nil, err
	}
	if err := l.receive(stream); err != nil {
		return nil, err
	}
	header, err := stream.Header()
	if err != nil {
		return nil, err
	}
	l.terms = checkstream.TermsOf(header)
	if l.terms.HashKey != nil {
		router.slots.cluster.Store(&ident.Cluster{HashKey: *l.terms.HashKey})
	}
	l.node.measured(time.Since(start))
	router.running.Go(func() { l.keepSending(stream) })
	l.line.link.Store(l)
	l.caller.linkBegan()
	return stream, nil
}

func (l *link) end(wasUp bool, cause error) {
	l.line.link.Store(nil)
	l.caller.linkEnded(l.node, wasUp, cause)
	l.mu.Lock()
	l.ended = true
	l.alarm.Stop()
	orphans := l.take(func(*Check) bool { return true })
	l.mu.Unlock()
	if !refusesKey(cause) {
		l.caller.resend(orphans, l.node)
		return
	}
	for _, k := range orphans {
		l.caller.fail(k, cause)
	}
}

// enqueue reports whether the link has taken the check.
func (l *link) enqueue(k *Check, b *Batch) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ended {
		return false
	}
	if last := len(l.free) - 1; last >= 0 {
		k.Query.ID, l.free = l.free[last], l.free[:last]
		l.pending[k.Query.ID] = k
	} else {
		k.Query.ID, l.pending = uint64(len(l.pending)), append(l.pending, k)
	}
	l.held.Add(1)
	if len(l.unsent) == 0 || len(l.unsent[len(l.unsent)-1]) >= checkstream.BatchBytes {
		l.unsent, l.spare = append(l.unsent, l.spare[:0]), nil
		if b != nil {
			b.links = append(b.links, l)
		} else {
			pause.Wake(l.queued)
		}
		l.startWatching()
	}
	last := &l.unsent[len(l.unsent)-1]
	*last = checkstream.AppendQuery(*last, &k.Query)
	l.unsentChecks++
	return true
}

// take removes the checks that should leave the link. The caller holds l.mu.
func (l *link) take(leaves func(*Check) bool) (taken []*Check) {
	for id, k := range l.pending {
		if k != nil && k != departed && leaves(k) {
			l.pending[id], taken = departed, append(taken, k)
		}
	}
	l.held.Add(-int32(len(taken)))
	return taken
}

func (l *link) keepSending(stream grpc.ClientStream) {
	timer, counts := time.NewTimer(idlePing), &l.caller.router.Counts
	defer timer.Stop()
	var messages [][]byte
	var message wrapperspb.BytesValue
	packer := checkstream.Packer{Terms: l.terms}
	pace := pacer{due: time.Now()}
	for l.await(l.queued, timer, idlePing) {
		if wait := pace.wait(time.Now()); wait > 0 && l.caller.inFlight.Load() > fewChecks {
			l.await(l.hurried, timer, wait)
		}
		now := time.Now()
		messages = l.takeUnsent(messages, now)
		if len(messages) > 0 {
			pace.sent(now)
		}
		for _, queries := range messages {
			message.Value = packer.Pack(queries)
			if stream.SendMsg(&message) != nil {
				return // RecvMsg has the cause.
			}
			counts.Bytes.Add(uint64(len(message.GetValue())))
		}
	}
}

// takeUnsent returns the messages to send, in exchange for the last ones. If there are none, it may return a ping.
func (l *link) takeUnsent(sent [][]byte, now time.Time) [][]byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	select {
	case <-l.queued: // It was for these messages.
	default:
	}
	if len(sent) > 0 && cap(sent[0]) > cap(l.spare) {
		l.spare = sent[0]
	}
	clear(sent)
	if len(l.unsent) == 0 && !l.needsPing(now) {
		return sent[:0]
	}
	messages, counts := l.unsent, &l.caller.router.Counts
	counts.Checks.Add(uint64(l.unsentChecks))
	counts.Messages.Add(uint64(len(messages)))
	l.sent(now, l.unsentChecks)
	l.unsent, l.unsentChecks = sent[:0], 0
	if len(messages) == 0 {
		messages = append(messages, nil)
	}
	for range messages {
		if l.terms.Level2 {
			l.queue.sent(now)
		}
	}
	return messages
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

func (l *link) receive(stream grpc.ClientStream) error {
	var received wrapperspb.BytesValue
	if err := stream.RecvMsg(&received); err != nil {
		return err
	}
	l.heard()
	switch message := received.GetValue(); {
	case len(message) > 0 && message[0] == checkstream.DirectoryFollows:
		return l.caller.router.learn(l.node, message[1:])
	case len(message) > 0 && message[0] == checkstream.RepliesFollow:
		return l.receiveReplies(message[1:])
	default:
		return checkstream.ErrMalformed
	}
}

func (l *link) receiveReplies(body []byte) error {
	read, replies, err := l.terms.SplitReplies(body)
	if err != nil {
		return err
	}
	l.mu.Lock()
	l.progress.Store(int32(l.queue.update(read, time.Now(), l.node.roundTrip())))
	l.mu.Unlock()
	return checkstream.ReadReplies(replies, l.replied)
}

// prompt reports whether the node is answering as it should.
func (l *link) prompt() bool { return l.talks(keepingUp) }

// talks reports whether the node is being heard, and has made the given progress.
func (l *link) talks(p progress) bool { return !l.silent.Load() && progress(l.progress.Load()) == p }

func (l *link) replied(r *checkstream.Reply) {
	var k *Check
	l.mu.Lock()
	if r.ID < uint64(len(l.pending)) && l.pending[r.ID] != nil {
		k, l.pending[r.ID] = l.pending[r.ID], nil
		l.free = append(l.free, r.ID)
	}
	l.mu.Unlock()
	if k != nil && k != departed {
		l.held.Add(-1)
		l.caller.settle(k, l.node, r)
	}
}
