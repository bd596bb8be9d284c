package api

import (
	"crypto/tls"
	"net/http"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/server/front"
	"quillhouse.example/pemba/internal/server/gateway"
	"quillhouse.example/pemba/internal/server/methods"
)

// warmingTime is how long a node that has started keeps new gRPC clients waiting, unless it is warm sooner. A client that has
// no other node then gets slow answers.
const warmingTime = 10 * time.Second

// shunsClients reports whether the node had better have none: it can finish few of their checks until it is warm, or it has
// left the cluster and is about to stop.
func (s *Server) shunsClients() bool {
	if s.Checker.IsSpared() {
		return s.Checker.Shuns()
	}
	routes := s.Replica.Routes()
	return routes.Placement.Member(routes.Self.Name) == nil
}

// Port returns a client port that serves the API over gRPC, and web over HTTP/1.1. Nil TLS means plaintext.
func (s *Server) Port(web http.Handler, secure *tls.Config, reserve front.Reserve) *front.Server {
	opened, relief := time.Now(), &relief{Server: s, logged: rate.Sometimes{Interval: time.Minute}}
	port := front.New(front.Config{
		Identify: s.Identify, Describe: methods.Describe, MethodOf: gateway.MethodOf, Budget: s.Budget,
		NewBatch: func() front.Batch { return s.gate.newPortBatch() }, MaxMessageBytes: MaxMessageBytes, HTTP: web, TLS: secure,
		Refused:  func(method string, code codes.Code, calls int) { s.Meter.Method(method).Refused(code, calls) },
		Draining: func() bool { return s.gate.node.draining.Err() != nil },
		CutOff:   func() bool { return !s.Replica.Fresh() || s.shunsClients() },
		Warming: func() bool {
			return s.shunsClients() || (s.HasPeers && time.Since(opened) < warmingTime && s.Checker.IsSpared())
		},
		Overloaded: s.gate.portRefuses,
		Behind:     relief.noteBehind,
		SentAgo:    s.gate.node.sentAgo,
		Reserve:    reserve,
	})
	relief.port = port
	mesh.HandleRead(s.Endpoint, trafficMethod, relief.report)
	s.Register(port)
	for _, name := range []string{v1.PermissionsService_CheckPermission_FullMethodName, v1.PermissionsService_CheckBulkPermissions_FullMethodName} {
		port.RegisterInline(name, (&inlineChecks{method: s.gate.methodNamed(name)}).start)
	}
	port.RegisterInline(writeMethod, inlineWrites{s.gate.methodNamed(writeMethod), s.permissions.writeService}.start)
	port.RegisterInline(healthpb.Health_Check_FullMethodName, health{server: s.gate.node}.checkInline)
	return port
}

// Identify names the key in an authorization header, or refuses the header as admit would. The port and the HTTP gateway
// ask before they have a call, so that they keep and read nothing for an anonymous client.
func (s *Server) Identify(authorization string) (client string, refusal error) {
	key, err := s.Keys.Authorize(authorization, "")
	if err != nil {
		return "", err
	}
	return key.Name, nil
}
