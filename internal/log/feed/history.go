package feed

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"quillhouse.example/pemba/internal/log/feed/fresh"
	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
)

// history is a line of records, as a voter described it with a majority's consent.
type history struct {
	name    message.ClusterName
	cluster [8]byte
	epochs  token.Epochs
	// left is closed once the node has gone on to another.
	left chan struct{}
}

// following keeps a node on one history.
//
// Invariant: every revision that the node has been told of is one of the current history. Each call and frame bears
// its sender's name for that, and is dropped unless the name is the node's. The name changes with each epoch, and the
// node takes the new one only if the epoch began after all that it has been told of, and the log has its last record.
type following struct {
	current atomic.Pointer[history]
	// terms are those of the current history. A new one changes nothing else.
	terms atomic.Pointer[token.Terms]
	// inquiries lets one question at a time be put to each voter.
	inquiries singleflight.Group
	// lost ends once most voters have confirmed a history that the node cannot take.
	lost context.Context
	stop context.CancelCauseFunc

	mu sync.Mutex // guards the fields below, and changes of current and terms
	// told is the highest revision that the node has been told of.
	told tuple.Revision
	// anchor is for a recollection. A probe was last answered at anchoredAt.
	anchor     []byte
	anchoredAt time.Time
	// estranged holds the voters that have confirmed such a history, since any last confirmed the node's.
	estranged []string
}

// Epochs returns those of the node's history.
func (c *Client) Epochs() token.Epochs { return c.following.current.Load().epochs }

func (c *Client) clusterName() message.ClusterName { return c.following.current.Load().name }

// Done is closed once the log has turned out not to be the one that this node holds a part of. The node must then stop.
func (c *Client) Done() <-chan struct{} { return c.following.lost.Done() }

// Err says why Done is closed.
func (c *Client) Err() error { return context.Cause(c.following.lost) }

// admit takes note of a revision that an upstream told of, unless that counts another history than the node's.
// If so, the voter at the address is asked first whether the log has gone on to another.
func (c *Client) admit(ctx context.Context, voterAddr string, name message.ClusterName, revision tuple.Revision) error {
	if name == (message.ClusterName{}) {
		return fault.Unavailable("the log has not begun yet")
	}
	own := c.following.current.Load()
	if c.following.tell(name, revision) {
		return nil
	}
	if err := c.inquire(ctx, own, voterAddr); err != nil {
		return err
	}
	if !c.following.tell(name, revision) {
		return message.Outdated()
	}
	return nil
}

func (f *following) tell(name message.ClusterName, revision tuple.Revision) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if name != f.current.Load().name {
		return false
	}
	f.told = max(f.told, revision)
	return true
}

// inquire asks a voter for the log's history, and acts on it. It returns early if the node leaves the one that it had.
// It fails with errForeign if the node cannot take the one that the voter confirmed.
func (c *Client) inquire(ctx context.Context, had *history, addr string) error {
	answer := c.following.inquiries.DoChan(addr, func() (any, error) {
		ctx, cancel := context.WithTimeout(c.ctx, fresh.ProbeTimeout)
		defer cancel()
		asked := c.following.current.Load()
		r, err := c.exchange(ctx, addr, message.CheckpointMethod, message.Request{Proposal: c.window.Mark()})
		if err != nil {
			return nil, fault.Unavailable("the voter at %s could not confirm the log's history: %v", addr, err)
		}
		if asked.name == (message.ClusterName{}) {
			if err := c.checkNotOutgrown(ctx, addr, r.Checkpoint.Epochs()); err != nil {
				return nil, err
			}
		}
		c.judge(asked, addr, r)
		if stayed := c.following.current.Load() == asked; stayed && asked.name != r.Cluster {
			err = message.Foreign(addr)
		}
		return nil, err
	})
	select {
	case result := <-answer:
		return result.Err
	case <-had.left:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// judge acts on a confirmed checkpoint, unless the node's history has changed since it asked for that.
func (c *Client) judge(asked *history, addr string, r message.Reply) {
	f, voters, name, confirmed := &c.following, c.Voters(), r.Cluster, r.Checkpoint
	f.mu.Lock()
	defer f.mu.Unlock()
	own, next := f.current.Load(), &history{name: name, cluster: confirmed.Cluster.Name, epochs: confirmed.Epochs(), left: make(chan struct{})}
	ownTerms := c.Terms()
	lostTerm := !confirmed.MayHave(ownTerms.Stamp(ownTerms.Last().First))
	switch {
	case own != asked || own.name == name:
	case own.name != message.ClusterName{} && own.cluster != next.cluster:
		f.estrange(addr, voters, fmt.Errorf("this node's data belongs to cluster %x, but the voters are now those of cluster %x. %s",
			own.cluster, next.cluster, change.ForeignAdvice))
	case next.epochs.Through(f.told) != own.epochs || confirmed.Revision < f.told || r.Disowns() || lostTerm:
		f.estrange(addr, voters, fmt.Errorf("this node has been told of revision %d, and the log has lost records up to there. %s", f.told, change.LostAdvice))
	case own.name != message.ClusterName{} && voter.InEpoch(own.name, own.epochs.Last().ID) != voter.InEpoch(name, next.epochs.Last().ID):
		// A loss has been accepted. Before format.Level3 no epoch says where, so only a start can vouch for the disk.
	default:
		f.terms.Store(new(confirmed.AllTerms()))
		c.endpoint.SetHistory(name)
		f.current.Store(next)
		close(own.left)
		f.told, f.estranged = confirmed.Revision, nil
	}
}

// estrange stops the node once it has the word of most voters, since any one address may lead to a stray process.
func (f *following) estrange(addr string, voters []string, cause error) {
	if !slices.Contains(voters, addr) {
		return // It was only a lead.
	}
	f.estranged = slices.DeleteFunc(f.estranged, func(a string) bool { return a == addr || !slices.Contains(voters, a) })
	f.estranged = append(f.estranged, addr)
	if 2*len(f.estranged) > len(voters) {
		f.stop(cause)
	}
}

// reassure notes that a majority has just confirmed the node's own history.
func (f *following) reassure() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.estranged = nil
}
