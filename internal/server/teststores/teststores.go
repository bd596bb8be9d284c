// Package teststores is `pemba serve-testing`: it gives each bearer token a store of its own.
//
// A store is a whole single node on a disk in memory. The ports here only choose the store, and call its handlers.
package teststores

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/server/api"
	"quillhouse.example/pemba/internal/server/front"
	"quillhouse.example/pemba/internal/server/gateway"
	"quillhouse.example/pemba/internal/server/methods"
)

const (
	// An idle node costs 7 MB and 1% of a core, and its disk alone about 15 kB. So the node is stopped once its store has
	// had no call for stopAfter, and the next call starts it again.
	stopAfter = 2 * time.Second
	// portMemoryBytes sizes the budget that the calls of all stores share.
	portMemoryBytes = 4 << 30
)

// Config describes the stores.
type Config struct {
	// Schema and Relationships are what each store begins with.
	Schema        string
	Relationships []*v1.RelationshipUpdate
	// DropAfter is how long a store is kept after its last call.
	DropAfter time.Duration
	// Address is the one that the stores tell Go clients of.
	Address string
	Version string
	Logger  *slog.Logger
}

// Stores holds a store for each token that is in use.
type Stores struct {
	config Config
	budget *budget.Budget
	// spare offers a store that has been started and seeded ahead of its first call.
	spare   chan *store
	ctx     context.Context
	stop    context.CancelFunc
	tending sync.WaitGroup

	mu      sync.Mutex // guards byToken
	byToken map[string]*store
}

// New seeds a first store, so it fails if the schema or the relationships are refused.
func New(c Config) (*Stores, error) {
	s := &Stores{config: c, budget: budget.New(portMemoryBytes, 0), spare: make(chan *store), byToken: map[string]*store{}}
	first := new(store)
	if err := first.start(c); err != nil {
		return nil, err
	}
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.tending.Go(func() { s.offerSpares(first) })
	s.tending.Go(func() {
		for pause.For(s.ctx, stopAfter/4) {
			s.stopIdle()
		}
	})
	return s, nil
}

// offerSpares gives up if a store fails to start. Each call then starts its own, and reports the failure.
func (s *Stores) offerSpares(next *store) {
	for {
		select {
		case s.spare <- next:
		case <-s.ctx.Done():
			next.stop()
			return
		}
		if next = new(store); next.start(s.config) != nil {
			return
		}
	}
}

// acquire returns the running store of an authorization header, which may be empty. The store must be released.
func (s *Stores) acquire(authorization string) (*store, error) {
	_, token, _ := strings.Cut(strings.TrimSpace(authorization), " ")
	token = strings.TrimSpace(token)
	s.mu.Lock()
	st := s.byToken[token]
	if st == nil {
		select {
		case st = <-s.spare:
		default:
			st = new(store)
		}
		s.byToken[strings.Clone(token)] = st
	}
	st.calls++
	s.mu.Unlock()
	if err := st.start(s.config); err != nil {
		s.release(st)
		return nil, fault.Unavailable("the store could not be started: %v", err)
	}
	return st, nil
}

func (s *Stores) release(st *store) {
	s.mu.Lock()
	defer s.mu.Unlock()
	st.calls, st.lastCall, st.awake = st.calls-1, time.Now(), true
}

// stopIdle stops the nodes that are idle, and drops the stores whose time is up.
func (s *Stores) stopIdle() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for token, st := range s.byToken {
		switch idle := time.Since(st.lastCall); {
		case st.calls > 0:
		case st.awake && idle >= min(stopAfter, s.config.DropAfter):
			st.awake = false
			st.mu.Lock() // The store's next call must wait for the stop.
			s.tending.Go(func() {
				defer st.mu.Unlock()
				st.stop()
			})
		case idle >= s.config.DropAfter:
			delete(s.byToken, token)
		}
	}
}

// Close stops every store. The ports must have been stopped.
func (s *Stores) Close() {
	s.stop()
	s.tending.Wait()
	for _, st := range s.byToken {
		st.stop()
	}
}

// Port returns a port that serves gRPC and HTTP from the stores. Nil TLS means plaintext.
func (s *Stores) Port(readOnly bool, secure *tls.Config) *front.Server {
	p := port{s, "Bearer " + readWriteSecret}
	if readOnly {
		p.authorization = "Bearer " + readOnlySecret
	}
	web := http.NewServeMux()
	web.HandleFunc("/", p.serveHTTP)
	web.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte(`{"status":"SERVING"}` + "\n")) })
	server := front.New(front.Config{
		Identify: func(string) (string, error) { return keyName, nil }, Describe: methods.Describe, MethodOf: gateway.MethodOf,
		Budget: s.budget, NewBatch: func() front.Batch { return noBatch{} }, MaxMessageBytes: api.MaxMessageBytes,
		Other: p.serveGRPC, HTTP: web, TLS: secure,
	})
	serving := health.NewServer()
	for _, service := range api.Services() {
		serving.SetServingStatus(service.ServiceName, healthpb.HealthCheckResponse_SERVING)
	}
	healthpb.RegisterHealthServer(server, serving)
	return server
}

type noBatch struct{}

func (noBatch) Flush() {}

// port replaces each call's token with one of the keys that every store has.
type port struct {
	*Stores
	authorization string
}

func (p port) serveHTTP(w http.ResponseWriter, r *http.Request) {
	st, err := p.acquire(front.Bearer(r.Header.Get("Authorization")))
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	defer p.release(st)
	r.Header.Set("Authorization", p.authorization)
	st.node.HTTP.ServeHTTP(w, r)
}

func (p port) serveGRPC(_ any, stream grpc.ServerStream) error {
	md, _ := metadata.FromIncomingContext(stream.Context())
	st, err := p.acquire(cmp.Or(md.Get("authorization")...))
	if err != nil {
		return err
	}
	defer p.release(st)
	md = metadata.Join(md) // It may be nil.
	md.Set("authorization", p.authorization)
	return st.handlers.serve(streamIn{stream, metadata.NewIncomingContext(stream.Context(), md)})
}

// streamIn is a stream with another context.
type streamIn struct {
	grpc.ServerStream
	ctx context.Context
}

func (s streamIn) Context() context.Context { return s.ctx }
