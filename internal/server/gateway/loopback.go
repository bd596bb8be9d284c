package gateway

import (
	"context"
	"reflect"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/server/methods"
)

// loopback is both a gRPC server and a connection to it.
type loopback struct {
	unary   map[string]func(ctx context.Context, decode func(any) error) (any, error)
	streams map[string]func(grpc.ServerStream) error
}

func newLoopback() *loopback {
	return &loopback{
		unary:   map[string]func(context.Context, func(any) error) (any, error){},
		streams: map[string]func(grpc.ServerStream) error{},
	}
}

func (l *loopback) RegisterService(desc *grpc.ServiceDesc, impl any) {
	for _, m := range desc.Methods {
		l.unary["/"+desc.ServiceName+"/"+m.MethodName] = func(ctx context.Context, decode func(any) error) (any, error) {
			return m.Handler(impl, ctx, decode, nil)
		}
	}
	for _, m := range desc.Streams {
		l.streams["/"+desc.ServiceName+"/"+m.StreamName] = func(stream grpc.ServerStream) error { return m.Handler(impl, stream) }
	}
}

func (l *loopback) Invoke(ctx context.Context, method string, req, reply any, options ...grpc.CallOption) error {
	handler := l.unary[method]
	if handler == nil {
		return status.Errorf(codes.Unimplemented, "unknown method %s", method)
	}
	c := &call{method: method}
	resp, err := handler(c.incoming(ctx), func(into any) error { return transfer(into, req) })
	for _, option := range options {
		switch o := option.(type) {
		case grpc.HeaderCallOption:
			*o.HeaderAddr, _ = c.metadata()
		case grpc.TrailerCallOption:
			_, *o.TrailerAddr = c.metadata()
		}
	}
	if err == nil {
		err = exchangeOf(ctx).chargeReply(resp)
	}
	if err == nil && reflect.TypeOf(reply) != reflect.TypeOf(resp) {
		err = exchangeOf(ctx).grant.Await(ctx, budget.Excess(recodedBytes*proto.Size(resp.(proto.Message))))
	}
	if err != nil {
		return err
	}
	exchangeOf(ctx).noteReply(method, resp)
	return transfer(reply, resp)
}

func (l *loopback) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	handler := l.streams[method]
	if handler == nil {
		return nil, status.Errorf(codes.Unimplemented, "unknown method %s", method)
	}
	if err := exchangeOf(ctx).grant.Await(ctx, queueLength(method)*queuedBytes); err != nil {
		return nil, err
	}
	if desc.ServerStreams && !methods.Of(method).Has(methods.Endless) { // A watch has no end that could be mistaken.
		exchangeOf(ctx).withheldBytes = len(lineEnd)
	}
	return startStream(ctx, method, handler), nil
}

// recodedBytes is about the memory that a conversion takes for each byte of the wire form. Parts that a message shares are copied apart.
const recodedBytes = 10

// transfer gives an empty message the fields of another, which its sender no longer uses. Between a
// deprecated call and its successor the types differ, and the wire form converts them.
func transfer(into, from any) error {
	dst, src := into.(proto.Message), from.(proto.Message)
	target, source := dst.ProtoReflect(), src.ProtoReflect()
	if target.Descriptor() != source.Descriptor() {
		wire, err := proto.Marshal(src)
		if err != nil {
			return err
		}
		return proto.Unmarshal(wire, dst)
	}
	fields := source.Descriptor().Fields()
	for i := range fields.Len() {
		if field := fields.Get(i); source.Has(field) {
			target.Set(field, source.Get(field))
		}
	}
	target.SetUnknown(source.GetUnknown())
	return nil
}

// call collects the headers and trailers that a handler sets.
type call struct {
	method string
	// mu guards header and trailer.
	mu              sync.Mutex
	header, trailer metadata.MD
}

// incoming turns a caller's context into its handler's.
func (c *call) incoming(ctx context.Context) context.Context {
	md, _ := metadata.FromOutgoingContext(ctx)
	ctx = budget.NewContext(ctx, exchangeOf(ctx).grant)
	return grpc.NewContextWithServerTransportStream(metadata.NewIncomingContext(ctx, md), c)
}

func (c *call) metadata() (header, trailer metadata.MD) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.header, c.trailer
}

func (c *call) Method() string { return c.method }

func (c *call) SendHeader(md metadata.MD) error { return c.SetHeader(md) }

func (c *call) SetHeader(md metadata.MD) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.header = metadata.Join(c.header, md)
	return nil
}

func (c *call) SetTrailer(md metadata.MD) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.trailer = metadata.Join(c.trailer, md)
	return nil
}
