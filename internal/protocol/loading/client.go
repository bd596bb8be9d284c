package loading

import (
	"context"
	"encoding/hex"
	"errors"
	"io"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/model/tuple"
)

// rowsMessageBytes is about the size of a message of StageRows.
const rowsMessageBytes = 128 << 10

// Client calls the service on one node.
type Client struct {
	Conn grpc.ClientConnInterface
	// Spill, unless it is zero, is the one that parts are added to.
	Spill ID
}

// Stage stages as one part the relationships that fill sends, unless fill fails.
func (c Client) Stage(ctx context.Context, fill func(send func([]*v1.Relationship) error) error) (ID, error) {
	return c.stage(ctx, StageMethod, func(send func(any) error) error {
		return fill(func(relationships []*v1.Relationship) error {
			return send(&v1.ImportBulkRelationshipsRequest{Relationships: relationships})
		})
	})
}

// StageRows stages as one part the relationships that fill adds, unless fill fails.
func (c Client) StageRows(ctx context.Context, fill func(add func(*tuple.Tuple) error) error) (ID, error) {
	return c.stage(ctx, StageRowsMethod, func(send func(any) error) error {
		var message []byte
		err := fill(func(t *tuple.Tuple) (err error) {
			if message = tuple.AppendTuple(message, *t); len(message) >= rowsMessageBytes {
				err = send(wrapperspb.Bytes(message))
				message = make([]byte, 0, cap(message)) // gRPC may still refer to the last.
			}
			return err
		})
		if err != nil {
			return err
		}
		return send(wrapperspb.Bytes(message))
	})
}

func (c Client) stage(ctx context.Context, method string, fill func(send func(message any) error) error) (ID, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if c.Spill != (ID{}) {
		ctx = metadata.AppendToOutgoingContext(ctx, SpillHeader, hex.EncodeToString(c.Spill[:]))
	}
	stream, err := c.Conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, method)
	if err != nil {
		return ID{}, err
	}
	ended := false
	err = fill(func(message any) error {
		err := stream.SendMsg(message)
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
