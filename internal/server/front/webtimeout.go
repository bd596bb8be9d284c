package front

import (
	"context"
	"net/http"
	"time"

	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/methods"
)

// changesOverHTTP reports whether a path is that of a method which does more than read.
func (s *Server) changesOverHTTP(path string) bool {
	if s.config.MethodOf == nil {
		return false
	}
	name := s.config.MethodOf(path)
	return name != "" && methods.Of(name).Effect != methods.OnlyReads
}

// timeWeb counts the Grpc-Timeout of a change over HTTP from the request's arrival, as arrival.go
// does for gRPC. A malformed one is left to the handler. The caller must call done.
func (s *Server) timeWeb(r *http.Request, arrival func() time.Time) (_ *http.Request, done func()) {
	timeout, _ := wire.ParseTimeout(r.Header.Get("Grpc-Timeout"))
	if timeout == 0 || !s.changesOverHTTP(r.URL.Path) {
		return r, func() {}
	}
	ctx, cancel := context.WithDeadline(r.Context(), arrival().Add(timeout))
	return r.WithContext(ctx), cancel
}

// arrival returns when a request of HTTP/1.1 arrived. Such a connection carries one request at a
// time, so the kernel's newest bytes are that request's. Its headers have been read, which leaves
// too little room for the sender of a long body to go on.
func (g *greeted) arrival() time.Time {
	now := time.Now() // First, so that a pause between the two can only make the result too early.
	return now.Add(-g.socket.sinceLastArrival())
}

func (call *Call) arrival() time.Time { return call.readAt.Add(-call.waited) }
