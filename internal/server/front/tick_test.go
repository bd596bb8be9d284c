package front

import (
	"context"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
)

func TestGatheredMessagesWaitForTicksOnlyIfTheyAreManyOrTheLoopIsBusy(t *testing.T) {
	for name, c := range map[string]struct {
		perTick   arrivals
		load      float64
		wantTicks bool
	}{
		"single calls":     {arrivals{messages: 5, calls: 5}, 0.1, true},
		"a few proxies":    {arrivals{messages: 4, calls: 50}, 0.1, false},
		"many proxies":     {arrivals{messages: 12, calls: 50}, 0.1, true},
		"a busy loop":      {arrivals{messages: 2, calls: 100}, 0.6, true},
		"one busy gateway": {arrivals{messages: 1, calls: 100}, 0.6, false},
	} {
		var total arrivals
		now, ticked := time.Now(), 0
		decider := ticker{since: now}
		const ticks = 10_000
		for i := range ticks {
			switch {
			case i%1000 == 0:
				decider.noteLoad(3) // A stall.
			case i%int(sampleTime/tick) == 0:
				decider.noteLoad(c.load)
			}
			now = now.Add(tick)
			total.add(c.perTick)
			if decider.update(now, total); decider.on {
				ticked++
			}
		}
		if c.wantTicks && ticked < ticks*9/10 {
			t.Errorf("%s: only %d ticks of %d", name, ticked, ticks)
		}
		if !c.wantTicks && ticked > 0 {
			t.Errorf("%s: %d ticks", name, ticked)
		}
	}
}

func TestTicksAreNotKeptForOneSampleThatSomethingElseSlowed(t *testing.T) {
	steps := 0
	share := shareTicked(func(ticking bool) int {
		if steps++; ticking || steps < 50 {
			return 16 // Each caller makes one call a tick.
		}
		return 160
	}, 1)
	if share > 0.1 {
		t.Errorf("callers that wait had ticks for %.2f of the time", share)
	}
}

func TestABusyLoopServesTheSameCallsInFewerTicks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, reserve := flushingSlowly(), new(notedReserve)
		server.loop.maxWorkers, server.loop.reserve, server.loop.ticker = 1, reserve, ticker{on: true, since: time.Now().Add(time.Hour)}
		p, stream := driver{polled: true, simulated: true}.servePeers(t, server)(), uint32(1)
		// ticksAt loads the loop for a second, and returns how many ticks its last fifth had.
		ticksAt := func(load float64) int32 {
			for range 5 {
				reserve.rests.Store(0)
				for range 20 {
					for range 40 {
						p.open(stream, echoMethod)
						p.say(stream, time.Duration(load*float64(tick/4)).String(), true)
						stream += 2
						time.Sleep(tick / 4)
					}
					for len(p.heard) > 0 {
						<-p.heard
					}
				}
			}
			return reserve.rests.Load()
		}
		for _, c := range []struct {
			load        float64
			least, most int32
		}{{0.5, 195, 205}, {0.7, 142, 158}, {0.85, 95, 105}, {0.2, 195, 205}} {
			if ticks := ticksAt(c.load); ticks < c.least || ticks > c.most {
				t.Errorf("at a load of %v, 200 ms had %d ticks, want %d to %d", c.load, ticks, c.least, c.most)
			}
		}
		time.Sleep(2 * longestTick)
	})
}

func TestAHandlersReplyWaitsForNoTickIfItsConnectionHasNoOtherCall(t *testing.T) {
	simulateEachDriver(t, func(t *testing.T, d driver) {
		server, entered := newEchoServer(), make(chan struct{})
		server.loop.ticker = ticker{on: true, since: time.Now().Add(time.Hour)}
		server.methods[chatMethod].stream = func(any, grpc.ServerStream) error {
			close(entered)
			time.Sleep(tick / 4)
			return nil
		}
		p := d.servePeers(t, server)()
		p.open(1, chatMethod)
		<-entered
		p.expect(tick/4, "grpc-status: 0")
	})
}

func TestOnOneProcessorAFewDeclinedChecksBeginBeforeTheirBatchAndManyDoNot(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		server := newEchoServer()
		server.loop.ticker = ticker{on: true, since: time.Now().Add(time.Hour)}
		var begun, early atomic.Int32
		server.methods[echoMethod].unary = func(any, context.Context, func(any) error, grpc.UnaryServerInterceptor) (any, error) {
			begun.Add(1)
			return new(text), nil
		}
		server.RegisterInline(echoMethod, func(call *Call, message string) bool {
			if !strings.HasSuffix(message, "now") {
				return false
			}
			batch := call.Batch().(*replies)
			*batch = append(*batch, func() {
				early.Add(min(begun.Load(), 1))
				call.Reply(nil)
			})
			return true
		})
		p, stream := driver{polled: true, simulated: true}.servePeers(t, server)(), uint32(1)
		const ticks = 100
		time.Sleep(tick / 2)
		for declined, wantEarly := range map[int]bool{1: true, fewDeclined: true, fewDeclined + 1: false} {
			for range ticks {
				begun.Store(0)
				for _, word := range append(make([]string, declined), "now") {
					p.open(stream, echoMethod)
					p.say(stream, word, true)
					stream += 2
				}
				p.expect(2*tick, slices.Repeat([]string{"grpc-status: 0"}, declined+1)...)
			}
			// Go now and then takes a goroutine out of its turn.
			if n := early.Swap(0); (n > ticks/2) != wantEarly {
				t.Errorf("with %d declined, a handler came first in %d ticks of %d", declined, n, ticks)
			}
		}
	})
}
