package front

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"quillhouse.example/pemba/internal/lab/must"
)

// The pause is only a least length, so a busy machine cannot fail this test.
func TestTheTimeoutOfAWriteRunsWhileItWaitsInTheSocket(t *testing.T) {
	const kernelTick = 10 * time.Millisecond
	for _, connection := range []string{"keyless", "busy", "flooded"} {
		t.Run(connection, func(t *testing.T) {
			s, deadlines := newWriteServer(), make(chan time.Time, 1)
			s.RegisterInline(writeMethod, func(call *Call, message string) bool {
				deadline, _ := call.Deadline()
				deadlines <- deadline
				call.Reply([]byte(message))
				return true
			})
			conn := must.Get(driver{polled: true}.serve(t, s.echoServer)(t.Context()))
			defer conn.Close()
			p := newPeer(t, conn, nil)
			if connection != "keyless" {
				p.open(1, echoMethod)
				p.say(1, "now", true)
				p.await("grpc-status: 0")
				for !s.established()[0].socket.isPolled() {
					runtime.Gosched()
				}
			}
			p.request(3, []string{":method", "POST", ":scheme", "http", ":path", publicMethod, "content-type", "application/grpc"})
			p.say(3, "pause", true)
			<-s.entered
			if connection == "flooded" {
				for range 3 {
					_ = p.WriteRawFrame(0xf0, 0, 0, make([]byte, maxFrameBytes))
				}
			}
			p.open(5, writeMethod, "grpc-timeout", "1H")
			p.say(5, "inline", true)
			for sender := (&socket{Conn: conn}); sender.unacknowledged(); {
				time.Sleep(time.Millisecond)
			}
			arrivedBy := time.Now()
			time.Sleep(3 * lookEvery)
			if connection != "keyless" {
				_ = p.WritePing(false, [8]byte{1})
			}
			close(s.release)
			if late := (<-deadlines).Sub(arrivedBy) - time.Hour; late > lookEvery+kernelTick || late < -time.Hour/2 {
				t.Errorf("the timeout counts from %v after the write arrived", late)
			}
		})
	}
}

// Otherwise the first write after a quiet hour would seem to have waited for that hour.
func TestAnIdlePollerGoesOnLooking(t *testing.T) {
	p := must.Get(newPoller()).(*epoll)
	defer p.close()
	p.delay = untilReady
	for range 2 {
		p.step(0)
		for n := 0; n <= 0; {
			if n, _ = unix.Poll([]unix.PollFd{{Fd: int32(p.timer), Events: unix.POLLIN}}, 60_000); n == 0 {
				t.Fatal("nothing wakes the poller")
			}
		}
		if wait := p.timerAt.Sub(p.lookedAt); wait < lookEvery || time.Now().Before(p.timerAt) {
			t.Errorf("the poller woke early, from a sleep of %v", wait)
		}
	}
}
