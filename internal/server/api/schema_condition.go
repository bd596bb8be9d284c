package api

import (
	"context"
	"strings"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/methods"
	"quillhouse.example/pemba/internal/storage/replica"
)

// admitSchemaCondition refuses the header Pemba-Schema-Read-At wherever it could be ignored. A call that only reads may
// have it, and so learn whether a write would heed it.
func (s *gate) admitSchemaCondition(ctx context.Context, m methods.Method) error {
	readAt := metadata.ValueFromIncomingContext(ctx, wire.SchemaReadAtHeader)
	switch {
	case len(readAt) == 0:
		return nil
	case m.Effect != methods.OnlyReads && !m.Has(methods.SchemaCondition):
		return invalidf("this call does not take the header Pemba-Schema-Read-At; send that only with WriteSchema")
	case len(readAt) > 1 || readAt[0] == "" || strings.Contains(readAt[0], token.Separator):
		return invalidf("the header Pemba-Schema-Read-At must have exactly one token, such as the read_at of ReadSchema")
	}
	return confirmSchemaCondition(ctx)
}

// confirmSchemaCondition tells a call that its header has arrived, if it has one. A health check is
// told too, so that a client can learn that at no cost to its key's quota.
func confirmSchemaCondition(ctx context.Context) error {
	if len(metadata.ValueFromIncomingContext(ctx, wire.SchemaReadAtHeader)) == 0 {
		return nil
	}
	return grpc.SetHeader(ctx, metadata.Pairs(wire.SchemaCheckedHeader, "true"))
}

// requireUnchanged refuses a snapshot whose schema was written after a token. An empty token sets no condition.
func (s *schemaService) requireUnchanged(ctx context.Context, readAt string, at *replica.Snapshot) error {
	if readAt == "" {
		return nil
	}
	read, err := s.revisionOf(ctx, &v1.ZedToken{Token: readAt})
	if err != nil {
		return inPart("the header Pemba-Schema-Read-At", err)
	}
	if at.SchemaRevision > read {
		changed := s.token(at.SchemaRevision).GetToken()
		return fault.New(codes.FailedPrecondition, wire.SchemaChanged,
			"the schema has changed since it was read, most recently at %s; read it again, and make your edit to that", changed).With("changed_at", changed)
	}
	return nil
}
