package front

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// drive plays two seconds of reads, a millisecond and 100 calls each, in which a ping waits behind
// queued calls. It reports whether any read of the second second was late.
func drive(b *backlog, now *time.Time, queued, limit int) (late bool) {
	ahead := 0
	for i := range 2000 {
		*now = now.Add(time.Millisecond)
		if b.read(*now, true, limit) {
			ahead = queued
		}
		late, b.calls = i > 1000 && (late || b.late), b.calls+100
		if ahead -= 100; ahead < 0 && !b.pinged.IsZero() {
			b.answered(*now)
		}
	}
	return late
}

func TestOnlyAFloodIsRefused(t *testing.T) {
	var b backlog
	now := time.Unix(1, 0)
	for _, step := range []struct {
		queued, limit int
		refused       bool
	}{
		{0, maxStreams, false}, {2000, maxStreams, false}, {maxStreams, maxStreams, true}, {2000, maxStreams, false},
		{maxStreams, wideStreams, false}, {wideStreams, wideStreams, true},
	} {
		if drive(&b, &now, step.queued, step.limit) != step.refused {
			t.Errorf("with %d calls queued, want refused to be %v", step.queued, step.refused)
		}
	}
}

// The server has kept up, and then does not run for a while, with a ping's answer a few reads away.
func TestAServersOwnPauseIsNotTakenForAFlood(t *testing.T) {
	var b backlog
	now := time.Unix(1, 0)
	drive(&b, &now, 0, wideStreams)
	b.read(now, true, wideStreams)
	b.calls += 2 * minFloodCalls
	if b.read(now.Add(400*time.Millisecond), true, wideStreams); b.late {
		t.Error("checks are refused")
	}
}

func TestOnlyAConnectionBusyWithChecksMayHaveMoreCallsOpen(t *testing.T) {
	var l streamLimit
	now := time.Unix(1, 0)
	for i, step := range []struct {
		calls int
		after time.Duration
		want  uint32
	}{
		{100, streamsPeriod, 0}, {maxStreams - 1, 0, 0}, {1, 0, wideStreams}, {maxStreams, streamsPeriod, 0},
		{100, streamsPeriod / 2, 0}, {100, streamsPeriod / 2, maxStreams},
	} {
		l.inlined, now = l.inlined+step.calls, now.Add(step.after)
		if got := l.update(now); got != step.want {
			t.Errorf("step %d: got %d, want %d", i, got, step.want)
		}
	}
}

func TestACallBehindAFloodThatFillsTheFirstLimitIsAnswered(t *testing.T) {
	simulateEachDriver(t, func(t *testing.T, d driver) { callBehind(t, d, maxStreams) })
}

// callBehind makes a call on a connection that has so many others open.
func callBehind(t *testing.T, d driver, calls int) {
	_, conn, keyed := d.start(t)
	flooding, endFlood := context.WithCancel(keyed)
	ctx, cancel := context.WithTimeout(keyed, 3*time.Second)
	defer cancel()
	var flood sync.WaitGroup
	defer flood.Wait()
	defer endFlood()
	for range calls {
		flood.Go(func() { _ = conn.Invoke(flooding, echoMethod, wrapperspb.String("never"), new(text)) })
	}
	synctest.Wait()
	if err := conn.Invoke(ctx, echoMethod, wrapperspb.String("now"), new(text)); status.Code(err) == codes.DeadlineExceeded {
		t.Error("it queued in the client until its deadline")
	}
}

func TestAFloodOverManyConnectionsIsShedAndSparesAnotherKey(t *testing.T) {
	simulateEachDriver(t, func(t *testing.T, d driver) {
		const conns, callsEach, checkTime = 32, 400, 50 * time.Microsecond
		server, answered, shed := newEchoServerFor(8*conns), 0, 0
		server.loop.maxWorkers = 1
		server.config.Refused = func(_ string, _ codes.Code, calls int) { shed += calls }
		server.RegisterInline(echoMethod, func(call *Call, _ string) bool {
			time.Sleep(checkTime)
			answered++
			call.Reply(nil)
			return true
		})
		connect := d.servePeers(t, server)
		other := connect()
		call := func(stream uint32) {
			other.open(stream, echoMethod, "authorization", "other")
			other.say(stream, "", true)
			other.expect(70*time.Millisecond, "grpc-status: 0") // A round of all connections takes 250.
		}
		call(1)
		var flood sync.WaitGroup
		for range conns {
			p := connect()
			flood.Go(func() {
				for i := range uint32(callsEach) {
					p.open(2*i+1, echoMethod)
					p.say(2*i+1, "", true)
				}
			})
		}
		for stream := uint32(3); stream < 15; stream += 2 {
			call(stream)
		}
		flood.Wait()
		time.Sleep(time.Second)
		synctest.Wait()
		if shed == 0 || answered < overdueCalls || answered+shed < conns*callsEach {
			t.Errorf("%d calls were answered and %d shed", answered, shed)
		}
	})
}
