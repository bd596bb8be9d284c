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
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/config"
	"quillhouse.example/pemba/internal/platform/hangup"
)

const (
	// greetingTimeout bounds the wait for a new connection's TLS handshake and first bytes.
	greetingTimeout = 10 * time.Second
	// Between half of maxAge and all of it, a client is asked to make its next calls on a new connection. That
	// lets a balancer of connections spread them over the nodes that have started since.
	maxAge = 5 * time.Minute
	// cutOffEvery is how often a connection with calls asks Config.CutOff, and so how often its client may have to connect.
	cutOffEvery = time.Second
)

// Config describes a server.
type Config struct {
	// Identify names the client that sent an authorization header, or returns the refusal of an anonymous client.
	// Such a client gets that for any method that is not public, and no handler runs.
	Identify func(authorization string) (client string, refusal error)
	// Describe says how a method's memory is counted, and whether anonymous clients may call it.
	Describe func(method string) (kind budget.Kind, public bool)
	// MethodOf, if set, names the method whose account pays for a request that is not gRPC, by its path.
	MethodOf func(path string) string
	// Refused, if set, hears of the calls to a registered method that the port itself ends before any handler has them.
	Refused func(method string, code codes.Code, calls int)
	// Overloaded says whether to refuse a client's checks, which the port then does on their headers. It is asked once
	// for each read, and told whether that comes late from a queue that stands. If it is nil, that alone decides.
	Overloaded func(client string, late bool) bool
	// Behind, if set, hears of each read of ordinary checks from a queue that stands, which is well before they are late.
	// It must not block.
	Behind func()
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
	// Draining, if set, reports that the server will soon stop.
	Draining func() bool
	// CutOff, if set, reports that the server can answer nothing for now. Its clients are then asked to connect again,
	// since a balancer leaves the connections that it has made where they are.
	CutOff func() bool
	// Warming, if set, reports that clients which have a choice had better use another server for now. See warming.go.
	Warming func() bool
	// SentAgo, if set, returns how long ago the client may have stated a change's timeout, if its headers show that.
	SentAgo func(*Call) time.Duration
	// Other, if set, serves every gRPC method that has not been registered.
	Other grpc.StreamHandler
	// HTTP serves the requests that are not gRPC.
	HTTP http.Handler
	// Reserve, if set, is told how many processors the port needs.
	Reserve Reserve
	// Forwards says that inline handlers pass their calls on, so that no reply is ready in the slice that read its request.
	Forwards bool
}

// Reserve keeps the process on one thread for as long as the port keeps up: see package reserve.
type Reserve interface {
	// Rested says that the port had nothing to do until now.
	Rested(now time.Time)
	// SetBehind says whether the port has work waiting and no processor left for it.
	SetBehind(behind bool)
	// Spare frees a processor for another worker, and reports whether there was one.
	Spare() bool
}

// Batch holds work that inline handlers have put off. It mixes connections and clients, and is flushed before their replies are written.
type Batch interface{ Flush() }

// InlineHandler starts a unary call, or returns false to leave it to the ordinary handler. It must
// not block. If it returns true, it must end the call exactly once, then or later.
// The message is valid only until it returns, so it must copy what it keeps.
type InlineHandler func(call *Call, message string) bool

type method struct {
	name   string
	kind   budget.Kind
	public bool
	// changes is set unless the method only reads.
	changes bool
	// web marks the method that stands for a request that is not gRPC.
	web     bool
	service any
	unary   grpc.MethodHandler
	stream  grpc.StreamHandler
	inline  InlineHandler
}

// Server is a grpc.ServiceRegistrar. Register everything before Serve.
type Server struct {
	config      Config
	methods     map[string]*method
	web         *http.Server
	webListener *webListener
	turns       *turns
	loop        *loop
	anonymous   *anonymousSockets
	keyed       keyedSockets
	// files has an element for each socket that is open, or about to be accepted.
	files   chan struct{}
	running sync.WaitGroup
	closing sync.Once
	// shunned holds the sources that SendAway has been given, until that ends.
	shunned atomic.Pointer[map[Source]bool]
	// lastFailure is the last that an inline handler has given.
	lastFailure atomic.Pointer[encodedStatus]

	mu       sync.Mutex // Guards the rest.
	listener net.Listener
	// conns holds every open connection but those of HTTP/1.1. One that is still greeting has no state.
	conns    map[*socket]*conn
	webConns map[*greeted]struct{}
	stopping bool
}

// New returns a server with no methods.
func New(c Config) *Server {
	s := &Server{config: c, methods: map[string]*method{}, conns: map[*socket]*conn{}, webConns: map[*greeted]struct{}{}, webListener: newWebListener(), turns: newTurns()}
	s.loop = newLoop(c.NewBatch, s.turns, c.Reserve)
	files := cmp.Or(c.MaxFiles, config.MaxOpenFiles()/2)
	// As many descriptors as anonymous clients may have are left for the sockets that are closing, so Serve never waits long for one.
	s.files, s.anonymous = make(chan struct{}, files), newAnonymousSockets(min(maxAnonymous, files/4))
	s.keyed.limit, s.keyed.budget = files-2*s.anonymous.limit, c.Budget
	c.Budget.YieldConnections(s.keyed.yield)
	s.web = &http.Server{
		Handler: http.HandlerFunc(s.serveHTTP), ReadHeaderTimeout: greetingTimeout, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: maxHeaderBytes,
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return hangup.NewContext(context.WithValue(ctx, greetedKey{}, c), c.(*greeted))
		},
		ConnState: s.noteWebState,
	}
	return s
}

func (s *Server) noteWebState(c net.Conn, state http.ConnState) {
	switch g := c.(*greeted); state {
	case http.StateIdle:
		g.endRequest()
	case http.StateClosed:
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.webConns, g)
	default:
	}
}

func holds(condition func() bool) bool { return condition != nil && condition() }

type greetedKey struct{}

// serveHTTP serves a request of HTTP/1.1.
func (s *Server) serveHTTP(w http.ResponseWriter, r *http.Request) {
	g := r.Context().Value(greetedKey{}).(*greeted)
	if !g.beginRequest() {
		panic(http.ErrAbortHandler)
	}
	// A connection that is kept until the stop is closed under the client's next request, which it may not repeat.
	if time.Now().After(g.socket.retireAt) || holds(s.config.Draining) || holds(s.config.CutOff) {
		w.Header().Set("Connection", "close")
	}
	if id := r.Header.Get(RequestID); IsRequestID(id) {
		w.Header().Set(RequestID, id)
	}
	_, anonymous := s.config.Identify(Bearer(r.Header.Get("Authorization")))
	switch refusal, dismissed := s.requested(g.socket, anonymous == nil); {
	case dismissed:
		panic(http.ErrAbortHandler)
	case refusal != nil:
		http.Error(w, refusal.Message(), http.StatusServiceUnavailable)
	default:
		r, done := s.timeWeb(r, g.arrival)
		defer done()
		s.handleWeb(w, r)
	}
}

// requested notes a request on a connection, and refuses the first with a key if there is no room for another such.
// The request must not be run if the connection was dismissed, as an anonymous one, before the key was seen.
func (s *Server) requested(socket *socket, withKey bool) (refusal *status.Status, dismissed bool) {
	if socket.visit.known.Load() {
		return nil, false
	}
	if withKey {
		refusal = s.keyed.admit(socket)
	}
	socket.visit.requested(withKey && refusal == nil)
	return refusal, socket.visit.dismissed()
}

// RegisterService adds the methods of a generated service.
func (s *Server) RegisterService(desc *grpc.ServiceDesc, service any) {
	add := func(name string, m *method) {
		m.name, m.service = "/"+desc.ServiceName+"/"+name, service
		s.describe(m)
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
// If it is budget.Writes, the handler gets a call only once the port has seen that it was not cancelled.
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
	s.webListener.addr = listener.Addr()
	s.running.Go(func() { _ = s.web.Serve(s.webListener) }) // It fails only by being stopped.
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
	socket := &socket{Conn: accepted, retireAt: time.Now().Add(maxAge - rand.N(maxAge/2))}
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
		wire, socket.idleBytes = tls.Server(socket, s.config.TLS), tlsBytes
	}
	first, n := make([]byte, len(http2.ClientPreface)), 0
	err := socket.SetDeadline(time.Now().Add(greetingTimeout))
	for err == nil && n < len(first) && string(first[:n]) == http2.ClientPreface[:n] {
		var more int
		more, err = wire.Read(first[n:])
		n += more
	}
	if err != nil {
		_ = socket.Close()
		return
	}
	if string(first) != http2.ClientPreface {
		s.greetHTTP1(&greeted{Conn: wire, socket: socket, first: first[:n]})
	} else {
		s.greetHTTP2(newConn(s, socket, wire))
	}
}

// greetHTTP1 and greetHTTP2 lift the greeting's deadline only once Stop can set no other, which would cut a call short.
func (s *Server) greetHTTP1(g *greeted) {
	g.socket.closeIfIdle = g.closeIfIdle
	g.socket.idleBytes += http1Bytes
	s.mu.Lock()
	delete(s.conns, g.socket)
	s.webConns[g] = struct{}{}
	s.mu.Unlock()
	_ = g.socket.SetDeadline(time.Time{}) // The next read reports a failure.
	s.webListener.admit(g)
}

func (s *Server) greetHTTP2(c *conn) {
	c.socket.idleBytes += http2Bytes
	c.withholdWhileWarming()
	s.mu.Lock()
	_ = c.socket.SetDeadline(time.Time{}) // The next read reports a failure.
	if s.conns[c.socket] = c; s.stopping {
		c.drain()
	}
	s.mu.Unlock()
	c.serve()
}

// Stop tells clients to go elsewhere, and lets their calls finish until the context ends. Then it
// answers the rest with UNAVAILABLE, closes what is left, and waits for the handlers to return.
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
		conns := maps.Clone(s.conns)
		s.mu.Unlock()
		for socket, c := range conns {
			if c != nil {
				c.abandon()
			} else {
				socket.abort()
			}
		}
	})()
	if s.web.Shutdown(ctx) != nil {
		var abandoning sync.WaitGroup
		s.mu.Lock()
		for g := range s.webConns {
			abandoning.Go(g.abandon)
		}
		s.mu.Unlock()
		abandoning.Wait()
	}
	_ = s.webListener.Close()
	s.running.Wait()
	s.closing.Do(func() {
		s.loop.close()
		s.turns.close()
	})
}
