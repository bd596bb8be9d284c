package mesh

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync/atomic"
	"time"
)

// favoredMark is offered as a protocol by whoever opens a favored stream, and is never chosen. It is
// read before the handshake has cost anything. A stranger who offers it gains only a quick refusal.
const favoredMark = "pemba.favored"

// Favor keeps the streams of one service from waiting behind the endpoint's other peers, whose
// handshakes and calls take turns from now on. Both ends of such a stream must favor its service.
func (e *Endpoint) Favor(service string) { e.favored.Store(&service) }

func (e *Endpoint) favors(service string) bool {
	favored := e.favored.Load()
	return favored != nil && *favored == service
}

// stage says which turns an accepted connection takes.
type stage int32

const (
	// unchecked connections take none.
	unchecked stage = iota
	// queued ones wait to begin their handshake.
	queued
	// shaking ones hold a turn from each read until the next read or write.
	shaking
	// called ones wait for a turn after each read and before each write, and pass it on at once.
	called
)

// guest is a connection that an endpoint has accepted.
type guest struct {
	net.Conn
	host  string
	spoke atomic.Bool
	// While the connection is inLobby, answered says that it has been written to, and awaitedSince is when
	// a read began that has not ended, or nil.
	inLobby, answered atomic.Bool
	awaitedSince      atomic.Pointer[time.Time]

	// ctx ends when the connection is closed.
	ctx     context.Context
	cancel  context.CancelFunc
	turns   *turns
	stage   atomic.Int32
	hasTurn atomic.Bool
}

func newGuest(conn net.Conn, t *turns) *guest {
	g := &guest{Conn: conn, host: conn.RemoteAddr().String(), turns: t}
	if host, _, err := net.SplitHostPort(g.host); err == nil {
		g.host = host
	}
	g.ctx, g.cancel = context.WithCancel(context.Background())
	return g
}

func (g *guest) isAt(s stage) bool { return stage(g.stage.Load()) == s }

// moveTo passes on any turn.
func (g *guest) moveTo(s stage) {
	g.stage.Store(int32(s))
	g.passTurn()
}

// takeTurn keeps the turn only for a handshake that somebody still waits for.
func (g *guest) takeTurn(what errand) error {
	if err := g.turns.take(g.ctx, what); err != nil {
		return err
	}
	g.hasTurn.Store(true)
	if what == calling || g.ctx.Err() != nil {
		g.passTurn()
	}
	return nil
}

func (g *guest) passTurn() {
	if g.hasTurn.Swap(false) {
		g.turns.pass()
	}
}

// awaitHandshake returns once the costly part of a handshake may begin.
func (g *guest) awaitHandshake(takesTurns bool) error {
	if !takesTurns {
		return nil
	}
	g.moveTo(queued)
	defer g.stage.Store(int32(shaking))
	return g.takeTurn(beginning)
}

// hearHello is a tls.Config.GetConfigForClient that keeps the configuration.
func (g *guest) hearHello(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	return nil, g.awaitHandshake(!slices.Contains(hello.SupportedProtos, favoredMark))
}

// Handshaker is a connection of a Memory network that imitates the cost of the handshake, which it does without.
type Handshaker interface{ Handshake() }

func (g *guest) imitateHandshake(takesTurns bool) error {
	imitation, ok := g.Conn.(Handshaker)
	if !ok {
		return nil
	}
	defer g.moveTo(unchecked)
	err := g.awaitHandshake(takesTurns)
	if err == nil {
		imitation.Handshake()
	}
	return err
}

func (g *guest) Read(into []byte) (int, error) {
	g.passTurn()
	n, err := g.await(into)
	if n == 0 {
		return n, err
	}
	g.spoke.Store(true)
	switch {
	case err != nil:
	case g.isAt(shaking):
		err = g.takeTurn(finishing)
	case g.isAt(called):
		err = g.takeTurn(calling)
	}
	return n, err
}

func (g *guest) await(into []byte) (int, error) {
	if g.inLobby.Load() {
		g.awaitedSince.Store(new(time.Now()))
		defer g.awaitedSince.Store(nil)
	}
	return g.Conn.Read(into)
}

func (g *guest) Write(p []byte) (int, error) {
	if g.inLobby.Load() {
		g.answered.Store(true)
	}
	if g.passTurn(); g.isAt(called) {
		if err := g.takeTurn(calling); err != nil {
			return 0, err
		}
	}
	return g.Conn.Write(p)
}

func (g *guest) Close() error {
	g.cancel()
	g.passTurn()
	return g.Conn.Close()
}
