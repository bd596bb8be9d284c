package proxy_test

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/proxy"
)

// meteredConn counts what has been read from it.
type meteredConn struct {
	net.Conn
	readBytes *atomic.Int64
}

func (c meteredConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	c.readBytes.Add(int64(n))
	return n, err
}

func TestAProxyChargesForTheLargeRepliesThatAreArriving(t *testing.T) {
	const calls, replyRows, linkRate, wait = 4, 1000, 200_000, 4 * time.Second
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "proxy-holds-arriving-replies", "but has charged for only", func(t *testing.T) {
		simulate(t, testcluster.Options{}, "", func(w *world) {
			rows := longRows(0, replyRows) // Each has a kilobyte, so no reply arrives in the wait.
			for i := range rows {
				rows[i].Resource.ID, rows[i].Subject.ID = "large", rows[i].Resource.ID+rows[i].Subject.ID
			}
			w.client.MustWrite(rows)
			host, arrived := w.Network.Host("metered"), new(atomic.Int64)
			dial := func(ctx context.Context, _ string) (net.Conn, error) {
				conn, err := host.Dial(ctx, w.Nodes[0].API)
				if err != nil {
					return nil, err
				}
				return meteredConn{conn, arrived}, nil
			}
			p := must.Get(proxy.New(proxy.Config{
				Nodes: router.Config{Endpoints: []string{"node:1"}, Plaintext: true, Dial: dial}, MemoryBytes: 1 << 30, Logger: slog.New(slog.DiscardHandler),
			}))
			defer p.Stop(w.Context())
			listener := must.Get(host.Listen("metered-api"))
			go func() { _ = p.Serve(listener) }() // It fails only by being stopped.
			client := testcluster.Connect(w.T, "metered-api", testcluster.Key, grpc.WithContextDialer(w.Network.Host(testcluster.ClientHost).Dial))
			must.Get(client.ReadSchema(w.Context(), new(v1.ReadSchemaRequest)))
			time.Sleep(2 * time.Second)

			defer w.SlowLinks(testcluster.Names(w.Nodes...), []string{"metered"}, netem.Slowness{BytesPerSecond: linkRate})()
			idle := p.HeldBytes()
			arrived.Store(0)
			ctx, cancel := context.WithCancel(w.Context())
			var expanding sync.WaitGroup
			var ended atomic.Int32
			for range calls {
				expanding.Go(func() {
					defer ended.Add(1)
					_, _ = client.ExpandPermissionTree(ctx, &v1.ExpandPermissionTreeRequest{
						Resource: &v1.ObjectReference{ObjectType: "doc", ObjectId: "large"}, Permission: "viewer",
					})
				})
			}
			time.Sleep(wait)
			switch held, charged := int(arrived.Load()), p.HeldBytes()-idle; {
			case ended.Load() > 0 || held < 1<<19:
				w.Errorf("%d calls have ended, and %d bytes have arrived", ended.Load(), held)
			case charged < held/2:
				w.Errorf("the proxy holds %d bytes of unfinished replies, but has charged for only %d", held, charged)
			}
			cancel()
			expanding.Wait()
		})
	})
}
