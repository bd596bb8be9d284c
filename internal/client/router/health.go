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

const (
	// endpointTime is how long a new router waits for its endpoints, before it asks its siblings where the nodes are.
	// So a key that the nodes refuse costs no connection to any other.
	endpointTime  = 100 * time.Millisecond
	healthTimeout = time.Second
)

func (g *Group) siblings() []*Router {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Collect(maps.Keys(g.routers))
}

// inherit gives a router that no endpoint has answered the directory of a sibling.
func (r *Router) inherit() {
	siblings := r.group.siblings()
	guide := slices.IndexFunc(siblings, (*Router).Connected)
	if guide < 0 || r.Refusal() != nil {
		return
	}
	d, regions := siblings[guide].knowledge()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.directory.placement != nil {
		return
	}
	r.directory = d
	for addr, n := range r.nodes {
		n.region, n.admitted = regions[addr]
	}
	r.reroute()
}

// knowledge returns the directory, and the region of each address that has been admitted.
func (r *Router) knowledge() (directory, map[string]string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	regions := map[string]string{}
	for addr, n := range r.nodes {
		if n.admitted {
			regions[addr] = n.region
		}
	}
	return r.directory, regions
}

// tellSiblings passes on a greeting that was news to one router.
func (g *Group) tellSiblings(of *Router, news greeting) {
	for _, r := range g.siblings() {
		if r != of {
			r.hear(news)
		}
	}
}

// hear has a router that is in another history greet its nodes again, so that all keys move together.
// One in the same history takes the hash key, which it lacks if the routing key was added after its own greetings.
func (r *Router) hear(news greeting) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.directory.history != news.history {
		for l := range r.links {
			l.sever(errOtherCluster)
		}
	} else if r.directory.hasher == nil && news.hasher != nil {
		r.directory.hasher = news.hasher
		r.reroute()
	}
}

// CheckHealth returns nil if some node can answer, and otherwise what is wrong with an endpoint. It needs no router.
func (g *Group) CheckHealth(ctx context.Context) (err error) {
	if g.pingAny(ctx) {
		return nil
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
	conn, err := g.dial(addr, new(atomic.Int64))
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
