package bulk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/write"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/store"
)

// A validation stream carries a validation, and then any number of revisions to catch up with. Each gets a report.
const validationService = "bulk.audit" // Every release calls it so.

// validation asks whether the rows of a load whose resources are in the slots could be committed.
type validation struct {
	// Load is zero for a restore, and from an earlier release. Any schema or import then voids the validation.
	Load      store.ImportID
	Parts     []store.ImportID
	Slots     ident.SlotSet
	Overwrite bool
	// Limited holds each resource to its limit. A restore is not, since it brings what has been stored before.
	Limited bool
	// At is a revision to start from at the earliest, and SchemaRevision that of its schema.
	At, SchemaRevision tuple.Revision
}

type report struct {
	// Relations, in the first report, are those that the rows are of.
	Relations []schema.Member
	// Touched, in the first report, is the encoded set of the lists that they change.
	Touched []byte
	// Refusal says why the load cannot be committed, and Failure why this validation cannot tell.
	Refusal *fault.Error
	Failure string
}

// refusalError marks the Refusal of a report.
type refusalError struct{ error }

// validator is a node's end of one validation.
type validator struct {
	*Importer
	validation
	// shards divide the slots, so that they are read in parallel.
	shards []*shard
	// followed is the revision through which writes have been checked.
	followed atomic.Uint64
	advanced chan struct{}

	// admitting is the schema that the rows were checked against.
	admitting *schema.Schema

	mu sync.Mutex // guards the fields below while the shards are read
	// relations is empty if the load overwrites.
	relations map[schema.Member]bool
	forms     map[form]bool
	touched   *list.Touched
}

type shard struct {
	slots ident.SlotSet
	// index is nil if the load overwrites.
	index *index
}

func (im *Importer) serveValidation(ctx context.Context, stream *mesh.Stream) {
	a := &validator{Importer: im, advanced: make(chan struct{}, 1), relations: map[schema.Member]bool{}, forms: map[form]bool{}}
	if stream.RecvValue(&a.validation) != nil || a.Slots.Empty() {
		return
	}
	// The other end sends nothing until it has a report, so only a read can tell that it has gone.
	ctx, cancel := context.WithCancel(ctx)
	asked := make(chan tuple.Revision, 1)
	var reading sync.WaitGroup
	defer reading.Wait()
	reading.Go(func() {
		defer cancel()
		for through := tuple.Revision(0); stream.RecvValue(&through) == nil; {
			select {
			case asked <- through:
			default:
			}
		}
	})
	err := a.run(ctx, asked, stream.SendValue)
	last := report{Failure: err.Error()}
	if refusal, ok := errors.AsType[refusalError](err); ok {
		last = report{Refusal: fault.From(refusal.error)}
	}
	_ = stream.SendValue(last) // If that fails, the other end has gone.
}

// run reports until the validation fails or the context ends.
func (a *validator) run(ctx context.Context, asked <-chan tuple.Revision, send func(any) error) error {
	closeShards, err := a.openShards()
	defer closeShards()
	if err != nil {
		return err
	}
	snap, err := a.current(ctx)
	if err != nil {
		return err
	}
	a.admitting, a.touched = snap.Schema, list.NewTouched(snap.Plan, a.Replica.Cluster())
	if err := a.eachShard(ctx, func(ctx context.Context, s *shard) error { return a.read(ctx, s, snap) }); err != nil {
		return err
	}
	// The log is followed during the long search for existing rows, so that it need not be kept until that ends.
	if snap, err = a.current(ctx); err != nil {
		return err
	}
	if err := a.checkSchema(snap.Schema); err != nil {
		return err
	}
	a.followed.Store(uint64(snap.Revision))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return a.Feed.Follow(ctx, snap.Revision, func(records []change.Record) error { return a.checkRecords(ctx, records) })
	})
	group.Go(func() error {
		if err := a.search(ctx, snap); err != nil {
			return err
		}
		for r := (report{Relations: slices.Collect(maps.Keys(a.relations)), Touched: a.touched.Encode()}); ; r = (report{}) {
			if err := send(r); err != nil {
				return err
			}
			if err := a.awaitFollowed(ctx, asked); err != nil {
				return err
			}
		}
	})
	return group.Wait()
}

// openShards leaves half of the node's cores to checks.
func (a *validator) openShards() (closeAll func(), err error) {
	closeAll = func() {
		for _, s := range a.shards {
			if s.index != nil {
				if err := s.index.remove(); err != nil {
					a.Logger.Warn("import: could not remove an index", "error", err)
				}
			}
		}
	}
	for slots := range slices.Chunk(slices.Collect(a.Slots.All()), 1+a.Slots.Len()/max(1, runtime.GOMAXPROCS(0)/2)) {
		s := new(shard)
		for _, slot := range slots {
			s.slots.Add(slot)
		}
		if !a.Overwrite {
			if s.index, err = newIndex(a.Store); err != nil {
				return closeAll, err
			}
		}
		a.shards = append(a.shards, s)
	}
	return closeAll, nil
}

func (a *validator) eachShard(ctx context.Context, do func(context.Context, *shard) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, s := range a.shards {
		group.Go(func() error { return do(ctx, s) })
	}
	return group.Wait()
}

// current returns the head, once it is on disk.
func (a *validator) current(ctx context.Context) (*replica.Snapshot, error) {
	if _, err := a.Replica.Await(ctx, a.At); err != nil {
		return nil, err
	}
	snap := a.Replica.Head()
	if a.Load == (store.ImportID{}) && snap.SchemaRevision != a.SchemaRevision {
		return nil, errVoided
	}
	return snap, a.Replica.AwaitDisk(ctx, snap.Revision)
}

// read checks a shard's rows against the schema and one another, and indexes them.
func (a *validator) read(ctx context.Context, s *shard, snap *replica.Snapshot) error {
	var previous row.Position
	forms, touched := map[form]bool{}, list.NewTouched(snap.Plan, a.Replica.Cluster())
	var overwrittenAt tuple.Revision
	if a.Overwrite {
		overwrittenAt = snap.Revision
		defer a.Replica.Pin(overwrittenAt)()
	}
	growth := a.Store.NewGrowth(snap.Plan, overwrittenAt)
	err := a.Store.EachStaged(ctx, a.Parts, s.slots, func(position row.Position, t *tuple.Tuple) error {
		if err := snap.Schema.CheckUpdate(tuple.Update{Tuple: *t}); err != nil {
			return refusalError{fault.From(err).With("relationship", t.Key.String())}
		}
		if fits, err := growth.Add(position, t); a.Limited && !fits {
			return cmp.Or[error](err, refusalError{list.Overfull(t.Resource, a.Store.MaxObjectBytes())})
		}
		forms[formOf(t)] = true
		if touched.Add(t.Key); a.Overwrite {
			return nil
		}
		if bytes.Equal(position, previous) {
			return refusalError{write.AlreadyExists(t.Key)}
		}
		previous = append(previous[:0], position...)
		return s.index.add(position)
	})
	if err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.Copy(a.forms, forms)
	if a.touched.Join(touched); a.Overwrite {
		return nil
	}
	for f := range forms {
		a.relations[schema.Member{Type: f.Resource.Type, Name: f.Relation}] = true
	}
	return s.index.flush()
}

// search fails if a row that may not overwrite exists at the snapshot.
func (a *validator) search(ctx context.Context, snap *replica.Snapshot) error {
	if a.Overwrite {
		return nil
	}
	defer a.Replica.Pin(snap.Revision)()
	return a.eachShard(ctx, func(ctx context.Context, s *shard) error {
		existing, err := a.findExisting(ctx, a.Parts, s.slots, snap.Revision, snap.Time)
		if existing != nil {
			return refusalError{write.AlreadyExists(*existing)}
		}
		return err
	})
}

// awaitFollowed waits to be asked for a revision, and then until writes have been checked through it.
func (a *validator) awaitFollowed(ctx context.Context, asked <-chan tuple.Revision) error {
	for through := tuple.Revision(0); through == 0 || a.followed.Load() < uint64(through); {
		select {
		case through = <-asked:
		case <-a.advanced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
