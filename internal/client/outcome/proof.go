package outcome

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/methods"
)

// DialOptions make a call that changes anything fail with UNAVAILABLE, in place of a refusal that is not a node's.
// They go last, so that they judge only what the network has brought.
func DialOptions() []grpc.DialOption {
	return []grpc.DialOption{grpc.WithChainUnaryInterceptor(proveUnary), grpc.WithChainStreamInterceptor(proveStream)}
}

func onlyReads(method string) bool { return methods.Of(method).Effect == methods.OnlyReads }

// named gives a call an id that a node will repeat, unless it has one.
func named(ctx context.Context) context.Context {
	md, _ := metadata.FromOutgoingContext(ctx)
	switch ids := md[wire.RequestID]; {
	case len(ids) == 0:
		return metadata.AppendToOutgoingContext(ctx, wire.RequestID, rand.Text())
	case !slices.ContainsFunc(ids, func(id string) bool { return !wire.IsRequestID(id) }):
		return ctx
	}
	md.Set(wire.RequestID, rand.Text())
	return metadata.NewOutgoingContext(ctx, md)
}

// prove returns a failure as it is, if it is a node's or claims no refusal.
func prove(err error, trailer metadata.MD) error {
	s := status.Convert(err)
	if len(trailer[wire.RequestID]) > 0 || slices.Contains([]codes.Code{codes.Unavailable, codes.DeadlineExceeded, codes.Canceled}, s.Code()) {
		return err
	}
	return foreignError{fmt.Sprintf("%v: %s", s.Code(), s.Message())}
}

func proveUnary(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if onlyReads(method) {
		return invoke(ctx, method, request, reply, conn, options...)
	}
	var trailer metadata.MD
	var reached peer.Peer
	err := invoke(named(ctx), method, request, reply, conn, append(slices.Clip(options), grpc.Trailer(&trailer), grpc.Peer(&reached))...)
	switch {
	case err == nil:
		return nil
	case status.Code(err) == codes.Internal && (reached.Addr == nil || !canEncode(request)): // As for a header or a string that gRPC forbids.
		return status.Errorf(codes.InvalidArgument, "the call was not sent, so nothing was written: %s", status.Convert(err).Message())
	}
	return prove(err, trailer)
}

func canEncode(request any) bool {
	message, isProto := request.(proto.Message)
	_, err := proto.Marshal(message)
	return !isProto || err == nil
}

func proveStream(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	if onlyReads(method) {
		return open(ctx, desc, conn, method, options...)
	}
	s, err := open(named(ctx), desc, conn, method, options...)
	if err != nil {
		return nil, err
	}
	return provingStream{s}, nil
}

type provingStream struct{ grpc.ClientStream }

func (s provingStream) RecvMsg(m any) error {
	err := s.ClientStream.RecvMsg(m)
	if err == nil || errors.Is(err, io.EOF) {
		return err
	}
	return prove(err, s.Trailer())
}

// NameHTTP gives a request that changes anything an id that a node will repeat, unless it has one.
func NameHTTP(method string, header http.Header) {
	if changesOverHTTP(method) && !wire.IsRequestID(header.Get(wire.RequestID)) {
		header.Set(wire.RequestID, rand.Text())
	}
}

// ProveHTTP returns an error in place of a response to such a request, unless that is a result or a node's refusal.
func ProveHTTP(method string, response *http.Response) error {
	isResult := response.StatusCode == http.StatusOK && strings.HasPrefix(response.Header.Get("Content-Type"), "application/json")
	if !changesOverHTTP(method) || isResult || response.Header.Get(wire.RequestID) != "" {
		return nil
	}
	return foreignError{"HTTP " + response.Status}
}

// changesOverHTTP is false for a path that has no method, such as the status page's.
func changesOverHTTP(method string) bool { return method != "" && !onlyReads(method) }
