package router

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/methods"
)

// A vitalHeader changes what a call means. A node says in its response that it has heeded one. An
// answer without that is never passed on: a balancer may have dropped the header, or given the call
// to an older node than the one that greeted.
type vitalHeader struct {
	takenBy      methods.Traits
	names        []string
	confirmation string
	ignored      error
}

var (
	assumed = vitalHeader{
		methods.Assumes, []string{wire.AssumeHeader, wire.PlainAssumeHeader}, wire.AssumedHeader,
		status.Error(codes.FailedPrecondition, "the node ignored the header Pemba-Assume-Base64"+whyIgnored),
	}
	schemaCondition = vitalHeader{
		methods.SchemaCondition, []string{wire.SchemaReadAtHeader}, wire.SchemaCheckedHeader,
		status.Error(codes.Unknown, "the schema has been written, but the node ignored the header Pemba-Schema-Read-At"+whyIgnored),
	}
)

const whyIgnored = ": it runs version 6 or earlier, or a balancer drops headers"

// vitalIn returns the vital header that a call has, or nil. No method takes both.
func vitalIn(method string, has func(name string) bool) *vitalHeader {
	for _, h := range [...]*vitalHeader{&assumed, &schemaCondition} {
		if methods.Of(method).Has(h.takenBy) && slices.ContainsFunc(h.names, has) {
			return h
		}
	}
	return nil
}

// vitalOf is vitalIn for a call over gRPC.
func vitalOf(ctx context.Context, method string) *vitalHeader {
	var md metadata.MD // It is copied only for a method that takes such a header.
	return vitalIn(method, func(name string) bool {
		if md == nil {
			md, _ = metadata.FromOutgoingContext(ctx)
		}
		return len(md[name]) > 0
	})
}

// Assumes reports whether the calls of a context bring relationships.
func Assumes(ctx context.Context) bool {
	md, _ := metadata.FromOutgoingContext(ctx)
	return len(md[wire.AssumeHeader])+len(md[wire.PlainAssumeHeader]) > 0
}

func confirmUnary(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	vital := vitalOf(ctx, method)
	if vital == nil {
		return invoke(ctx, method, request, reply, conn, options...)
	}
	var header metadata.MD
	err := invoke(ctx, method, request, reply, conn, append(slices.Clip(options), grpc.Header(&header))...)
	if err == nil && len(header[vital.confirmation]) == 0 {
		return vital.ignored
	}
	return err
}

func confirmStream(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	s, err := open(ctx, desc, conn, method, options...)
	if vital := vitalOf(ctx, method); err == nil && vital != nil {
		return &confirmingStream{ClientStream: s, vital: vital}, nil
	}
	return s, err
}

type confirmingStream struct {
	grpc.ClientStream
	vital     *vitalHeader
	confirmed bool
}

// RecvMsg judges an empty answer too.
func (s *confirmingStream) RecvMsg(m any) error {
	err := s.ClientStream.RecvMsg(m)
	if failed := err != nil && !errors.Is(err, io.EOF); failed || s.confirmed {
		return err
	}
	header, _ := s.Header() // A failure leaves it empty.
	if s.confirmed = len(header[s.vital.confirmation]) > 0; !s.confirmed {
		return s.vital.ignored
	}
	return err
}

// ConfirmHeeded closes and refuses an answer over HTTP whose node has ignored a vital header.
func ConfirmHeeded(method string, request *http.Request, response *http.Response) error {
	vital := vitalIn(method, func(name string) bool {
		return len(request.Header.Values(name))+len(request.Header.Values(metadataPrefix+name)) > 0
	})
	if vital == nil || response.StatusCode != http.StatusOK || response.Header.Get(metadataPrefix+vital.confirmation) != "" {
		return nil
	}
	_ = response.Body.Close() // It was not read.
	return vital.ignored
}

// metadataPrefix is how gRPC's headers are named over HTTP.
const metadataPrefix = "Grpc-Metadata-"
