package front

import (
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/platform/mesh"
)

func TestAHandshakeDoesNotWaitForOthersBehindItsProxy(t *testing.T) {
	knownbug.Expect(t, "anonymous-connections", "the handshake waited", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			const proxy = "192.0.2.1"
			all, began := newAnonymousSockets(maxAnonymous), time.Now()
			all.handshakes = rate.NewLimiter(100, 1)
			var flood sync.WaitGroup
			defer flood.Wait()
			for range 200 {
				s := visitFrom(t, all, proxy)
				flood.Go(func() { _, _ = s.Read(make([]byte, 1)) })
			}
			synctest.Wait()
			must.Get(visitFrom(t, all, proxy).Read(make([]byte, 1)))
			if waited := time.Since(began); waited > time.Second {
				t.Errorf("the handshake waited %v", waited)
			}
		})
	})
}

func TestACallBehindAFloodIsAnsweredOrRefused(t *testing.T) {
	knownbug.Expect(t, "flood-outlasts-itself", "it queued in the client", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			s, conn := serveInMemory(t)
			s.entered = make(chan struct{}, 2*maxStreams)
			ctx, cancel := context.WithTimeout(withKey(t.Context()), 3*time.Second)
			defer cancel()
			var flood sync.WaitGroup
			defer flood.Wait()
			defer close(s.release)
			for range maxStreams {
				flood.Go(func() { _ = conn.Invoke(withKey(t.Context()), echoMethod, wrapperspb.String("wait"), new(text)) })
			}
			synctest.Wait()
			if err := conn.Invoke(ctx, echoMethod, wrapperspb.String("now"), new(text)); status.Code(err) == codes.DeadlineExceeded {
				t.Error("it queued in the client until its deadline")
			}
		})
	})
}

func withKey(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "authorization", "key")
}

func serveInMemory(t *testing.T) (*echoServer, *grpc.ClientConn) {
	network, s := mesh.NewMemory(), newEchoServer()
	listener := must.Get(network.Host("server").Listen("server"))
	go func() { _ = s.Serve(listener) }()
	t.Cleanup(s.stopNow)
	conn := must.Get(grpc.NewClient("passthrough:///server", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			return network.Host("client").Dial(ctx, addr)
		})))
	t.Cleanup(func() { _ = conn.Close() })
	return s, conn
}
