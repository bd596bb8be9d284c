// Package api serves authzed.api.v1, SpiceDB's API, from one node.
//
// A handler validates its request, picks a snapshot (consistency.go), calls the package that does the
// work and converts the result. Every handler is reached through the guard (guard.go), which
// authenticates the caller first and gives each error its gRPC code.
package api

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/audit"
	"quillhouse.example/pemba/internal/mutation/bulk"
	"quillhouse.example/pemba/internal/mutation/write"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/meter"
	"quillhouse.example/pemba/internal/protocol/changing"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/listing"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/query/cover"
	"quillhouse.example/pemba/internal/query/lookup"
	"quillhouse.example/pemba/internal/server/api/proved"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/gateway"
	"quillhouse.example/pemba/internal/server/methods"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Log is a node's end of the log.
type Log interface {
	write.Log
	audit.Log
	Epochs() token.Epochs
	proved.Log
	ReadEncoded(ctx context.Context, after tuple.Revision, mayRead func() error) (sizeBytes int, decode func() ([]change.Record, error), _ error)
}

// DefaultSlowCheck is ten times what a check should take.
const DefaultSlowCheck = 100 * time.Millisecond

// Config names the parts of a node that the API serves from.
type Config struct {
	Replica  *replica.Replica
	Feed     Log
	Checker  *check.Engine
	Endpoint *mesh.Endpoint
	Importer *bulk.Importer
	Keys     *auth.Keyring
	// Budget bounds the memory of the calls.
	Budget *budget.Budget
	// Meter counts the calls. Nil means one that nobody reads.
	Meter *meter.Meter
	// Version is reported to clients that ask.
	Version string
	// SlowCheck is how long a check takes before it is logged. Zero means DefaultSlowCheck.
	SlowCheck time.Duration
	// Tracer, if set, gets a span for each call that its caller traces.
	Tracer trace.Tracer
	Logger *slog.Logger
}

// Server implements the services. Calls that it lacks answer UNIMPLEMENTED.
type Server struct {
	v1.UnimplementedPermissionsServiceServer
	v1.UnimplementedSchemaServiceServer
	v1.UnimplementedWatchServiceServer
	listing.UnimplementedListServiceServer
	changing.UnimplementedChangeServiceServer

	Config
	proved    proved.Source
	writer    *write.Writer
	trail     *audit.Trail
	lookups   *lookup.Engine
	covers    *cover.Engine
	helpers   helpers
	slow      slowLog
	turns     schemaTurns
	stretches *stretches
	clock     func() checkstream.Clock
	tenure    atomic.Pointer[tenure]
	// draining ends when the node starts to stop.
	draining context.Context
	drain    context.CancelFunc
}

// New returns a server. It starts nothing.
func New(cfg Config) *Server {
	if cfg.Logger == nil {
		cfg.Logger = slog.Default()
	}
	if cfg.Meter == nil {
		cfg.Meter = new(meter.Meter)
	}
	cfg.SlowCheck = cmp.Or(cfg.SlowCheck, DefaultSlowCheck)
	s := &Server{Config: cfg, proved: proved.NewSource(cfg.Replica, cfg.Feed), writer: write.New(cfg.Replica, cfg.Feed), turns: newSchemaTurns(), clock: startClock()}
	s.stretches = newStretches(cfg.Budget.Open("all watchers", budget.Watches))
	s.trail = &audit.Trail{Log: cfg.Feed, Replica: cfg.Replica, Writer: s.writer}
	s.lookups = lookup.New(cfg.Replica, cfg.Checker, cfg.Replica.Store().Governor().Busy)
	tables := cover.NewCache(cfg.Budget.Open("all covers", budget.Lookups))
	cfg.Replica.Observe(tables)
	s.covers = cover.New(cfg.Replica, cfg.Checker, tables)
	s.slow.lines = rate.NewLimiter(slowLinesPerSecond, slowLinesPerSecond)
	s.draining, s.drain = context.WithCancel(context.Background())
	mesh.Handle(cfg.Endpoint, handoverMethod, s.takeOver)
	return s
}

// Drain makes health report NOT_SERVING and ends the streams that would never end by themselves, so that
// a graceful stop can finish. Other calls are still answered.
func (s *Server) Drain() {
	s.drain()
	s.lookups.DropWalks()
}

// Register adds every service to a server. Only health answers without a key.
func (s *Server) Register(registrar grpc.ServiceRegistrar) {
	grpc_health_v1.RegisterHealthServer(registrar, health{server: s, poll: &healthPoller{serving: s.Serving}})
	guarded := &guard{server: s, registrar: registrar, services: map[string]grpc.ServiceInfo{
		grpc_health_v1.Health_ServiceDesc.ServiceName: {},
	}}
	v1.RegisterPermissionsServiceServer(guarded, s)
	v1.RegisterSchemaServiceServer(guarded, s)
	v1.RegisterWatchServiceServer(guarded, s)
	v1.RegisterExperimentalServiceServer(guarded, deprecated{server: s})
	listing.RegisterListServiceServer(guarded, s)
	changing.RegisterChangeServiceServer(guarded, s)
	reflection.Register(guarded)
	describeOwnServices()
	for _, service := range ownServices() {
		guarded.RegisterService(service, s)
	}
}

// HTTP returns the handler of the same services as JSON, under /v1/, and of /healthz.
func (s *Server) HTTP() http.Handler {
	return gateway.New(gateway.Config{
		Register: s.Register,
		Authenticate: func(header string) error {
			_, err := s.Keys.Authorize(header, "")
			return err
		},
		Open: func(header, method string) *budget.Grant {
			client, _ := s.Identify(header)
			return s.Budget.Open(client, methods.Of(method).Memory)
		},
		Greet:           s.greetOverHTTP,
		ValidateChecks:  s.validateChecks,
		MaxMessageBytes: MaxMessageBytes,
	})
}
