package router

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/platform/pause"
)

// A balancer gives each connection to any of its nodes, and takes many seconds to notice that one has frozen.
// So at an endpoint, one connection's silence says nothing of the next, and a link's stream nothing of its HTTP.

// patience is how long a connection may be silent before another is made to the same endpoint.
func (n *node) patience() time.Duration { return 2*stallTime + 4*n.roundTrip() }

// connectFirst returns the outcome of the first try to end. At an endpoint it begins further tries while none has.
// Each try is told where to connect.
func connectFirst[Conn any](ctx context.Context, n *node, try func(ctx context.Context, addr string) (Conn, error), discard func(Conn)) (Conn, error) {
	if !n.endpoint {
		return try(ctx, n.addr)
	}
	type outcome struct {
		conn Conn
		err  error
	}
	ctx, settle := context.WithCancel(ctx)
	defer settle()
	outcomes, tries := make(chan outcome, 1), 0
	for wait, again := n.patience(), true; again; wait, again = 2*wait, pause.For(ctx, wait) {
		earlier := tries
		tries++
		go func() {
			addr := n.addrAfter(ctx, earlier)
			conn, err := try(ctx, addr)
			if err != nil && addr != n.addr { // An address that leads nowhere must not end the tries at one that is only slow.
				conn, err = try(ctx, n.addr)
			}
			outcomes <- outcome{conn, err}
			settle()
		}()
	}
	first := <-outcomes
	for range tries - 1 {
		if late := <-outcomes; late.err == nil && first.err != nil {
			first = late
		} else if late.err == nil {
			discard(late.conn)
		}
	}
	return first.conn, first.err
}

// addrAfter returns where to connect after some tries that are silent. A dialer takes the first address of a name that accepts,
// and the kernel accepts for a frozen process. So further tries take the name's other addresses in turn.
func (n *node) addrAfter(ctx context.Context, tries int) string {
	host, port, err := net.SplitHostPort(n.addr)
	if tries == 0 || err != nil || !n.router.group.dialsTCP.Load() {
		return n.addr
	}
	if ips, _ := net.DefaultResolver.LookupHost(ctx, host); len(ips) > 1 {
		return net.JoinHostPort(ips[tries%len(ips)], port)
	}
	return n.addr
}

// webLine is one connection for HTTP.
type webLine struct {
	*http.ClientConn
	// heard ends once the line has been silent while another answered.
	heard   context.Context
	giveUp  context.CancelFunc
	probing atomic.Bool
}

// watched sends a request, and probes the line for as long as no response has begun. If the line is given up,
// a request that can be sent again ends.
func (w *webConn) watched(line *webLine, request *http.Request) (*http.Response, error) {
	waiting, answered := context.WithCancel(request.Context())
	defer answered()
	defer time.AfterFunc(stallTime, func() {
		for again := true; again; again = pause.For(waiting, stallTime) {
			w.probe(line)
		}
	}).Stop()
	if request.GetBody == nil {
		return line.RoundTrip(request)
	}
	try, cancel := context.WithCancelCause(request.Context()) // It ends with the request, so that the body can still be read.
	stop := context.AfterFunc(line.heard, func() { cancel(errStalled) })
	response, err := line.RoundTrip(request.WithContext(try))
	if stop() {
		return response, err
	}
	if err == nil {
		_ = response.Body.Close()
	}
	return nil, errStalled
}

// probe tells a frozen node from one with slow calls. A silent line is kept until there is a better one, since it may yet answer.
func (w *webConn) probe(line *webLine) {
	if !line.probing.CompareAndSwap(false, true) {
		return
	}
	defer line.probing.Store(false)
	if line.Reserve() != nil { // On a full line the probe would only wait for its turn.
		return
	}
	silent, answered := context.WithCancel(w.life)
	go func() {
		for pause.For(silent, w.node.patience()) {
			if _, err := w.line(silent, line); err == nil && silent.Err() == nil {
				line.giveUp()
				return
			}
		}
	}()
	_, _ = w.askHealth(silent, line.ClientConn, "") // If the connection fails, so do its requests.
	answered()
	pause.For(w.life, stallTime)
}
