package api

import (
	"cmp"
	"errors"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/server/auth"
)

// sendChanges answers trail.FollowMethod.
func (s *auditService) sendChanges(stream grpc.ServerStream) error {
	ctx := stream.Context()
	request, err := receiveJSON[trail.Follow](stream.Context(), stream.RecvMsg)
	if err != nil {
		return err
	}
	if _, err := callerOf(ctx).require(mayFollow); err != nil {
		return err
	}
	after, err := s.stampOf(ctx, &v1.ZedToken{Token: request.After})
	if errors.Is(err, token.ErrBeforeRestore) {
		return invalidf("the backup is of the cluster that this one was restored from")
	}
	if err != nil {
		return err
	}
	head, err := s.meet(ctx, consistency{token.AtLeastAsFresh, after})
	if err != nil {
		return err
	}
	s.Meter.NoteBackup(head.Time.UTC().Sub(request.Time))
	return s.trail.Export(ctx, after, head, s.Feed.Terms(), func(chunk *trail.Chunk) error {
		return stream.SendMsg(wrapperspb.Bytes(chunk.Encode()))
	})
}

// mayFollow refuses a key that could not learn all that a continuous backup holds by other calls.
func mayFollow(key *auth.Key) error {
	return cmp.Or(key.Require(auth.Audit), key.Require(auth.ReadSchema), key.RequireType(""))
}
