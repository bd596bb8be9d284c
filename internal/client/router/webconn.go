package router

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"slices"

	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/protocol/checkstream"
)

// WebWindowBytes is the most that is held of an HTTP response which its caller has not read.
const WebWindowBytes = 64 << 10

// newWebTransport speaks only HTTP/2, whose pings find a frozen node, and whose responses outlive a refused upload.
func newWebTransport(c Config) *http.Transport {
	t := &http.Transport{
		TLSClientConfig: c.TLS.Clone(), DisableCompression: true, Protocols: new(http.Protocols),
		IdleConnTimeout: callTimeout, // That is well within the time after which a node closes an idle connection.
		HTTP2:           &http.HTTP2Config{SendPingTimeout: deadTime, PingTimeout: deadTime, WriteByteTimeout: 2 * deadTime, MaxReceiveBufferPerStream: WebWindowBytes},
	}
	t.Protocols.SetHTTP2(true)
	t.Protocols.SetUnencryptedHTTP2(true)
	t.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		if c.Dial != nil {
			return c.Dial(ctx, addr)
		}
		return new(net.Dialer).DialContext(ctx, network, ctx.Value(viaKey{}).(string))
	}
	return t
}

// viaKey is that of the address at which a connection is to be made. Its certificate is still judged by the node's name.
type viaKey struct{}

// webConn carries HTTP to one node, on connections that have been challenged.
type webConn struct {
	node *node
	// history, if set, is that of the link. A balancer may give a connection to a node of another.
	history string
	// life ends its connections.
	life context.Context
	// lines is a lock that holds the connections for new requests, in the order in which they were made.
	lines chan []*webLine
}

func newWebConn(life context.Context, n *node, history string) *webConn {
	w := &webConn{node: n, history: history, life: life, lines: make(chan []*webLine, 1)}
	w.lines <- nil
	return w
}

// roundTrip sends a request that is the caller's to change.
func (w *webConn) roundTrip(request *http.Request) (*http.Response, error) {
	if hasLargeHeaders(request) {
		life, end := context.WithCancel(w.life)
		context.AfterFunc(request.Context(), end)
		w = newWebConn(life, w.node, w.history)
	}
	line, err := w.line(request.Context(), nil)
	if err != nil {
		return nil, fault.Unavailable("reach %s: %v", w.node.addr, err)
	}
	if w.node.endpoint {
		return w.watched(line, w.addressed(request))
	}
	return line.RoundTrip(w.addressed(request))
}

// reserve takes a stream for a request. At an endpoint it leaves the last of several for a probe.
func (w *webConn) reserve(line *webLine) bool {
	isProbes := w.node.endpoint && line.Available() == 1 && line.InFlight() > 0
	return !isProbes && line.Reserve() == nil
}

// hasLargeHeaders reports whether a balancer may refuse a request by ending its whole connection.
// Common limits are 8 KiB and 100 headers.
func hasLargeHeaders(request *http.Request) bool {
	const usualBytes, eachBytes = 7 << 10, 96
	sizeBytes := len(request.URL.RequestURI())
	for name, values := range request.Header {
		for _, value := range values {
			sizeBytes += eachBytes + len(name) + len(value)
		}
	}
	return sizeBytes > usualBytes
}

func (w *webConn) addressed(request *http.Request) *http.Request {
	request.Host, request.URL.Host, request.URL.Scheme = w.node.addr, w.node.addr, w.scheme()
	return request
}

func (w *webConn) scheme() string {
	if w.node.router.group.isPlaintext(w.node.addr) {
		return "http"
	}
	return "https"
}

// line reserves a stream on the newest connection that has room, or else on a new one. Each closes when it is idle.
//
// Given a line that is silent, it reserves nothing, and returns the newest if that is another. It then forgets all the rest,
// since they may lead to the same node, and would use up a request's tries.
func (w *webConn) line(ctx context.Context, silent *webLine) (*webLine, error) {
	ctx, cancel := context.WithTimeout(ctx, greetTimeout)
	defer cancel()
	var lines []*webLine
	select {
	case lines = <-w.lines:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	defer func() { w.lines <- lines }()
	lines = slices.DeleteFunc(lines, func(line *webLine) bool { return line.Err() != nil })
	if silent == nil {
		for _, line := range slices.Backward(lines) {
			if w.reserve(line) {
				return line, nil
			}
		}
	} else if last := len(lines) - 1; last >= 0 && lines[last] != silent {
		lines = slices.Delete(lines, 0, last)
		return lines[0], nil
	}
	conn, err := connectFirst(ctx, w.node, w.connect, func(conn *http.ClientConn) { _ = conn.Close() })
	if err != nil {
		return nil, err
	}
	line := &webLine{ClientConn: conn}
	line.heard, line.giveUp = context.WithCancel(context.Background())
	if silent == nil {
		w.reserve(line) // If its challenge still has the only stream, a request waits for that.
	} else {
		lines = nil
	}
	lines = append(lines, line)
	return line, nil
}

// retire has the next request make a new connection, unless one is being made.
func (w *webConn) retire() {
	select {
	case <-w.lines:
		w.lines <- nil
	default:
	}
}

func (w *webConn) connect(ctx context.Context, via string) (*http.ClientConn, error) {
	addr := w.node.addr
	if _, _, err := net.SplitHostPort(addr); err != nil { // An address of a network in memory has no port.
		addr = net.JoinHostPort(addr, "80")
	}
	conn, err := w.node.router.group.web.NewClientConn(context.WithValue(ctx, viaKey{}, via), w.scheme(), addr)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(w.life, func() { _ = conn.Close() })
	conn.SetStateHook(func(conn *http.ClientConn) {
		if conn.Err() != nil {
			stop()
		}
	})
	if err := w.vet(ctx, conn); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
}

// vet learns a new connection's history before it carries a key. A node of another cluster may lack that key, and would say only that.
func (w *webConn) vet(ctx context.Context, conn *http.ClientConn) error {
	ask := func(challenge string) (metadata.MD, error) {
		header, err := w.askHealth(ctx, conn, challenge)
		if history := valueOf(header, checkstream.HistoryHeader); w.history != "" && history != "" && history != w.history {
			return nil, errOtherCluster
		}
		return header, err
	}
	if w.node.mustProve() || w.history == "" {
		return w.node.challenge(ask)
	}
	_, err := ask(anyChallenge)
	return err
}

// askHealth makes gRPC's health check, since that is where nodes answer a challenge.
func (w *webConn) askHealth(ctx context.Context, conn *http.ClientConn, challenge string) (metadata.MD, error) {
	var emptyMessage [5]byte
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, healthpb.Health_Check_FullMethodName, bytes.NewReader(emptyMessage[:]))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/grpc")
	request.Header.Set(checkstream.ChallengeHeader, challenge)
	response, err := conn.RoundTrip(w.addressed(request))
	if err != nil {
		return nil, err
	}
	header := metadata.MD{}
	for name, values := range response.Header {
		header.Set(name, values...)
	}
	return header, response.Body.Close()
}
