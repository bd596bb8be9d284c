package api

import (
	"context"
	"slices"
	"sync"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/protocol/changing"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/front"
)

// healthPoll is how often a health watcher's status is looked at. Freshness lapses without any event.
const healthPoll = 100 * time.Millisecond

// readiness says what this node can answer now.
type readiness struct {
	*snapshots
	Checker *check.Engine
	// draining ends when the node starts to stop.
	draining context.Context
}

// canAnswer is Serving, but for the notice that a node gives before it stops, and for a doubt about the log's time.
// No other node would do better then, and clients need their streams to send writes.
func (s *readiness) canAnswer() bool {
	return s.Replica.Ready() && !s.Checker.IsSpared() && !s.Replica.Head().Restoring
}

// Serving reports whether the node can answer a check now, and is ready for its share of them.
func (s *Server) Serving() bool { return s.gate.node.serving() }

func (s *readiness) serving() bool {
	return s.draining.Err() == nil && s.canAnswer() && s.proved.Available()
}

// ready is Serving, but for an unfinished restore.
func (s *readiness) ready() bool {
	return s.draining.Err() == nil && s.Replica.Ready() && !s.Checker.IsSpared()
}

// health implements gRPC's health service. All services share one status, except that a check of the import
// service ignores an unfinished restore, which needs it. It ignores a doubt about the log's time too, as does a check of the
// change service, which is for balancers: every node has that doubt, and access must still be revocable.
type health struct {
	healthpb.UnimplementedHealthServer
	server *greeter
	poll   *healthPoller
}

// healthPoller looks at the status once for all watchers, and only while there are any, so an idle watch costs no time.
type healthPoller struct {
	serving func() bool

	mu       sync.Mutex // guards the rest
	watchers int
	// status is nil while nothing polls.
	status *polledStatus
}

// polledStatus is a status, until outdated is closed.
type polledStatus struct {
	serving  bool
	outdated chan struct{}
}

// watch keeps the status polled until stop is called.
func (p *healthPoller) watch() (stop func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.watchers++; p.status == nil {
		p.status = &polledStatus{p.serving(), make(chan struct{})}
		time.AfterFunc(healthPoll, p.poll)
	}
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.watchers--
	}
}

func (p *healthPoller) poll() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.watchers == 0 {
		p.status = nil
		return
	}
	p.refresh()
	time.AfterFunc(healthPoll, p.poll)
}

func (p *healthPoller) refresh() {
	if serving := p.serving(); serving != p.status.serving {
		close(p.status.outdated)
		p.status = &polledStatus{serving, make(chan struct{})}
	}
}

// current returns the status as it is now. Only a watcher may call it.
func (p *healthPoller) current() *polledStatus {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.refresh()
	return p.status
}

// healthServices holds the names that health may be asked about.
var healthServices = []string{
	"", v1.PermissionsService_ServiceDesc.ServiceName, v1.SchemaService_ServiceDesc.ServiceName,
	v1.WatchService_ServiceDesc.ServiceName, v1.ExperimentalService_ServiceDesc.ServiceName,
}

func statusFor(service string, serving bool) healthpb.HealthCheckResponse_ServingStatus {
	switch {
	case !slices.Contains(healthServices, service):
		return healthpb.HealthCheckResponse_SERVICE_UNKNOWN
	case serving:
		return healthpb.HealthCheckResponse_SERVING
	default:
		return healthpb.HealthCheckResponse_NOT_SERVING
	}
}

func (h health) List(context.Context, *healthpb.HealthListRequest) (*healthpb.HealthListResponse, error) {
	list, serving := &healthpb.HealthListResponse{Statuses: map[string]*healthpb.HealthCheckResponse{}}, h.server.serving()
	for _, service := range healthServices {
		list.Statuses[service] = &healthpb.HealthCheckResponse{Status: statusFor(service, serving)}
	}
	return list, nil
}

func (h health) Check(ctx context.Context, req *healthpb.HealthCheckRequest) (*healthpb.HealthCheckResponse, error) {
	if err := h.server.prove(ctx); err != nil {
		return nil, err
	}
	if err := confirmSchemaCondition(ctx); err != nil {
		return nil, err
	}
	status := statusFor(req.GetService(), h.server.serving())
	switch req.GetService() {
	case loading.Service:
		status = statusFor("", h.server.ready())
	case changing.ChangeService_ServiceDesc.ServiceName:
		status = statusFor("", h.server.draining.Err() == nil && h.server.canAnswer())
	}
	if status == healthpb.HealthCheckResponse_SERVICE_UNKNOWN {
		return nil, fault.New(codes.NotFound, "", "unknown service")
	}
	return &healthpb.HealthCheckResponse{Status: status}, nil
}

// checkInline is Check without a goroutine, so that it needs no memory that others could have used up.
func (h health) checkInline(call *front.Call, message string) bool {
	var req healthpb.HealthCheckRequest
	needsHeaders := call.HasHeader(checkstream.ChallengeHeader) || call.HasHeader(wire.SchemaReadAtHeader)
	if needsHeaders || proto.Unmarshal([]byte(message), &req) != nil {
		return false
	}
	response, err := h.Check(context.Background(), &req)
	var reply []byte
	if err == nil {
		reply, err = proto.Marshal(response)
	}
	if err != nil {
		call.Fail(statusOf(err))
	} else {
		call.Reply(reply)
	}
	return true
}

func (h health) Watch(req *healthpb.HealthCheckRequest, stream grpc.ServerStreamingServer[healthpb.HealthCheckResponse]) error {
	defer h.poll.watch()()
	sent := healthpb.HealthCheckResponse_UNKNOWN
	for {
		draining := h.server.draining.Err() != nil
		polled := h.poll.current()
		if status := statusFor(req.GetService(), polled.serving); status != sent {
			if err := stream.Send(&healthpb.HealthCheckResponse{Status: status}); err != nil {
				return err
			}
			sent = status
		}
		if draining {
			return errStopping()
		}
		select {
		case <-polled.outdated:
		case <-h.server.draining.Done():
		case <-stream.Context().Done():
			return fault.From(stream.Context().Err())
		}
	}
}

func errStopping() error { return fault.Unavailable("this node is stopping; go on with another") }
