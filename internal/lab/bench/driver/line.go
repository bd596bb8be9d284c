package driver

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/internal/lab/bench/report"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// checksPerSender is the rate that one sender has time for, with room to spare.
	checksPerSender = 150_000
	// checksPerStream is the rate that one Go client is given.
	checksPerStream  = 250_000
	maxStreamClients = 16
	redialPause      = 200 * time.Millisecond
	dialTimeout      = 10 * time.Second
)

// line is a place for one connection to one node.
type line struct {
	endpoint
	// channel is nil while the node is down. If dialing is set, the next one will arrive on dialed.
	channel channel
	dialing bool
	dialed  chan channel
	// replacing is set from a channel's end to that of the first try at another. held holds the calls that wait for that.
	replacing atomic.Bool
	held      []call
	// unsent and blocked say whether the line is in its sender's lists, and started holds the calls since its last flush.
	unsent, blocked bool
	started         []report.Call
}

func (l *line) usable() bool { return l.channel != nil && l.channel.Usable() }

// down reports whether the line has no channel, and is not making its first try at another.
func (l *line) down() bool { return l.channel == nil && !l.replacing.Load() }

// unblock sends what it can, and reports whether that was all.
func (l *line) unblock() bool {
	l.blocked = l.channel != nil && l.channel.Flush()
	return !l.blocked
}

// open reports whether the line should get its share of calls.
func (l *line) open(now time.Duration) bool { return l.usable() && l.health.admits(now) }

// senders returns how many goroutines share some lines.
func (c *Config) senders(lines int) int {
	threads := runtime.GOMAXPROCS(0)
	if c.Client != Stream { // These senders write to their own sockets, and would leave no time to read replies.
		threads = max(1, threads/2)
	}
	return min(lines, 1+int(c.PeakRate()/float64(c.Generators)/checksPerSender), threads)
}

// UsualConnections returns four, as the benchmark's rules ask, or for Stream as few as can send one region's checks:
// an application shares one such client, and each further one makes all batches smaller.
func (c *Config) UsualConnections(t *target.Target) int {
	if c.Client != Stream {
		return 4
	}
	regions := len(c.Regions(t))
	return min(1+int(c.PeakRate()/float64(c.Generators*regions)/checksPerStream), maxStreamClients)
}

// connect opens every connection, and deals them out to senders. With Failover, the checked nodes' lines
// are followed by lines to the spare nodes, and a node that is down is dialed once it serves.
func (r *run) connect(ctx context.Context, spares []*target.Node) ([]*sender, error) {
	dialed := r.checked
	if r.Proxied {
		dialed = r.Proxies
	} else if r.Client == Stream {
		dialed = slices.CompactFunc(slices.Clone(dialed), func(a, b *target.Node) bool { return a.Region == b.Region })
	}
	home, checks := len(dialed)*r.Connections, r.Rate/float64(r.Generators)
	count := r.senders(home)
	routed := r.Client == Stream || r.Proxied // The router has its own failover.
	if r.Failover && !routed {
		count = min(count, r.Connections) // Each sender has a line to each node.
		dialed = slices.Concat(dialed, slices.DeleteFunc(slices.Clone(spares), func(n *target.Node) bool { return slices.Contains(r.checked, n) }))
	}
	senders := make([]*sender, count)
	for i := range senders {
		senders[i] = newSender(r, i, r.PeakRate()/float64(r.Generators*r.items*count))
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(parallelCalls)
	for i := range len(dialed) * r.Connections {
		s, l := senders[i%count], &line{endpoint: r.endpoint(dialed[i/r.Connections]), dialed: make(chan channel, 1)}
		if l.sender = s; routed {
			l.health = nil
		}
		s.lines, s.byRegion[l.region] = append(s.lines, l), append(s.byRegion[l.region], l)
		if i < home {
			s.home, s.perSecond = s.lines, s.perSecond+checks/float64(r.items*home)
		}
		if r.Client != Stream && r.Bulk == 0 {
			r.senderTo[l.node] = s
		}
		if !l.health.serves() {
			continue
		}
		group.Go(func() (err error) {
			if l.channel, err = s.dial(groupCtx, l); r.Failover {
				return nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		for _, s := range senders {
			s.close()
		}
		return nil, fmt.Errorf("connect: %w", err)
	}
	return senders, nil
}

func (s *sender) dial(ctx context.Context, l *line) (channel, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return clients()[s.Client](ctx, l.endpoint, s.capacity)
}

// tend ends overdue calls and replaces broken channels. It reports whether every call has ended.
func (s *sender) tend(ctx context.Context) (idle bool) {
	idle = true
	for _, l := range s.lines {
		if l.channel != nil && !l.channel.Usable() {
			s.retired, l.channel = append(s.retired, l.channel), nil
			l.replacing.Store(true)
		}
		switch {
		case len(l.dialed) > 0:
			l.channel, l.dialing = <-l.dialed, false
		case l.dialing:
		case l.channel == nil && l.health.serves():
			l.dialing = true
			s.dialing.Go(func() { s.redial(ctx, l) })
		case l.channel == nil:
			l.replacing.Store(false)
		default:
			l.channel.Flush()
			idle = idle && l.channel.Idle()
		}
		held := l.held
		l.held, idle = nil, idle && len(held) == 0
		for _, c := range held {
			s.start(c, l, &l.endpoint)
		}
	}
	s.retired = slices.DeleteFunc(s.retired, func(c channel) bool {
		c.Flush()
		finished := c.Idle()
		if finished {
			c.Close()
		}
		return finished
	})
	return idle && len(s.retired) == 0
}

func (s *sender) redial(ctx context.Context, l *line) {
	for ctx.Err() == nil {
		if c, err := s.dial(ctx, l); err == nil {
			l.dialed <- c
			return
		}
		l.replacing.Store(false)
		pause.For(ctx, redialPause)
	}
}

func (s *sender) close() {
	s.dialing.Wait()
	for _, l := range s.lines {
		if len(l.dialed) > 0 {
			l.channel = <-l.dialed
		}
		if l.channel != nil {
			l.channel.Close()
		}
	}
	for _, c := range s.retired {
		c.Close()
	}
}
