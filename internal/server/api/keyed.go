package api

import "google.golang.org/grpc"

// keyedStream fails once its caller's key is withdrawn, since a client can keep a stream open for as long as it likes.
type keyedStream struct {
	grpc.ServerStream
	server         *Server
	header, method string
	// oneReply is set if the call's only reply reports what is already done, and so must go out.
	oneReply bool
}

func (s *Server) keyed(stream grpc.ServerStream, method string, oneReply bool) grpc.ServerStream {
	return &keyedStream{stream, s, authorizationOf(stream.Context()), method, oneReply}
}

func (k *keyedStream) authorize() error {
	_, err := k.server.Keys.Authorize(k.header, k.method)
	return err
}

func (k *keyedStream) SendMsg(m any) error {
	if err := k.authorize(); err != nil && !k.oneReply {
		return err
	}
	return k.ServerStream.SendMsg(m)
}

// RecvMsg looks at the key after the wait, and hides the stream's end too, which would commit an import.
func (k *keyedStream) RecvMsg(m any) error {
	received := k.ServerStream.RecvMsg(m)
	if err := k.authorize(); err != nil {
		return err
	}
	return received
}
