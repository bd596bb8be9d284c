// Package front is the client port: a gRPC server over HTTP/2, with HTTP/1.1 beside it.
//
// It exists because a general gRPC server spends more on a small call than a check costs. Here a
// method may have an inline handler, which runs on the connection's own goroutine with the raw
// message, and all the replies to one read leave in one write. Other methods, and calls that an
// inline handler declines, run the ordinary generated handlers, each on a goroutine.
package front

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
)

// greetingTimeout bounds the wait for a new connection's TLS handshake and first bytes.
const greetingTimeout = 10 * time.Second

// Config describes a server.
type Config struct {
	// Identify names the client that sent an authorization header, or reports that it is a stranger.
	// Strangers get no inline handler and little memory; it is the handlers that refuse them.
	Identify func(authorization string) (client string, ok bool)
	// NewBatch returns what a connection's inline handlers may gather their work in.
	NewBatch func() Batch
	// MaxMessageBytes is the size of the largest request message.
	MaxMessageBytes int
	// HTTP serves the connections that do not begin as HTTP/2.
	HTTP http.Handler
}

// Batch holds work that inline handlers have put off. It is flushed before its connection waits.
type Batch interface{ Flush() }

// InlineHandler starts a unary call, or returns false to leave it to the ordinary handler. It must
// not block. If it returns true, it must end the call exactly once, then or later.
type InlineHandler func(call *Call, message string) bool

type method struct {
	name    string
	service any
	unary   grpc.MethodHandler
	stream  grpc.StreamHandler
	inline  InlineHandler
}

// Server is a grpc.ServiceRegistrar. Register everything before Serve.
type Server struct {
	config  Config
	methods map[string]*method
	web     *http.Server
	webGate *gate
	turns   turns
	running sync.WaitGroup

	mu       sync.Mutex // Guards the rest.
	listener net.Listener
	// conns holds every open connection but those of HTTP/1.1. One that is still greeting has no state.
	conns    map[net.Conn]*conn
	stopping bool
}

// New returns a server with no methods.
func New(config Config) *Server {
	return &Server{
		config: config, methods: map[string]*method{}, conns: map[net.Conn]*conn{}, webGate: newGate(),
		web: &http.Server{Handler: config.HTTP, ReadHeaderTimeout: greetingTimeout, IdleTimeout: 2 * time.Minute},
	}
}

// RegisterService adds the methods of a generated service.
func (s *Server) RegisterService(desc *grpc.ServiceDesc, service any) {
	add := func(name string, m *method) {
		m.name, m.service = "/"+desc.ServiceName+"/"+name, service
		s.methods[m.name] = m
	}
	for _, m := range desc.Methods {
		add(m.MethodName, &method{unary: m.Handler})
	}
	for _, m := range desc.Streams {
		add(m.StreamName, &method{stream: m.Handler})
	}
}

// RegisterInline gives a registered unary method an inline handler.
func (s *Server) RegisterInline(fullName string, handler InlineHandler) {
	s.methods[fullName].inline = handler
}

// Serve accepts connections until Stop, and then returns nil.
func (s *Server) Serve(listener net.Listener) error {
	s.mu.Lock()
	if s.listener = listener; s.stopping {
		s.mu.Unlock()
		return listener.Close()
	}
	s.webGate.addr = listener.Addr()
	s.running.Go(func() { _ = s.web.Serve(s.webGate) }) // It fails only by being stopped.
	s.mu.Unlock()
	for {
		socket, err := listener.Accept()
		s.mu.Lock()
		stopping := s.stopping
		if err == nil && !stopping {
			s.conns[socket] = nil
			s.running.Go(func() { s.greet(socket) })
		}
		s.mu.Unlock()
		switch {
		case stopping && err == nil:
			return socket.Close()
		case stopping:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		case err != nil:
			time.Sleep(50 * time.Millisecond) // Out of file descriptors, most likely; some will be freed.
		}
	}
}

// greet reads as much as it takes to tell the protocol.
func (s *Server) greet(socket net.Conn) {
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.conns, socket)
	}()
	first, n := make([]byte, len(http2.ClientPreface)), 0
	err := socket.SetDeadline(time.Now().Add(greetingTimeout))
	for err == nil && n < len(first) && string(first[:n]) == http2.ClientPreface[:n] {
		var more int
		more, err = socket.Read(first[n:])
		n += more
	}
	if err != nil || socket.SetDeadline(time.Time{}) != nil {
		_ = socket.Close()
		return
	}
	if string(first) != http2.ClientPreface {
		s.webGate.admit(&greeted{Conn: socket, first: first[:n]})
		return
	}
	c := newConn(s, socket)
	s.mu.Lock()
	if s.conns[socket] = c; s.stopping {
		c.drain()
	}
	s.mu.Unlock()
	c.serve()
}

// Stop tells clients to go elsewhere, and lets their calls finish until the context ends. Then it
// closes what is left, and waits for the handlers to return.
func (s *Server) Stop(ctx context.Context) {
	s.mu.Lock()
	if s.stopping = true; s.listener != nil {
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
			abort(socket)
		}
	})()
	if s.web.Shutdown(ctx) != nil {
		_ = s.web.Close()
	}
	_ = s.webGate.Close()
	s.running.Wait()
	s.turns.close()
}

// abort closes a socket without waiting for a peer that has stopped reading.
func abort(socket net.Conn) {
	_ = socket.SetDeadline(time.Unix(1, 0))
	_ = socket.Close()
}
