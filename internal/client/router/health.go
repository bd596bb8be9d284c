package router

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/protocol/checkstream"
)

const healthTimeout = time.Second

func (g *Group) siblings() []*Router {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Collect(maps.Keys(g.routers))
}

// CheckHealth returns nil if some node can answer, and otherwise what is wrong with an endpoint. It needs no router.
func (g *Group) CheckHealth(ctx context.Context) (err error) {
	if g.pingAny(ctx) {
		return nil
	}
	for _, r := range g.siblings() {
		if refusal := r.outage.refusalOfCluster(); refusal != nil {
			return refusal
		}
	}
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	verdicts := make(chan error, len(g.config.Endpoints))
	for _, addr := range g.config.Endpoints {
		go func() { verdicts <- g.askHealth(ctx, addr) }()
	}
	for range g.config.Endpoints {
		if err = <-verdicts; err == nil {
			break
		}
	}
	return err
}

func (g *Group) pingAny(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	for _, r := range g.siblings() {
		for l := range r.routes.Load().preferred(0, 0) {
			if l.ping(ctx) {
				return true
			}
		}
	}
	return false
}

func (g *Group) askHealth(ctx context.Context, addr string) error {
	conn, err := g.dial(addr, addr, new(atomic.Int64))
	if err != nil {
		return err
	}
	defer conn.Close()
	if g.position().History == "" { // Without a key it gets no greeting to judge, so the node judges.
		ctx = metadata.AppendToOutgoingContext(ctx,
			checkstream.ChallengeHeader, anyChallenge, checkstream.NewClientHeader, cmp.Or(g.config.Cluster, checkstream.NoPin))
	}
	var header metadata.MD
	reply, err := healthpb.NewHealthClient(conn).Check(ctx, &healthpb.HealthCheckRequest{}, grpc.Header(&header))
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", addr, err)
	case reply.GetStatus() != healthpb.HealthCheckResponse_SERVING:
		return fmt.Errorf("%s is %s", addr, reply.GetStatus())
	case valueOf(header, checkstream.NewClientHeader) != "false":
		return nil
	case g.config.Cluster != "":
		return fmt.Errorf("%s is not of cluster %s, to which this client is pinned, nor promoted in its place", addr, g.config.Cluster)
	}
	return fmt.Errorf("%s is of a cluster that has been restored, moved or rolled back, and has not been promoted", addr)
}
