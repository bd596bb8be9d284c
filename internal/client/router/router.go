// Package router is what the Go client and the proxy share. It finds a cluster's nodes, gathers checks into
// messages for the nodes that own their resources, and turns to other nodes when one fails.
//
// A Router knows the nodes. Each key that calls through it is a Caller, which has a link of its own to every
// node: one stream of package checkstream. The router keeps no answers, and a failure is always an error.
package router

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
)

// Config says how to reach a cluster. The Go client's Config describes the first four fields.
type Config struct {
	Endpoints   []string
	TLS         *tls.Config
	Plaintext   bool
	DialOptions []grpc.DialOption
	// Dial, if set, makes the connections.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// MaxOutage, if set, is how long after a caller's last link went down its calls still wait for another.
	MaxOutage time.Duration
}

// Router is safe for concurrent use.
type Router struct {
	Counts Counts

	config  Config
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	slots   slots
	// healthy is the last node that said that it serves.
	healthy atomic.Pointer[node]

	mu        sync.Mutex // guards the fields below, and each node's region
	nodes     map[string]*node
	callers   map[*Caller]struct{}
	directory directory
	routes    *routes
}

// Counts are a router's totals since it was made.
type Counts struct {
	// Checks counts each time that a check was sent, and Messages the messages that carried them.
	Checks, Messages atomic.Uint64
	// Bytes is the size of those messages.
	Bytes atomic.Uint64
	// Resent counts the checks that left a node which refused them, fell silent or went down.
	Resent atomic.Uint64
}

// New returns a router. It connects to nothing until it is used.
func New(config Config) (*Router, error) {
	switch {
	case len(config.Endpoints) == 0:
		return nil, errors.New("at least one endpoint is needed")
	case config.Plaintext && config.TLS != nil:
		return nil, errors.New("set either TLS or Plaintext")
	}
	r := &Router{config: config, nodes: map[string]*node{}, callers: map[*Caller]struct{}{}, directory: newDirectory()}
	r.slots.init()
	r.config.Endpoints = nil
	for _, endpoint := range config.Endpoints {
		endpoint = strings.TrimSpace(endpoint)
		if _, _, err := net.SplitHostPort(endpoint); err != nil {
			return nil, fmt.Errorf("the endpoint %q is not HOST:PORT", endpoint)
		}
		r.config.Endpoints = append(r.config.Endpoints, endpoint)
	}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.mu.Lock()
	err := r.reroute()
	r.mu.Unlock()
	if err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// Close ends the router's connections. Calls in flight fail.
func (r *Router) Close() {
	r.mu.Lock()
	r.cancel()
	r.mu.Unlock()
	r.running.Wait()
}

// KnowsOwners reports whether the router can work out the owner of any resource.
func (r *Router) KnowsOwners() bool { return r.slots.cluster.Load() != nil }

// CheckHealth returns nil if any node says that it can answer, and otherwise what is wrong with the first. It needs no key.
func (r *Router) CheckHealth(ctx context.Context) error {
	if n := r.healthy.Load(); n != nil && n.health(ctx) == nil {
		return nil
	}
	r.mu.Lock()
	nodes := r.routes.nodes
	r.mu.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.healthy.Store(nil)
	var asking sync.WaitGroup
	troubles := make([]error, len(nodes))
	for i, n := range nodes {
		asking.Go(func() {
			troubles[i] = n.health(ctx)
			if troubles[i] == nil && r.healthy.CompareAndSwap(nil, n) {
				cancel()
			}
		})
	}
	asking.Wait()
	if r.healthy.Load() != nil {
		return nil
	}
	return troubles[0]
}

// Healthy returns the address of the node that last passed CheckHealth, if there is one, and whether it takes TLS.
func (r *Router) Healthy() (address string, secure, ok bool) {
	n := r.healthy.Load()
	if n == nil {
		return "", false, false
	}
	return n.addr, r.config.secures(n.addr), true
}

func (c *Config) secures(addr string) bool {
	return !c.Plaintext && (c.TLS != nil || !isLoopback(addr))
}

// isLoopback reports whether HOST:PORT can only name the machine that dials it.
func isLoopback(addr string) bool {
	host, _, err := net.SplitHostPort(addr)
	if err != nil {
		return false
	}
	ip, err := netip.ParseAddr(host)
	return host == "" || host == "localhost" || err == nil && (ip.IsLoopback() || ip.IsUnspecified())
}
