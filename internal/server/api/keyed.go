package api

import (
	"context"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/server/auth"
)

// keyedStream fails once its caller's key is withdrawn or no longer permits it, since a client can keep a
// stream open for as long as it likes.
type keyedStream struct {
	grpc.ServerStream
	ctx            context.Context
	server         *Server
	header, method string
	desc           grpc.StreamDesc
	// request is the call's only request, if it has just one, and permitted the last key that was found to permit it.
	request   any
	permitted *auth.Key
}

func (s *Server) keyed(ctx context.Context, stream grpc.ServerStream, method string, desc grpc.StreamDesc) grpc.ServerStream {
	return &keyedStream{ServerStream: stream, ctx: ctx, server: s, header: authorizationOf(ctx), method: method, desc: desc}
}

func (k *keyedStream) Context() context.Context { return k.ctx }

func (k *keyedStream) SendMsg(m any) error {
	if !k.desc.ServerStreams {
		return k.ServerStream.SendMsg(m) // The call's only reply reports what is already done.
	}
	key, err := k.server.Keys.Authorize(k.header, k.method)
	if err == nil && k.request != nil && key != k.permitted {
		k.permitted, err = key, permit(key, k.method, k.request)
	}
	if err != nil {
		k.permitted = nil
		return err
	}
	return k.ServerStream.SendMsg(m)
}

// RecvMsg looks at the key after the wait, and hides the stream's end too, which would commit an import.
func (k *keyedStream) RecvMsg(m any) error {
	received := k.ServerStream.RecvMsg(m)
	key, err := k.server.Keys.Authorize(k.header, k.method)
	switch {
	case err != nil:
		return err
	case received != nil:
		return received
	case !k.desc.ClientStreams:
		k.request = m
	}
	return permit(key, k.method, m)
}
