package api

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/authzed/authzed-go/pkg/requestmeta"
	"github.com/authzed/authzed-go/pkg/responsemeta"
	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/meter"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/front"
)

// guard registers services with each handler wrapped, so that no call can skip authentication, whichever
// server carries it, and no request is decoded for an anonymous client.
type guard struct {
	server    *Server
	registrar grpc.ServiceRegistrar
	services  map[string]grpc.ServiceInfo
}

// GetServiceInfo lists the services for gRPC reflection.
func (g *guard) GetServiceInfo() map[string]grpc.ServiceInfo { return g.services }

// RegisterService registers a guarded copy of the service.
func (g *guard) RegisterService(service *grpc.ServiceDesc, impl any) {
	desc := *service
	desc.Methods, desc.Streams = slices.Clone(desc.Methods), slices.Clone(desc.Streams)
	for i, m := range desc.Methods {
		desc.Methods[i].Handler = g.server.unary("/"+desc.ServiceName+"/"+m.MethodName, m.Handler)
	}
	for i, m := range desc.Streams {
		desc.Streams[i].Handler = g.server.stream("/"+desc.ServiceName+"/"+m.StreamName, m)
	}
	g.services[desc.ServiceName] = grpc.ServiceInfo{}
	g.registrar.RegisterService(&desc, impl)
}

func (s *Server) unary(method string, handler grpc.MethodHandler) grpc.MethodHandler {
	calls, class := s.Meter.Method(method), classOf(method)
	return func(impl any, ctx context.Context, decode func(any) error, interceptor grpc.UnaryServerInterceptor) (resp any, err error) {
		ctx, end := s.observe(ctx, method, calls)
		defer end(&err)
		defer s.finish(method, &err)
		key, err := s.admit(ctx, method)
		if err != nil {
			return nil, err
		}
		leave, err := beginInQuota(ctx, key, method, class)
		defer leave()
		if err == nil {
			ctx, err = s.govern(ctx, pace.Owner{Class: class, Key: key.Name})
		}
		if err != nil {
			return nil, err
		}
		ctx, caller := s.withCaller(ctx, key, authorizationOf(ctx), method, metadata.ValueFromIncomingContext(ctx, checkstream.NotAfterHeader))
		if ctx, err = s.withAssumed(ctx, method); err != nil {
			return nil, err
		}
		resp, err = handler(impl, ctx, func(request any) error {
			if err := decode(request); err != nil {
				return err
			}
			traceIfAsked(ctx, key, request)
			_, err := caller.ask(request)
			if err == nil {
				oweForItems(key, class, request)
			}
			return err
		}, interceptor)
		if err = caller.mayHear(err); err != nil {
			return nil, conceal(cmp.Or(caller.lastKey(), key), method, err)
		}
		confine(cmp.Or(caller.lastKey(), key), resp)
		return resp, nil
	}
}

func (s *Server) stream(method string, desc grpc.StreamDesc) grpc.StreamHandler {
	calls, class := s.Meter.Method(method), classOf(method)
	return func(impl any, stream grpc.ServerStream) (err error) {
		ctx, end := s.observe(stream.Context(), method, calls)
		defer end(&err)
		defer s.finish(method, &err)
		key, err := s.admit(ctx, method)
		if err != nil {
			return err
		}
		leave, err := beginInQuota(ctx, key, method, class)
		defer leave()
		if err == nil {
			ctx, err = s.govern(ctx, pace.Owner{Class: class, Key: key.Name})
		}
		if err != nil {
			return err
		}
		ctx, caller := s.withCaller(ctx, key, authorizationOf(ctx), method, metadata.ValueFromIncomingContext(ctx, checkstream.NotAfterHeader))
		if ctx, err = s.withAssumed(ctx, method); err != nil {
			return err
		}
		err = desc.Handler(impl, &keyedStream{ServerStream: stream, ctx: ctx, caller: caller, desc: desc})
		if method == v1.WatchService_Watch_FullMethodName && errors.Is(err, front.ErrIdle) {
			return fault.New(codes.ResourceExhausted, "", "the watcher has stopped reading; resume from its last changes_through")
		}
		err = caller.mayHear(err) // That a stream has ended says something too.
		return conceal(cmp.Or(caller.lastKey(), key), method, err)
	}
}

// observe begins to time and trace a call.
func (s *Server) observe(ctx context.Context, method string, calls *meter.Method) (_ context.Context, end func(*error)) {
	began := time.Now()
	ctx, span := s.startSpan(ctx, headersOf(ctx), method, began)
	return ctx, func(err *error) {
		took := time.Since(began)
		calls.Observe(status.Code(*err), took)
		s.reportCall(ctx, method, status.Code(*err), took)
		endSpan(span, status.Code(*err))
	}
}

var errStarting = fault.Unavailable("this node is starting, and has not yet heard from the log")

// admit decides whether a call may begin, and sets the version header if the caller asked for it.
func (s *Server) admit(ctx context.Context, method string) (*auth.Key, error) {
	key, err := s.authorize(ctx, method)
	if err != nil {
		return nil, err
	}
	if len(metadata.ValueFromIncomingContext(ctx, string(requestmeta.RequestServerVersion))) > 0 {
		// The build suffix keeps zed from comparing the version with SpiceDB's releases.
		if err := grpc.SetHeader(ctx, metadata.Pairs(string(responsemeta.ServerVersion), s.Version+"+pemba")); err != nil {
			return nil, err
		}
	}
	if s.Replica.Cluster() == nil {
		return nil, errStarting
	}
	if !s.inHistory(metadata.ValueFromIncomingContext(ctx, checkstream.HistoryHeader)) {
		return nil, checkstream.ErrOtherHistory
	}
	if s.lostTime(headersOf(ctx)(checkstream.ClockHeader)) {
		return nil, checkstream.ErrClockStopped
	}
	return key, s.unlessRestoring(ctx, method)
}

func (s *Server) authorize(ctx context.Context, method string) (*auth.Key, error) {
	return s.Keys.Authorize(authorizationOf(ctx), method)
}

func authorizationOf(ctx context.Context) string { return headersOf(ctx)("authorization") }

// finish gives a handler's error its code, and turns a panic into one.
func (s *Server) finish(method string, err *error) {
	if cause := recover(); cause != nil {
		*err = fault.Bug(cause, "method", method)
	}
	if *err != nil {
		*err = statusOf(*err).Err()
	}
}

// statusOf returns an error as the client should see it.
func statusOf(err error) *status.Status {
	var coded interface{ GRPCStatus() *status.Status }
	if errors.As(err, &coded) {
		return coded.GRPCStatus()
	}
	return fault.From(err).GRPCStatus()
}
