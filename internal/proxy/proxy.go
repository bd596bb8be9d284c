// Package proxy serves the API on a caller's own machine, so that clients in any language get the router's
// gathering, routing and failover.
//
// It never answers for a node: it holds no data and no answer, and every call reaches a node under its caller's
// key. CheckPermission travels on the check stream (check.go). All else is passed on as it came (pass.go).
package proxy

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/platform/rawconn"
	"quillhouse.example/pemba/internal/server/api"
	"quillhouse.example/pemba/internal/server/front"
)

const (
	// maxOutage lets calls ride out the proxy's own start and a quick restart of the only node.
	maxOutage = 2 * time.Second
	// tendInterval is how often the proxy looks at the nodes' health and at its keys.
	tendInterval = time.Second
	// callers is the one account that pays for all calls. They come from one machine, and their keys are the nodes' to judge.
	callers = "proxy"
)

// Config describes a proxy.
type Config struct {
	// Nodes says how to reach the cluster.
	Nodes router.Config
	// RoutingKey, if set, is the secret of a key with route access. The proxy makes no call for anybody with it.
	RoutingKey string
	// TLS, if set, secures the proxy's own port.
	TLS *tls.Config
	// MemoryBytes sizes the budget for calls in progress, as a node's does.
	MemoryBytes int64
	Logger      *slog.Logger
}

// Proxy is a running proxy.
type Proxy struct {
	log    *slog.Logger
	router *router.Router
	keys   *keys
	// routing is nil without a routing key.
	routing *router.Caller
	port    *front.Server
	web     http.Handler
	health  *health.Server
	counts  counts
	// idleChecks holds the state of gathered checks that have ended.
	idleChecks sync.Pool
	// stopping ends when the proxy starts to stop.
	stopping context.Context
	stop     context.CancelFunc
	tending  sync.WaitGroup
}

// New returns a proxy, which begins to look for nodes.
func New(c Config) (*Proxy, error) {
	c.Nodes.MaxOutage = maxOutage
	if c.Nodes.Dial == nil {
		c.Nodes.Dial = rawconn.Dial
	}
	r, err := router.New(c.Nodes)
	if err != nil {
		return nil, err
	}
	p := &Proxy{log: c.Logger, router: r, keys: newKeys(r), health: health.NewServer(), counts: newCounts()}
	p.stopping, p.stop = context.WithCancel(context.Background())
	p.idleChecks.New = func() any { return &gatheredCheck{proxy: p} }
	if c.RoutingKey != "" {
		p.routing = r.LearnOwners("Bearer " + c.RoutingKey)
	}
	memory := budget.New(c.MemoryBytes)
	p.web = p.newWeb(c.Nodes, memory)
	p.port = front.New(front.Config{
		Identify: func(string) (string, bool) { return callers, true }, Describe: describe, Budget: memory,
		NewBatch: func() front.Batch { return new(router.Batch) }, MaxMessageBytes: api.MaxMessageBytes,
		Refused: p.counts.refused, Other: p.passOther, HTTP: p.web, TLS: c.TLS,
	})
	p.register(p.port)
	p.port.RegisterInline(checkMethod, p.gather)
	p.setHealth(false)
	p.tending.Go(p.watchHealth)
	p.tending.Go(p.watchKeys)
	return p, nil
}

// describe keeps other calls from using up the memory that checks need.
func describe(method string) (kind budget.Kind, public bool) {
	if method == checkMethod {
		return budget.Checks, false
	}
	return budget.Reads, false
}

func services() []*grpc.ServiceDesc {
	return []*grpc.ServiceDesc{
		&v1.PermissionsService_ServiceDesc, &v1.SchemaService_ServiceDesc, &v1.WatchService_ServiceDesc, &v1.ExperimentalService_ServiceDesc,
	}
}

func (p *Proxy) register(registrar grpc.ServiceRegistrar) {
	healthpb.RegisterHealthServer(registrar, p.health)
	for _, service := range services() {
		registrar.RegisterService(p.passing(service), nil)
	}
}

func (p *Proxy) setHealth(serving bool) {
	status := healthpb.HealthCheckResponse_NOT_SERVING
	if serving {
		status = healthpb.HealthCheckResponse_SERVING
	}
	p.health.SetServingStatus("", status)
	for _, service := range services() {
		p.health.SetServingStatus(service.ServiceName, status)
	}
}

func (p *Proxy) watchHealth() {
	for first, was := true, false; p.stopping.Err() == nil; pause.For(p.stopping, tendInterval) {
		err := p.router.CheckHealth(p.stopping)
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
		if p.routing == nil || p.router.KnowsOwners() || warned {
			continue
		}
		if err := p.routing.Refusal(); err != nil {
			warned = true
			p.log.Warn("the routing key is refused, so owners are learned one resource at a time until it is accepted", "error", err)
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
	p.router.Close()
	p.tending.Wait()
}
