package router

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/checkstream"
)

const (
	// CheckTimeout is how long a check should be given, across all the nodes that it tries.
	CheckTimeout = 10 * time.Second
	// MaxCheckBytes is well above any check that a node accepts.
	MaxCheckBytes = checkstream.BatchBytes / 2
	// maxInFlight bounds a router's memory.
	maxInFlight = 1 << 16
	// maxRefusals bounds the load that retries add to an overloaded cluster.
	maxRefusals = 3
	// lastChance is what other nodes get once one has waited in vain for some data's holders. If only that node
	// is cut off from them, another answers in that time. If they are lost, each would wait as long as the first.
	lastChance = time.Second
)

var (
	errOverloaded = status.Error(codes.Unavailable, "the nodes that could answer are overloaded")
	errTooMany    = status.Errorf(codes.Unavailable, "this client already has %d checks in flight", maxInFlight)
)

// Check is a check in flight. It is handed on by copying, and at any moment one link, timer or goroutine has it.
type Check struct {
	// Query's ID, WantsSlot and Timeout are the router's to set.
	Query checkstream.Query
	// Expires is when to give up.
	Expires time.Time
	// Context may be nil. Its end stops further tries, and its deadline the current one too.
	Context  context.Context
	Receiver Receiver

	target target
	// hedged marks both copies of a late check. No caller depends on an extra one, so it gets only one try.
	hedged, extra bool
}

// deadline is when nobody will want the answer any more.
func (k *Check) deadline() time.Time {
	if k.Context != nil {
		if deadline, ok := k.Context.Deadline(); ok && deadline.Before(k.Expires) {
			return deadline
		}
	}
	return k.Expires
}

// isCounted is false for the copies that the router has made, which are not among its checks in flight.
func (k *Check) isCounted() bool { return !k.hedged && !k.extra }

// Receiver takes the end of a check.
type Receiver interface {
	// Checked gets a node's answer, which is valid during the call, or else an error with a gRPC status. It must not block.
	Checked(answer *checkstream.Reply, err error)
}

// Batch holds checks back until Flush, so that they leave together. It is for one goroutine.
type Batch struct {
	links []*link
	// turn picks the cell whose turn it is, and dealt counts the checks that it has had.
	turn  uint16
	dealt int
}

// Flush lets the batch's checks go.
func (b *Batch) Flush() {
	for _, l := range b.links {
		pause.Wake(l.queued)
	}
	clear(b.links)
	b.links = b.links[:0]
	b.endTurn()
}

// Start sends a check, as part of a batch if there is one. The receiver is called exactly once, perhaps before Start returns.
// The router keeps only a copy of the check, and reads the query's strings only until it calls the receiver.
func (r *Router) Start(k *Check, b *Batch) {
	size := k.Query.SizeBytes() + len(k.Query.Token) + len(k.Query.Context)
	switch inFlight := r.inFlight.Add(1); {
	case inFlight > maxInFlight:
		r.finish(k, nil, errTooMany)
	case size > MaxCheckBytes: // It must fail alone, rather than end the stream that others share.
		r.finish(k, nil, status.Errorf(codes.InvalidArgument, "the check is %d bytes, but the maximum is %d", size, MaxCheckBytes))
	default:
		routes := r.routes.Load()
		if k.target = locate(&k.Query.Key, routes, r.group.hints); b != nil && r.turns.taken.Load() {
			b.deal(&k.target, routes)
		}
		r.send(k, b)
		if r.peak.reached(inFlight) {
			r.hurry()
		}
	}
}

func (r *Router) finish(k *Check, answer *checkstream.Reply, err error) {
	if k.isCounted() {
		r.inFlight.Add(-1)
	}
	k.Receiver.Checked(answer, err)
}

// send gives a check to the best node that is up, or keeps it until there is one.
func (r *Router) send(k *Check, b *Batch) {
	if k.Context != nil && k.Context.Err() != nil {
		r.finish(k, nil, r.Explain(k.Context.Err()))
		return
	}
	routes := r.routes.Load()
	k.Query.WantsSlot = routes.sharded && !k.target.located
	for l := routes.choose(&k.target); l != nil; l = routes.choose(&k.target) {
		if l.refuses(k) {
			r.finish(k, nil, errOverloaded)
			return
		}
		if routes.around(l, &k.target, k.Query.Token).enqueue(k, b) {
			return
		}
	}
	if err := r.hopeless(k.Expires); err != nil {
		r.finish(k, nil, err)
		return
	}
	r.keep(k)
}

// resend gives a check that a node will not answer to another, if there is time.
func (r *Router) resend(k *Check, from *node) {
	if k.extra || isDecided(k) || time.Now().After(k.Expires) {
		r.finish(k, nil, fault.Unavailable("no answer in time; the last node tried was %s", from.addr))
		return
	}
	if time.Now().Before(k.deadline()) {
		r.group.Counts.Resent.Add(1)
	}
	r.send(k, nil)
}

// refused tries a check elsewhere, or ends it with a node's failure.
func (r *Router) refused(k *Check, from *node, reply *checkstream.Reply) {
	again := reply.Code == codes.Unavailable && k.target.refusals+1 < maxRefusals
	k.target.refusals++
	k.target.refuser = from
	switch {
	case reply.Code == codes.DeadlineExceeded && time.Now().After(k.Expires):
		again = true // It ends as if the link had noticed first.
	case reply.Reason == fault.Overloaded:
		from.overloadedAt.Store(int64(time.Since(r.group.started)))
		again = k.target.refusals == 1 && r.hasRoomAtHome(&k.target)
	case reply.Reason == fault.Unreachable && time.Until(k.Expires) > lastChance:
		k.Expires = time.Now().Add(lastChance)
	}
	if again {
		r.resend(k, from)
	} else {
		r.finish(k, nil, &fault.Error{Code: reply.Code, Reason: reply.Reason, Message: reply.Message, Metadata: reply.Metadata})
	}
}

// hasRoomAtHome reports whether a check that an overloaded node has refused would go to one that is not. So one node's
// trouble costs no check, and a flood that has overloaded them all is neither sent twice nor passed on to other regions.
func (r *Router) hasRoomAtHome(t *target) bool {
	l := r.routes.Load().atHome(t)
	if l == nil || l.progress() != keepingUp {
		return false
	}
	at := time.Duration(l.node.overloadedAt.Load())
	return at == 0 || time.Since(r.group.started)-at > episodeGap
}
