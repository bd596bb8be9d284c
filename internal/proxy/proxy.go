// Package proxy serves the API on a caller's own machine, so that clients in any language get the router's
// gathering, routing and failover.
//
// It never answers for a node: it holds no data and no answer, and every call reaches a node under its caller's
// key. CheckPermission travels on the check stream (check.go). All else is passed on as it came (pass.go, web.go).
package proxy

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/platform/rawconn"
	"quillhouse.example/pemba/internal/platform/sized"
	"quillhouse.example/pemba/internal/server/api"
	"quillhouse.example/pemba/internal/server/front"
	"quillhouse.example/pemba/internal/server/gateway"
	"quillhouse.example/pemba/internal/server/methods"
)

const (
	// maxOutage lets calls ride out the proxy's own start and a quick restart of the only node.
	maxOutage = 2 * time.Second
	// tendInterval is how often the proxy looks at the nodes' health and at its keys.
	tendInterval = time.Second
	// callers is the one account that pays for all calls. They come from one machine, and their keys are the nodes' to judge.
	callers = "proxy"
	// strangers pays instead for requests over HTTP whose keys the nodes have refused.
	strangers = "refused"
)

// Config describes a proxy.
type Config struct {
	// Nodes says how to reach the cluster.
	Nodes router.Config
	// TLS, if set, secures the proxy's own port.
	TLS *tls.Config
	// MemoryBytes sizes the budget for calls in progress, as a node's does.
	MemoryBytes int64
	// Reserve may be nil.
	Reserve front.Reserve
	Logger  *slog.Logger
}

// Proxy is a running proxy.
type Proxy struct {
	log   *slog.Logger
	group *router.Group
	keys  *keys
	// routing is under the routing key, if there is one. It follows the nodes while no other key does, and makes no call for anybody.
	routing *router.Router
	port    *front.Server
	memory  *budget.Budget
	serving atomic.Bool
	health  *health.Server
	counts  counts
	// idleChecks holds the state of gathered checks that have ended.
	idleChecks sized.Pool[gatheredCheck]
	// stopping ends when the proxy starts to stop.
	stopping context.Context
	stop     context.CancelFunc
	tending  sync.WaitGroup
}

// New returns a proxy, which begins to look for nodes.
func New(c Config) (*Proxy, error) {
	c.Nodes.MaxOutage = maxOutage
	if c.Nodes.Dial == nil {
		c.Nodes.Dial = dialRaw
	}
	group, err := router.NewGroup(c.Nodes)
	if err != nil {
		return nil, err
	}
	p := &Proxy{
		log: c.Logger, group: group, keys: newKeys(group), memory: budget.New(c.MemoryBytes, budget.LeastRoomFor(c.MemoryBytes)),
		health: health.NewServer(), counts: newCounts(),
	}
	p.stopping, p.stop = context.WithCancel(context.Background())
	if c.Nodes.RoutingKey != "" {
		p.routing = group.Open("Bearer " + c.Nodes.RoutingKey)
	}
	p.port = front.New(front.Config{
		Identify: func(string) (string, error) { return callers, nil }, Describe: methods.Describe, MethodOf: gateway.MethodOf, Budget: p.memory,
		NewBatch: func() front.Batch { return new(router.Batch) }, MaxMessageBytes: api.MaxMessageBytes,
		Refused: p.counts.refused, Other: p.passOther, HTTP: p.newWeb(), TLS: c.TLS, Reserve: c.Reserve, Forwards: true,
	})
	healthpb.RegisterHealthServer(p.port, p.health)
	for _, service := range api.Services() {
		p.port.RegisterService(p.passing(service), nil)
	}
	p.port.RegisterInline(checkMethod, p.gather)
	p.setHealth(false)
	p.tending.Go(p.watchHealth)
	p.tending.Go(p.watchKeys)
	p.tending.Go(func() { group.FollowWithoutKey(p.stopping) })
	return p, nil
}

func dialRaw(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return rawconn.Wrap(conn.(*net.TCPConn)), nil
}

func (p *Proxy) setHealth(serving bool) {
	p.serving.Store(serving)
	status := healthpb.HealthCheckResponse_NOT_SERVING
	if serving {
		status = healthpb.HealthCheckResponse_SERVING
	}
	p.health.SetServingStatus("", status)
	for _, service := range api.Services() {
		p.health.SetServingStatus(service.ServiceName, status)
	}
}

func (p *Proxy) watchHealth() {
	for first, was := true, false; p.stopping.Err() == nil; pause.For(p.stopping, tendInterval) {
		err := p.group.CheckHealth(p.stopping)
		is := err == nil
		p.setHealth(is)
		switch {
		case is == was && !first, p.stopping.Err() != nil:
		case is:
			p.log.Info("serving")
		default:
			p.log.Warn("not serving: no node says that it can answer", "error", err)
		}
		first, was = false, is
	}
}

func (p *Proxy) watchKeys() {
	for warned := false; pause.For(p.stopping, tendInterval); {
		p.keys.sweep()
		if p.routing == nil || warned {
			continue
		}
		if err := cmp.Or(p.routing.Refusal(), p.routing.RoutingKeyRefusal()); err != nil {
			warned = true
			p.log.Warn("the routing key is refused, so owners are learned one resource at a time", "error", err)
		}
	}
}

// Serve accepts clients until Stop.
func (p *Proxy) Serve(listener net.Listener) error { return p.port.Serve(listener) }

// Stop fails health checks, ends watches, and lets other calls finish until ctx ends.
func (p *Proxy) Stop(ctx context.Context) {
	p.health.Shutdown()
	p.stop()
	p.port.Stop(ctx)
	p.tending.Wait()
	p.keys.close()
	if p.routing != nil {
		p.routing.Close()
	}
}
