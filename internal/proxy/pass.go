package proxy

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/hangup"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/front"
	"quillhouse.example/pemba/internal/server/methods"
)

// message stands for any message: it keeps every field as an unknown one, and writes them out unchanged.
type message = emptypb.Empty

// Any call can travel as bothWays. The router tries one that is sent as oneRequest on other nodes too.
var (
	bothWays   = &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	oneRequest = &grpc.StreamDesc{ServerStreams: true}
)

// onlyReads is false for a method that this program does not know.
func onlyReads(method string) bool { return methods.Of(method).Effect == methods.OnlyReads }

// unlessAbandoned refuses to pass on a change whose caller has hung up. A node would hear of that only after the change.
func unlessAbandoned(ctx context.Context, method string) error {
	if onlyReads(method) {
		return nil
	}
	return statusOf(hangup.Check(ctx)).Err()
}

// passing returns a service with the same methods, whose handlers pass each call on.
func (p *Proxy) passing(service *grpc.ServiceDesc) *grpc.ServiceDesc {
	desc := *service
	desc.Methods, desc.Streams = slices.Clone(desc.Methods), slices.Clone(desc.Streams)
	for i, m := range desc.Methods {
		method := "/" + desc.ServiceName + "/" + m.MethodName
		desc.Methods[i].Handler = func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (_ any, err error) {
			defer p.count(method, &err)
			return p.passUnary(ctx, method, decode)
		}
	}
	for i, m := range desc.Streams {
		method, shape := "/"+desc.ServiceName+"/"+m.StreamName, bothWays
		if !m.ClientStreams && onlyReads(method) {
			shape = oneRequest
		}
		desc.Streams[i].Handler = func(_ any, stream grpc.ServerStream) (err error) {
			defer p.count(method, &err)
			return p.passStream(stream, method, shape)
		}
	}
	return &desc
}

// passOther passes on a call of any other service, such as reflection or one that only newer nodes have.
func (p *Proxy) passOther(_ any, stream grpc.ServerStream) (err error) {
	defer p.count("other", &err)
	method, _ := grpc.Method(stream.Context())
	return p.passStream(stream, method, bothWays)
}

func (p *Proxy) count(method string, err *error) { p.counts.called(method, status.Code(*err)) }

// onward returns the context of a call to a node, with the caller's headers, and the caller's key.
func (p *Proxy) onward(ctx context.Context) (context.Context, *key, error) {
	md, _ := metadata.FromIncomingContext(ctx)
	authorization := strings.Join(md.Get("authorization"), "") // The port keeps one at most.
	md.Delete("authorization")
	if err := dropUnsendable(md); err != nil {
		return nil, nil, err
	}
	k, err := p.keys.acquire(authorization)
	return metadata.NewOutgoingContext(ctx, md), k, err
}

// dropUnsendable removes the headers that gRPC forbids, and a node's port lets in. It refuses one that a node would act on.
func dropUnsendable(md metadata.MD) error {
	for name, values := range md {
		sendable := strings.HasSuffix(name, "-bin") || !slices.ContainsFunc(values, func(value string) bool { return !isPrintable(value) })
		switch {
		case sendable && strings.Trim(name, ":0123456789abcdefghijklmnopqrstuvwxyz-_.") == "":
		case name == wire.IdempotencyKey || strings.HasPrefix(name, "pemba-"):
			return fault.New(codes.InvalidArgument, "", "the header %.100q must be printable ASCII", name)
		default:
			delete(md, name)
		}
	}
	return nil
}

func isPrintable(text string) bool {
	return !strings.ContainsFunc(text, func(c rune) bool { return c < ' ' || c > '~' })
}

// fromNode returns the metadata of a node's response, without what the proxy's own port adds.
func fromNode(md metadata.MD) metadata.MD {
	for name := range md {
		if name == "content-type" || name == front.RequestID || name == checkstream.NewestHeader || strings.HasPrefix(name, "grpc-") {
			delete(md, name)
		}
	}
	return md
}

func (p *Proxy) passUnary(ctx context.Context, method string, decode func(any) error) (any, error) {
	var request, reply message
	if err := decode(&request); err != nil {
		return nil, err
	}
	onward, k, err := p.onward(ctx)
	if err != nil {
		return nil, err
	}
	defer k.release()
	var header, trailer metadata.MD
	err = k.Relay(onward, method, &request, &reply, grpc.Header(&header), grpc.Trailer(&trailer))
	// These fail only once the caller has gone.
	_, _ = grpc.SetHeader(ctx, fromNode(header)), grpc.SetTrailer(ctx, fromNode(trailer))
	return &reply, err
}

func (p *Proxy) passStream(caller grpc.ServerStream, method string, shape *grpc.StreamDesc) error {
	ctx, cancel := context.WithCancelCause(caller.Context())
	defer cancel(nil)
	if methods.Of(method).Has(methods.Endless) {
		defer context.AfterFunc(p.stopping, func() { cancel(fault.Unavailable("the proxy is stopping")) })()
	}
	orStopping := func(err error) error {
		if ctx.Err() != nil && caller.Context().Err() == nil {
			return context.Cause(ctx)
		}
		return err
	}
	onward, k, err := p.onward(ctx)
	if err != nil {
		return orStopping(err)
	}
	defer k.release()
	node, err := k.NewStream(onward, shape, method)
	if err != nil {
		return orStopping(err)
	}
	if shape == bothWays {
		go func() {
			if err := passRequests(caller, node, method); err != nil {
				cancel(err)
			}
		}()
	} else if err := passRequest(caller, node); err != nil {
		return orStopping(err)
	}
	backlog := chargeBacklog(caller, func() {
		cancel(nil)
		for node.RecvMsg(new(message)) == nil { // gRPC keeps what has arrived, even of a call that has been cancelled.
			continue
		}
	})
	defer backlog.stopReleasing()
	err = passReplies(node, backlog)
	switch {
	case err == nil || ctx.Err() == nil || backlog.refusal != nil:
		return err
	case caller.Context().Err() != nil: // passRequests may have seen that first, and cancelled the node's call.
		return status.FromContextError(caller.Context().Err()).Err()
	}
	return context.Cause(ctx)
}

func passRequest(caller grpc.ServerStream, node grpc.ClientStream) error {
	var request message
	err := caller.RecvMsg(&request)
	if err == nil {
		err = node.SendMsg(&request)
	}
	if err != nil && !errors.Is(err, io.EOF) { // If either has ended early, the node's status says what became of the call.
		return err
	}
	return node.CloseSend()
}

// passRequests closes the node's requests only at a confirmed end of the caller's: a node commits an import then.
func passRequests(caller grpc.ServerStream, node grpc.ClientStream, method string) error {
	for {
		var request message
		switch err := caller.RecvMsg(&request); {
		case errors.Is(err, io.EOF):
			if err := front.ConfirmEnd(caller.Context()); err != nil {
				return err
			}
			return node.CloseSend()
		case err != nil:
			return err
		}
		if err := unlessAbandoned(caller.Context(), method); err != nil {
			return err
		}
		switch err := node.SendMsg(&request); {
		case errors.Is(err, io.EOF): // The node has ended the call, and its status is among the replies.
			return nil
		case err != nil:
			return err
		}
	}
}

func passReplies(node grpc.ClientStream, caller grpc.ServerStream) error {
	// There is no header if the call has already ended.
	if header, _ := node.Header(); header != nil {
		if err := caller.SendHeader(fromNode(header)); err != nil {
			return err
		}
	}
	for {
		reply := new(message)
		if err := node.RecvMsg(reply); err != nil {
			caller.SetTrailer(fromNode(node.Trailer()))
			if errors.Is(err, io.EOF) {
				return nil
			}
			return err
		}
		if err := caller.SendMsg(reply); err != nil {
			return err
		}
	}
}
