package driver

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"
	"unsafe"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/nap"
	"quillhouse.example/pemba/internal/lab/bench/report"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/platform/prefetch"
)

const (
	// maxBurst bounds the calls that a sender which is behind starts before it sends them.
	maxBurst = 1024
	// tendEvery is how often a sender looks after all its channels.
	tendEvery = 5 * time.Millisecond
	// errandsEvery is how often a sender that may get errands looks for them, unless it gathers calls for longer.
	errandsEvery = 200 * time.Microsecond
	// unblockEvery is how often a blocked line is tried again.
	unblockEvery = 100 * time.Microsecond
	maxErrands   = 1 << 17
	// Waking costs as much as ten checks through the Go client, which gathers them anyway. So above busyRate
	// its sender wakes once in busyNap, and that wait counts as lateness.
	busyRate = 10_000
	busyNap  = 400 * time.Microsecond
	// A sender that is behind by both maxLateness and maxBacklog checks sheds them. Otherwise it would
	// soon send nothing but checks that had expired, and an overloaded run would say nothing of the server.
	maxLateness = 100 * time.Millisecond
	maxBacklog  = 20_000
)

// sender is one goroutine's share of the checks and of the connections.
type sender struct {
	*run
	random    *rand.Rand
	perSecond float64
	capacity  int
	window    window
	// lines begins with home, the lines to the checked nodes.
	lines, home []*line
	byRegion    map[int][]*line
	// burst is room for the calls that are due together.
	burst []drawn
	// errands is nil if the run has none.
	errands chan errand
	// unsent holds the lines with calls started, oldest first. blocked holds those that the server or the socket held up.
	unsent, blocked []*line
	// retired holds the channels that are finishing their last calls.
	retired []channel
	dialing sync.WaitGroup
}

// newSender returns a sender with no lines, any one of which can carry all of about perSecond calls.
func newSender(r *run, index int, perSecond float64) *sender {
	s := &sender{
		run: r, random: r.random(index), window: window{acks: r.acks}, byRegion: map[int][]*line{},
		capacity: min(1<<18, 64+int(1.5*perSecond*r.Timeout.Seconds())),
	}
	if takesEnemies := r.traffic.Has(workload.NewEnemy) && r.Client != Stream; r.Retry || takesEnemies {
		s.errands = make(chan errand, min(maxErrands, 4096+int(perSecond)))
	}
	return s
}

// send starts each call when it is due. Calls leave in one write only if they are all due before it begins.
func (s *sender) send(ctx context.Context) {
	defer s.close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sleep := nap.InKernel
	// The Go client's own goroutines send the checks, and can have this thread meanwhile. So must those that read replies, if it is the only one.
	if s.Client == Stream || runtime.GOMAXPROCS(0) == 1 {
		timer := nap.NewTimer()
		defer timer.Close()
		sleep = timer.Sleep
	}
	due := s.dueAfter(0)
	var tend, unblock time.Duration
	for s.sleepUntil(ctx, 0) {
		now := s.now()
		s.runErrands(now)
		due = s.startDue(s.shed(due, now), now)
		// Looking for due calls between writes halves their wait, when writes take all of a sender's time.
		for more := true; more; {
			more = s.flushOldest() && s.Gather > 0
		}
		if now >= unblock {
			s.blocked, unblock = slices.DeleteFunc(s.blocked, (*line).unblock), now+unblockEvery
		}
		if now >= tend {
			// Errands come from new-enemy sequences and from calls in progress, so those are looked at first.
			if alone := !s.plotting.Load(); s.tend(ctx) && alone && len(s.errands)+len(s.unsent) == 0 && due >= s.length {
				return
			}
			tend = now + tendEvery
		}
		wake := tend
		if due < s.length {
			wake = min(wake, max(due, now+s.leastNap()))
		}
		if s.errands != nil {
			wake = min(wake, now+max(errandsEvery, s.leastNap()))
		}
		if (due <= now && due < s.length) || len(s.unsent) > 0 {
			wake = now
		}
		if len(s.blocked) > 0 {
			wake = min(wake, unblock)
		}
		sleep(wake - s.now())
	}
}

// leastNap returns the shortest time between two looks for calls that are due.
func (s *sender) leastNap() time.Duration {
	if s.Client == Stream && s.perSecond > busyRate {
		return max(s.Gather, busyNap)
	}
	return s.Gather
}

// shed counts all the calls that are due as failed, if there are too many to catch up with. It returns when the next is due.
func (s *sender) shed(due, now time.Duration) time.Duration {
	late := now - due
	if late < maxLateness || late.Seconds()*s.rateAt(due)*float64(s.items) < maxBacklog {
		return due
	}
	for ; due <= now && due < s.length; due = s.dueAfter(due) {
		c := s.draw(due, s.home[s.random.IntN(len(s.home))].region)
		s.meter.Shed(report.Call{Due: due, Region: c.from, Series: report.Series(c.class)}, s.items)
	}
	return due
}

// drawn is a call, and the line that it is to start on.
type drawn struct {
	call
	// ack numbers the call's token, which it does not have yet.
	ack  uint64
	line *line
}

// startDue starts the calls from the one that is due at the given time, and returns when the next is.
// A call's token is one of many thousands, and two cache misses away. Each pass lets one of those overlap.
func (s *sender) startDue(due, now time.Duration) time.Duration {
	s.window.advance(now)
	var l *line
	var from int
	for s.burst = s.burst[:0]; due <= now && due < s.length && len(s.burst) < maxBurst; due = s.dueAfter(due) {
		if len(s.burst) == 0 || s.Gather == 0 {
			l, from = s.pick(now)
		}
		c := s.draw(due, from)
		if c.line = l; c.hasToken() {
			prefetch.One(s.acks.stored(c.ack))
		}
		s.burst = append(s.burst, c)
	}
	floor := s.window.floor()
	for i := range s.burst {
		c := &s.burst[i]
		c.floor = floor
		if c.hasToken() {
			c.token = s.acks.get(c.ack)
			c.floor = max(floor, c.token.Revision)
			prefetch.One(unsafe.StringData(c.token.Token))
		}
	}
	for i := range s.burst {
		c := &s.burst[i]
		s.start(c.call, c.line, &c.line.endpoint)
	}
	return due
}

// rateAt returns the sender's calls a second at a time.
func (s *sender) rateAt(t time.Duration) float64 {
	if s.Flood > 0 && t < time.Duration(s.Warmup)*time.Second {
		return s.perSecond * s.Flood / s.Rate
	}
	return s.perSecond
}

// dueAfter returns when the call that follows one is due.
func (s *sender) dueAfter(last time.Duration) time.Duration {
	return last + gap(s.random, s.rateAt(last))
}

// draw returns a new call from one region's clients, without its token, floor and line.
func (s *sender) draw(due time.Duration, from int) drawn {
	c := drawn{call: call{due: due, draw: s.random.Uint64(), from: from}}
	if u := s.random.Float64(); s.Consistent > 0 && s.random.Float64() < s.Consistent {
		c.class = history.FullyConsistent
	} else if u < 0.5 {
		c.class, c.ack = history.OldToken, s.window.oldToken(s.random)
	} else if u < 0.6 {
		if c.ack = s.window.fresh(s.random); c.ack != 0 {
			c.class = history.FreshToken
		}
	}
	return c
}

// start begins a call on a line. If there is no line, or it is down, the call fails at the blamed endpoint.
// As in a standard client, a call waits for a connection that has just been ended to be replaced.
func (s *sender) start(c call, l *line, blamed *endpoint) {
	if l != nil && !l.usable() && !l.down() {
		l.held = append(l.held, c)
		return
	}
	if l == nil || l.channel == nil {
		blamed.failed(&c, codes.Unavailable, s.items)
		return
	}
	if l.channel.Start(c, c.due+s.Timeout); !l.unsent {
		l.unsent, s.unsent = true, append(s.unsent, l)
	}
	if !c.retry {
		l.started = append(l.started, report.Call{Due: c.due, Region: c.from, Series: report.Lateness})
	}
}

// flushOldest sends the calls of the line that has waited longest, and reports whether others still wait.
// The calls' lateness includes the time that this takes.
func (s *sender) flushOldest() (more bool) {
	if len(s.unsent) == 0 {
		return false
	}
	l := s.unsent[0]
	s.unsent = slices.Delete(s.unsent, 0, 1)
	if l.channel != nil && l.channel.Flush() && !l.blocked {
		l.blocked, s.blocked = true, append(s.blocked, l)
	}
	now := s.now()
	for _, c := range l.started {
		s.meter.Answered(c, now, 1, 0)
	}
	l.unsent, l.started = false, l.started[:0]
	return len(s.unsent) > 0
}
