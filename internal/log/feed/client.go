// Package feed joins a node to the log. A Client runs in each node, and a publisher.Server beside each voter.
//
// Records are pushed: a voter encodes each batch once, and it flows down a tree of nodes in the region (see package
// relay, and subscriptions). Proposals pass the node's door, and go to a voter in batches, on streams of their own
// (see door and lane). Everything else is a call straight to a voter: catching up from afar, and the
// probes that prove a node fresh (see package fresh).
//
// Invariant: a follower sees the committed records in order, with no gap and no repeat, whichever
// voters and relays they came through. Every choice of upstream is therefore only about speed.
package feed

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"quillhouse.example/pemba/internal/log/feed/fresh"
	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/log/feed/relay"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/hardwareclock"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
)

// retryPause separates two tries of anything that failed.
const retryPause = 50 * time.Millisecond

// Config says how a node finds the log.
type Config struct {
	Endpoint *mesh.Endpoint
	Region   string
	// RegionNodes is how many nodes the region is taken to have until SetRelays is called.
	RegionNodes int
	// Voters are addresses to start from, nearest first. The rest are learned from any that answers.
	Voters []string
	// Configured are the voters that the node was started with. See outgrown.go.
	Configured []voter.Member
	// Listed, if set, returns the voters that the config has now, or nothing if it cannot be read.
	Listed func() []voter.Member
	// Hinted, if set, returns the addresses that another process has for the voters. It may follow a copy of the log.
	Hinted func(context.Context) []string
	// HardwareClock, if set, is as hardwareclock.Read.
	HardwareClock func() int64
	Logger        *slog.Logger
}

// Client is a node's connection to the log.
type Client struct {
	endpoint *mesh.Endpoint
	logger   *slog.Logger
	ctx      context.Context
	cancel   context.CancelFunc
	running  sync.WaitGroup

	following     following
	configured    configured
	voters        *voters
	subscriptions *subscriptions
	standby       standby
	inquiries     inquiries
	window        relay.Window
	proofs        fresh.Proofs
	probes        *fresh.Merger[tuple.Revision]
	raceDue       atomic.Bool
	lanes         [voter.Lanes]*lane
	limit         atomic.Pointer[func() int]
	beside        atomic.Bool
	applied       atomic.Pointer[func() tuple.Revision]
	observer      atomic.Pointer[func(Attempt)]
	// searching is set while the chosen voter's answers are overdue.
	searching atomic.Bool
	// acknowledgedAt is when a waiter was last told of a commit, or is about to be.
	acknowledgedAt atomic.Pointer[time.Time]
}

// Connect starts to follow the log and to prove freshness. It does not wait for a voter.
// The config must name at least one.
func Connect(config Config) *Client {
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	c := &Client{endpoint: config.Endpoint, logger: config.Logger}
	c.configured = configured{voters: config.Configured, listed: config.Listed, hinted: config.Hinted, warning: rate.Sometimes{Interval: warningInterval}}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.following.current.Store(&history{left: make(chan struct{})})
	c.following.terms.Store(new(token.Terms))
	c.following.lost, c.following.stop = context.WithCancelCause(context.Background())
	for kind := range voter.Lanes {
		c.lanes[kind] = newLane(c, kind)
	}
	c.proofs.Hardware = hardwareclock.Start(c.ctx, config.HardwareClock, c.logger)
	c.voters = newVoters(c.ctx, config, c.busy)
	c.voters.hasWrites = c.hasWrites
	c.subscriptions = newSubscriptions(c)
	c.probes = fresh.NewMerger(c.ctx, c.probeNow)
	c.endpoint.HandleStream(message.RecordsService, c.relay)
	mesh.Handle(c.endpoint, message.ShunnedMethod, c.voters.serveShunned)
	c.running.Go(c.subscriptions.run)
	c.running.Go(c.heedRelay)
	c.running.Go(c.keepProving)
	c.running.Go(c.keepStandby)
	c.running.Go(c.coverStalls)
	c.running.Go(c.keepLanes)
	if config.Listed != nil {
		c.running.Go(func() { c.followList(config.Voters) })
	}
	if config.Hinted != nil {
		c.running.Go(func() { c.followHints(config.Hinted) })
	}
	for _, l := range c.lanes {
		c.running.Go(l.run)
	}
	return c
}

// Close stops the client. Calls in progress fail.
func (c *Client) Close() {
	c.cancel()
	c.running.Wait()
}

// SetBesideVoter says that the log's only voter is in this process.
func (c *Client) SetBesideVoter() {
	c.beside.Store(true)
	c.window.SetNear(true)
}

// Checkpoint returns the log's state at a recent revision. It tries until ctx ends.
func (c *Client) Checkpoint(ctx context.Context) (change.Checkpoint, error) {
	r, err := c.insist(ctx, message.CheckpointMethod, message.Request{})
	if err != nil {
		return change.Checkpoint{}, err
	}
	return *r.Checkpoint, nil
}

// Trim lets the log forget records through a revision, if the placement is still the one given.
func (c *Client) Trim(ctx context.Context, through, placement tuple.Revision) error {
	_, err := c.insist(ctx, message.TrimMethod, message.Request{Revision: through, Number: uint64(placement)})
	return err
}

// insist calls whichever voter is chosen, until there is a definite answer or ctx ends.
func (c *Client) insist(ctx context.Context, method string, req message.Request) (message.Reply, error) {
	for c.ctx.Err() == nil {
		chosen := c.voters.current()
		attempt, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(chosen.ctx, cancel)
		r, err := c.call(attempt, chosen.addr, method, req)
		stop()
		cancel()
		if err == nil {
			return r, nil
		}
		if message.Definite(err) {
			return message.Reply{}, change.Restore(err)
		}
		if !pause.For(ctx, c.voters.crowd.retryPause()) {
			return message.Reply{}, fmt.Errorf("%w, waiting for the log voter at %s", ctx.Err(), chosen.addr)
		}
	}
	return message.Reply{}, errStopping()
}

func errStopping() error { return fault.Unavailable("this node is stopping") }

// call asks one voter, once. A reply is of the node's history.
func (c *Client) call(ctx context.Context, addr, method string, req message.Request) (message.Reply, error) {
	asked := c.following.current.Load()
	req.Cluster = asked.name
	r, err := c.exchange(ctx, addr, method, req)
	if message.IsForeign(err) && c.inquire(ctx, asked, addr) == nil && req.Cluster != c.clusterName() {
		return c.call(ctx, addr, method, req)
	}
	if err != nil || method == message.PingMethod { // A ping tells of no revision, and is answered during an election.
		return r, err
	}
	if method == message.ProbeMethod && r.Checkpoint != nil {
		c.judge(asked, addr, r)
	}
	err = c.admit(ctx, addr, r.Cluster, r.Revision)
	if err == nil && r.Checkpoint != nil {
		c.following.learnTerms(r.Cluster, r.Checkpoint.Terms)
	}
	return r, err
}

func (c *Client) exchange(ctx context.Context, addr, method string, req message.Request) (message.Reply, error) {
	var r message.Reply
	var err error
	switch method {
	case message.ReadMethod, message.ArchiveMethod:
		r, err = mesh.Call[message.ReadRequest, message.Reply](ctx, c.endpoint, addr, method, message.ReadRequest(req))
	case message.ProbeMethod:
		known := c.recollect()
		req.Proposal = message.WithAnchor(known.newest, known.anchor)
		if r, err = mesh.Call[message.ProbeRequest, message.Reply](ctx, c.endpoint, addr, method, message.ProbeRequest(req)); err == nil {
			err = c.following.holdTo(known, r)
		}
	default:
		// A ping opens the connection that a hedge would take. In a crowd, one that is not needed costs the voters too much.
		if method == message.PingMethod && c.voters.crowd.factor() > 1 && !c.hasWrites() {
			return mesh.Call[message.ProbeRequest, message.Reply](ctx, c.endpoint, addr, method, message.ProbeRequest(req))
		}
		r, err = mesh.Call[message.Request, message.Reply](ctx, c.endpoint, addr, method, req)
	}
	return r, err
}
