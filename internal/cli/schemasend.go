package cli

import (
	"context"
	"crypto/rand"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cenkalti/backoff/v7"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/client/outcome"
	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/model/fault"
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
			err = router.ConfirmSchemaCondition(ctx, conn)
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
