package loading

import (
	"context"
	"errors"
	"io"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
)

// Client calls the service on one node.
type Client struct{ Conn grpc.ClientConnInterface }

// Stage stages as one part the relationships that fill sends, unless fill fails.
func (c Client) Stage(ctx context.Context, fill func(send func([]*v1.Relationship) error) error) (ID, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := c.Conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, StageMethod)
	if err != nil {
		return ID{}, err
	}
	ended := false
	err = fill(func(relationships []*v1.Relationship) error {
		err := stream.SendMsg(&v1.ImportBulkRelationshipsRequest{Relationships: relationships})
		ended = errors.Is(err, io.EOF) // The server has failed the stream, and its reply says why.
		return err
	})
	if err == nil {
		err = stream.CloseSend()
	}
	if err != nil && !ended {
		return ID{}, err
	}
	return Receive[ID](stream.RecvMsg)
}

// Keep calls KeepMethod.
func (c Client) Keep(ctx context.Context, request Keep) error {
	_, err := call[struct{}](ctx, c, KeepMethod, request)
	return err
}

// Commit calls CommitMethod.
func (c Client) Commit(ctx context.Context, request Commit) (Outcome, error) {
	return call[Outcome](ctx, c, CommitMethod, request)
}

func call[Reply any](ctx context.Context, c Client, method string, request any) (Reply, error) {
	return Receive[Reply](func(reply any) error {
		message, err := Encode(request)
		if err != nil {
			return err
		}
		return c.Conn.Invoke(ctx, method, message, reply)
	})
}
