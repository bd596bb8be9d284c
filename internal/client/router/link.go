package router

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/checkstream"
)

const (
	// stallTime, plus the link's round trip, is how long a node may leave both checks and pings unanswered.
	stallTime     = 250 * time.Millisecond
	watchInterval = 50 * time.Millisecond
	// flowBytes in one watch show that the answer to a ping may only be queued behind others.
	// A proxy in front of a frozen node sends less.
	flowBytes = 1 << 10
	// idlePing is well within the time after which a node ends an idle stream.
	idlePing = 10 * time.Second
)

var (
	streamDesc  = &grpc.StreamDesc{StreamName: checkstream.Stream, ClientStreams: true, ServerStreams: true}
	errStalled  = status.Error(codes.Unavailable, "the node has stopped answering")
	errReplaced = status.Error(codes.Unavailable, "the client has stopped using this connection")
)

// link is one connection to a node, and the check stream on it. When the stream ends, the checks that it holds go to
// other nodes. The connection stays for as long as standard calls use it.
type link struct {
	node *node
	conn *grpc.ClientConn
	// key sends the authorization header.
	key       grpc.CallOption
	web       *webConn
	webClocks webClocks
	greeting
	// asked is the position that the node was asked to judge, and newest is that of the link's history once it has been admitted.
	asked  checkstream.Position
	newest *newestToken
	// slowestChange is of those that a proxy has passed on. They all wait in one queue.
	slowestChange pause.Slowest[struct{}]
	// diverted is set once a standard call has reached another history than the stream's.
	diverted atomic.Bool
	// life is the connection's, and ctx the stream's, which is no longer.
	life, ctx     context.Context
	sever, cancel context.CancelCauseFunc
	// queued wakes the sender, hurried has it send at once, and renew asks for another link to the same address.
	queued, hurried, renew chan struct{}
	// received counts the connection's bytes since the last watch.
	received atomic.Int64
	// held counts the pending checks, and lastProgress is a progress. Routing reads both without the lock.
	held, lastProgress atomic.Int32
	// unread counts the checks that the node has yet to read, sent or not, and even if they have expired.
	unread atomic.Int32
	// streams has an element for each standard stream that is open. It is made as the link is admitted.
	streams chan struct{}
	// For routing, these repeat queue.isBusy, whether the queue is in an episode in which it has grown, and intake.update.
	busy, flooded atomic.Bool
	timeForEach   atomic.Int64
	position      position
	// message belongs to the goroutine that sends, and the rest to the one that receives. The checks that had been given
	// to the link by readBefore, from the group's start, were acknowledged before the node's latest message.
	answers    []answer
	readBefore time.Duration
	message    []byte

	mu       sync.Mutex // guards the fields below
	ended    bool
	pending  pending
	unsent   outbox
	standard int
	// noticeDue has the sender tell the node of the cancelled checks.
	noticeDue bool
	// holders counts the stream and the standard calls. At zero the connection is closed.
	holders   int
	watching  bool
	nextWatch *time.Timer
	// roundTrip is this link's own, since the way to the node may have become longer than it once was.
	roundTrip time.Duration
	// silence counts watches rather than time, so that a client that was itself paused blames nobody.
	silence time.Duration
	// answered, unless it is nil, is closed by the node's next message.
	answered chan struct{}
	queue    queue
	intake   intake
	// alarm rings when a message is late, and again, with confirming set, a little later.
	alarm      *time.Timer
	confirming bool
	// hedgeCredit grows by one for each check that is sent.
	hedgeCredit int
}

func newLink(n *node) *link {
	l := &link{node: n, holders: 1, hedgeCredit: maxHedges * hedgeCost}
	l.alarm = time.AfterFunc(time.Hour, l.ring)
	l.alarm.Stop()
	l.queued, l.hurried, l.renew = make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1)
	l.life, l.sever = context.WithCancelCause(n.router.ctx)
	l.ctx, l.cancel = context.WithCancelCause(l.life)
	return l
}

// hold keeps the connection open until release, unless it is too late for that.
func (l *link) hold() bool {
	if l.diverted.Load() {
		return false
	}
	if l.node.mustProve() && l.conn.GetState() != connectivity.Ready { // gRPC would connect again, and linkKey refuse the call.
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.holders == 0 {
		return false
	}
	l.holders++
	return true
}

func (l *link) release() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.holders--
	if l.holders == 0 {
		l.sever(errReplaced)
	}
}

// heard is false if the link has ended, or its node has been silent for longer than a new one may be.
func (l *link) heard() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ctx.Err() == nil && l.silence <= greetTimeout
}

// measure notes a time that is no shorter than a round trip.
func (l *link) measure(took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	took = max(took, 1)
	if l.roundTrip == 0 || took < l.roundTrip {
		l.roundTrip = took
	}
	if shortest := l.node.distance.Load(); shortest == 0 || int64(took) < shortest {
		l.node.distance.Store(int64(took))
	}
}

// acceptDistance forgets that the way to the node was ever shorter than this link has found it.
func (l *link) acceptDistance() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.node.distance.Store(int64(l.roundTrip))
}

// end gives the link's checks to other links.
func (l *link) end() {
	defer l.release()
	l.mu.Lock()
	l.ended = true
	l.alarm.Stop()
	heard := time.Now().Add(-l.silence)
	l.mu.Unlock()
	l.node.router.outage.addLinks(-1, heard)
	l.resend(func(*Check) bool { return true })
}

// resend takes some checks off the link. Those that have expired fail.
func (l *link) resend(leaves func(*Check) bool) {
	l.mu.Lock()
	leaving := l.takeOff(leaves)
	l.pending.trim()
	l.mu.Unlock()
	for i := range leaving {
		l.node.router.resend(&leaving[i], l.node)
	}
}

// takeOff removes some checks, and those of their queries that are unsent. The caller holds l.mu.
func (l *link) takeOff(leaves func(*Check) bool) []Check {
	leaving := l.pending.take(leaves)
	if len(leaving) > 0 {
		l.unread.Add(-int32(l.unsent.drop(l.pending.withdraw)))
		l.held.Add(-int32(len(leaving)))
	}
	return leaving
}

// addStandard counts standard calls to the node, so that it is watched while it has any.
func (l *link) addStandard(delta int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.standard += delta
	l.startWatching()
}

func (l *link) startWatching() {
	if l.watching {
		return
	}
	l.watching, l.silence = true, 0
	l.received.Store(0)
	if l.nextWatch == nil {
		l.nextWatch = time.AfterFunc(watchInterval, l.watch)
	} else {
		l.nextWatch.Reset(watchInterval)
	}
}

// ping reports whether the node is heard from before the link or the context ends.
func (l *link) ping(ctx context.Context) bool {
	l.mu.Lock()
	if l.answered == nil {
		l.answered = make(chan struct{})
	}
	answered := l.answered
	l.mu.Unlock()
	pause.Wake(l.queued)
	select {
	case <-answered:
		return true
	case <-l.ctx.Done():
	case <-ctx.Done():
	}
	return false
}

// watch runs while the node owes anything. A ping tells a node that is gone from one with slow checks.
func (l *link) watch() {
	now := time.Now()
	l.resend(func(k *Check) bool { return now.After(k.deadline()) })
	awaitsCancelled := l.endCancelled()
	l.mu.Lock()
	defer l.mu.Unlock()
	owed := int(l.held.Load()) + l.standard + len(l.queue.unread)
	l.watching = (owed > 0 || awaitsCancelled) && l.ctx.Err() == nil
	if !l.watching {
		return
	}
	l.nextWatch.Reset(watchInterval)
	l.silence += watchInterval
	if l.received.Swap(0) >= flowBytes {
		l.silence = 0
	}
	switch {
	case l.silence > stallTime+l.roundTrip:
		l.node.noteWait(l.silence)
		l.stalled()
	case l.silence > 2*watchInterval+l.roundTrip:
		l.pingOthers()
	}
	if l.silence > watchInterval && len(l.queue.unread) == 0 {
		pause.Wake(l.queued)
	}
}

// pingOthers is for when a node is silent. Its whole region may be gone, and the rest should not be found out one after another.
func (l *link) pingOthers() {
	for other := range l.node.router.routes.Load().preferred(0, 0) {
		if other != l {
			pause.Wake(other.queued)
		}
	}
}

// stalled asks for a new link, and ends this one as soon as there is any other. Until then, or for MaxOutage, it may yet answer.
func (l *link) stalled() {
	pause.Wake(l.renew)
	if limit := l.node.router.group.config.MaxOutage; limit > 0 && l.silence > limit+l.roundTrip {
		l.cancel(errStalled)
	}
	for other := range l.node.router.routes.Load().preferred(0, 0) {
		if other != l {
			l.cancel(errStalled)
			return
		}
	}
}
