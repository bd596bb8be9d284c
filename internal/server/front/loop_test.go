package front

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/lab/must"
)

// shareTicked plays ten seconds of traffic, which says how many messages arrive in a millisecond with ticks or without.
func shareTicked(traffic func(ticking bool) int, callsEach int) float64 {
	const steps = 10_000
	t := ticker{load: 1}
	ticked, total, now := 0, arrivals{}, time.Unix(1, 0)
	for range steps {
		if t.on {
			ticked++
		}
		messages := traffic(t.on)
		total.add(arrivals{messages, messages * callsEach})
		now = now.Add(tick)
		t.update(now, total)
	}
	return float64(ticked) / steps
}

func TestTicksAreOnlyForCallsThatArriveRegardless(t *testing.T) {
	source := rand.NewPCG(1, 2)
	random := rand.New(source)
	poisson := func(mean float64) func(bool) int {
		return func(bool) (n int) {
			for sum := random.ExpFloat64(); sum < mean; sum += random.ExpFloat64() {
				n++
			}
			return n
		}
	}
	waiting := func(callers, callsEach int) func(bool) int {
		return func(ticking bool) int {
			if ticking {
				return callers
			}
			return callers * callsEach
		}
	}
	slowed := func(mean, share float64) func(bool) int {
		return func(ticking bool) int {
			if ticking {
				return poisson(mean * (1 - share))(ticking)
			}
			return poisson(mean)(ticking)
		}
	}
	step := 0.0
	swelling := func(ticking bool) int {
		step++
		return poisson(50 + 10*math.Sin(step/100))(ticking)
	}
	for name, c := range map[string]struct {
		arrivals    func(bool) int
		least, most float64
	}{
		"1,000 calls a second":        {poisson(1), 0, 0},
		"8,000 calls a second":        {poisson(8), 0.95, 1},
		"50,000 calls a second":       {poisson(50), 0.95, 1},
		"one caller":                  {waiting(1, 8), 0, 0.01},
		"four callers":                {waiting(4, 5), 0, 0.01},
		"callers that lose a tenth":   {slowed(50, 0.1), 0, 0.5},
		"a load that swells and ebbs": {swelling, 0.8, 1},
		"64 callers":                  {waiting(64, 2), 0, 0.01},
	} {
		source.Seed(1, 2)
		if share := shareTicked(c.arrivals, 1); share < c.least || share > c.most {
			t.Errorf("%s: ticks for %.3f of the time, want %v to %v", name, share, c.least, c.most)
		}
	}
	for name, c := range map[string]struct {
		messages    func(bool) int
		least, most float64
	}{
		"500 messages a second":       {poisson(0.5), 0, 0.2},
		"2,000 messages a second":     {poisson(2), 0.9, 1},
		"a stream whose callers wait": {waiting(1, 3), 0, 0.02},
	} {
		source.Seed(1, 2)
		if share := shareTicked(c.messages, 50); share < c.least || share > c.most {
			t.Errorf("%s: ticks for %.3f of the time, want %v to %v", name, share, c.least, c.most)
		}
	}
}

// A client that spaces its own messages loses too little by ticks for a trial to show that its callers wait.
func TestTicksThatFindOneMessageEachAreNotKept(t *testing.T) {
	for freeRate := 1000; freeRate <= 2000; freeRate += 10 {
		due := 0
		traffic := func(ticking bool) int {
			if ticking {
				return 1
			}
			due = due%1000 + freeRate
			return due / 1000
		}
		if share := shareTicked(traffic, 16); share > 0.03 {
			t.Errorf("%d messages a second: ticks for %.3f of the time", freeRate, share)
		}
	}
}

func TestClientsGetEqualTurnsHoweverManyConnectionsTheyHave(t *testing.T) {
	var q readyQueue
	for _, client := range []struct {
		name  string
		conns int
		work  time.Duration
	}{{"many floods", 100, sliceTime}, {"many quiet", 1000, sliceTime / 50}, {"one flood", 1, sliceTime}} {
		for range client.conns {
			q.push(&conn{loopState: loopState{owner: client.name}, work: client.work})
		}
	}
	reads := map[string]int{}
	for range 10 * (1 + 50 + 1) {
		c := q.pop()
		reads[c.loopState.owner]++
		q.charge(c)
		q.push(c)
	}
	if want := map[string]int{"many floods": 10, "many quiet": 500, "one flood": 10}; !maps.Equal(reads, want) {
		t.Errorf("got %v, want %v", reads, want)
	}
}

func TestUnderLoadABatchSpansConnectionsAndALoneCallNeverWaits(t *testing.T) {
	simulateEachDriver(t, func(t *testing.T, d driver) {
		server, largest := newEchoServer(), 0
		server.RegisterInline(echoMethod, func(call *Call, _ string) bool {
			batch := call.Batch().(*replies)
			*batch = append(*batch, func() { call.Reply(nil) })
			largest = max(largest, len(*batch))
			return true
		})
		server.loop.maxWorkers = 1
		connect := d.servePeers(t, server)
		var peers [maxFiles / 4]*peer
		for i := range peers {
			peers[i] = connect()
		}
		stream := uint32(1)
		for ; stream < 200; stream += 2 {
			for _, p := range peers {
				p.open(stream, echoMethod)
				p.say(stream, "", true)
				time.Sleep(tick / 8)
			}
		}
		for _, p := range peers {
			p.expect(tick, slices.Repeat([]string{"grpc-status: 0"}, 100)...)
		}
		if largest < 7 {
			t.Errorf("the largest batch had %d calls", largest)
		}
		time.Sleep(100*tick + tick/2)
		peers[0].open(stream, echoMethod)
		peers[0].say(stream, "", true)
		peers[0].expect(0, "grpc-status: 0")
	})
}

func TestCostlyCallsAreSpreadOnceAWorkerIsOftenBusy(t *testing.T) {
	simulateEachDriver(t, func(t *testing.T, d driver) {
		const cost = 300 * time.Microsecond
		server := newEchoServer()
		server.loop.maxWorkers = 3
		server.RegisterInline(echoMethod, func(call *Call, _ string) bool {
			time.Sleep(cost)
			call.Reply(nil)
			return true
		})
		connect := d.servePeers(t, server)
		peers := []*peer{connect(), connect()}
		// call has both clients call, one just after the other, and returns when the second had its answer.
		stream := uint32(1)
		call := func() time.Duration {
			var sent time.Time
			for _, p := range peers {
				time.Sleep(time.Microsecond)
				p.open(stream, echoMethod)
				p.say(stream, "", true)
				sent = time.Now()
			}
			stream += 2
			peers[1].await("grpc-status: 0")
			return time.Since(sent)
		}
		var took time.Duration
		for range 100 {
			took = call()
			time.Sleep(tick - took)
		}
		if took > cost {
			t.Errorf("a call took %v, and so waited for the other", took)
		}
	})
}

// takingTime returns two clients that have each made a call, of a server whose inline handler takes as long as the request says.
func takingTime(t *testing.T, d driver, fixed ticker, first time.Duration) [2]*peer {
	server := newEchoServer()
	server.loop.maxWorkers, server.loop.ticker = 3, fixed
	server.RegisterInline(echoMethod, func(call *Call, message string) bool {
		time.Sleep(must.Get(time.ParseDuration(message[2:])))
		call.Reply(nil)
		return true
	})
	connect := d.servePeers(t, server)
	peers := [2]*peer{connect(), connect()}
	for _, p := range peers {
		p.open(1, echoMethod)
		p.say(1, first.String(), true)
		p.expect(time.Second, "grpc-status: 0")
	}
	return peers
}

func TestATicksWorkIsSharedBeforeItIsBegun(t *testing.T) {
	simulateEachDriver(t, func(t *testing.T, d driver) {
		const cost = sliceTime
		peers := takingTime(t, d, ticker{on: true, since: time.Now().Add(time.Hour)}, cost)
		var took time.Duration
		for stream := uint32(3); stream < 9; stream += 2 {
			sent := time.Now()
			for _, p := range peers {
				p.open(stream, echoMethod)
				p.say(stream, cost.String(), true)
			}
			for _, p := range peers {
				p.await("grpc-status: 0")
			}
			took = time.Since(sent)
			time.Sleep(tick - cost - time.Microsecond) // Until just before the next tick, if the work was shared.
		}
		if took > cost+time.Microsecond {
			t.Errorf("two calls of %v took %v", cost, took)
		}
	})
}

func TestAWorkerThatIsHeldUpDoesNotHoldUpOtherConnections(t *testing.T) {
	simulateEachDriver(t, func(t *testing.T, d driver) {
		peers := takingTime(t, d, ticker{}, 0)
		peers[0].open(3, echoMethod)
		peers[0].say(3, "5s", true)
		peers[0].expect(tick)
		peers[1].open(3, echoMethod)
		peers[1].say(3, "0s", true)
		peers[1].expect(2*stuckTime, "grpc-status: 0")
	})
}

// flushingSlowly returns a server whose batches take as long as their requests say.
func flushingSlowly() *echoServer {
	server := newEchoServer()
	server.loop.maxWorkers = 3
	server.RegisterInline(echoMethod, func(call *Call, message string) bool {
		message = strings.Clone(message)
		batch := call.Batch().(*replies)
		*batch = append(*batch, func() {
			time.Sleep(must.Get(time.ParseDuration(message[2:])))
			call.Reply(nil)
		})
		return true
	})
	return server
}

func TestOneConnectionCanUseSeveralWorkers(t *testing.T) {
	simulateEachDriver(t, func(t *testing.T, d driver) {
		const cost, calls = 2 * tick, 100
		p := d.servePeers(t, flushingSlowly())()
		for i := range uint32(calls) {
			p.open(2*i+1, echoMethod)
			p.say(2*i+1, cost.String(), true)
			time.Sleep(tick)
		}
		p.expect(2*cost, slices.Repeat([]string{"grpc-status: 0"}, calls)...)
	})
}

func TestAConnectionThatEndsFirstAnswersWhatOtherWorkersHold(t *testing.T) {
	simulateEachDriver(t, func(t *testing.T, d driver) {
		p := d.servePeers(t, flushingSlowly())()
		p.open(1, echoMethod)
		p.say(1, "0.1s", true)
		p.await("grpc-status: 0") // The loop now knows that this connection needs several workers.
		p.open(3, echoMethod)
		p.say(3, "1s", true)
		p.expect(tick)
		p.open(4, echoMethod) // A client's streams are odd.
		p.await("grpc-status: 0")
	})
}

// notedReserve counts what a Reserve is told.
type notedReserve struct {
	rests             atomic.Int32
	behind, wasBehind atomic.Bool
}

func (r *notedReserve) SetBehind(behind bool) {
	r.behind.Store(behind)
	r.wasBehind.CompareAndSwap(false, behind)
}

func (r *notedReserve) Rested(time.Time) { r.rests.Add(1) }
func (*notedReserve) Spare() bool        { return true }

func TestALoopThatCannotKeepUpDoesNotSayThatItRests(t *testing.T) {
	simulateEachDriver(t, func(t *testing.T, d driver) {
		server, reserve := flushingSlowly(), new(notedReserve)
		server.loop.maxWorkers, server.loop.reserve, server.loop.ticker = 1, reserve, ticker{on: true, since: time.Now().Add(time.Hour)}
		p, stream := d.servePeers(t, server)(), uint32(1)
		restsBeside := func(cost time.Duration) int32 {
			for range 20 {
				p.open(stream, echoMethod)
				p.say(stream, cost.String(), true)
				stream += 2
				time.Sleep(tick)
			}
			return reserve.rests.Swap(0)
		}
		if light, heavy := restsBeside(tick/10), restsBeside(2*tick); light < 19 || heavy > 2 {
			t.Errorf("it rested %d times beside light calls, and %d beside heavy ones", light, heavy)
		}
	})
}

func TestALoopSaysThatItIsBehindOnlyUntilItHasCaughtUp(t *testing.T) {
	simulateEachDriver(t, func(t *testing.T, d driver) {
		server, reserve := flushingSlowly(), new(notedReserve)
		server.loop.maxWorkers, server.loop.reserve, server.loop.ticker = 1, reserve, ticker{on: true, since: time.Now().Add(time.Hour)}
		p, stream := d.servePeers(t, server)(), uint32(1)
		for _, cost := range []time.Duration{tick / 10, 2 * tick} {
			for range 20 {
				p.open(stream, echoMethod)
				p.say(stream, cost.String(), true)
				stream += 2
				time.Sleep(tick)
			}
			if behind := reserve.wasBehind.Load(); behind != (cost > tick) {
				t.Errorf("with %v of work in each tick, it was behind: %v", cost, behind)
			}
		}
		time.Sleep(100 * tick)
		if reserve.behind.Load() {
			t.Error("it is behind with nothing to do")
		}
	})
}

// chopped writes in pieces of random sizes, so that records and frames are split anywhere.
type chopped struct{ net.Conn }

func (c chopped) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		n, err := c.Conn.Write(rest[:min(len(rest), 1+rand.IntN(1+len(p)/3))])
		if err != nil {
			return 0, err
		}
		rest = rest[n:]
	}
	return len(p), nil
}

func TestTLSSurvivesAnySplitAndAFullSocket(t *testing.T) {
	t.Run("at once", func(t *testing.T) { echoOverTLS(t, ticker{retryAt: time.Now().Add(time.Hour)}) })
	t.Run("with ticks", func(t *testing.T) { echoOverTLS(t, ticker{on: true, since: time.Now().Add(time.Hour)}) })
}

func echoOverTLS(t *testing.T, fixed ticker) {
	server := newEchoServer()
	server.loop.ticker = fixed
	server.config.TLS = &tls.Config{Certificates: certificates, NextProtos: []string{"h2"}}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = server.Serve(narrowListener{listener}) }()
	defer server.stopNow()
	client, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(credentials.NewTLS(&tls.Config{InsecureSkipVerify: true})),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return chopped{conn}, err
		}))
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	var callers sync.WaitGroup
	for size, calls := range map[int]int{0: 200, 50_000: 20, 1 << 20: 3} {
		callers.Go(func() {
			ctx, want := metadata.AppendToOutgoingContext(t.Context(), "authorization", "key"), "now"+strings.Repeat("x", size)
			for range calls {
				var got text
				if err := client.Invoke(ctx, echoMethod, wrapperspb.String(want), &got); err != nil || got.Value != want {
					t.Errorf("%d bytes: got %d, %v", size, len(got.Value), err)
					return
				}
			}
		})
	}
	callers.Wait()
}

// narrowListener gives its sockets little room for output.
type narrowListener struct{ net.Listener }

func (l narrowListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return conn, conn.(*net.TCPConn).SetWriteBuffer(64 << 10)
}

func TestAConnectionEndsHoweverItsClientLeaves(t *testing.T) {
	t.Run("goroutines", func(t *testing.T) { leaveInEveryWay(t, driver{}) })
	t.Run("poller", func(t *testing.T) { leaveInEveryWay(t, driver{polled: true}) })
}

func leaveInEveryWay(t *testing.T, d driver) {
	server := newEchoServerFor(1000)
	dial := d.serve(t, server)
	var clients sync.WaitGroup
	for i := range 60 {
		clients.Go(func() {
			conn, err := dial(t.Context())
			if err != nil {
				t.Error(err)
				return
			}
			defer conn.Close()
			tcp, p := conn.(*net.TCPConn), newPeer(t, conn, nil)
			p.open(1, echoMethod)
			p.say(1, "now", true)
			p.await("grpc-status: 0")
			p.open(3, chatMethod)
			p.open(5, echoMethod)
			p.say(5, "now", true)
			switch i % 3 {
			case 0: // The end arrives with the request, which is still answered.
				_ = tcp.CloseWrite()
				p.await("grpc-status: 0")
			case 1:
				_ = tcp.SetLinger(0)
			}
		})
	}
	clients.Wait()
	for len(server.established()) > 0 {
		time.Sleep(time.Millisecond)
	}
}

func TestAnInlineStreamKeepsItsOrder(t *testing.T) {
	onEachDriver(t, func(t *testing.T, d driver) {
		var inlined atomic.Int32
		server := newEchoServer()
		server.methods[chatMethod].stream = func(_ any, stream grpc.ServerStream) error {
			inline := InlineStream(stream.Context())
			inline.Offer(func(message string, _ Batch) (int, bool) {
				handled := !strings.HasSuffix(message, "7") && inline.TrySend([]byte(message))
				if handled {
					inlined.Add(1)
				}
				return 1, handled
			})
			return chat(nil, stream)
		}
		client, ctx := d.serve(t, server).grpc(t, smallWindows...), withKey(t.Context())
		stream, err := client.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, chatMethod)
		if err != nil {
			t.Fatal(err)
		}
		// Together they are more than a window.
		message := func(i int) string { return fmt.Sprint(strings.Repeat("x", 4*i), i) }
		var got text
		for first := 0; first < 1000; first += 4 {
			for i := first; i < first+4; i++ {
				_ = stream.SendMsg(wrapperspb.String(message(i)))
			}
			for i := first; i < first+4; i++ {
				if err := stream.RecvMsg(&got); err != nil || got.Value != message(i) {
					t.Fatalf("message %d: %d bytes, %v", i, len(got.Value), err)
				}
			}
		}
		if err := errors.Join(stream.CloseSend(), stream.RecvMsg(&got)); !errors.Is(err, io.EOF) || inlined.Load() == 0 {
			t.Errorf("%d messages were inline, and the end was %v", inlined.Load(), err)
		}
	})
}

func TestAMessageThatSpansFramesIsStillInline(t *testing.T) {
	simulateEachDriver(t, func(t *testing.T, d driver) {
		server := newEchoServer()
		server.methods[chatMethod].stream = func(_ any, stream grpc.ServerStream) error {
			inline := InlineStream(stream.Context())
			inline.Offer(func(message string, _ Batch) (int, bool) {
				var got text
				must.Do(proto.Unmarshal([]byte(message), &got))
				return 1, inline.TrySend(must.Get(proto.Marshal(wrapperspb.String(fmt.Sprint("inline ", strings.Count(got.Value, "x"))))))
			})
			return chat(nil, stream)
		}
		client := d.serve(t, server).grpc(t)
		stream := must.Get(client.NewStream(withKey(t.Context()), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, chatMethod))
		sizes := []int{1, maxFrameBytes - 9, maxFrameBytes - 8, maxFrameBytes - 7, 3 * maxFrameBytes, maxInlineBytes, maxInlineBytes - 4}
		for _, size := range slices.Repeat(sizes, 4) { // Together they are more than a window.
			synctest.Wait()
			var got text
			sent, want := strings.Repeat("x", size), fmt.Sprint("inline ", size)
			if size == maxInlineBytes {
				want = sent
			}
			if err := errors.Join(stream.SendMsg(wrapperspb.String(sent)), stream.RecvMsg(&got)); err != nil || got.Value != want {
				t.Fatalf("%d bytes: got %.20q, %v", size, got.Value, err)
			}
		}
	})
}
