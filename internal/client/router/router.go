// Package router is what the Go client and the proxy share. It finds a cluster's nodes, gathers checks into
// messages for the nodes that own their resources, and turns to other nodes when one fails.
//
// A Router makes all its calls under one key, on connections of its own. It keeps no answers, and a failure is always an error.
package router

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/model/succession"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
)

// Config says how to reach a cluster. The Go client's Config describes the first six fields.
type Config struct {
	Endpoints   []string
	RoutingKey  string
	Cluster     string
	TLS         *tls.Config
	Plaintext   bool
	DialOptions []grpc.DialOption
	// Dial, if set, makes the connections to nodes.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// MaxOutage, if set, is how long after the last link went down calls still wait for another.
	MaxOutage time.Duration
}

// Group holds what the routers of one process share.
type Group struct {
	Counts Counts

	config  Config
	started time.Time
	hints   *hints

	// dialsTCP is set once a connection has been plain TCP. A caller's own dialer may take names that DNS does not know.
	dialsTCP atomic.Bool
	// web makes the connections that carry HTTP.
	web *http.Transport

	mu      sync.Mutex // guards the fields below, and some of each router's and node's
	routers map[*Router]struct{}
	// directory is the same for every key, so that no two can be in different clusters.
	directory directory
	// links holds those that have been admitted, until their connections close. Those that still live have the directory's history.
	links map[*link]struct{}
	// admitted has each address that has greeted as one of the group's cluster, with its region if that is known.
	admitted map[string]string
}

// Counts are a group's totals since it was made.
type Counts struct {
	// Checks counts each time that a check was sent. Messages and Bytes count what carried them.
	Checks, Messages, Bytes atomic.Uint64
	// Resent counts the checks that left a node which refused them or went down.
	Resent atomic.Uint64
	// Hedged counts the late checks that were sent to a second node too.
	Hedged atomic.Uint64
	// Trips counts the messages that nodes have acknowledged, and TripNanos adds up how long that took.
	Trips, TripNanos atomic.Uint64
}

// NewGroup judges a config. It connects to nothing.
func NewGroup(config Config) (*Group, error) {
	switch {
	case len(config.Endpoints) == 0:
		return nil, errors.New("the client needs at least one endpoint")
	case config.Plaintext && config.TLS != nil:
		return nil, errors.New("set either TLS or Plaintext")
	}
	g := &Group{
		config: config, started: time.Now(), hints: newHints(), web: newWebTransport(config),
		routers: map[*Router]struct{}{}, directory: newDirectory(), links: map[*link]struct{}{}, admitted: map[string]string{},
	}
	g.config.Endpoints, g.config.RoutingKey = nil, strings.TrimSpace(config.RoutingKey)
	if strings.ContainsFunc(g.config.RoutingKey, func(c rune) bool { return c <= ' ' || c > '~' }) {
		return nil, errors.New("the routing key must be printable ASCII, with no spaces")
	}
	if config.Cluster != "" {
		pin, err := succession.ParseID(config.Cluster)
		if err != nil {
			return nil, err
		}
		g.config.Cluster = string(pin)
	}
	for _, endpoint := range config.Endpoints {
		endpoint = strings.TrimSpace(endpoint)
		if _, _, err := net.SplitHostPort(endpoint); err != nil {
			return nil, fmt.Errorf("the endpoint %q is not HOST:PORT", endpoint)
		}
		g.config.Endpoints = append(g.config.Endpoints, endpoint)
	}
	trial, err := g.dial(g.config.Endpoints[0], g.config.Endpoints[0], nil) // It judges the options, and does not connect.
	if err != nil {
		return nil, err
	}
	_ = trial.Close()
	return g, nil
}

// Router is safe for concurrent use.
type Router struct {
	group         *Group
	authorization string
	ctx           context.Context
	cancel        context.CancelFunc
	running       sync.WaitGroup
	routes        atomic.Pointer[routes]
	inFlight      atomic.Int32
	turns         turns
	peak          peak
	outage        outage
	// comparedAt is when the nodes' speeds were last compared.
	comparedAt atomic.Pointer[time.Time]
	// conditionConfirmedAt is when a schema's condition was last seen to reach a node.
	conditionConfirmedAt atomic.Pointer[time.Time]
	// returningUntil is a time.Duration from the group's start. See return.go.
	returningUntil atomic.Int64

	// The group's mutex guards these. Until usesDirectory is set, the router connects only to the endpoints.
	nodes         map[string]*node
	usesDirectory bool
}

// endpointTime is how long a new router waits for its endpoints, before it turns to the nodes that the group knows.
// So a key that the nodes refuse costs no connection to any other.
const endpointTime = 100 * time.Millisecond

// Open returns a router that sends the given authorization header. It connects in the background.
func (g *Group) Open(authorization string) *Router {
	r := &Router{group: g, authorization: authorization, nodes: map[string]*node{}}
	r.outage.since = time.Now()
	r.comparedAt.Store(new(time.Now()))
	r.ctx, r.cancel = context.WithCancel(context.Background())
	g.mu.Lock()
	defer g.mu.Unlock()
	g.routers[r] = struct{}{}
	r.reroute()
	r.running.Go(func() {
		if pause.For(r.ctx, endpointTime) && r.Refusal() == nil {
			g.mu.Lock()
			defer g.mu.Unlock()
			r.usesDirectory = true
			r.reroute()
		}
	})
	return r
}

// Close ends the router's connections. Calls in flight fail.
func (r *Router) Close() {
	r.group.mu.Lock()
	delete(r.group.routers, r)
	r.cancel()
	r.group.mu.Unlock()
	r.running.Wait()
}

// KnowsOwners reports whether the router can work out the owner of any resource.
func (r *Router) KnowsOwners() bool { return r.routes.Load().hasher != nil }

// Owners returns the addresses of an object's owners in the cells that the router uses. It needs KnowsOwners.
func (r *Router) Owners(object tuple.Object) (addrs []string) {
	routes := r.routes.Load()
	for _, c := range routes.cells {
		if n := c.owner(routes.hasher.Of(object).Slot()); n != nil {
			addrs = append(addrs, n.addr)
		}
	}
	return addrs
}

// RoutingKeyRefusal returns a node's reason for refusing the routing key, unless some node has accepted it.
func (r *Router) RoutingKeyRefusal() error {
	r.group.mu.Lock()
	defer r.group.mu.Unlock()
	if d := &r.group.directory; d.hasher == nil && d.routingRefusal != "" {
		return errors.New("the routing key is refused: " + d.routingRefusal)
	}
	return nil
}
