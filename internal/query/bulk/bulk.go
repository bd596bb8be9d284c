// Package bulk commits a stream of new relationships as one transaction.
//
// A small import is an ordinary write. A large one is too big to send to every node through the log, so
// the node that receives it coordinates three steps:
//
//  1. Stage. It sorts the rows and sends each node its share, to be stored durably but unseen. The rows
//     cross to each region once, and pass down a tree of its cells, in each of which one node deals them out.
//  2. Verify. For each slot, one node that holds it checks at a current snapshot that no row exists yet.
//  3. Commit. Once every slot's rows are staged in a majority of regions, it proposes a small Import record.
//     The proposal carries a fingerprint of each relationship, so the log rejects it if one was written
//     since that snapshot, or if the schema or the placement has changed. The steps that this voids are
//     then repeated.
//
// Applying the record makes a node's share visible. A node that missed its share refills from the others.
package bulk

import (
	"context"
	"errors"
	"io"
	"log/slog"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/query/write"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/store"
)

const (
	// MaxRelationships is the most that one import may hold: their fingerprints must fit one proposal.
	MaxRelationships = 4_000_000
	// MaxBytes is the most that their ids and caveat contexts may add up to.
	MaxBytes = 4 << 30
	// maxLarge is how many large imports a node coordinates at once. Each takes up to about 100 MB.
	maxLarge = 16

	// An import within both of these is small.
	smallRelationships = 10_000
	smallBytes         = 2 << 20
)

// Replica is a node's view of the log. *replica.Replica implements it.
type Replica interface {
	Cluster() *ident.Cluster
	Head() *replica.Snapshot
	Sync(context.Context) (*replica.Snapshot, error)
	AwaitDisk(context.Context, tuple.Revision) error
	Routes() *replica.Routes
}

// Log commits proposals. *feed.Client implements it.
type Log interface {
	// Propose returns change.ErrConflict or change.ErrTooOld only if the proposal will never commit.
	Propose(context.Context, change.Proposal) (tuple.Revision, error)
}

// Config holds the parts of a node that imports use.
type Config struct {
	Endpoint *mesh.Endpoint
	Store    *store.Store
	Replica  Replica
	Feed     Log
	Writer   *write.Writer
	Logger   *slog.Logger
}

// Importer coordinates the imports that clients send to a node, and takes part in those of other nodes.
type Importer struct {
	Config
	large chan struct{}
}

// New returns an importer that serves other nodes until the endpoint is closed.
func New(config Config) *Importer {
	im := &Importer{Config: config, large: make(chan struct{}, maxLarge)}
	im.Endpoint.HandleStream(stageService, im.serveStage)
	mesh.Handle(im.Endpoint, verifyMethod, im.serveVerify)
	mesh.Handle(im.Endpoint, unstageMethod, im.serveUnstage)
	return im
}

// Import creates all the relationships that next returns before io.EOF, or none. It returns their
// number and the revision at which they appear.
func (im *Importer) Import(ctx context.Context, next func() ([]tuple.Tuple, error)) (uint64, tuple.Revision, error) {
	var first []tuple.Tuple
	for size := 0; len(first) <= smallRelationships && size <= smallBytes; {
		batch, err := next()
		if errors.Is(err, io.EOF) {
			revision, err := im.importSmall(ctx, first)
			return uint64(len(first)), revision, err
		}
		if err != nil {
			return 0, 0, err
		}
		first, size = append(first, batch...), size+sizeOf(batch)
	}
	select {
	case im.large <- struct{}{}:
		defer func() { <-im.large }()
	default:
		return 0, 0, fault.Unavailable("this node is already taking %d large imports; try again, or use another node", maxLarge)
	}
	return im.importLarge(ctx, first, next)
}

func sizeOf(batch []tuple.Tuple) (bytes int) {
	for i := range batch {
		bytes += len(batch[i].Resource.ID) + len(batch[i].Subject.ID) + len(batch[i].Context)
	}
	return bytes
}

func (im *Importer) importSmall(ctx context.Context, tuples []tuple.Tuple) (tuple.Revision, error) {
	request := write.Request{Updates: make([]tuple.Update, len(tuples)), Creates: make([]tuple.Key, len(tuples))}
	seen := make(map[tuple.Key]struct{}, len(tuples))
	for i, t := range tuples {
		if seen[t.Key] = struct{}{}; len(seen) <= i {
			return 0, write.AlreadyExists(t.Key)
		}
		request.Updates[i], request.Creates[i] = tuple.Update{Tuple: t}, t.Key
	}
	return im.Writer.Write(ctx, request)
}

func (im *Importer) importLarge(ctx context.Context, batch []tuple.Tuple, next func() ([]tuple.Tuple, error)) (uint64, tuple.Revision, error) {
	// A current snapshot, so that a refusal by its schema is not stale.
	snap, err := im.sync(ctx)
	if err != nil {
		return 0, 0, err
	}
	tx := transaction{Importer: im, spool: im.Store.NewSpool(im.Replica.Cluster()), schemaRevision: snap.SchemaRevision}
	defer tx.close(ctx)
	for size := 0; err == nil; batch, err = next() {
		if size += sizeOf(batch); size > MaxBytes || len(tx.fingerprints)+len(batch) > MaxRelationships {
			return 0, 0, fault.New(codes.InvalidArgument, "TOO_MANY_UPDATES_IN_REQUEST",
				"nothing was imported: one stream may hold at most %d relationships and %d GiB; send several streams, as pemba import does",
				MaxRelationships, MaxBytes>>30)
		}
		for i := range batch {
			if err := snap.Schema.CheckUpdate(tuple.Update{Tuple: batch[i]}); err != nil {
				return 0, 0, err
			}
			if err := tx.spool.Add(&batch[i]); err != nil {
				return 0, 0, err
			}
			tx.fingerprints = append(tx.fingerprints, change.Fingerprint(batch[i].Key))
		}
	}
	if !errors.Is(err, io.EOF) {
		return 0, 0, err
	}
	revision, err := tx.commit(ctx)
	return uint64(len(tx.fingerprints)), revision, err
}
