package api

import (
	"context"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"quillhouse.example/pemba/internal/model/fault"
)

// healthPoll is how often a health watcher's status is looked at. Freshness lapses without any event.
const healthPoll = 100 * time.Millisecond

// Serving reports whether the node can answer a check now, and is ready for its share of them.
func (s *Server) Serving() bool {
	return s.draining.Err() == nil && s.Replica.Ready() && !s.Checker.Starting()
}

// health implements gRPC's health service. All services share one status.
type health struct {
	healthpb.UnimplementedHealthServer
	server *Server
}

func (h health) status(service string) healthpb.HealthCheckResponse_ServingStatus {
	switch service {
	case "", v1.PermissionsService_ServiceDesc.ServiceName, v1.SchemaService_ServiceDesc.ServiceName,
		v1.WatchService_ServiceDesc.ServiceName, v1.ExperimentalService_ServiceDesc.ServiceName:
		if h.server.Serving() {
			return healthpb.HealthCheckResponse_SERVING
		}
		return healthpb.HealthCheckResponse_NOT_SERVING
	default:
		return healthpb.HealthCheckResponse_SERVICE_UNKNOWN
	}
}

func (h health) Check(_ context.Context, req *healthpb.HealthCheckRequest) (*healthpb.HealthCheckResponse, error) {
	status := h.status(req.GetService())
	if status == healthpb.HealthCheckResponse_SERVICE_UNKNOWN {
		return nil, fault.New(codes.NotFound, "", "unknown service")
	}
	return &healthpb.HealthCheckResponse{Status: status}, nil
}

func (h health) Watch(req *healthpb.HealthCheckRequest, stream grpc.ServerStreamingServer[healthpb.HealthCheckResponse]) error {
	ticker := time.NewTicker(healthPoll)
	defer ticker.Stop()
	sent := healthpb.HealthCheckResponse_UNKNOWN
	for {
		draining := h.server.draining.Err() != nil
		if status := h.status(req.GetService()); status != sent {
			if err := stream.Send(&healthpb.HealthCheckResponse{Status: status}); err != nil {
				return err
			}
			sent = status
		}
		if draining {
			return errStopping()
		}
		select {
		case <-ticker.C:
		case <-stream.Context().Done():
			return fault.From(stream.Context().Err())
		}
	}
}

func errStopping() error { return fault.Unavailable("this node is stopping; go on with another") }
