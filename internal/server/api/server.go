// Package api serves authzed.api.v1, SpiceDB's API, from one node.
//
// Every call is admitted and released by the two functions of admit.go. In between, a handler validates its request,
// picks a snapshot (consistency.go), calls the package that does the work and converts the result.
package api

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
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
	"quillhouse.example/pemba/internal/protocol/listing"
	"quillhouse.example/pemba/internal/protocol/reducing"
	"quillhouse.example/pemba/internal/protocol/watching"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/query/cover"
	"quillhouse.example/pemba/internal/query/lookup"
	"quillhouse.example/pemba/internal/server/api/proved"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/decisions"
	"quillhouse.example/pemba/internal/server/gateway"
	"quillhouse.example/pemba/internal/server/methods"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Log is a node's end of the log.
type Log interface {
	write.Log
	audit.Log
	Epochs() token.Epochs
	LogTimeAt(time.Time) tuple.Time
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
	Rooms  Rooms
	// Meter counts the calls. Nil means one that nobody reads.
	Meter *meter.Meter
	// Version is reported to clients that ask.
	Version string
	// SlowCheck is how long a check takes before it is logged. Zero means DefaultSlowCheck.
	SlowCheck time.Duration
	// Tracer, if set, gets a span for each call that its caller traces.
	Tracer trace.Tracer
	// Decisions, if set, gets each check and lookup.
	Decisions *decisions.Log
	Logger    *slog.Logger
	// HasPeers says that clients may have other nodes of the region to turn to.
	HasPeers bool
	// Clock is the wall clock. Nil means the machine's.
	Clock func() time.Time
}

// Server assembles the services, and gives them to the client port and to HTTP.
type Server struct {
	Config
	gate        *gate
	permissions permissionsService
	schemas     *schemaService
	watches     *watchService
	watched     *watchedService
	audit       *auditService
	drain       context.CancelFunc
}

// permissionsService is SpiceDB's service of that name, which has calls of five kinds.
type permissionsService struct {
	unimplemented
	*checkService
	*lookupService
	*readService
	*writeService
	*importService
}

// unimplemented is embedded one level deeper than the services, so that their methods take precedence.
type unimplemented struct {
	v1.UnimplementedPermissionsServiceServer
}

// New returns a server. It starts nothing.
func New(cfg Config) *Server {
	cfg.Logger, cfg.Meter = cmp.Or(cfg.Logger, slog.Default()), cmp.Or(cfg.Meter, new(meter.Meter))
	cfg.SlowCheck = cmp.Or(cfg.SlowCheck, DefaultSlowCheck)
	if cfg.Clock == nil {
		cfg.Clock = time.Now
	}
	draining, drain := context.WithCancel(context.Background())
	snaps := &snapshots{cfg.Replica, cfg.Feed, proved.NewSource(cfg.Replica, cfg.Feed), cfg.Clock}
	ready, retries := &readiness{snaps, cfg.Checker, draining}, idempotency{snaps, cfg.Keys}
	g := &gate{
		evaluator: &evaluator{snaps, cfg.Checker, cfg.Meter},
		observer:  &observer{cfg.Tracer, cfg.Logger, cfg.SlowCheck, cfg.Decisions, slowLog{lines: rate.NewLimiter(slowLinesPerSecond, slowLinesPerSecond)}},
		Keys:      cfg.Keys, node: &greeter{readiness: ready, Keys: cfg.Keys, clock: startClock()}, version: cfg.Version,
	}
	writer := write.New(cfg.Replica, cfg.Feed)
	trail := &audit.Trail{Log: cfg.Feed, Replica: cfg.Replica, Writer: writer}
	tables := cover.NewCache(cfg.Budget.Open("all covers", budget.Lookups))
	cfg.Replica.Observe(tables)
	rooms := schemaRooms{cfg.Budget, cfg.Rooms}
	s := &Server{
		Config: cfg, gate: g, drain: drain,
		permissions: permissionsService{
			checkService: &checkService{gate: g, Endpoint: cfg.Endpoint, Budget: cfg.Budget, helpers: newHelpers()},
			lookupService: &lookupService{
				evaluator: g.evaluator, covers: cover.New(cfg.Replica, cfg.Checker, tables),
				lookups: lookup.New(cfg.Replica, cfg.Checker, cfg.Replica.Store().Governor().Busy),
			},
			readService:   &readService{snaps},
			writeService:  &writeService{gate: g, retries: retries, writer: writer},
			importService: &importService{snaps, cfg.Keys, cfg.Importer, retries, trail, rooms},
		},
		schemas: &schemaService{snapshots: snaps, retries: retries, writer: writer, turns: newSchemaTurns(), rooms: rooms},
		watches: &watchService{readiness: ready, stretches: newStretches(cfg.Budget.Open("all watchers", budget.Watches))},
		watched: &watchedService{gate: g, checkAll: g.checkInReach},
		audit:   &auditService{snaps, cfg.Keys, cfg.Meter, trail},
	}
	mesh.Handle(cfg.Endpoint, handoverMethod, s.permissions.takeOver)
	return s
}

// Drain makes health report NOT_SERVING and ends the streams that would never end by themselves, so that
// a graceful stop can finish. Other calls are still answered.
func (s *Server) Drain() {
	s.drain()
	s.permissions.lookups.DropWalks()
}

// Register adds every service to a server. Only health answers without a key.
func (s *Server) Register(registrar grpc.ServiceRegistrar) {
	grpc_health_v1.RegisterHealthServer(registrar, health{server: s.gate.node, poll: &healthPoller{serving: s.Serving}})
	guarded := &guard{gate: s.gate, registrar: registrar, services: map[string]grpc.ServiceInfo{
		grpc_health_v1.Health_ServiceDesc.ServiceName: {},
	}}
	v1.RegisterPermissionsServiceServer(guarded, &s.permissions)
	v1.RegisterSchemaServiceServer(guarded, s.schemas)
	v1.RegisterWatchServiceServer(guarded, s.watches)
	guarded.RegisterService(experimentalDesc(), experimentalService{PermissionsServiceServer: &s.permissions, SchemaServiceServer: s.schemas})
	listing.RegisterListServiceServer(guarded, s.permissions.lookupService)
	changing.RegisterChangeServiceServer(guarded, s.permissions.writeService)
	reducing.RegisterTokenServiceServer(guarded, &tokenService{snapshots: s.schemas.snapshots})
	watching.RegisterWatchedCheckServiceServer(guarded, s.watched)
	guarded.RegisterService(checkStreamDesc, s.permissions.checkService)
	guarded.RegisterService(loadingDesc, s.permissions.importService)
	guarded.RegisterService(auditDesc, s.audit)
	reflection.Register(guarded)
	describeOwnServices()
}

// HTTP returns the handler of the same services as JSON, under /v1/, and of /healthz.
func (s *Server) HTTP() http.Handler {
	return gateway.New(gateway.Config{
		Register: s.Register,
		Authenticate: func(header string) error {
			_, err := s.Identify(header)
			return err
		},
		Open: func(header, method string) *budget.Grant {
			client, _ := s.Identify(header)
			return s.Budget.Open(client, methods.Of(method).Memory)
		},
		Greet:           s.gate.node.greetOverHTTP,
		ValidateChecks:  s.permissions.validateChecks,
		MaxMessageBytes: MaxMessageBytes,
	})
}
