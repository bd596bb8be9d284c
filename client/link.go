package client

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/checkstream"
)

const (
	greetTimeout = 5 * time.Second
	// gatherTime is the most that a check waits to share a message. It does so only while an earlier message
	// has had no reply, so a lone check never waits and batches grow with the load.
	gatherTime = time.Millisecond
	// stallTime, plus the node's distance, is how long a node may leave both checks and pings unanswered.
	stallTime     = 250 * time.Millisecond
	watchInterval = 50 * time.Millisecond
	// idlePing is well within the time after which a node ends an idle stream.
	idlePing = 10 * time.Second
)

var (
	streamDesc = &grpc.StreamDesc{StreamName: checkstream.Stream, ClientStreams: true, ServerStreams: true}
	errStalled = status.Error(codes.Unavailable, "the node has stopped answering")
)

// link is one stream to a node. When it ends, the calls that it holds go to other nodes.
type link struct {
	node   *node
	ctx    context.Context
	cancel context.CancelCauseFunc
	// queued and heard wake the sender.
	queued, heard chan struct{}

	mu       sync.Mutex       // guards the fields below
	pending  map[uint64]*call // nil once the link has ended
	lastID   uint64
	unsent   [][]byte // messages, of which the last may still grow
	standard int
	watching bool
	// silence counts watches rather than time, so that a client that was itself paused blames nobody.
	silence time.Duration
}

func newLink(ctx context.Context, n *node) *link {
	l := &link{node: n, queued: make(chan struct{}, 1), heard: make(chan struct{}, 1), pending: map[uint64]*call{}}
	l.ctx, l.cancel = context.WithCancelCause(ctx)
	return l
}

func (l *link) run() (greeted bool, err error) {
	defer l.end()
	start := time.Now()
	greeting := time.AfterFunc(greetTimeout, func() { l.cancel(errStalled) })
	defer greeting.Stop()
	stream, err := l.node.conn.NewStream(l.ctx, streamDesc, checkstream.Method)
	for err == nil {
		var message wrapperspb.BytesValue
		if err = stream.RecvMsg(&message); err == nil {
			err = l.receive(message.GetValue())
		}
		if err == nil && !greeted {
			greeted = greeting.Stop()
			if took := int64(time.Since(start)) + 1; l.node.distance.Load() == 0 || took < l.node.distance.Load() {
				l.node.distance.Store(took)
			}
			l.node.client.running.Go(func() { l.keepSending(stream) })
			l.node.link.Store(l)
			l.node.client.trouble.Store(nil)
		}
	}
	l.cancel(err)
	return greeted, context.Cause(l.ctx)
}

func (l *link) end() {
	l.node.link.Store(nil)
	l.mu.Lock()
	orphans := l.pending
	l.pending = nil
	l.mu.Unlock()
	for _, k := range orphans {
		if time.Now().After(k.expires) {
			l.expire(k)
		} else {
			l.node.client.send(k)
		}
	}
}

// enqueue reports whether the link has taken the call.
func (l *link) enqueue(k *call) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pending == nil {
		return false
	}
	l.lastID++
	k.query.ID, l.pending[l.lastID] = l.lastID, k
	if len(l.unsent) == 0 || len(l.unsent[len(l.unsent)-1]) >= checkstream.BatchBytes {
		l.unsent = append(l.unsent, make([]byte, 0, 2048))
		pause.Wake(l.queued)
	}
	last := &l.unsent[len(l.unsent)-1]
	*last = checkstream.AppendQuery(*last, &k.query)
	l.startWatching()
	return true
}

// addStandard counts standard calls to the node, so that it is watched while it has any.
func (l *link) addStandard(delta int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.standard += delta
	l.startWatching()
}

func (l *link) startWatching() {
	if !l.watching {
		l.watching, l.silence = true, 0
		time.AfterFunc(watchInterval, l.watch)
	}
}

func (l *link) keepSending(stream grpc.ClientStream) {
	timer := time.NewTimer(idlePing)
	defer timer.Stop()
	for l.await(l.queued, timer, idlePing) {
		l.mu.Lock()
		messages := l.unsent
		l.unsent = nil
		l.mu.Unlock()
		if messages == nil {
			messages = [][]byte{nil} // A ping.
		}
		select {
		case <-l.heard: // It was of an earlier message.
		default:
		}
		for _, message := range messages {
			if stream.SendMsg(wrapperspb.Bytes(message)) != nil {
				return // RecvMsg has the cause.
			}
		}
		l.await(l.heard, timer, gatherTime)
	}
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

func (l *link) receive(message []byte) error {
	pause.Wake(l.heard)
	l.mu.Lock()
	l.silence = 0
	l.mu.Unlock()
	switch {
	case len(message) > 0 && message[0] == checkstream.DirectoryFollows:
		return l.node.client.learn(l.node, message[1:])
	case len(message) > 0 && message[0] == checkstream.RepliesFollow:
		return checkstream.ReadReplies(message[1:], func(r *checkstream.Reply) {
			l.mu.Lock()
			k := l.pending[r.ID]
			delete(l.pending, r.ID)
			l.mu.Unlock()
			if k != nil {
				l.node.client.settle(k, r)
			}
		})
	default:
		return checkstream.ErrMalformed
	}
}

// watch runs while calls are pending. A ping tells a node that is gone from one with slow checks.
func (l *link) watch() {
	var expired []*call
	l.mu.Lock()
	if l.watching = len(l.pending)+l.standard > 0 && l.ctx.Err() == nil; l.watching {
		time.AfterFunc(watchInterval, l.watch)
		if l.silence += watchInterval; l.silence > stallTime+time.Duration(l.node.distance.Load()) {
			l.cancel(errStalled)
		} else if l.silence > watchInterval {
			pause.Wake(l.queued)
		}
	}
	now := time.Now()
	for id, k := range l.pending {
		if now.After(k.expires) {
			delete(l.pending, id)
			expired = append(expired, k)
		}
	}
	l.mu.Unlock()
	for _, k := range expired {
		l.expire(k)
	}
}

func (l *link) expire(k *call) {
	l.node.client.finish(k, Result{}, fault.Unavailable("no answer within %v; the last node tried was %s", checkTimeout, l.node.addr))
}
