package front

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/platform/mesh"
)

// burst is some calls on one connection, which the test ends one at a time.
type burst struct {
	t       *testing.T
	calls   []*Call
	cancels []context.CancelFunc
	// received counts the replies that have reached the client.
	received atomic.Int32
}

func openBurst(t *testing.T, size int) *burst {
	network, server, opened := mesh.NewMemory(), newEchoServer(), make(chan *Call)
	server.RegisterInline(echoMethod, func(call *Call, _ string) bool {
		opened <- call
		return true
	})
	listener, err := network.Host("server").Listen("server")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.stopNow)
	// Static windows keep the client from sending pings, whose answers would take replies with them.
	client, err := grpc.NewClient("passthrough:///server", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(firstWindow), grpc.WithStaticConnWindowSize(firstWindow),
		grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			return network.Host("client").Dial(ctx, addr)
		}))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = client.Close() })

	b := &burst{t: t}
	for range size {
		ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(t.Context(), "authorization", "key"))
		go func() {
			if client.Invoke(ctx, echoMethod, new(text), new(text)) == nil {
				b.received.Add(1)
			}
		}()
		b.calls, b.cancels = append(b.calls, <-opened), append(b.cancels, cancel)
	}
	synctest.Wait()
	return b
}

func (b *burst) expectAfter(wait time.Duration, want int32) {
	b.t.Helper()
	time.Sleep(wait)
	synctest.Wait()
	if got := b.received.Load(); got != want {
		b.t.Errorf("the client has %d replies, want %d", got, want)
	}
}

func TestRepliesLinger(t *testing.T) {
	for name, test := range map[string]func(*burst){
		"until few calls are open": func(b *burst) {
			b.calls[0].Reply(nil)
			b.calls[1].Reply(nil)
			b.calls[2].Reply(nil)
			b.expectAfter(0, 0)
			b.calls[3].Reply(nil)
			b.expectAfter(0, 4)
		},
		"for a bounded time, which later ones do not extend": func(b *burst) {
			b.calls[0].Reply(nil)
			b.expectAfter(lingerTime-1, 0)
			b.calls[1].Reply(nil)
			b.expectAfter(1, 2)
		},
		"until their calls are old": func(b *burst) {
			time.Sleep(lingerAge - lingerTime/2)
			b.calls[0].Reply(nil)
			b.expectAfter(0, 0)
			b.expectAfter(lingerTime/2, 1)
			b.calls[1].Reply(nil)
			b.expectAfter(0, 2)
		},
		"no longer after a cancelled call, which had nothing to send": func(b *burst) {
			b.cancels[0]()
			synctest.Wait()
			b.calls[0].Reply(nil)
			b.expectAfter(lingerTime, 0)
			b.calls[1].Reply(nil)
			b.expectAfter(lingerTime, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { test(openBurst(t, 3+lingerCalls)) })
		})
	}
}
