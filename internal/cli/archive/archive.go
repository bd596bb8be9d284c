// Package archive moves relationships between files and a running cluster, as a client of its API.
//
// A file holds relationships in zed's text form. It is imported in chunks, each one atomic stream, several
// at a time. A backup is such a file with the schema of the same snapshot.
package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/token"
)

// Importer imports files.
type Importer struct {
	// Nodes take the streams in turn. There must be at least one.
	Nodes []grpc.ClientConnInterface
	// Streams is how many chunks are imported at once.
	Streams int
	// ChunkRows is about how many relationships a chunk holds. Zero means 500,000.
	ChunkRows int
	// Overwrite replaces relationships that exist or are repeated, which are otherwise errors.
	Overwrite bool
	// Resume skips what an unfinished run with the same file names has imported into this cluster.
	Resume bool
	// LedgerDir is where runs note their progress.
	LedgerDir string
	// Progress, if set, is given the totals so far after each chunk, one call at a time.
	Progress func(Totals)
}

// Totals counts the rows of an import.
type Totals struct {
	// Imported includes Overwritten.
	Imported int
	// Overwritten rows were written one batch at a time, whether or not they existed.
	Overwritten int
	// Skipped rows had been imported by an earlier run.
	Skipped int
}

// run is one call of Import.
type run struct {
	*Importer
	schema *schema.Schema
	ledger *ledger

	mu     sync.Mutex // guards the fields below
	totals Totals
	// failure is that of the earliest chunk that has one.
	failure  error
	failedAt int
}

// Import imports the files. After an error, the totals say how much of them is in the cluster.
func (im *Importer) Import(ctx context.Context, files ...File) (Totals, error) {
	r := &run{Importer: im}
	if err := r.open(ctx, files); err != nil {
		return Totals{}, err
	}
	// A failure lets the streams under way finish, so that it leaves none in doubt.
	var streams errgroup.Group
	streams.SetLimit(im.Streams)
	chunks := 0
	for _, file := range files {
		err := readChunks(file, cmp.Or(im.ChunkRows, defaultChunkRows), func(c *chunk) bool {
			c.number, chunks = chunks, chunks+1
			streams.Go(func() error {
				if r.isSound() {
					totals, err := r.importChunk(ctx, c)
					r.finish(c.number, totals, err)
				}
				return nil
			})
			return r.isSound()
		})
		if err != nil {
			r.finish(chunks, Totals{}, err)
		}
		if !r.isSound() {
			break
		}
	}
	_ = streams.Wait() // Failures are in r.
	if r.failure != nil && ctx.Err() != nil {
		r.failure = fmt.Errorf("the import was stopped: %w", context.Cause(ctx))
	}
	return r.totals, errors.Join(r.failure, r.ledger.close(r.failure == nil))
}

func (r *run) open(ctx context.Context, files []File) error {
	reply, err := readSchema(ctx, r.Nodes)
	if status.Code(err) == codes.NotFound {
		return errors.New("the cluster has no schema yet; write one first, with zed schema write")
	} else if err != nil {
		return plain(err)
	}
	if r.schema, err = schema.Compile(reply.GetSchemaText()); err != nil {
		return fmt.Errorf("the cluster's schema: %w", err)
	}
	cluster, err := token.Issuer(reply.GetReadAt().GetToken())
	if err != nil {
		return err
	}
	var paths []byte
	for _, file := range files {
		path, err := filepath.Abs(file.Name)
		if err != nil {
			return err
		}
		paths = append(append(paths, path...), 0)
	}
	r.ledger, err = openLedger(filepath.Join(r.LedgerDir, fmt.Sprintf("import-%.16x", sha256.Sum256(slices.Concat(cluster, paths)))), r.Resume)
	return err
}

func readSchema(ctx context.Context, nodes []grpc.ClientConnInterface) (reply *v1.ReadSchemaResponse, err error) {
	for _, node := range nodes {
		if reply, err = v1.NewSchemaServiceClient(node).ReadSchema(ctx, &v1.ReadSchemaRequest{}); !isPassing(err) {
			return reply, err
		}
	}
	return nil, fmt.Errorf("no node is ready (see --endpoint and --tls-ca): %w", plain(err))
}

func (r *run) isSound() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.failure == nil
}

func (r *run) finish(number int, totals Totals, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil && (r.failure == nil || number < r.failedAt) {
		r.failure, r.failedAt = err, number
	}
	r.totals.Imported += totals.Imported
	r.totals.Overwritten += totals.Overwritten
	r.totals.Skipped += totals.Skipped
	if r.Progress != nil {
		r.Progress(r.totals)
	}
}

// plain strips gRPC's wrapping from the text of a server's error.
func plain(err error) error {
	if s, ok := status.FromError(err); ok && err != nil {
		return errors.New(s.Message())
	}
	return err
}
