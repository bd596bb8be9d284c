package router

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/protocol/wire"
)

// earlierStream is the answer of a node that knows nothing of assumed relationships.
type earlierStream struct {
	grpc.ClientStream
	end error
}

func (s earlierStream) RecvMsg(any) error          { return s.end }
func (earlierStream) Header() (metadata.MD, error) { return metadata.MD{}, nil }

func TestTheAnswerOfANodeThatIgnoredAssumedRelationshipsIsRefused(t *testing.T) {
	const method = v1.PermissionsService_LookupResources_FullMethodName
	ctx := metadata.AppendToOutgoingContext(t.Context(), "Pemba-Assume-Base64", "doc:^YQ==#banned@user:^YW5h")
	answer := func(context.Context, string, any, any, *grpc.ClientConn, ...grpc.CallOption) error { return nil }
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/permissions/resources", nil)
	request.Header.Set(wire.AssumeHeader, "doc:^YQ==#banned@user:^YW5h")
	failures := []error{confirmUnary(ctx, method, nil, nil, nil, answer), ConfirmHeeded(method, request, &http.Response{StatusCode: http.StatusOK, Body: http.NoBody})}
	evaluation := httptest.NewRequestWithContext(ctx, http.MethodPost, "/access/v1/evaluation", nil)
	evaluation.Header = request.Header
	failures = append(failures, ConfirmHeeded(method, evaluation, &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}))
	for _, end := range []error{nil, io.EOF} {
		s, _ := confirmStream(ctx, nil, nil, method, func(context.Context, *grpc.StreamDesc, *grpc.ClientConn, string, ...grpc.CallOption) (grpc.ClientStream, error) {
			return earlierStream{end: end}, nil
		})
		failures = append(failures, s.RecvMsg(nil))
	}
	for i, err := range failures {
		if !errors.Is(err, assumed.ignored) {
			t.Errorf("call %d gives %v", i, err)
		}
	}
}

func TestAWriteOfTheSchemaThatIgnoredItsConditionIsNoSuccess(t *testing.T) {
	const method = v1.SchemaService_WriteSchema_FullMethodName
	answer := func(context.Context, string, any, any, *grpc.ClientConn, ...grpc.CallOption) error { return nil }
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/schema/write", nil)
	response := &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}
	if err := errors.Join(confirmUnary(t.Context(), method, nil, nil, nil, answer), ConfirmHeeded(method, request, response)); err != nil {
		t.Errorf("without a condition: %v", err)
	}
	request.Header.Set(wire.SchemaReadAtHeader, "token")
	ctx := metadata.AppendToOutgoingContext(t.Context(), wire.SchemaReadAtHeader, "token")
	for i, err := range []error{confirmUnary(ctx, method, nil, nil, nil, answer), ConfirmHeeded(method, request, response)} {
		if !errors.Is(err, schemaCondition.ignored) {
			t.Errorf("call %d gives %v", i, err)
		}
	}
}
