package testcluster

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// Deafness makes a client's connections to a node stop receiving, as if either had frozen. They stay open.
type Deafness struct {
	Node *Process
	// Through, if set, is dialled in place of the node.
	Through *Proxy
	On      atomic.Bool
}

// Dial is Process.Dial.
func (d *Deafness) Dial(ctx context.Context, address string) (net.Conn, error) {
	dial := d.Node.Dial
	if d.Through != nil {
		dial = d.Through.Dial
	}
	conn, err := dial(ctx, address)
	if err != nil {
		return nil, err
	}
	closed := make(chan struct{})
	return &deafConn{Conn: conn, on: &d.On, closed: closed, noteClosed: sync.OnceFunc(func() { close(closed) })}, nil
}

type deafConn struct {
	net.Conn
	on         *atomic.Bool
	closed     chan struct{}
	noteClosed func()
}

func (c *deafConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	for c.on.Load() {
		select {
		case <-c.closed:
			return 0, net.ErrClosed
		case <-time.After(pollInterval):
		}
	}
	return n, err
}

func (c *deafConn) Close() error {
	c.noteClosed()
	return c.Conn.Close()
}
