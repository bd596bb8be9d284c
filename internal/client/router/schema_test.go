package router

import (
	"context"
	"errors"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/protocol/wire"
)

// earlierNode knows nothing of conditional writes of the schema.
type earlierNode struct {
	grpc.ClientConnInterface
	answer error
}

func (n earlierNode) Invoke(context.Context, string, any, any, ...grpc.CallOption) error {
	return n.answer
}

func TestAConditionalSchemaIsNotSentWhereItsConditionWouldBeIgnored(t *testing.T) {
	const method = v1.SchemaService_WriteSchema_FullMethodName
	ctx := metadata.AppendToOutgoingContext(t.Context(), wire.SchemaReadAtHeader, "token")
	for _, answer := range []error{nil, status.Error(codes.Unimplemented, "unknown method")} {
		if err := ConfirmSchemaCondition(ctx, earlierNode{answer: answer}, method); !errors.Is(err, errConditionIgnored) {
			t.Errorf("after %v: %v", answer, err)
		}
	}
	if err := ConfirmSchemaCondition(t.Context(), earlierNode{}, method); err != nil {
		t.Errorf("without one: %v", err)
	}
}
