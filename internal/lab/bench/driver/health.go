package driver

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// maxSilence is how long a node's machine may leave data unacknowledged, with Failover.
	maxSilence = time.Second
	// A node that refuses maxRefusals calls in a row gets none for ejectFor, by when its health has had time to change.
	maxRefusals = 32
	ejectFor    = 250 * time.Millisecond
	// firstHealthWait is how long a run waits to hear whether a node serves. One that is silent may join later.
	firstHealthWait = 2 * time.Second
)

// Keepalive is the dial option that a target's nodes need for Failover to notice a machine that has gone silent.
func Keepalive() grpc.DialOption {
	return grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: maxSilence})
}

// maxSilence returns the lean client's bound on a machine's silence, or zero for none.
func (c *Config) maxSilence() time.Duration {
	if c.Failover {
		return maxSilence
	}
	return 0
}

// health is whether a node should get calls. A nil one stands for a node that always should.
type health struct {
	serving atomic.Bool
	// refusals counts the calls refused since the last answer, and ejected is when the node may be used again.
	refusals atomic.Int32
	ejected  atomic.Int64
}

func (h *health) serves() bool { return h == nil || h.serving.Load() }

func (h *health) admits(now time.Duration) bool {
	return h == nil || (h.serving.Load() && h.ejected.Load() <= int64(now))
}

func (h *health) answered() {
	if h != nil && h.refusals.Load() != 0 {
		h.refusals.Store(0)
	}
}

func (h *health) refused(now time.Duration) {
	if h != nil && h.refusals.Add(1) >= maxRefusals {
		h.ejected.Store(int64(now + ejectFor))
	}
}

// watch follows a node through gRPC's health service until ctx ends. It calls heard after each piece of news.
func (h *health) watch(ctx context.Context, n *target.Node, heard func()) {
	for ok := true; ok; ok = pause.For(ctx, redialPause) {
		n.Conn().ResetConnectBackoff()
		stream, err := healthpb.NewHealthClient(n.Conn()).Watch(ctx, &healthpb.HealthCheckRequest{})
		for err == nil {
			var reply *healthpb.HealthCheckResponse
			if reply, err = stream.Recv(); err == nil {
				h.serving.Store(reply.GetStatus() == healthpb.HealthCheckResponse_SERVING)
				heard()
			}
		}
		// As gRPC specifies, a server without the service counts as healthy.
		absent := status.Code(err) == codes.Unimplemented
		h.serving.Store(absent)
		if heard(); absent {
			return
		}
	}
}

// watchHealth follows the nodes' health until stop is called.
func (r *run) watchHealth(ctx context.Context, nodes []*target.Node) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	heard := make(chan struct{}, len(nodes))
	for _, n := range nodes {
		if r.health[n] == nil {
			h := &health{}
			r.health[n] = h
			watching.Go(func() { h.watch(ctx, n, sync.OnceFunc(func() { heard <- struct{}{} })) })
		}
	}
	first, giveUp := context.WithTimeout(ctx, firstHealthWait)
	defer giveUp()
	for range r.health {
		select {
		case <-heard:
		case <-first.Done():
		}
	}
	return func() {
		cancel()
		watching.Wait()
	}
}

// serving returns those of the nodes that are not known to be down.
func (r *run) serving(nodes []*target.Node) []*target.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *target.Node) bool { return !r.health[n].serves() })
}

// askable returns the nodes for a call that is not measured: the wanted ones that serve, or else any that do.
func (r *run) askable(wanted []*target.Node) []*target.Node {
	for _, nodes := range [][]*target.Node{r.serving(wanted), r.serving(r.target.Nodes)} {
		if len(nodes) > 0 {
			return nodes
		}
	}
	return wanted
}
