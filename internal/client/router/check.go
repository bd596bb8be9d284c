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
	// CheckTimeout is the longest that a check should be given, across all the nodes that it tries.
	CheckTimeout = 10 * time.Second
	// MaxCheckBytes is well above any check that a node accepts.
	MaxCheckBytes = checkstream.BatchBytes / 2
	// maxInFlight bounds a caller's memory.
	maxInFlight = 1 << 16
	// maxRefusals bounds the load that retries add to an overloaded cluster.
	maxRefusals = 3
)

var errOverloaded = status.Error(codes.Unavailable, "the nodes that hold the resource are overloaded")

// Check is a check in flight. At any moment one link or one goroutine has it.
type Check struct {
	// Query's ID and WantsSlot are the router's to set.
	Query checkstream.Query
	// Expires is when to give up.
	Expires time.Time
	// Context may be nil. Its end stops further tries, but not the current one.
	Context  context.Context
	Receiver Receiver

	target
	// moved is set once the check has left a silent node.
	moved bool
}

// Receiver takes the end of a check. The router does not touch the check again.
type Receiver interface {
	// Checked gets a node's answer, which is valid during the call, or else an error with a gRPC status. It must not block.
	Checked(answer *checkstream.Reply, err error)
}

// Batch holds checks back until Flush, so that they leave together. It is for one goroutine.
type Batch struct{ links []*link }

// Flush lets the batch's checks go.
func (b *Batch) Flush() {
	for _, l := range b.links {
		pause.Wake(l.queued)
	}
	clear(b.links)
	b.links = b.links[:0]
}

// Start sends a check, as part of a batch if there is one. The receiver is called exactly once, perhaps before Start returns.
func (c *Caller) Start(k *Check, b *Batch) {
	size := k.Query.SizeBytes() + len(k.Query.Token) + len(k.Query.Context)
	switch inFlight := c.inFlight.Add(1); {
	case inFlight > maxInFlight:
		c.fail(k, fault.Unavailable("%d checks are in flight already", maxInFlight))
	case size > MaxCheckBytes: // It must fail alone, rather than end the stream that others share.
		c.fail(k, fault.New(codes.InvalidArgument, "", "the check is %d bytes, but the maximum is %d", size, MaxCheckBytes))
	default:
		k.target = c.router.slots.locate(&k.Query.Key)
		c.send(k, b)
		if c.peak.reached(inFlight) {
			c.hurry()
		}
	}
}

func (c *Caller) fail(k *Check, err error) {
	c.inFlight.Add(-1)
	k.Receiver.Checked(nil, err)
}

// send gives a check to the best link that is up, or keeps it until there is one.
func (c *Caller) send(k *Check, b *Batch) {
	if k.Context != nil && k.Context.Err() != nil {
		c.fail(k, c.Explain(k.Context.Err()))
		return
	}
	v := c.view.Load()
	k.Query.WantsSlot = v.sharded && !k.located
	for l := v.choose(&k.target); l != nil; l = v.choose(&k.target) {
		if l.talks(overloaded) {
			c.fail(k, errOverloaded)
			return
		}
		if l.enqueue(k, b) {
			return
		}
	}
	if err := c.hopeless(k.Expires); err != nil {
		c.fail(k, err)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiting = append(c.waiting, k)
	if len(c.waiting) == 1 {
		go c.sendWaiting(c.changed)
	}
}

// sendWaiting gives the waiting checks another try, once a link has changed or some time has passed.
func (c *Caller) sendWaiting(changed <-chan struct{}) {
	if c.view.Load().choose(new(target)) == nil {
		awaitChange(c.ctx, changed)
	}
	c.mu.Lock()
	waiting := c.waiting
	c.waiting = nil
	c.mu.Unlock()
	var b Batch
	for _, k := range waiting {
		c.send(k, &b)
	}
	b.Flush()
}

// resend sends the checks that a link has given up to other links.
func (c *Caller) resend(checks []*Check, from *node) {
	var b Batch
	now := time.Now()
	for _, k := range checks {
		if now.After(k.Expires) {
			c.fail(k, fault.Unavailable("no node answered in time; the last one tried was %s", from.addr))
			continue
		}
		c.router.Counts.Resent.Add(1)
		c.send(k, &b)
	}
	b.Flush()
}

// settle ends a check with its reply, or tries elsewhere after a refusal.
func (c *Caller) settle(k *Check, from *node, r *checkstream.Reply) {
	if r.HasSlot {
		c.router.slots.remember(&k.target, r.Slot)
	}
	switch {
	case r.Outcome != checkstream.Failed:
		c.inFlight.Add(-1)
		k.Receiver.Checked(r, nil)
	case r.Failure.Code == codes.Unavailable && k.refusals+1 < maxRefusals:
		k.refusedBy(from)
		c.resend([]*Check{k}, from)
	default:
		c.fail(k, r.Failure)
	}
}
