package router

import (
	"context"
	"net/http"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// RoundTrip sends an HTTP request to a node that is up, or else to one that has refused the key, so that it can say so itself.
// A request with GetBody is tried elsewhere if it is refused, or its node goes down before it has begun to answer.
func (r *Router) RoundTrip(transport http.RoundTripper, request *http.Request) (*http.Response, error) {
	for tries := 1; ; tries++ {
		l, err := r.holdLink(request.Context(), tries-1)
		if keyRefused(err) {
			return transport.RoundTrip(r.group.address(request.Context(), request, r.outage.refuser()))
		}
		if err != nil {
			return nil, err
		}
		response, err := l.tryHTTP(transport, request)
		answered := err == nil && response.StatusCode != http.StatusServiceUnavailable
		if answered || request.GetBody == nil || tries == maxRefusals {
			return response, err
		}
		if err == nil {
			_ = response.Body.Close()
		}
	}
}

// address returns a copy of a request for one node.
func (g *Group) address(ctx context.Context, request *http.Request, addr string) *http.Request {
	to := request.Clone(ctx)
	to.Host, to.URL.Host, to.URL.Scheme = addr, addr, "https"
	if g.isPlaintext(addr) {
		to.URL.Scheme = "http"
	}
	if request.GetBody != nil {
		to.Body, _ = request.GetBody() // It is in memory.
	}
	return to
}

// tryHTTP makes one try, and releases the link.
func (l *link) tryHTTP(transport http.RoundTripper, request *http.Request) (*http.Response, error) {
	defer l.release()
	l.addStandard(1)
	defer l.addStandard(-1)
	try, cancel := context.WithCancelCause(request.Context()) // It ends with the request, so that the body can still be read.
	defer context.AfterFunc(l.ctx, func() {
		if request.GetBody != nil {
			cancel(status.Errorf(codes.Unavailable, "%s went down", l.node.addr))
		}
	})()
	to := l.node.router.group.address(try, request, l.node.addr)
	for name, values := range metadata.Pairs(l.ties(time.Now())...) {
		to.Header.Add(name, values[0])
	}
	response, err := transport.RoundTrip(to)
	if err == nil && response.StatusCode == http.StatusServiceUnavailable {
		l.ping(try) // If the greeting is out of date, this ends the link.
	}
	return response, err
}
