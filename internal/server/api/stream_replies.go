package api

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/server/front"
)

// replyDelay is the most that a late reply waits to share a message. A packet costs as much as several checks.
const replyDelay = time.Millisecond

// idleMessages holds the memory of messages that have been sent. A stream keeps none while it owes no reply.
var idleMessages = sync.Pool{New: func() any { return new(streamMessage) }}

// streamReplies gathers a check stream's replies into messages. Those that are ready when their batch has
// been started leave at once, so a check that waits for a token or a peer holds up no other.
type streamReplies struct {
	// inline is nil if every message must go through the backlog.
	inline *front.Stream
	grant  *budget.Grant
	level2 bool
	// routine reports that a message may be sent with no other step. If not, the handler decides.
	routine func() bool
	// backlogged wakes the stream's handler, and sent its reader.
	backlogged, sent chan struct{}
	// busy has the next message say that this node is overloaded. The client then refuses checks, which costs the node nothing.
	busy atomic.Bool

	mu sync.Mutex // guards the fields below
	// open counts the checks whose replies have not been sent, and unanswered those of them that have none yet.
	open, unanswered int
	// read counts the client's messages.
	read uint16
	// growing is nil unless the client is owed a message.
	growing   *streamMessage
	lastToken string // in growing
	backlog   []streamMessage
	// prompt is room for each reply that has come at once.
	prompt checkstream.Reply
	// starting counts the batches that are being started.
	starting int
	// timer sends the growing message, and runs while delaying is set.
	timer    *time.Timer
	delaying bool
}

type streamMessage struct {
	bytes   []byte
	replies int
}

func newStreamReplies(inline *front.Stream, grant *budget.Grant, routine func() bool, level2 bool) *streamReplies {
	r := &streamReplies{inline: inline, grant: grant, level2: level2, routine: routine, backlogged: make(chan struct{}, 1), sent: make(chan struct{}, 1)}
	r.timer = time.AfterFunc(time.Hour, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.flush()
	})
	r.timer.Stop()
	return r
}

// beginBatch counts checks that are about to start. The grant has been charged for them.
func (r *streamReplies) beginBatch(checks int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.open += checks
	r.unanswered += checks
	r.starting++
}

// endBatch adds the replies that came at once, and sends all that are ready. A batch of no checks is a ping, and gets a message of no replies.
// So, at level 2, does a batch that still has no reply after replyDelay.
func (r *streamReplies) endBatch(isPing bool, prompt int, fill func(i int, _ *checkstream.Reply)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range prompt {
		fill(i, &r.prompt)
		r.append(&r.prompt)
	}
	r.starting--
	r.read++
	switch {
	case isPing, r.growing != nil:
		r.beginMessage()
		r.flush()
	case r.level2:
		r.beginMessage()
		r.delay()
	}
}

func (r *streamReplies) beginMessage() {
	if r.growing == nil {
		r.growing = idleMessages.Get().(*streamMessage)
		r.growing.bytes, r.lastToken = checkstream.BeginReplies(r.growing.bytes, r.level2), ""
	}
}

func (r *streamReplies) add(reply *checkstream.Reply) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.append(reply)
}

// append may empty the reply's token. The caller holds r.mu.
func (r *streamReplies) append(reply *checkstream.Reply) {
	r.beginMessage()
	if reply.Token == r.lastToken {
		reply.Token = ""
	} else if reply.Token != "" {
		r.lastToken = reply.Token
	}
	r.growing.bytes = checkstream.AppendReply(r.growing.bytes, reply)
	r.growing.replies++
	r.unanswered--
	switch {
	case len(r.growing.bytes) >= checkstream.BatchBytes, r.starting == 0 && r.unanswered == 0:
		r.flush()
	case r.starting == 0:
		r.delay()
	}
}

func (r *streamReplies) delay() {
	if !r.delaying {
		r.delaying = true
		r.timer.Reset(replyDelay)
	}
}

// flush sends the growing message, or leaves it to the handler. The caller holds r.mu.
func (r *streamReplies) flush() {
	if r.delaying {
		r.delaying = false
		r.timer.Stop()
	}
	m := r.growing
	if m == nil {
		return
	}
	checkstream.Acknowledge(m.bytes, r.read)
	if r.busy.CompareAndSwap(true, false) {
		checkstream.MarkBusy(m.bytes)
	}
	sizeBytes := len(m.bytes)
	m.bytes = checkstream.AppendWrapped(m.bytes, m.bytes)
	if r.inline != nil && r.routine() && r.inline.TrySend(m.bytes[sizeBytes:]) {
		r.settle(m.replies)
	} else {
		r.backlog = append(r.backlog, streamMessage{slices.Clone(m.bytes[:sizeBytes]), m.replies})
		pause.Wake(r.backlogged)
	}
	r.growing, *m = nil, streamMessage{bytes: m.bytes[:0]}
	idleMessages.Put(m)
}

func (r *streamReplies) settle(replies int) {
	r.open -= replies
	r.grant.Return(replies * openCheckBytes)
	pause.Wake(r.sent)
}

// sendBacklog waits for the client as needed. Only the stream's handler calls it.
func (r *streamReplies) sendBacklog(stream grpc.ServerStream) error {
	r.mu.Lock()
	backlog := r.backlog
	r.backlog = nil
	r.mu.Unlock()
	for _, message := range backlog {
		if err := stream.SendMsg(wrapperspb.Bytes(message.bytes)); err != nil {
			return err
		}
		r.mu.Lock()
		r.settle(message.replies)
		r.mu.Unlock()
	}
	return nil
}

// unsent returns how many checks and messages wait to be sent. Pings count, for a client that sends them and never reads.
func (r *streamReplies) unsent() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.open + len(r.backlog)
}

// sendWhile waits for replies to be sent, for as long as a condition holds.
func (r *streamReplies) sendWhile(ctx context.Context, holds func() bool) {
	for holds() && ctx.Err() == nil {
		select {
		case <-r.sent:
		case <-time.After(lookAgainTime):
		case <-ctx.Done():
		}
	}
}

// lookAgainTime is how soon a stream that is not being read finds that its node has time again, if no reply tells it.
const lookAgainTime = 20 * time.Millisecond
