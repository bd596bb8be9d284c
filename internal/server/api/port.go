package api

import (
	"cmp"
	"crypto/tls"
	"net/http"

	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/server/front"
	"quillhouse.example/pemba/internal/server/gateway"
	"quillhouse.example/pemba/internal/server/methods"
)

// Port returns a client port that serves the API over gRPC, and web over HTTP/1.1. Nil TLS means plaintext.
func (s *Server) Port(web http.Handler, secure *tls.Config, reserve front.Reserve) *front.Server {
	port := front.New(front.Config{
		Identify: s.Identify, Describe: methods.Describe, MethodOf: gateway.MethodOf, Refuse: s.refuseAnonymous, Budget: s.Budget,
		NewBatch: func() front.Batch { return s.newPortBatch() }, MaxMessageBytes: MaxMessageBytes, HTTP: web, TLS: secure,
		Refused:  func(method string, code codes.Code, calls int) { s.Meter.Method(method).Refused(code, calls) },
		Draining: func() bool { return s.draining.Err() != nil },
		CutOff:   func() bool { return !s.Replica.Fresh() },
		Reserve:  reserve,
	})
	s.Register(port)
	s.RegisterInline(port)
	port.RegisterInline(writeMethod, inlineWrites{s, s.Meter.Method(writeMethod)}.start)
	port.RegisterInline(healthpb.Health_Check_FullMethodName, health{server: s}.checkInline)
	return port
}

// refuseAnonymous is the guard's refusal, for a port that starts no handler for a call without a key.
func (s *Server) refuseAnonymous(method, authorization string) *status.Status {
	_, err := s.Keys.Authorize(authorization, method)
	return statusOf(cmp.Or[error](err, fault.Unavailable("the key was added as the call arrived; try again")))
}
