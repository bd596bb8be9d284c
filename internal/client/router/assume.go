package router

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/methods"
)

// A node of an earlier version answers as if a call had brought no relationships. Such an answer is never passed on.
var errAssumedIgnored = status.Error(codes.FailedPrecondition,
	"the node ignored the header Pemba-Assume-Base64, because it runs an earlier version; finish the upgrade")

// Assumes reports whether the calls of a context bring relationships.
func Assumes(ctx context.Context) bool {
	md, _ := metadata.FromOutgoingContext(ctx)
	return len(md[wire.AssumeHeader])+len(md[wire.PlainAssumeHeader]) > 0
}

func confirmUnary(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if !methods.Of(method).Has(methods.Assumes) || !Assumes(ctx) {
		return invoke(ctx, method, request, reply, conn, options...)
	}
	var header metadata.MD
	err := invoke(ctx, method, request, reply, conn, append(slices.Clip(options), grpc.Header(&header))...)
	if err == nil && len(header[wire.AssumedHeader]) == 0 {
		return errAssumedIgnored
	}
	return err
}

func confirmStream(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	s, err := open(ctx, desc, conn, method, options...)
	if err == nil && methods.Of(method).Has(methods.Assumes) && Assumes(ctx) {
		return &assumingStream{ClientStream: s}, nil
	}
	return s, err
}

type assumingStream struct {
	grpc.ClientStream
	confirmed bool
}

// RecvMsg judges an empty answer too.
func (s *assumingStream) RecvMsg(m any) error {
	err := s.ClientStream.RecvMsg(m)
	if failed := err != nil && !errors.Is(err, io.EOF); failed || s.confirmed {
		return err
	}
	header, _ := s.Header() // A failure leaves it empty.
	if s.confirmed = len(header[wire.AssumedHeader]) > 0; !s.confirmed {
		return errAssumedIgnored
	}
	return err
}

// ConfirmAssumed closes and refuses an answer over HTTP whose node has ignored the request's relationships.
func ConfirmAssumed(method string, request *http.Request, response *http.Response) error {
	has := func(name string) bool {
		return len(request.Header.Values(name))+len(request.Header.Values(metadataPrefix+name)) > 0
	}
	// On AuthZEN's paths, version 6 heeds the plain header and does not say so.
	heeded := response.Header.Get(metadataPrefix+wire.AssumedHeader) != "" || (has(wire.PlainAssumeHeader) && !strings.HasPrefix(request.URL.Path, "/v1/"))
	assumes := methods.Of(method).Has(methods.Assumes) && (has(wire.AssumeHeader) || has(wire.PlainAssumeHeader))
	if !assumes || heeded || response.StatusCode != http.StatusOK {
		return nil
	}
	_ = response.Body.Close() // It was not read.
	return errAssumedIgnored
}

// metadataPrefix is how gRPC's headers are named over HTTP.
const metadataPrefix = "Grpc-Metadata-"
