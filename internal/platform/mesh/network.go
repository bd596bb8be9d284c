package mesh

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"

	"quillhouse.example/pemba/internal/platform/rawconn"
)

// Network makes the connections that a process uses.
type Network interface {
	Listen(addr string) (net.Listener, error)
	Dial(ctx context.Context, addr string) (net.Conn, error)
	// Private reports whether nothing outside this process can reach the network.
	Private() bool
}

// TCP is the real network.
type TCP struct{}

// Private returns false.
func (TCP) Private() bool { return false }

// Listen accepts connections at addr.
func (TCP) Listen(addr string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1} // Streams have heartbeats of their own.
	listener, err := config.Listen(context.Background(), "tcp", addr)
	if err != nil {
		return nil, err
	}
	return rawListener{listener}, nil
}

type rawListener struct{ net.Listener }

func (l rawListener) Accept() (net.Conn, error) { return raw(l.Listener.Accept()) }

func raw(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return rawconn.Wrap(conn.(*net.TCPConn)), nil
}

// Dial connects to addr.
func (TCP) Dial(ctx context.Context, addr string) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1}
	return raw(insist(ctx, func(ctx context.Context) (net.Conn, error) { return dialer.DialContext(ctx, "tcp", addr) }))
}

const (
	// CallerHeader names the calling process in a CONNECT request.
	CallerHeader = "Pemba-Caller"
	// StatusGoDirect is a proxy's answer to CONNECT when the caller should make the connection itself.
	StatusGoDirect = http.StatusTemporaryRedirect
)

// Proxied is the real network, with outgoing connections made through an HTTP CONNECT proxy.
type Proxied struct {
	TCP
	// Proxy is the proxy's address.
	Proxy string
	// Caller is this process's name.
	Caller string
}

// Dial connects to addr through the proxy, or directly if the proxy says so.
func (p Proxied) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := p.TCP.Dial(ctx, p.Proxy)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	status, err := p.connect(conn, addr)
	if !stop() {
		return nil, ctx.Err()
	}
	if status == http.StatusOK {
		return conn, nil
	}
	_ = conn.Close()
	switch {
	case err != nil:
		return nil, fmt.Errorf("proxy %s: %w", p.Proxy, err)
	case status == StatusGoDirect:
		return p.TCP.Dial(ctx, addr)
	default:
		return nil, fmt.Errorf("proxy %s could not reach %s: %s", p.Proxy, addr, http.StatusText(status))
	}
}

func (p Proxied) connect(conn net.Conn, addr string) (status int, err error) {
	request := &http.Request{
		Method: http.MethodConnect,
		URL:    &url.URL{Opaque: addr},
		Host:   addr,
		Header: http.Header{CallerHeader: {p.Caller}},
	}
	if err := request.Write(conn); err != nil {
		return 0, err
	}
	reader := bufio.NewReader(conn)
	response, err := http.ReadResponse(reader, request) //nolint:bodyclose // The body is the tunnel.
	if err != nil {
		return 0, err
	}
	if response.StatusCode == http.StatusOK && reader.Buffered() > 0 {
		return 0, errors.New("the peer spoke before it was greeted")
	}
	return response.StatusCode, nil
}
