package feed

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/log/feed/lag"
	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/log/feed/relay"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// relayGrace is how far a relay may trail the voter, which may not have pushed its newest records yet.
	relayGrace = 50*time.Millisecond + message.LongestPushGap
	// settleTime is how long a better upstream must keep up before the spares are dropped.
	settleTime = 3 * time.Second
	// maxRedialPause bounds the wait before a lost upstream is tried again.
	maxRedialPause = 500 * time.Millisecond
	// theVoter stands for the address of whichever voter is chosen.
	theVoter = ""
)

// subscriptions keeps a node's window filled. The candidates are the node's relays and then the voter,
// and it subscribes to the first few of them at once, normally just one.
//
// A relay cannot be trusted to say that it lags. But the voter's replies to probes and proposals name
// revisions, and if no subscription has delivered such a revision shortly afterwards, the next candidate
// is added. A poor upstream is never dropped, so its recovery is seen without the node having to rely
// on it; once it has kept up for a while, the spares go.
type subscriptions struct {
	client   *Client
	relays   atomic.Pointer[[]string]
	changed  chan struct{}       // the relays have changed, or a subscription has failed
	expected chan tuple.Revision // what the voter has had since a moment ago
	batches  atomic.Uint64       // how many the subscriptions have received
	// allowance is the time.Duration by which the voter last excused its relays.
	allowance atomic.Int64
	// hasSpares is set while several subscriptions are open, and relayTrails if the first of them stands too.
	hasSpares, relayTrails atomic.Bool

	// Only run uses these.
	candidates []string
	open       []*subscription
	best       int // the first open subscription that is keeping up, or -1
	bestSince  time.Time
}

type subscription struct {
	addr   string
	cancel context.CancelFunc
	head   atomic.Uint64
	failed atomic.Bool
}

func newSubscriptions(c *Client) *subscriptions {
	ss := &subscriptions{client: c, changed: make(chan struct{}, 1), expected: make(chan tuple.Revision, 1)}
	ss.relays.Store(new([]string))
	return ss
}

// SetRelays places this node in its region's tree, given the addresses of the region's nodes, each with the name
// of its machine if it shares one.
func (c *Client) SetRelays(self string, region map[string]string) {
	relays := relay.Upstreams(self, region)
	c.subscriptions.relays.Store(&relays)
	c.voters.crowd.place(len(region), len(relays) == 0)
	offer(c.subscriptions.changed, struct{}{})
}

// relay feeds one child.
func (c *Client) relay(ctx context.Context, s *mesh.Stream) {
	defer context.AfterFunc(c.ctx, s.Close)()
	relay.Push(ctx, s, &c.window, c.clusterName, func(context.Context, string) {})
}

func (ss *subscriptions) expect(revision tuple.Revision) {
	if len(*ss.relays.Load()) > 0 {
		offer(ss.expected, revision)
	}
}

func offer[T any](to chan<- T, value T) {
	select {
	case to <- value:
	default:
	}
}

func (ss *subscriptions) run() {
	ctx := ss.client.ctx
	var opened sync.WaitGroup
	defer opened.Wait()
	for wanted := 1; ctx.Err() == nil; {
		if candidates := append(slices.Clone(*ss.relays.Load()), theVoter); !slices.Equal(candidates, ss.candidates) {
			ss.candidates, wanted = candidates, 1
		}
		ss.subscribe(ctx, &opened, ss.candidates[:min(wanted, len(ss.candidates))])
		wanted = len(ss.open)
		ss.hasSpares.Store(wanted > 1)
		ss.relayTrails.Store(wanted > 1 && !ss.open[0].failed.Load())
		select {
		case <-ctx.Done():
			return
		case <-ss.changed:
			if !slices.ContainsFunc(ss.open, func(s *subscription) bool { return !s.failed.Load() }) {
				wanted, ss.best = wanted+1, -1
			}
		case revision := <-ss.expected:
			pause.For(ctx, relayGrace)
			for waited := time.Duration(0); waited < time.Duration(ss.allowance.Load()) && ss.awaits(revision) && pause.For(ctx, relayGrace); {
				waited += relayGrace
			}
			wanted = ss.needed(revision)
		}
	}
}

// awaits reports whether the first subscription stands, and has yet to deliver a revision.
func (ss *subscriptions) awaits(due tuple.Revision) bool {
	return !ss.open[0].failed.Load() && ss.open[0].head.Load() < uint64(due)
}

// needed returns how many candidates to subscribe to, given a revision that is due by now.
func (ss *subscriptions) needed(due tuple.Revision) int {
	best := slices.IndexFunc(ss.open, func(s *subscription) bool { return !s.failed.Load() && s.head.Load() >= uint64(due) })
	if best != ss.best {
		ss.best, ss.bestSince = best, time.Now()
	}
	switch {
	case best < 0:
		return len(ss.open) + 1
	case time.Since(ss.bestSince) >= settleTime:
		return best + 1
	default:
		return len(ss.open)
	}
}

// subscribe makes the open subscriptions exactly those to the given upstreams.
func (ss *subscriptions) subscribe(ctx context.Context, opened *sync.WaitGroup, addrs []string) {
	kept := 0
	for kept < min(len(addrs), len(ss.open)) && ss.open[kept].addr == addrs[kept] {
		kept++
	}
	for _, s := range ss.open[kept:] {
		s.cancel()
	}
	ss.open = ss.open[:kept]
	for _, addr := range addrs[kept:] {
		ctx, cancel := context.WithCancel(ctx)
		s := &subscription{addr: addr, cancel: cancel}
		ss.open = append(ss.open, s)
		if addr == theVoter {
			opened.Go(func() { ss.followVoters(ctx) })
		} else {
			opened.Go(func() { ss.keep(ctx, s) })
		}
	}
}

// keep receives from one upstream until ctx ends, connecting again whenever it must.
func (ss *subscriptions) keep(ctx context.Context, s *subscription) {
	reported := false
	for backoff := time.Duration(0); ctx.Err() == nil; {
		err := ss.receive(ctx, s.addr, false, func(last tuple.Revision) {
			s.head.Store(uint64(last))
			s.failed.Store(false)
			reported = false
			ss.batches.Add(1)
		})
		failedBefore := s.failed.Swap(true)
		// One outdated frame only shows that an epoch began while it was on its way.
		lasting := failedBefore || !message.HasMark(err, message.OutdatedKey)
		if lasting && !reported && ctx.Err() == nil {
			ss.client.logger.Info("not receiving the log", "from", s.addr, "error", err)
			reported = true
		}
		if failedBefore {
			backoff = min(backoff+retryPause, maxRedialPause)
		} else if backoff = 0; ctx.Err() == nil {
			offer(ss.changed, struct{}{})
		}
		if ctx.Err() == nil && s.addr == ss.client.voters.current().addr {
			ss.client.failOver(s.addr)
		}
		pause.For(ctx, backoff)
	}
}

// receive fills the window from one stream, and reports the end of each batch.
func (ss *subscriptions) receive(ctx context.Context, addr string, standIn bool, reached func(tuple.Revision)) error {
	c := ss.client
	stream, err := c.openRecords(ctx, addr)
	if err != nil {
		return err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, stream.Close)()
	stream.ExpectBurst()
	if standIn {
		if err := stream.Send([]byte(relay.StandInFrame)); err != nil {
			return err
		}
	}
	head := c.window.Head()
	if err := stream.Send(relay.AppendFrame(nil, c.clusterName(), relay.Batch{After: head, Last: head})); err != nil {
		return err
	}
	if err := stream.Send([]byte(c.voters.region)); err != nil {
		return err
	}
	var frame []byte
	for {
		if frame, err = stream.RecvInto(frame); err != nil {
			return err
		}
		cluster, b, err := relay.ParseFrame(frame)
		if err != nil {
			return err
		}
		if b.Last == 0 {
			continue // The upstream has nothing yet.
		}
		if err := c.admit(ctx, c.voters.current().addr, cluster, b.Last); err != nil {
			return err
		}
		if copied := c.window.AddCopy(b); !copied {
			frame = nil
		}
		c.voters.measure(func(lags *lag.Judge, now time.Time) { lags.Delivered(now, addr, b.Last) })
		reached(b.Last)
	}
}
