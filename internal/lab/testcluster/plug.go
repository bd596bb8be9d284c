package testcluster

import (
	"context"
	"net"
	"sync/atomic"

	"quillhouse.example/pemba/internal/platform/mesh"
)

// plug is the network as one run of a process sees it. Once it is pulled, nothing that the
// process sends leaves it. So a crashed process cannot acknowledge, while it is being closed,
// what its disk is about to lose.
type plug struct {
	mesh.Network
	pulled atomic.Bool
}

func (p *plug) Listen(addr string) (net.Listener, error) {
	listener, err := p.Network.Listen(addr)
	if err != nil {
		return nil, err
	}
	return pluggedListener{listener, p}, nil
}

func (p *plug) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return p.wrap(p.Network.Dial(ctx, addr))
}

func (p *plug) wrap(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return pluggedConn{conn, p}, nil
}

type pluggedListener struct {
	net.Listener
	plug *plug
}

func (l pluggedListener) Accept() (net.Conn, error) { return l.plug.wrap(l.Listener.Accept()) }

type pluggedConn struct {
	net.Conn
	plug *plug
}

func (c pluggedConn) Write(b []byte) (int, error) {
	if c.plug.pulled.Load() {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(b)
}
