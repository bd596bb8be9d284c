// Package floor measures what the network and the machines alone add to a check: a bare TCP echo,
// with the packets that a run's checks would make.
package floor

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/bench/driver"
	"quillhouse.example/pemba/internal/lab/bench/nap"
	"quillhouse.example/pemba/internal/lab/bench/report"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// These are about the sizes of a check of quillhouse, as a call of its own and as a part of a shared message.
	callBytes, callReplyBytes         = 160, 100
	gatheredBytes, gatheredReplyBytes = 64, 4
	// connections is an ordinary client's to each node.
	connections = 4
	// framesPerSender is the rate that one sender has time for, with room to spare.
	framesPerSender = 75_000
	// An echo fails if it is not back this long after the last was due.
	timeout = 3 * time.Second
)

// Config describes one machine's part of a measurement.
type Config struct {
	// Echoes are the addresses of the echo servers in this machine's Region.
	Echoes []string
	Region string
	// Rate is the checks a second of all Generators, of which this is number Part, from zero.
	Rate             float64
	Part, Generators int
	// Gathered sends each server one frame a millisecond, of the size of its checks. Otherwise each check is a frame.
	Gathered bool
	// Requests is how many requests, on average, a server sends to its peers before it answers a frame. They go in one round.
	Requests float64
	// Start, if set, is when the warm-up begins.
	Start           time.Time
	Warmup, Seconds int
}

// line is one connection.
type line struct {
	net.Conn
	// unanswered holds the due time of each frame that has been sent, and is closed after the last.
	unanswered chan time.Duration
	out        []byte
}

type run struct {
	Config
	meter  *report.Meter
	length time.Duration
}

// Run sends the frames, and returns their round trips from when each was due.
func Run(ctx context.Context, c Config) (*driver.Result, error) {
	switch {
	case len(c.Echoes) == 0 || !(c.Rate >= 1 && c.Rate <= 1e8) || c.Seconds < 1 || c.Warmup < 0:
		return nil, errors.New("a floor needs an echo server, a rate from 1 to 100 million a second, and at least 1 s")
	case !(c.Requests >= 0 && c.Requests <= maxRequests):
		return nil, fmt.Errorf("a check may send from 0 to %d requests", maxRequests)
	case c.Requests > 0 && c.Gathered:
		return nil, errors.New("a floor can gather its checks or send requests for each, but not both")
	case !c.Start.IsZero() && time.Since(c.Start) > time.Second:
		return nil, errors.New("the start time has passed")
	}
	settings := report.Settings{Client: report.Echo, Rate: c.Rate, Warmup: c.Warmup, Seconds: c.Seconds, Generators: c.Generators}
	r := &run{Config: c, meter: report.NewMeter(settings, []string{c.Region}), length: time.Duration(c.Warmup+c.Seconds) * time.Second}
	perSecond, each := c.Rate/float64(c.Generators), connections
	if c.Gathered {
		each = 1
	}
	lines := make([]*line, each*len(c.Echoes))
	for i := range lines {
		conn, err := (&net.Dialer{Timeout: timeout}).DialContext(ctx, "tcp", c.Echoes[i%len(c.Echoes)])
		if err != nil {
			return nil, err
		}
		defer conn.Close()
		lines[i] = &line{Conn: conn, unanswered: make(chan time.Duration, 1<<18)}
	}
	r.Start = time.Now().Add(max(0, time.Until(c.Start)))
	if !pause.For(ctx, time.Until(r.Start)) {
		return nil, ctx.Err()
	}
	var running sync.WaitGroup
	for _, l := range lines {
		_ = l.SetDeadline(r.Start.Add(r.length + timeout)) // If it fails, so does every read.
		running.Go(func() { r.receive(l) })
	}
	if c.Gathered {
		running.Go(func() { r.sendGathered(ctx, lines, perSecond) })
	} else {
		senders := min(len(lines), 1+int(perSecond/framesPerSender))
		for i := range senders {
			own := lines[i*len(lines)/senders : (i+1)*len(lines)/senders]
			running.Go(func() { r.sendEach(ctx, own, perSecond*float64(len(own))/float64(len(lines))) })
		}
	}
	running.Wait()
	return &driver.Result{Measurement: &report.Measurement{Floor: r.meter.Measurement(c.Part)}}, ctx.Err()
}

func (r *run) now() time.Duration { return time.Since(r.Start) }

func (r *run) sendEach(ctx context.Context, lines []*line, perSecond float64) {
	defer finish(lines)
	gap := func() time.Duration { return time.Duration(rand.ExpFloat64() / perSecond * float64(time.Second)) }
	for due := gap(); due < r.length && ctx.Err() == nil; {
		r.napUntil(due)
		for now := r.now(); due <= now && due < r.length; due += gap() {
			r.add(lines[rand.IntN(len(lines))], header{size: callBytes, replySize: callReplyBytes, requests: int(r.Requests + rand.Float64())}, due)
		}
		flush(lines)
	}
}

func (r *run) sendGathered(ctx context.Context, lines []*line, perSecond float64) {
	defer finish(lines)
	checks := min(max(1, int(perSecond/1000)/len(lines)), maxFrameBytes/gatheredBytes-1)
	// Machines do not tick together.
	for due := rand.N(time.Millisecond); due < r.length && ctx.Err() == nil; due += time.Millisecond {
		r.napUntil(due)
		for _, l := range lines {
			r.add(l, header{size: headerBytes + checks*gatheredBytes, replySize: headerBytes + checks*gatheredReplyBytes}, due)
		}
		flush(lines)
	}
}

func (r *run) napUntil(due time.Duration) {
	for wait := due - r.now(); wait > 0; wait = due - r.now() {
		nap.InKernel(wait)
	}
}

func (r *run) add(l *line, h header, due time.Duration) {
	h.due = due
	l.out = appendFrame(l.out, h)
	l.unanswered <- due
	r.meter.Answered(report.Call{Due: due, Series: report.Lateness}, r.now(), 1, 0)
}

func flush(lines []*line) {
	for _, l := range lines {
		if len(l.out) > 0 {
			_, _ = l.Write(l.out) // The receiver meets the same error, and fails the frames.
			l.out = l.out[:0]
		}
	}
}

func finish(lines []*line) {
	for _, l := range lines {
		close(l.unanswered)
	}
}

func (r *run) receive(l *line) {
	in := bufio.NewReaderSize(l, 64<<10)
	var err error
	for due := range l.unanswered {
		var reply header
		if err == nil {
			reply, err = readFrame(in)
		}
		if err == nil && (reply.due < 0 || reply.due >= r.length) {
			err = errNoEcho
		}
		if err == nil {
			r.meter.Answered(report.Call{Due: reply.due}, r.now(), 1, 0)
		} else {
			r.meter.Failed(report.Call{Due: due}, l.RemoteAddr().String(), codes.Unavailable, 1)
		}
	}
}
