package driver

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/bench/history"
	"quillhouse.example/pemba/internal/bench/report"
	"quillhouse.example/pemba/internal/bench/target"
	"quillhouse.example/pemba/internal/pause"
)

// channel is one connection of a client. Only its sender calls it, and no method but Close blocks.
type channel interface {
	// Start begins a call. The channel reports its end to its endpoint, by the deadline.
	Start(c call, deadline time.Duration)
	// Flush sends the calls started and ends those overdue. It reports whether any is still unsent.
	Flush() bool
	// Usable reports whether the channel takes new calls. One that does not is replaced.
	Usable() bool
	// Idle reports whether every call has ended.
	Idle() bool
	Close()
}

// dialer opens a channel that has up to capacity calls outstanding.
type dialer func(ctx context.Context, e endpoint, capacity int) (channel, error)

// The clients.
const (
	// Lean is the generator's own HTTP/2 client, which needs plaintext.
	Lean = "lean"
	// Standard is grpc-go with the generated stubs, as an application would use.
	Standard = "grpc-go"
	// Stream is Pemba's Go client, which batches checks and routes them itself. Its "connections" are whole
	// clients, and are counted for each region.
	Stream = "stream"
)

func clients() map[string]dialer {
	return map[string]dialer{Lean: dialLean, Standard: dialStandard, Stream: dialStream}
}

// Clients lists the clients.
func Clients() []string { return slices.Sorted(maps.Keys(clients())) }

const (
	// checksPerSender is the rate that one sender has time for, with room to spare.
	checksPerSender = 150_000
	// maxBurst bounds the calls that a sender which is behind starts before it sends them.
	maxBurst = 1024
	// tendEvery is how often a sender looks after all its channels.
	tendEvery   = 5 * time.Millisecond
	redialPause = 200 * time.Millisecond
	dialTimeout = 10 * time.Second
)

// line is a place for one connection to one node.
type line struct {
	endpoint
	// channel is nil while it is being replaced, and the new one then arrives on dialed.
	channel channel
	dialed  chan channel
	unsent  bool
}

// sender is one goroutine's share of the checks and of the connections.
type sender struct {
	*run
	random    *rand.Rand
	perSecond float64
	capacity  int
	window    window
	lines     []*line
	// picked is the line of the latest call.
	picked *line
	// unsent holds the lines to flush, and retired the channels that are finishing their last calls.
	unsent  []*line
	retired []channel
	dialing sync.WaitGroup
}

// connect opens every connection, and deals them out to senders.
func (r *run) connect(ctx context.Context) ([]*sender, error) {
	dialed := r.checked
	if r.Client == Stream {
		dialed = slices.CompactFunc(slices.Clone(dialed), func(a, b *target.Node) bool { return a.Region == b.Region })
	}
	lines := len(dialed) * r.Connections
	checks := r.Rate / float64(r.Generators)
	perLine := checks / float64(r.items*lines)
	senders := make([]*sender, min(lines, 1+int(checks/checksPerSender), max(1, runtime.GOMAXPROCS(0)/2)))
	for i := range senders {
		senders[i] = &sender{run: r, random: r.random(i), window: window{acks: r.acks}, capacity: min(1<<18, 64+int(1.5*perLine*r.Timeout.Seconds()))}
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(parallelCalls)
	for i := range lines {
		s, l := senders[i%len(senders)], &line{endpoint: r.endpoint(dialed[i/r.Connections]), dialed: make(chan channel, 1)}
		s.lines, s.perSecond = append(s.lines, l), s.perSecond+perLine
		group.Go(func() (err error) {
			l.channel, err = s.dial(groupCtx, l)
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

// send starts each call when it is due. Calls leave in one write only if they are already due together.
func (s *sender) send(ctx context.Context) {
	defer s.close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	due := gap(s.random, s.perSecond)
	for tend := time.Duration(0); s.sleepUntil(ctx, 0); {
		now := s.now()
		s.window.advance(now)
		for burst := 0; due <= now && due < s.length && burst < maxBurst; burst++ {
			if burst == 0 || s.Gather == 0 {
				s.picked = s.pick()
			}
			s.start(due, now)
			due += gap(s.random, s.perSecond)
		}
		s.unsent = slices.DeleteFunc(s.unsent, func(l *line) bool {
			l.unsent = l.channel != nil && l.channel.Flush()
			return !l.unsent
		})
		if now >= tend {
			if idle := s.tend(ctx); idle && due >= s.length {
				return
			}
			tend = now + tendEvery
		}
		wake := tend
		if due < s.length {
			wake = min(wake, max(due, now+s.Gather))
		}
		if due <= now {
			wake = now
		}
		if len(s.unsent) > 0 {
			wake = min(wake, now+100*time.Microsecond)
		}
		nap(wake - s.now())
	}
}

// nap sleeps in the kernel, because an idle Go program's timers fire only on whole milliseconds.
func nap(d time.Duration) {
	if d > 0 {
		timeout := unix.NsecToTimeval(d.Nanoseconds())
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // An interruption only ends the nap early.
	}
}

func (s *sender) start(due, now time.Duration) {
	c := call{due: due, draw: s.random.Uint64()}
	if u := s.random.Float64(); s.Consistent > 0 && s.random.Float64() < s.Consistent {
		c.class = history.FullyConsistent
	} else if u < 0.5 {
		c.class, c.token = history.OldToken, s.window.oldToken(s.random)
	} else if u < 0.6 {
		if c.token = s.window.fresh(s.random); c.token != nil {
			c.class = history.FreshToken
		}
	}
	if s.window.old > 0 {
		c.floor = s.acks.get(s.window.old).newest
	}
	if c.token != nil {
		c.floor = max(c.floor, c.token.Revision)
	}
	l := s.picked
	s.meter.Answered(report.Call{Due: due, Region: l.region, Series: report.Lateness}, now, 1, 0)
	if l.channel == nil {
		l.failed(&c, codes.Unavailable, s.items)
		return
	}
	if l.channel.Start(c, due+s.Timeout); !l.unsent {
		l.unsent, s.unsent = true, append(s.unsent, l)
	}
}

// pick chooses a line at random. As a standard client does, it passes over those that are down.
func (s *sender) pick() (l *line) {
	for range 32 {
		if l = s.lines[s.random.IntN(len(s.lines))]; l.channel != nil && l.channel.Usable() {
			break
		}
	}
	return l
}

// tend ends overdue calls and replaces broken channels. It reports whether every call has ended.
func (s *sender) tend(ctx context.Context) (idle bool) {
	idle = true
	for _, l := range s.lines {
		switch {
		case l.channel == nil:
			select {
			case l.channel = <-l.dialed:
			default:
			}
		case l.channel.Usable():
			l.channel.Flush()
			idle = idle && l.channel.Idle()
		default:
			s.retired, l.channel = append(s.retired, l.channel), nil
			s.dialing.Go(func() { s.redial(ctx, l) })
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
