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
	// Load is zero for a stream and for a restore. Any schema or import then voids the validation.
	Load      store.ImportID
	Parts     []store.ImportID
	Slots     ident.SlotSet
	Overwrite bool
	// Limited holds each resource to its limit. A restore is not, since it brings what has been stored before.
	Limited bool
	// Listed ends the validation with its first report, since the log checks whatever comes after At.
	Listed bool
	// At is a revision to start from at the earliest, and SchemaRevision that of its schema.
	At, SchemaRevision tuple.Revision
}

type report struct {
	// Relations, in the first report, are those that the rows are of.
	Relations []schema.Member
	// Touched, in the first report, is the encoded set of the lists that they change. TouchedInner has those of inner objects.
	Touched, TouchedInner []byte
	// Crowded, in the report on a stream, says that a rival import could take one of its resources past the limit.
	// Grows says that many could.
	Crowded bool `cbor:",omitempty"`
	Grows   bool `cbor:",omitempty"`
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
	// isRow reports whether a relationship is one of the rows.
	isRow func(tuple.Key) (bool, error)
	// followed is the revision through which writes have been checked.
	followed atomic.Uint64
	advanced chan struct{}

	// admitting is the schema that the rows were checked against.
	admitting *schema.Schema

	mu sync.Mutex // guards the fields below while the shards are read
	// relations is empty if the load overwrites.
	relations map[schema.Member]bool
	forms     map[form]form
	touched   touchedLists
	// grown has what the load adds to the resources that it grows much and, once the log is followed, all that they would then take.
	grown map[tuple.Object]int
	// crowds is as in store.Growth.
	crowds bool
}

func (im *Importer) serveValidation(ctx context.Context, stream *mesh.Stream) {
	a := &validator{Importer: im, advanced: make(chan struct{}, 1), relations: map[schema.Member]bool{}, forms: map[form]form{}, grown: map[tuple.Object]int{}}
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
	if repeated := a.Store.FindRepeated(a.Parts); repeated != nil && !a.Overwrite {
		return refusalError{write.AlreadyExists(*repeated)}
	}
	snap, err := a.current(ctx)
	if err != nil {
		return err
	}
	if a.isRow, err = a.Store.StagedSet(a.Parts, a.Slots); err != nil {
		return err
	}
	a.admitting, a.touched = snap.Schema, newTouchedLists(snap.Plan, a.Replica.Cluster()).pacedBy(a.Store)
	if err := a.eachShard(ctx, func(ctx context.Context, slots ident.SlotSet) error { return a.read(ctx, slots, snap) }); err != nil {
		return err
	}
	if a.Listed {
		return a.reportOnce(ctx, snap, send)
	}
	// The log is followed during the long search for existing rows, so that it need not be kept until that ends.
	if snap, err = a.current(ctx); err != nil {
		return err
	}
	if err := a.checkSchema(snap.Schema); err != nil {
		return err
	}
	for object := range a.grown {
		if err := a.grow(object, a.Store.ObjectBytes(object)); err != nil {
			return err
		}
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
		first := a.touched.report()
		first.Relations = slices.Collect(maps.Keys(a.relations))
		for r := first; ; r = (report{}) {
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

func (a *validator) reportOnce(ctx context.Context, snap *replica.Snapshot, send func(any) error) error {
	if err := a.search(ctx, snap); err != nil {
		return err
	}
	only := a.touched.report()
	only.Crowded, only.Grows = a.crowds, len(a.grown) > 0
	return cmp.Or(send(only), errors.New("the validation has ended"))
}

// eachShard divides the slots, so that they are read in parallel. A node that answers checks leaves them half of its cores.
func (a *validator) eachShard(ctx context.Context, do func(context.Context, ident.SlotSet) error) error {
	workers := runtime.GOMAXPROCS(0)
	if a.Store.Governor().Busy() {
		workers = max(1, workers/2)
	}
	group, ctx := errgroup.WithContext(ctx)
	for some := range slices.Chunk(slices.Collect(a.Slots.All()), 1+a.Slots.Len()/workers) {
		var slots ident.SlotSet
		for _, slot := range some {
			slots.Add(slot)
		}
		group.Go(func() error { return do(ctx, slots) })
	}
	return group.Wait()
}

// current returns the head, once it is on disk.
func (a *validator) current(ctx context.Context) (*replica.Snapshot, error) {
	if _, err := a.Replica.Await(ctx, a.At); err != nil {
		return nil, err
	}
	snap := a.Replica.Head()
	if a.Load == (store.ImportID{}) && !a.Listed && snap.SchemaRevision != a.SchemaRevision {
		return nil, errVoided
	}
	return snap, a.Replica.AwaitDisk(ctx, snap.Revision)
}

// read checks a shard's rows against the schema and one another.
func (a *validator) read(ctx context.Context, slots ident.SlotSet, snap *replica.Snapshot) error {
	var previous row.Position
	admitted, touched := newAdmission(snap.Schema), newTouchedLists(snap.Plan, a.Replica.Cluster()).pacedBy(a.Store)
	var overwrittenAt tuple.Revision
	if a.Overwrite {
		overwrittenAt = snap.Revision
		defer a.Replica.Pin(overwrittenAt)()
	}
	growth := a.Store.NewGrowth(snap.Plan, overwrittenAt)
	err := a.Store.EachStaged(ctx, a.Parts, slots, func(position row.Position, t *tuple.Tuple) error {
		if err := admitted.check(t); err != nil {
			return refusalError{fault.From(err).With("relationship", t.Key.String())}
		}
		if fits, err := growth.Add(position, t); a.Limited && !fits {
			return cmp.Or[error](err, refusalError{list.Overfull(t.Resource, a.Store.MaxObjectBytes())})
		}
		if touched.add(t.Key); a.Overwrite {
			return nil
		}
		if bytes.Equal(position, previous) {
			return refusalError{write.AlreadyExists(t.Key)}
		}
		previous = append(previous[:0], position...)
		return nil
	})
	if err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.Copy(a.forms, admitted.forms)
	if a.Limited {
		maps.Copy(a.grown, growth.Grown)
		a.crowds = a.crowds || growth.Crowds
	}
	if a.touched.join(touched); a.Overwrite {
		return nil
	}
	for f := range admitted.forms {
		a.relations[schema.Member{Type: f.Resource.Type, Name: f.Relation}] = true
	}
	return nil
}

// search fails if a row that may not overwrite exists at the snapshot.
func (a *validator) search(ctx context.Context, snap *replica.Snapshot) error {
	if a.Overwrite {
		return nil
	}
	defer a.Replica.Pin(snap.Revision)()
	return a.eachShard(ctx, func(ctx context.Context, slots ident.SlotSet) error {
		existing, err := a.findExisting(ctx, a.Parts, slots, snap.Revision, snap.Time)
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

// findExisting is the store's FindExisting, for slots that are served throughout.
func (im *Importer) findExisting(ctx context.Context, parts []store.ImportID, slots ident.SlotSet, at tuple.Revision, now tuple.Time) (*tuple.Key, error) {
	routes := im.Replica.Routes()
	existing, err := im.Store.FindExisting(ctx, parts, slots, at, now)
	if err == nil && (im.Replica.Routes().Reslotted(routes) || !slots.Minus(routes.Served()).Empty()) {
		return nil, errors.New("the node's slots have changed")
	}
	return existing, err
}
