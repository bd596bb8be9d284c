package router

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	healthpb "google.golang.org/grpc/health/grpc_health_v1"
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
	reply, err := healthpb.NewHealthClient(conn).Check(ctx, &healthpb.HealthCheckRequest{})
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", addr, err)
	case reply.GetStatus() != healthpb.HealthCheckResponse_SERVING:
		return fmt.Errorf("%s is %s", addr, reply.GetStatus())
	}
	return nil
}
