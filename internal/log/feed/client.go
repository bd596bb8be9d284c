package feed

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// retryPause separates two tries of anything that failed.
	retryPause = 50 * time.Millisecond
	// proposeTimeout outlasts an election or two.
	proposeTimeout = 15 * time.Second
	// maxProposals bounds a node's writes in flight.
	maxProposals = 8192
	// With busyProposals in flight more are sure to follow, so each waits up to proposalLinger to share a frame.
	busyProposals  = 32
	proposalLinger = 4 * time.Millisecond
	// usualProposalBytes holds a few relationships.
	usualProposalBytes = 256
)

// Config says how a node finds the log.
type Config struct {
	Endpoint *mesh.Endpoint
	Region   string
	// Voters are addresses to start from, nearest first. The rest are learned from any that answers.
	Voters []string
	Logger *slog.Logger
}

// Client is a node's connection to the log.
type Client struct {
	endpoint *mesh.Endpoint
	logger   *slog.Logger
	ctx      context.Context
	cancel   context.CancelFunc
	running  sync.WaitGroup

	cluster       atomic.Pointer[clusterName] // the first that any upstream named
	voters        *voters
	subscriptions *subscriptions
	standby       standby
	window        window
	proofs        proofs
	probes        merger
	proposals     atomic.Int32
}

// Connect starts to follow the log and to prove freshness. It does not wait for a voter.
// The config must name at least one.
func Connect(config Config) *Client {
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	c := &Client{endpoint: config.Endpoint, logger: config.Logger}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.voters = newVoters(c.ctx, config)
	c.subscriptions = newSubscriptions(c)
	c.probes.ctx, c.probes.send = c.ctx, c.probeNow
	c.endpoint.HandleStream(recordsService, c.relay)
	c.running.Go(c.subscriptions.run)
	c.running.Go(c.keepProving)
	c.running.Go(c.keepStandby)
	c.running.Go(c.coverStalls)
	return c
}

// Close stops the client. Calls in progress fail.
func (c *Client) Close() {
	c.cancel()
	c.running.Wait()
}

// Checkpoint returns the log's state at a recent revision. It tries until ctx ends.
func (c *Client) Checkpoint(ctx context.Context) (change.Checkpoint, error) {
	r, _, err := c.insist(ctx, checkpointMethod, request{})
	if err != nil {
		return change.Checkpoint{}, err
	}
	return *r.Checkpoint, nil
}

// Trim lets the log forget records through a revision, if the placement is still the one given.
func (c *Client) Trim(ctx context.Context, through, placement tuple.Revision) error {
	_, _, err := c.insist(ctx, trimMethod, request{Revision: through, Placement: placement})
	return err
}

// Propose is Commit, for a caller that needs only the revision.
func (c *Client) Propose(ctx context.Context, p change.Proposal) (tuple.Revision, error) {
	receipt, err := c.Commit(ctx, p)
	return receipt.Revision, err
}

// Commit commits a proposal and returns its receipt, once nodes everywhere should have it.
//
// After change.ErrConflict or change.ErrTooOld the proposal has not been and never will be committed.
// After a timeout or UNAVAILABLE it may be. Sending it again meanwhile is safe because of its id.
func (c *Client) Commit(ctx context.Context, p change.Proposal) (change.Receipt, error) {
	defer c.proposals.Add(-1)
	inFlight := c.proposals.Add(1)
	if inFlight > maxProposals {
		return change.Receipt{}, fault.Unavailable("this node already has %d writes in progress; nothing was written", maxProposals)
	}
	bounded, cancel := context.WithTimeout(ctx, proposeTimeout)
	defer cancel()
	req := request{Proposal: change.AppendProposal(make([]byte, 0, usualProposalBytes), &p)}
	if inFlight >= busyProposals && !c.voters.lone() {
		req.linger = proposalLinger
	}
	r, resent, err := c.insist(bounded, proposeMethod, req)
	switch {
	case err == nil:
		c.subscriptions.expect(r.Revision)
		return r.receipt(), nil
	case ctx.Err() != nil:
		return change.Receipt{}, ctx.Err()
	case bounded.Err() != nil, resent && errors.Is(err, change.ErrTooOld):
		// A log that has forgotten the id cannot say whether an earlier send was committed.
		return change.Receipt{}, fault.Unavailable("the log did not confirm the write in time, so it may or may not be saved: " +
			"a majority of regions may be out of reach")
	default:
		return change.Receipt{}, err
	}
}

// insist calls whichever voter is chosen, until there is a definite answer or ctx ends.
func (c *Client) insist(ctx context.Context, method string, req request) (r reply, resent bool, err error) {
	for ; c.ctx.Err() == nil; resent = true {
		voter := c.voters.current()
		attempt, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(voter.ctx, cancel)
		r, err = c.call(attempt, voter.addr, method, req)
		stop()
		cancel()
		if err == nil {
			return r, resent, nil
		}
		if definite(err) {
			return reply{}, resent, change.Restore(err)
		}
		if !pause.For(ctx, retryPause) {
			return reply{}, resent, fmt.Errorf("%w, waiting for the log voter at %s", ctx.Err(), voter.addr)
		}
	}
	return reply{}, resent, errStopping()
}

func errStopping() error { return fault.Unavailable("this node is stopping") }

func (c *Client) call(ctx context.Context, addr, method string, req request) (reply, error) {
	req.Cluster = c.clusterName()
	r, err := mesh.Call[request, reply](ctx, c.endpoint, addr, method, req)
	if err != nil {
		return reply{}, err
	}
	return r, c.admit(addr, r.Cluster)
}

func (c *Client) clusterName() clusterName {
	if name := c.cluster.Load(); name != nil {
		return *name
	}
	return clusterName{}
}

// admit refuses an upstream whose revisions count another log than the one that this node began with,
// as after the voters were replaced by empty ones.
func (c *Client) admit(addr string, name clusterName) error {
	if name == (clusterName{}) {
		return fault.Unavailable("%s has no log yet", addr)
	}
	if c.cluster.Load() == nil {
		first := name
		c.cluster.CompareAndSwap(nil, &first)
	}
	if name != c.clusterName() {
		return errForeign(addr)
	}
	return nil
}

func errForeign(addr string) error {
	return fault.Unavailable("%s belongs to another cluster than the node that called it, or its log has lost records: restart the node", addr)
}
