// Package mesh connects the processes of a cluster, over mutual TLS.
//
// It offers streams of frames, for traffic that batches itself, and calls, for everything else.
// Whoever holds the cluster's credentials is trusted; nobody else gets past the handshake.
package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/platform/config"
)

const (
	// openTimeout bounds connecting and greeting.
	openTimeout = 5 * time.Second
	// maxGreeting bounds the connections that have yet to show credentials.
	maxGreeting = 1024
	acceptPause = 50 * time.Millisecond
)

// Credentials prove that a process belongs to the cluster.
type Credentials interface {
	// TLS returns the configuration for a new connection, in either direction.
	TLS() *tls.Config
}

// Endpoint is one process's place in the mesh.
type Endpoint struct {
	network     Network
	credentials Credentials
	listener    net.Listener
	ctx         context.Context
	cancel      context.CancelCauseFunc
	running     sync.WaitGroup
	oldPeerLog  rate.Sometimes
	format      atomic.Pointer[func() (format.Level, bool)]
	// arriving counts the connections in either direction that have been made, and have yet to agree on a service.
	arriving atomic.Int64
	// favored is the service whose streams take no turns, or nil if no stream takes any.
	favored atomic.Pointer[string]
	turns   turns

	mu       sync.Mutex // guards the fields below, and orders additions to running before Close
	services map[string]func(context.Context, *Stream)
	methods  map[string]method
	streams  map[*Stream]struct{}
	callers  map[route]*caller
	identity identity
}

// Listen returns an endpoint at addr or, if addr is empty, one that only reaches out.
// Credentials may be nil on a Memory network alone.
func Listen(network Network, addr string, credentials Credentials) (*Endpoint, error) {
	if credentials == nil && !network.Private() {
		return nil, errors.New("processes need credentials to reach each other: make them with `pemba credentials`")
	}
	e := &Endpoint{
		network: network, credentials: credentials, oldPeerLog: rate.Sometimes{Interval: oldPeerLogInterval},
		services: map[string]func(context.Context, *Stream){}, methods: map[string]method{},
		streams: map[*Stream]struct{}{}, callers: map[route]*caller{},
	}
	if addr != "" {
		var err error
		if e.listener, err = network.Listen(addr); err != nil {
			return nil, err
		}
	}
	e.ctx, e.cancel = context.WithCancelCause(context.Background())
	e.HandleStream(callService, e.serveCalls)
	e.spawn(e.beat)
	if e.listener != nil {
		e.spawn(e.accept)
	}
	return e, nil
}

// Addr returns the address that the endpoint listens at, or "" if it does not.
func (e *Endpoint) Addr() string {
	if e.listener == nil {
		return ""
	}
	return e.listener.Addr().String()
}

// Close ends every stream and call, and waits for their handlers to return.
func (e *Endpoint) Close() {
	e.mu.Lock()
	e.cancel(net.ErrClosed)
	e.mu.Unlock()
	if e.listener != nil {
		_ = e.listener.Close()
	}
	e.running.Wait()
}

// HandleStream runs handler for each stream that a peer opens to the service. Its context ends with
// the stream, and the stream is finished when it returns. Until now such streams were refused.
func (e *Endpoint) HandleStream(service string, handler func(context.Context, *Stream)) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.services[service] = handler
}

// OpenStream connects to a service at addr, which may be Named. The context bounds only the opening; the caller closes the stream.
func (e *Endpoint) OpenStream(ctx context.Context, addr, service string) (*Stream, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(e.ctx, cancel)()
	name, addr := splitNamed(addr)
	dialing, stopDialing := context.WithTimeout(ctx, openTimeout)
	defer stopDialing()
	raw, err := e.network.Dial(dialing, addr)
	if err != nil {
		// Not wrapped: that this took too long must not look as if the caller's own deadline had passed.
		return nil, fmt.Errorf("reach %s: %s", addr, err.Error())
	}
	// The handshake has its own time, since the address may have been silent for nearly all of the other.
	defer time.AfterFunc(openTimeout, cancel).Stop()
	e.arriving.Add(1)
	defer e.arriving.Add(-1)
	s := e.track(raw, e.secureDialed(raw, service), true)
	stop := context.AfterFunc(ctx, func() { _ = s.fail(errSilent) })
	defer stop()
	if secured, ok := s.conn.(*tls.Conn); ok {
		if err := secured.HandshakeContext(s.ctx); err != nil {
			return nil, s.fail(err)
		}
	}
	if err := e.checkVersion(s, addr); err != nil {
		return nil, s.closeWith(err)
	}
	if err := s.Send(e.greetingFor(s, name, service).encode()); err != nil {
		return nil, err
	}
	refusal, err := s.Recv()
	if err != nil {
		return nil, err
	}
	if cause, stranger := strings.CutPrefix(string(refusal), strangerMark); stranger {
		s.Close()
		return nil, &StrangerError{addr, cause}
	}
	if len(refusal) > 0 {
		s.Close()
		return nil, fmt.Errorf("%s refused: %s", addr, refusal)
	}
	return s, nil
}

func (e *Endpoint) tlsConfig() *tls.Config {
	config := e.credentials.TLS().Clone()
	config.NextProtos = append([]string{protocol, lastProtocol}, oldProtocols...)
	return config
}

func (e *Endpoint) secureDialed(raw net.Conn, service string) net.Conn {
	if e.credentials == nil {
		return raw
	}
	config := e.tlsConfig()
	if e.favors(service) {
		config.NextProtos = append(config.NextProtos, favoredMark)
	}
	return tls.Client(raw, config)
}

func (e *Endpoint) secureAccepted(g *guest) net.Conn {
	if e.credentials == nil {
		return g
	}
	config := e.tlsConfig()
	if e.favored.Load() != nil {
		config.GetConfigForClient = g.hearHello
	}
	return tls.Server(g, config)
}

// track makes a stream that is tended until it closes, and closed when the endpoint is.
func (e *Endpoint) track(raw, conn net.Conn, opener bool) *Stream {
	s := newStream(e.ctx, raw, conn, opener)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.streams[s] = struct{}{}
	context.AfterFunc(s.ctx, func() {
		s.Close()
		e.mu.Lock()
		defer e.mu.Unlock()
		delete(e.streams, s)
	})
	return s
}

func (e *Endpoint) accept() {
	greeting := &lobby{limit: min(maxGreeting, config.MaxOpenFiles()/8)}
	for e.ctx.Err() == nil {
		raw, err := e.listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			slog.Warn("cannot accept a connection from a peer", "error", err)
			time.Sleep(acceptPause)
		default:
			e.welcome(raw, greeting)
		}
	}
}

func (e *Endpoint) welcome(raw net.Conn, greeting *lobby) {
	g := newGuest(raw, &e.turns)
	if !greeting.enter(g) {
		_ = g.Close()
		return
	}
	s := e.track(g, e.secureAccepted(g), false)
	e.spawn(func() {
		e.arriving.Add(1)
		handler := e.greet(s, g)
		e.arriving.Add(-1)
		greeting.leave(g)
		if handler != nil {
			handler(s.ctx, s)
		}
		s.Finish()
	})
}

// Arriving reports whether a connection to or from this endpoint has been made, and is not yet open.
func (e *Endpoint) Arriving() bool { return e.arriving.Load() > 0 }

// greet returns the handler of the service that a new stream asks for, or nil.
func (e *Endpoint) greet(s *Stream, from *guest) func(context.Context, *Stream) {
	defer time.AfterFunc(openTimeout, s.Close).Stop()
	frame, err := s.Recv()
	if from.moveTo(unchecked); err != nil {
		return nil
	}
	if err := e.checkVersion(s, s.raw.RemoteAddr().String()); err != nil {
		_ = s.Send([]byte(err.Error())) // It is refused whether or not it hears why.
		return nil
	}
	g := decodeGreeting(frame)
	if from.imitateHandshake(e.favored.Load() != nil && !e.favors(g.service)) != nil {
		return nil
	}
	e.mu.Lock()
	handler, misfit := e.services[g.service], e.misfit(s, g)
	e.mu.Unlock()
	var refusal []byte
	if misfit != "" {
		handler, refusal = nil, []byte(strangerMark+misfit)
	} else if handler == nil {
		refusal = fmt.Appendf(nil, "it does not serve %.64q now", g.service)
	}
	if s.Send(refusal) != nil {
		return nil
	}
	if g.service == callService && e.favored.Load() != nil {
		from.moveTo(called)
	}
	return handler
}

// beat tends all streams together, so that an idle process wakes once for them.
func (e *Endpoint) beat() {
	for {
		select {
		case <-e.ctx.Done():
			return
		case <-time.After(beatInterval):
		}
		e.mu.Lock()
		for s := range e.streams {
			s.beat(e.running.Go)
		}
		for to, c := range e.callers {
			if c.idle() {
				c.cancel(net.ErrClosed)
				delete(e.callers, to)
			}
		}
		e.mu.Unlock()
	}
}

// spawn runs work on a goroutine that Close waits for. After Close it does nothing.
func (e *Endpoint) spawn(work func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.ctx.Err() == nil {
		e.running.Go(work)
	}
}
