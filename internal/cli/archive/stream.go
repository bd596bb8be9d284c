package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"golang.org/x/sync/errgroup"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/model/wire"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// A message holds as many rows as a write may, and fewer if they are large.
	messageRows  = 1000
	messageBytes = 1 << 20
	// writesAtOnce is how many writes overwrite one chunk.
	writesAtOnce = 16

	maxAttempts = 8
	retryPause  = 500 * time.Millisecond
)

// isPassing reports whether a call that failed so may succeed later, or may even have taken effect.
func isPassing(err error) bool {
	return status.Code(err) == codes.Unavailable || status.Code(err) == codes.DeadlineExceeded
}

// retry calls one node after another, from the given one, until a failure is not a passing one.
func retry(ctx context.Context, nodes []grpc.ClientConnInterface, first int, call func(v1.PermissionsServiceClient) error) (err error) {
	for try := range maxAttempts {
		if !pause.For(ctx, time.Duration(try)*retryPause) {
			return ctx.Err()
		}
		if err = call(v1.NewPermissionsServiceClient(nodes[(first+try)%len(nodes)])); !isPassing(err) {
			break
		}
	}
	return err
}

func (r *run) importChunk(ctx context.Context, c *chunk) (Totals, error) {
	digest := c.digest()
	if r.ledger.earlier[digest] == done {
		return Totals{Skipped: len(c.rows)}, nil
	}
	if err := r.ledger.note(begun, digest); err != nil {
		return Totals{}, err
	}
	// If a stream ended without an answer, ALREADY_EXISTS may only mean that it was committed.
	inDoubt := r.ledger.earlier[digest] == begun
	err := retry(ctx, r.Nodes, c.number, func(node v1.PermissionsServiceClient) error {
		err := r.stream(ctx, node, c)
		inDoubt = inDoubt || isPassing(err) || ctx.Err() != nil
		return err
	})
	totals := Totals{Imported: len(c.rows)}
	switch exists := status.Code(err) == codes.AlreadyExists; {
	case exists && (r.Overwrite || inDoubt):
		totals.Overwritten, err = len(c.rows), r.overwrite(ctx, c)
	case err != nil && !inDoubt:
		return Totals{}, errors.Join(c.explain(err), r.ledger.note(refused, digest))
	}
	if err != nil {
		return Totals{}, c.explain(err)
	}
	return totals, r.ledger.note(done, digest)
}

func (r *run) stream(ctx context.Context, node v1.PermissionsServiceClient, c *chunk) error {
	// Returning without CloseAndRecv cancels the stream, so nothing of it is committed.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := node.ImportBulkRelationships(ctx)
	if err != nil {
		return err
	}
	err = r.inMessages(c, c.rows, func(relationships []*v1.Relationship) error {
		return stream.Send(&v1.ImportBulkRelationshipsRequest{Relationships: relationships})
	})
	// Send gives io.EOF when the server has failed the stream, and CloseAndRecv the cause.
	if err == nil || errors.Is(err, io.EOF) {
		_, err = stream.CloseAndRecv()
	}
	return err
}

// overwrite writes the chunk with TOUCH. Of a repeated relationship, it writes the last row.
func (r *run) overwrite(ctx context.Context, c *chunk) error {
	var distinct []row
	index := make(map[string]int, len(c.rows))
	for _, row := range c.rows {
		if i, repeated := index[row.key()]; repeated {
			distinct[i] = row
		} else {
			index[row.key()], distinct = len(distinct), append(distinct, row)
		}
	}
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(writesAtOnce)
	err := r.inMessages(c, distinct, func(relationships []*v1.Relationship) error {
		request := &v1.WriteRelationshipsRequest{}
		for _, relationship := range relationships {
			request.Updates = append(request.Updates, &v1.RelationshipUpdate{Operation: v1.RelationshipUpdate_OPERATION_TOUCH, Relationship: relationship})
		}
		writes.Go(func() error {
			return retry(ctx, r.Nodes, c.number, func(node v1.PermissionsServiceClient) error {
				_, err := node.WriteRelationships(ctx, request)
				return err
			})
		})
		return nil
	})
	return cmp.Or(err, writes.Wait())
}

// inMessages parses rows, checks them against the schema, and passes them on in groups that fit a message.
func (r *run) inMessages(c *chunk, rows []row, send func([]*v1.Relationship) error) error {
	var message []*v1.Relationship
	sizeBytes := 0
	for i, row := range rows {
		relationship, err := r.parse(row.text)
		if err != nil {
			return c.at(row, plain(err))
		}
		message, sizeBytes = append(message, relationship), sizeBytes+len(row.text)
		if len(message) == messageRows || sizeBytes >= messageBytes || i == len(rows)-1 {
			if err := send(message); err != nil {
				return err
			}
			message, sizeBytes = nil, 0
		}
	}
	return nil
}

func (r *run) parse(text string) (*v1.Relationship, error) {
	t, err := tuple.Parse(text)
	if err != nil {
		return nil, err
	}
	if err := r.schema.CheckUpdate(tuple.Update{Tuple: t}); err != nil {
		return nil, err
	}
	return wire.Relationship(t)
}

// key returns the text of a sound row without its caveat and expiration.
func (r row) key() string {
	key, _, _ := strings.Cut(r.text, "[")
	return strings.TrimSuffix(key, "#...")
}

// explain adds to a server's error the line, or the lines, that it is about.
func (c *chunk) explain(err error) error {
	s, fromServer := status.FromError(err)
	if !fromServer {
		return err
	}
	var named []row
	for _, detail := range s.Details() {
		if info, ok := detail.(*errdetails.ErrorInfo); ok {
			for _, row := range c.rows {
				if row.key() == info.GetMetadata()["relationship"] {
					named = append(named, row)
				}
			}
		}
	}
	switch {
	case len(named) == 0:
		return fmt.Errorf("%s, lines %d to %d: %s", c.file, c.rows[0].line, c.rows[len(c.rows)-1].line, s.Message())
	case s.Code() != codes.AlreadyExists:
		return c.at(named[0], errors.New(s.Message()))
	case len(named) > 1:
		return c.at(named[1], fmt.Errorf("%s repeats line %d; remove it, or pass --overwrite", named[1].key(), named[0].line))
	default:
		return c.at(named[0], fmt.Errorf("%s is in the cluster already, or elsewhere in the files; remove it, or pass --overwrite", named[0].key()))
	}
}
