package router

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"

	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// A node that is down is tried again after a pause that doubles between these.
	minRedial, maxRedial = 50 * time.Millisecond, time.Second
	// retireTime lets the calls to a node that has left the routes finish.
	retireTime    = 30 * time.Second
	healthTimeout = time.Second
)

// node is one address, which all callers share.
type node struct {
	addr string
	// bulk carries the standard streams, so that checks never queue behind an export or an import.
	conn, bulk *grpc.ClientConn
	// ctx ends when the node leaves the routes.
	ctx    context.Context
	retire context.CancelFunc
	region string // once it has greeted; guarded by the router's mutex
	// distance is the shortest round trip so far, as a time.Duration, or zero before the first.
	distance atomic.Int64
}

// nodeAt returns the node at an address, which it adds if need be. The caller holds r.mu.
func (r *Router) nodeAt(addr string) (n *node, err error) {
	if n := r.nodes[addr]; n != nil {
		return n, nil
	}
	n = &node{addr: addr}
	if n.conn, err = r.dial(addr); err != nil {
		return nil, err
	}
	if n.bulk, err = r.dial(addr); err != nil {
		_ = n.conn.Close()
		return nil, err
	}
	n.ctx, n.retire = context.WithCancel(r.ctx)
	r.nodes[addr] = n
	r.running.Go(func() {
		<-n.ctx.Done()
		pause.For(r.ctx, retireTime)
		_, _ = n.conn.Close(), n.bulk.Close()
	})
	return n, nil
}

func (r *Router) dial(addr string) (*grpc.ClientConn, error) {
	transport := credentials.NewTLS(r.config.TLS)
	if !r.config.secures(addr) {
		transport = insecure.NewCredentials()
	}
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(transport),
		grpc.WithStaticStreamWindowSize(1 << 20), // A window that adapts costs a ping for every batch.
		grpc.WithStaticConnWindowSize(16 << 20),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 15 * time.Second, Timeout: 5 * time.Second}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: minRedial, Multiplier: 2, Jitter: 0.2, MaxDelay: maxRedial},
			MinConnectTimeout: greetTimeout,
		}),
	}
	if r.config.Dial != nil {
		options = append(options, grpc.WithContextDialer(r.config.Dial))
	}
	return grpc.NewClient("passthrough:///"+addr, append(options, r.config.DialOptions...)...)
}

func (n *node) roundTrip() time.Duration { return time.Duration(n.distance.Load()) }

// measured takes note of a round trip.
func (n *node) measured(took time.Duration) {
	if shortest := n.roundTrip(); shortest == 0 || took < shortest {
		n.distance.Store(int64(max(took, 1)))
	}
}

func (n *node) health(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	reply, err := healthpb.NewHealthClient(n.conn).Check(ctx, &healthpb.HealthCheckRequest{})
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", n.addr, err)
	case reply.GetStatus() != healthpb.HealthCheckResponse_SERVING:
		return fmt.Errorf("%s is %s", n.addr, reply.GetStatus())
	}
	return nil
}
