package target

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const (
	// An import stream has about streamTuples, or fewer if that would leave a small load under minStreams.
	streamTuples  = 1_000_000
	minStreams    = 8
	batchTuples   = 2_000
	importTimeout = 30 * time.Minute
)

// ErrLoadedBefore reports that the server has the data already, changed by runs that are not known.
var ErrLoadedBefore = errors.New("the server already has this data set; use the state directory that it was loaded with, or another seed")

// Part is one of several machines' shares of a load or a run. Index counts from zero.
type Part = loading.Member

// Load describes the loading of one body of data.
type Load struct {
	World *workload.World
	// Scenario is empty for the base data.
	Scenario string
	Part     Part
	// Streams is how many imports run at once.
	Streams int
	// FewStreams keeps a small load in one stream.
	FewStreams bool
	// Resume allows for streams that an interrupted load has already imported.
	Resume bool
	// Progress is told of each batch sent, from several goroutines.
	Progress func(tuples int)
}

// WriteSchema installs the world's schema. It refuses a server that has another, whose data is not the benchmark's.
func (t *Target) WriteSchema(ctx context.Context, w *workload.World) error {
	return t.retry(ctx, t.Nodes, callTimeout, func(ctx context.Context, conn *grpc.ClientConn) error {
		client := v1.NewSchemaServiceClient(conn)
		current, err := client.ReadSchema(ctx, &v1.ReadSchemaRequest{})
		if status.Code(err) == codes.NotFound {
			_, err = client.WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: w.Schema()})
		} else if err == nil && outline(current.GetSchemaText()) != outline(w.Schema()) {
			err = fmt.Errorf("it already has a schema that is not the %s workload's; use an empty server", w.Spec().Workload)
		}
		return err
	})
}

// ReplaceSchema writes a schema, whatever the server has.
func (t *Target) ReplaceSchema(ctx context.Context, text string) error {
	return t.retry(ctx, t.Nodes, callTimeout, func(ctx context.Context, conn *grpc.ClientConn) error {
		_, err := v1.NewSchemaServiceClient(conn).WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: text})
		return err
	})
}

// outline names a schema's relations and permissions, whatever order and layout a server prints them in.
func outline(text string) string {
	compiled, err := schema.Compile(text)
	if err != nil {
		return ""
	}
	names := map[string]bool{}
	for _, d := range compiled.Definitions {
		for _, r := range d.Relations {
			names[d.Name+"#"+r.Name] = true
		}
	}
	return fmt.Sprint(names)
}

// streams returns how many of about so many tuples the data is divided into, on all the machines together.
func (l Load) streams(tuples int64) int {
	streams := int((l.World.Estimate(l.Scenario) + tuples - 1) / tuples)
	if l.FewStreams {
		return streams
	}
	return max(streams, minStreams)
}

// Import loads data through parallel import streams, spread over the nodes.
func (t *Target) Import(ctx context.Context, l Load) error {
	streams := l.streams(streamTuples)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(l.Streams)
	for stream := l.Part.Index; stream < streams; stream += l.Part.Of {
		group.Go(func() error {
			mayExist := l.Resume
			return t.retry(ctx, t.Nodes, importTimeout, func(ctx context.Context, conn *grpc.ClientConn) error {
				sent, err := l.send(ctx, conn, l.World.Part(l.Scenario, stream, streams))
				if status.Code(err) == codes.AlreadyExists {
					if mayExist {
						return nil // A stream is atomic, so an earlier attempt imported all of it.
					}
					return ErrLoadedBefore
				}
				if err != nil {
					mayExist = true
					l.Progress(-sent)
				}
				return err
			})
		})
	}
	return group.Wait()
}

func (l Load) send(ctx context.Context, conn *grpc.ClientConn, tuples iter.Seq[workload.Tuple]) (sent int, err error) {
	stream, err := v1.NewPermissionsServiceClient(conn).ImportBulkRelationships(ctx)
	if err != nil {
		return 0, err
	}
	var batch []*v1.Relationship
	flush := func() error {
		defer func() { batch = nil }()
		sent += len(batch)
		l.Progress(len(batch))
		return stream.Send(&v1.ImportBulkRelationshipsRequest{Relationships: batch})
	}
	for t := range tuples {
		var r *v1.Relationship
		if r, err = wire.Relationship(l.World.Spell(t)); err == nil {
			if batch = append(batch, r); len(batch) == batchTuples {
				err = flush()
			}
		}
		if err != nil {
			break
		}
	}
	if err == nil && len(batch) > 0 {
		err = flush()
	}
	// Send fails with io.EOF when the server has ended the stream, and the reply then says why.
	if err != nil && !errors.Is(err, io.EOF) {
		return sent, err
	}
	reply, err := stream.CloseAndRecv()
	if err == nil && reply.GetNumLoaded() != uint64(sent) {
		err = fmt.Errorf("%d tuples were sent, and the server says that it loaded %d", sent, reply.GetNumLoaded())
	}
	return sent, err
}
