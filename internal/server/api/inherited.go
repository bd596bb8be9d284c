package api

import (
	"context"
	"errors"
	"slices"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/write"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/storage/replica"
)

// renamingTime is how long after a restore began a request may be the retry of one from before it. That is a day, and as much again as slack.
const renamingTime = 48 * time.Hour

// sendKeys answers trail.KeysMethod.
func (s *auditService) sendKeys(stream grpc.ServerStream) error {
	ctx := stream.Context()
	request, err := receiveJSON[trail.Keys](stream.Context(), stream.RecvMsg)
	if err != nil {
		return err
	}
	if _, err := callerOf(ctx).require(func(key *auth.Key) error { return key.RequireType("") }); err != nil {
		return err
	}
	through, err := s.stampOf(ctx, &v1.ZedToken{Token: request.Through})
	if err != nil {
		return err
	}
	present, err := s.proved.AtLeast(ctx, through)
	if err != nil {
		return err
	}
	send := func(chunk *trail.Chunk) error { return stream.SendMsg(wrapperspb.Bytes(chunk.Encode())) }
	if request.OnlyLoads {
		return s.trail.ExportLoads(ctx, through.Revision, send)
	}
	head := present.Timeless()
	names := slices.AppendSeq(s.Keys.Writers(), formerClients(head).All())
	return s.trail.ExportKeys(ctx, through.Revision, change.ClientsOf(names...), send)
}

// formerClients returns the clients whose requests from before a restore may still be retried.
// Any head since the restore will do, since no later record changes whose keys were inherited.
func formerClients(head *replica.Snapshot) change.Clients {
	if head.Heir.Clients == "" || head.Time.UTC().Sub(head.Heir.Since.UTC()) > renamingTime {
		return ""
	}
	return head.Heir.Clients
}

// formerNames returns those that a client may have had before a restore. Two names that both clusters have are two clients.
func (s idempotency) formerNames(former change.Clients, client string) (names []string) {
	isNew := !former.Has(client)
	for name := range former.All() {
		if isGone := !s.Keys.HasWriter(name); name != client && (isNew || isGone) {
			names = append(names, name)
		}
	}
	return names
}

// continueDeletion reads a deletion's cursor. One from before a restore cannot be checked, and names no record here. But it
// is a part of the request that an inherited key stands for, and a round is right wherever it begins.
func (s *writeService) continueDeletion(ctx context.Context, d *write.Deletion, cursor *v1.Cursor, query token.Query) error {
	if d.IdempotencyKey.Key != "" && s.Replica.Head().Lineage != "" {
		if from, ok := token.ForeignCursor(s.Replica.Cluster(), cursor.GetToken()); ok {
			d.After, d.AfterRound, d.BeforeRestore = from.Revision, string(from.Position), true
			return nil
		}
	}
	from, err := s.decodeCursor(ctx, cursor, query)
	d.After, d.AfterRound = from.Revision, string(from.Position)
	return err
}

// checkAfterRestore refuses the revision of an inherited key, which a retry's token names. The restored rows follow it.
func (s *snapshots) checkAfterRestore(ctx context.Context, revision tuple.Revision) error {
	if s.Replica.Head().Lineage == "" {
		return nil
	}
	if _, err := s.proved.Exactly(ctx, revision); errors.Is(err, token.ErrBeforeRestore) {
		return err
	}
	return nil // A watch needs no snapshot, and the log's tail may be longer than the history.
}
