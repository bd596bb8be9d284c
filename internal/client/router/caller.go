package router

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/pause"
)

// Caller makes calls under one key. It is safe for concurrent use.
type Caller struct {
	router *Router
	key    grpc.CallOption
	// wantsHashKey is set for the caller that LearnOwners makes.
	wantsHashKey bool
	ctx          context.Context
	cancel       context.CancelFunc
	view         atomic.Pointer[view]
	inFlight     atomic.Int32
	peak         peak

	mu sync.Mutex // guards the fields below
	// up counts the links that are up, and downAt is when it last fell to zero.
	up     int
	downAt time.Time
	// trouble is why a link last ended, and refusal is a node's refusal of the key. A greeting clears both.
	trouble string
	refusal error
	// changed is closed and replaced when any of the above changes.
	changed chan struct{}
	// waiting holds the checks that found no link up.
	waiting []*Check
}

// line is a caller's place for a link to one node.
type line struct {
	node *node
	link atomic.Pointer[link] // nil while down
}

// Open returns a caller that sends the given authorization header. It connects in the background.
func (r *Router) Open(authorization string) *Caller { return r.open(authorization, false) }

// LearnOwners has the router ask the nodes for the cluster's hash key, under a key that may know it.
// From then on it sends every caller's checks to their owners. The returned caller is for watching the attempt.
func (r *Router) LearnOwners(authorization string) *Caller { return r.open(authorization, true) }

func (r *Router) open(authorization string, wantsHashKey bool) *Caller {
	c := &Caller{
		router: r, key: grpc.PerRPCCredentials(header(authorization)), wantsHashKey: wantsHashKey,
		downAt: time.Now(), changed: make(chan struct{}),
	}
	c.ctx, c.cancel = context.WithCancel(r.ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.callers[c] = struct{}{}
	c.follow(r.routes)
	return c
}

// Close ends the caller's links. Its checks in flight fail.
func (c *Caller) Close() {
	c.router.mu.Lock()
	defer c.router.mu.Unlock()
	c.cancel()
	delete(c.router.callers, c)
}

// header is an authorization header as gRPC's credentials. The empty one is not sent.
type header string

func (h header) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	if h == "" {
		return nil, nil
	}
	return map[string]string{"authorization": string(h)}, nil
}

func (header) RequireTransportSecurity() bool { return false }

// follow gives the caller a line to each node of the routes. The caller holds the router's mutex.
func (c *Caller) follow(routes *routes) {
	kept := map[*node]*line{}
	if last := c.view.Load(); last != nil {
		for _, l := range last.lines {
			kept[l.node] = l
		}
	}
	next := &view{routes: routes}
	for _, n := range routes.nodes {
		l := kept[n]
		if l == nil {
			l = &line{node: n}
		}
		next.lines = append(next.lines, l)
	}
	c.view.Store(next)
	for _, l := range next.lines {
		if kept[l.node] == nil && c.ctx.Err() == nil {
			c.router.running.Go(func() { c.keepLinked(l) })
		}
	}
}

// keepLinked opens one link after another, until the caller closes or the node leaves the routes.
func (c *Caller) keepLinked(l *line) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	defer context.AfterFunc(l.node.ctx, cancel)()
	for wait := minRedial; ctx.Err() == nil; wait = min(2*wait, maxRedial) {
		if greeted := newLink(ctx, c, l).run(); greeted {
			wait = minRedial
		}
		pause.For(ctx, wait)
	}
}

func (c *Caller) linkBegan() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.up++
	c.trouble, c.refusal = "", nil
	c.announce()
}

func (c *Caller) linkEnded(n *node, wasUp bool, cause error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if wasUp {
		c.up--
		c.downAt = time.Now()
	}
	if n.ctx.Err() == nil && c.ctx.Err() == nil {
		c.trouble = n.addr + ": " + status.Convert(cause).Message()
	}
	if refusesKey(cause) {
		c.refusal = cause
	}
	c.announce()
}

func (c *Caller) announce() {
	close(c.changed)
	c.changed = make(chan struct{})
}

func refusesKey(err error) bool {
	return status.Code(err) == codes.PermissionDenied || status.Code(err) == codes.Unauthenticated
}

// Refusal returns a node's refusal of the key, unless some node has a link under it.
func (c *Caller) Refusal() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.up > 0 {
		return nil
	}
	return c.refusal
}

// lookAgain is how often a call that waits for a link looks at the time.
const lookAgain = 50 * time.Millisecond

// nextChange returns a channel that is closed when a link next begins or ends.
func (c *Caller) nextChange() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.changed
}

func awaitChange(ctx context.Context, changed <-chan struct{}) {
	select {
	case <-changed:
	case <-time.After(lookAgain):
	case <-ctx.Done():
	}
}

// hopeless returns why a call should stop waiting for a link, or nil.
func (c *Caller) hopeless(expires time.Time) error {
	if c.ctx.Err() != nil {
		return status.Error(codes.Canceled, "the client is closed")
	}
	if err := c.Refusal(); err != nil {
		return err
	}
	c.mu.Lock()
	limit := c.router.config.MaxOutage
	out := limit > 0 && c.up == 0 && time.Since(c.downAt) > limit
	c.mu.Unlock()
	if out || time.Now().After(expires) {
		return c.Explain(fault.Unavailable("no node can be reached"))
	}
	return nil
}

// Explain adds the likely cause to the error that ended a wait.
func (c *Caller) Explain(err error) error {
	failure := fault.From(err)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.trouble != "" {
		failure.Message += "; the last trouble with a node was: " + c.trouble
	}
	return failure
}
