package cli

import (
	"context"
	"crypto/rand"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cenkalti/backoff/v7"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/client/outcome"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/protocol/reducing"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// schemaTries is how often a write of the schema is sent. Nodes may seem down while they prepare other teams' large schemas.
const schemaTries = 6

// sendSchema writes the schema under one idempotency key. It repeats a write that no node
// was available for, or that came too soon for its key.
func sendSchema(ctx context.Context, conn grpc.ClientConnInterface, text string) (*v1.WriteSchemaResponse, error) {
	ctx = metadata.AppendToOutgoingContext(ctx, wire.IdempotencyKey, rand.Text())
	confirmed := false
	var sent outcome.Tries
	written, err := backoff.Retry(ctx, func() (written *v1.WriteSchemaResponse, err error) {
		if !confirmed {
			err = confirmCondition(ctx, conn)
		}
		if confirmed = err == nil; confirmed {
			written, err = v1.NewSchemaServiceClient(conn).WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: text})
			sent.Note(err)
		}
		if wait, told := fault.RetryAfter(err); told {
			return nil, backoff.RetryAfter(wait, err)
		}
		if err != nil && !outcome.MayPass(err) {
			err = backoff.Permanent(err)
		}
		return written, err
	}, backoff.WithMaxTries(schemaTries))
	if err != nil {
		err = backoff.AsRetryError(err).LastErr
	}
	return written, sent.Report(err)
}

var errConditionIgnored = status.Error(codes.Unimplemented,
	"nothing was written: the node would ignore --read-at, because it runs version 6 or earlier, or a balancer drops headers")

// confirmCondition sends the context's condition, if any, with a call that only reads. A command is not
// greeted, as the Go client is, and the response of an old node to the write would come too late.
func confirmCondition(ctx context.Context, conn grpc.ClientConnInterface) error {
	md, _ := metadata.FromOutgoingContext(ctx)
	readAt := md[wire.SchemaReadAtHeader]
	if len(readAt) == 0 {
		return nil
	}
	var header metadata.MD
	_, err := reducing.NewTokenServiceClient(conn).Reduce(ctx, &reducing.ReduceRequest{Joined: &v1.ZedToken{Token: readAt[0]}}, grpc.Header(&header))
	switch {
	case len(header[wire.SchemaCheckedHeader]) > 0: // The write reports a bad token.
		return nil
	case err != nil && status.Code(err) != codes.Unimplemented:
		return err
	}
	return errConditionIgnored
}
