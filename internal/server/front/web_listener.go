package front

import (
	"bytes"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// webListener is the listener through which net/http gets the connections that are not HTTP/2.
type webListener struct {
	addr   net.Addr
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func newWebListener() *webListener {
	return &webListener{conns: make(chan net.Conn), closed: make(chan struct{})}
}

func (l *webListener) admit(c net.Conn) {
	select {
	case l.conns <- c:
	case <-l.closed:
		_ = c.Close()
	}
}

func (l *webListener) Accept() (net.Conn, error) {
	select {
	case c := <-l.conns:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *webListener) Close() error {
	l.once.Do(func() { close(l.closed) })
	return nil
}

func (l *webListener) Addr() net.Addr { return l.addr }

// The states of a connection of HTTP/1.1. It never leaves the last.
const (
	betweenRequests int32 = iota
	owingReply
	sendingReply
	closing
)

// greeted is a connection of HTTP/1.1, whose first bytes have been read already.
//
// Clients send a request again if its connection ends before any of the reply. So a handler starts, and the
// server closes the connection, only by a change of state, and of two that meet only one succeeds.
type greeted struct {
	net.Conn
	socket *socket
	first  []byte
	state  atomic.Int32
}

// beginRequest reports whether a request may be run.
func (g *greeted) beginRequest() bool { return g.state.CompareAndSwap(betweenRequests, owingReply) }

// endRequest is called once the whole reply has been written.
func (g *greeted) endRequest() {
	g.socket.noteUse()
	g.state.CompareAndSwap(sendingReply, betweenRequests)
}

func (g *greeted) closeIfIdle() bool {
	idle := g.state.CompareAndSwap(betweenRequests, closing)
	if idle {
		go g.socket.abort()
	}
	return idle
}

// abandon closes the connection, and first answers for a handler that has not begun to.
func (g *greeted) abandon() {
	if g.state.Swap(closing) == owingReply {
		defer time.AfterFunc(goodbyeTimeout, g.socket.abort).Stop()
		_, _ = fmt.Fprintf(g.Conn, "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\nContent-Type: text/plain\r\nContent-Length: %d\r\n\r\n%s",
			len(errStopped.Message()), errStopped.Message()) // It fails only if the client has gone.
	}
	g.socket.abort()
}

func (g *greeted) Write(p []byte) (int, error) {
	if !bytes.HasPrefix(p, []byte("HTTP/1.1 100 ")) { // That only asks for the body.
		g.state.CompareAndSwap(owingReply, sendingReply)
	}
	// net/http answers 400 to a request that a dismissal has cut short, and nobody would send that again.
	if g.state.Load() == closing || g.socket.visit.dismissed() {
		return 0, net.ErrClosed
	}
	return g.Conn.Write(p)
}

func (g *greeted) Read(p []byte) (int, error) {
	for len(g.first) == 0 {
		// During a request net/http looks for a hang-up by reading one byte, and stops looking once it has any.
		// So it is not given the empty line that some clients send after a body.
		n, err := g.Conn.Read(p)
		if stray := len(p) == 1 && n == 1 && (p[0] == '\r' || p[0] == '\n') && g.state.Load() != betweenRequests; !stray || err != nil {
			return n, err
		}
	}
	n := copy(p, g.first)
	g.first = g.first[n:]
	return n, nil
}
