package front

import (
	"net"
	"sync"
	"sync/atomic"
)

// gate is the listener through which net/http gets the connections that are not HTTP/2.
type gate struct {
	addr   net.Addr
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func newGate() *gate { return &gate{conns: make(chan net.Conn), closed: make(chan struct{})} }

func (g *gate) admit(c net.Conn) {
	select {
	case g.conns <- c:
	case <-g.closed:
		_ = c.Close()
	}
}

func (g *gate) Accept() (net.Conn, error) {
	select {
	case c := <-g.conns:
		return c, nil
	case <-g.closed:
		return nil, net.ErrClosed
	}
}

func (g *gate) Close() error {
	g.once.Do(func() { close(g.closed) })
	return nil
}

func (g *gate) Addr() net.Addr { return g.addr }

// greeted is a connection whose first bytes have been read already.
type greeted struct {
	net.Conn
	socket *socket
	first  []byte
	// idle is set between requests.
	idle atomic.Bool
}

func (g *greeted) closeIfIdle() bool {
	idle := g.idle.Load()
	if idle {
		go g.socket.abort()
	}
	return idle
}

func (g *greeted) Read(p []byte) (int, error) {
	if len(g.first) == 0 {
		return g.Conn.Read(p)
	}
	n := copy(p, g.first)
	g.first = g.first[n:]
	return n, nil
}
