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
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/front"
	"quillhouse.example/pemba/internal/server/methods"
)

// guard registers services with each handler wrapped, so that no call can skip admission, whichever
// server carries it, and no request is decoded for an anonymous client.
type guard struct {
	gate      *gate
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
		desc.Methods[i].Handler = g.gate.methodNamed("/" + desc.ServiceName + "/" + m.MethodName).unary(m.Handler)
	}
	for i, m := range desc.Streams {
		desc.Streams[i].Handler = g.gate.methodNamed("/" + desc.ServiceName + "/" + m.StreamName).stream(m)
	}
	g.services[desc.ServiceName] = grpc.ServiceInfo{}
	g.registrar.RegisterService(&desc, impl)
}

func (m *method) unary(handler grpc.MethodHandler) grpc.MethodHandler {
	return func(impl any, ctx context.Context, decode func(any) error, interceptor grpc.UnaryServerInterceptor) (resp any, err error) {
		defer fault.Contain(&err)
		c := m.newCall(ctx)
		err = c.serve(group{}, func() (err error) {
			resp, err = handler(impl, c.ctx, func(request any) error {
				if err := decode(request); err != nil {
					return err
				}
				traceIfAsked(c.ctx, c.firstKey, request)
				_, err := c.ask(request)
				if err == nil && m.Effect != methods.OnlyReads {
					err = m.node.checkArrival(c.headers)
				}
				if err == nil {
					c.owe(request)
				}
				return err
			}, interceptor)
			c.response = resp
			return err
		})
		if err != nil {
			return nil, err
		}
		confine(cmp.Or(c.lastKey(), c.firstKey), resp)
		return resp, nil
	}
}

func (m *method) stream(desc grpc.StreamDesc) grpc.StreamHandler {
	return func(impl any, stream grpc.ServerStream) error {
		c := m.newCall(stream.Context())
		if c.logsDecisions() {
			c.watched = new(unanswered)
		}
		return c.serve(group{}, func() error {
			keyed := &keyedStream{ServerStream: stream, ctx: c.ctx, caller: &c.caller, desc: desc}
			err := desc.Handler(impl, keyed)
			if err == nil && c.namesHistory && !keyed.hasSent { // To find nothing is an answer too.
				stream.SetTrailer(metadata.Pairs(checkstream.NewestHeader, m.node.token(m.Replica.Head().Revision).GetToken()))
			}
			if m.name == v1.WatchService_Watch_FullMethodName && errors.Is(err, front.ErrIdle) {
				return fault.New(codes.ResourceExhausted, "", "the watcher has stopped reading; resume from its last changes_through")
			}
			return err
		})
	}
}

// newCall reads the headers of a call for a handler.
func (m *method) newCall(ctx context.Context) *call {
	c := &call{headers: incoming{ctx}, began: time.Now()}
	c.method, c.authorization, c.notAfter = m, c.headers.Header("authorization"), metadata.ValueFromIncomingContext(ctx, wire.NotAfterHeader)
	c.deadline, _ = ctx.Deadline()
	if c.notAfter != nil {
		c.sentAt = c.headers.Header(checkstream.ClockHeader)
	}
	c.ctx, c.span = m.startSpan(ctx, c.headers, m.name, c.began)
	return c
}

// serve runs a handler between its call's admission and its release.
func (c *call) serve(alone group, handle func() error) (err error) {
	defer func() { err = c.release(err, nil).Err() }()
	defer fault.Contain(&err)
	err = c.admit(&alone)
	alone.flush()
	if c.firstKey != nil && c.headers.HasHeader(string(requestmeta.RequestServerVersion)) {
		// The build suffix keeps zed from comparing the version with SpiceDB's releases.
		err = cmp.Or(err, grpc.SetHeader(c.ctx, metadata.Pairs(string(responsemeta.ServerVersion), c.version+"+pemba")))
	}
	if err != nil {
		return err
	}
	return handle()
}

// statusOf returns an error as the client should see it.
func statusOf(err error) *status.Status {
	var coded interface{ GRPCStatus() *status.Status }
	if errors.As(err, &coded) {
		return coded.GRPCStatus()
	}
	return fault.From(err).GRPCStatus()
}
