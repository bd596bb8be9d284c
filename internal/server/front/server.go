// Package front is the client port: gRPC and other requests over HTTP/2, with HTTP/1.1 beside it.
//
// It exists because a general gRPC server spends more on a small call than a check costs. Here a
// method may have an inline handler, which runs on an event loop with the raw message. The calls of all ready
// connections make one batch, and a connection's replies leave in one write. Other methods, and calls that an
// inline handler declines, run the ordinary generated handlers, each on a goroutine.
package front

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/config"
)

const (
	// greetingTimeout bounds the wait for a new connection's TLS handshake and first bytes.
	greetingTimeout = 10 * time.Second
	// Between half of maxAge and all of it, a client is asked to make its next calls on a new connection. That
	// lets a balancer of connections spread them over the nodes that have started since.
	maxAge = 5 * time.Minute
)

// Config describes a server.
type Config struct {
	// Identify names the client that sent an authorization header, or reports that it is anonymous.
	Identify func(authorization string) (client string, ok bool)
	// Describe says how a method's memory is counted, and whether anonymous clients may call it.
	Describe func(method string) (kind budget.Kind, public bool)
	// Refuse returns the answer to an anonymous call of any other method, for which no handler runs.
	Refuse func(method, authorization string) *status.Status
	// Refused, if set, hears of the calls to a registered method that the port itself ends before any handler has them.
	Refused func(method string, code codes.Code, calls int)
	// Budget pays for the calls of clients with keys.
	Budget *budget.Budget
	// MaxFiles bounds the descriptors that connections take. Zero means half of the process's.
	MaxFiles int
	// TLS, if set, secures every connection.
	TLS *tls.Config
	// NewBatch returns what inline handlers may gather their work in. There is one for each of the loop's workers.
	NewBatch func() Batch
	// MaxMessageBytes is the size of the largest request message.
	MaxMessageBytes int
	// Other, if set, serves every gRPC method that is not registered. grpc.Method names the method.
	Other grpc.StreamHandler
	// HTTP serves the requests that are not gRPC.
	HTTP http.Handler
}

// Batch holds work that inline handlers have put off. It mixes connections and clients, and is flushed before their replies are written.
type Batch interface{ Flush() }

// InlineHandler starts a unary call, or returns false to leave it to the ordinary handler. It must
// not block. If it returns true, it must end the call exactly once, then or later.
type InlineHandler func(call *Call, message string) bool

type method struct {
	name   string
	kind   budget.Kind
	public bool
	// web marks the method that stands for every request that is not gRPC.
	web bool
	// other marks the one that stands for every method that is not registered.
	other   bool
	service any
	unary   grpc.MethodHandler
	stream  grpc.StreamHandler
	inline  InlineHandler
}

// Server is a grpc.ServiceRegistrar. Register everything before Serve.
type Server struct {
	config    Config
	methods   map[string]*method
	webMethod *method
	// otherMethod has no handler unless Config.Other is set.
	otherMethod *method
	web         *http.Server
	webGate     *gate
	turns       *turns
	loop        *loop
	anonymous   *anonymousSockets
	keyed       keyedSockets
	// files has an element for each socket that is open, or about to be accepted.
	files   chan struct{}
	running sync.WaitGroup
	// redirects counts the calls of Redirect.
	redirects atomic.Int64

	mu       sync.Mutex // Guards the rest.
	listener net.Listener
	// conns holds every open connection but those of HTTP/1.1. One that is still greeting has no state.
	conns map[*socket]*conn
	// emptying is set once no more connections of HTTP/2 are served, and stopping once none are accepted.
	emptying, stopping bool
}

// New returns a server with no methods.
func New(c Config) *Server {
	s := &Server{config: c, methods: map[string]*method{}, conns: map[*socket]*conn{}, webGate: newGate(), turns: newTurns()}
	s.loop = newLoop(c.NewBatch, s.turns)
	files := cmp.Or(c.MaxFiles, config.MaxOpenFiles()/2)
	// As many descriptors as anonymous clients may have are left for the sockets that are closing, so Serve never waits long for one.
	s.files, s.anonymous = make(chan struct{}, files), newAnonymousSockets(min(maxAnonymous, files/4))
	s.keyed.limit = files - 2*s.anonymous.limit
	s.webMethod = &method{web: true, kind: budget.Reads}
	s.otherMethod = &method{other: true, kind: budget.Reads, stream: c.Other}
	s.web = &http.Server{
		Handler: http.HandlerFunc(s.serveHTTP), ReadHeaderTimeout: greetingTimeout, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: maxHeaderBytes,
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, greetedKey{}, c)
		},
		ConnState: func(c net.Conn, state http.ConnState) { c.(*greeted).idle.Store(state == http.StateIdle) },
	}
	return s
}

type greetedKey struct{}

// serveHTTP serves a request of HTTP/1.1.
func (s *Server) serveHTTP(w http.ResponseWriter, r *http.Request) {
	socket := r.Context().Value(greetedKey{}).(*greeted).socket
	if time.Now().After(socket.retireAt) || socket.redirects < s.redirects.Load() {
		w.Header().Set("Connection", "close")
	}
	if id := r.Header.Get(RequestID); IsRequestID(id) {
		w.Header().Set(RequestID, id)
	}
	_, identified := s.config.Identify(bearer(r.Header.Get("Authorization")))
	if refusal := s.requested(socket, identified); refusal != nil {
		http.Error(w, refusal.Message(), http.StatusServiceUnavailable)
		return
	}
	s.config.HTTP.ServeHTTP(w, r)
}

// requested notes a request on a connection, and refuses the first with a key if there is no room for another such.
func (s *Server) requested(socket *socket, withKey bool) (refusal *status.Status) {
	if socket.visit.known.Load() {
		return nil
	}
	if withKey {
		refusal = s.keyed.admit(socket)
	}
	socket.visit.requested(withKey && refusal == nil)
	return refusal
}

// RegisterService adds the methods of a generated service.
func (s *Server) RegisterService(desc *grpc.ServiceDesc, service any) {
	add := func(name string, m *method) {
		m.name, m.service = "/"+desc.ServiceName+"/"+name, service
		m.kind, m.public = s.config.Describe(m.name)
		s.methods[m.name] = m
	}
	for _, m := range desc.Methods {
		add(m.MethodName, &method{unary: m.Handler})
	}
	for _, m := range desc.Streams {
		add(m.StreamName, &method{stream: m.Handler})
	}
}

// RegisterInline gives a registered unary method an inline handler. If its kind is budget.Checks, the port sheds a flood of it.
func (s *Server) RegisterInline(fullName string, handler InlineHandler) {
	s.methods[fullName].inline = handler
}

// Serve accepts connections until Stop, and then returns nil.
func (s *Server) Serve(listener net.Listener) error {
	s.mu.Lock()
	s.listener = listener
	if s.stopping {
		s.mu.Unlock()
		return listener.Close()
	}
	s.webGate.addr = listener.Addr()
	s.running.Go(func() { _ = s.web.Serve(s.webGate) }) // It fails only by being stopped.
	s.mu.Unlock()
	for {
		s.files <- struct{}{}
		accepted, err := listener.Accept()
		s.mu.Lock()
		stopping := s.stopping
		if err == nil && !stopping {
			s.arrive(accepted)
		} else {
			<-s.files
		}
		s.mu.Unlock()
		switch {
		case stopping && err == nil:
			return accepted.Close()
		case stopping:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		case err != nil:
			time.Sleep(50 * time.Millisecond) // The system is short of descriptors or memory.
		}
	}
}

// arrive serves a new connection, which has its element of files. The caller holds the server's lock.
func (s *Server) arrive(accepted net.Conn) {
	socket := &socket{Conn: accepted, retireAt: time.Now().Add(maxAge - rand.N(maxAge/2)), redirects: s.redirects.Load()}
	socket.closed = sync.OnceFunc(func() {
		socket.visit.end()
		s.keyed.remove(socket)
		<-s.files
	})
	s.anonymous.arrive(socket, s.config.TLS != nil)
	s.conns[socket] = nil
	s.running.Go(func() { s.greet(socket) })
}

// greet reads as much as it takes to tell the protocol.
func (s *Server) greet(socket *socket) {
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.conns, socket)
	}()
	var wire net.Conn = socket
	if s.config.TLS != nil {
		wire = tls.Server(socket, s.config.TLS)
	}
	first, n := make([]byte, len(http2.ClientPreface)), 0
	err := socket.SetDeadline(time.Now().Add(greetingTimeout))
	for err == nil && n < len(first) && string(first[:n]) == http2.ClientPreface[:n] {
		var more int
		more, err = wire.Read(first[n:])
		n += more
	}
	if err != nil || socket.SetDeadline(time.Time{}) != nil {
		_ = socket.Close()
		return
	}
	if string(first) != http2.ClientPreface {
		if secure, ok := wire.(*tls.Conn); ok && secure.ConnectionState().NegotiatedProtocol == http2.NextProtoTLS {
			_ = socket.Close()
			return
		}
		g := &greeted{Conn: wire, socket: socket, first: first[:n]}
		socket.closeIfIdle = g.closeIfIdle
		s.webGate.admit(g)
		return
	}
	s.mu.Lock()
	if s.emptying {
		s.mu.Unlock()
		socket.abort()
		return
	}
	c := newConn(s, socket, wire)
	s.conns[socket] = c
	if s.stopping {
		c.drain()
	}
	s.mu.Unlock()
	c.serve()
}

// established returns the connections of HTTP/2.
func (s *Server) established() []*conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(s.conns)), func(c *conn) bool { return c == nil })
}

// Redirect asks the clients that have shown a key to make their next calls on new connections, which a balancer
// then gives to another node. Open calls go on. A client that comes back and makes no call is left alone.
func (s *Server) Redirect() {
	s.redirects.Add(1)
	for _, c := range s.established() {
		if c.socket.visit.known.Load() {
			c.drain()
		}
	}
}

// Empty ends the connections of HTTP/2 as Stop does, and turns new ones away, but goes on answering probes over
// HTTP/1.1. A balancer takes a closed port for a dead node, and would cut off the calls that are finishing.
func (s *Server) Empty(ctx context.Context) {
	s.mu.Lock()
	s.emptying = true
	s.mu.Unlock()
	conns := s.established()
	for _, c := range conns {
		c.drain()
	}
	for _, c := range conns {
		select {
		case <-c.ctx.Done():
		case <-ctx.Done():
		}
	}
}

// Stop tells clients to go elsewhere, and lets their calls finish until the context ends. Then it
// closes what is left, and waits for the handlers to return.
func (s *Server) Stop(ctx context.Context) {
	s.mu.Lock()
	s.stopping = true
	if s.listener != nil {
		_ = s.listener.Close()
	}
	for socket, c := range s.conns {
		if c != nil {
			c.drain()
		} else {
			_ = socket.SetDeadline(time.Now().Add(time.Second))
		}
	}
	s.mu.Unlock()
	defer context.AfterFunc(ctx, func() {
		s.mu.Lock()
		sockets := slices.Collect(maps.Keys(s.conns))
		s.mu.Unlock()
		for _, socket := range sockets {
			socket.abort()
		}
	})()
	if s.web.Shutdown(ctx) != nil {
		_ = s.web.Close()
	}
	_ = s.webGate.Close()
	s.running.Wait()
	s.loop.close()
	s.turns.close()
}
