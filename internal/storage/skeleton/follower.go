package skeleton

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/store"
)

const (
	// sliceLinks is about the most that is done at once under the lock that the log needs: some 100 µs.
	sliceLinks = 2048
	// ImportWait is how long the log's records wait behind an import. No check may be answered at an older snapshot.
	ImportWait = 5 * time.Second
)

// follower is one graph's way through the log.
//
// An import's rows do not pass through the log. A busy node reads them from the owners before the commit (ahead.go).
// Otherwise they are read after it and made as edits, while later records wait in a backlog and the graph stays exact
// for the snapshots before them. If that takes too long, the graph goes on without the import's kinds, and leaves their rows to a read.
type follower struct {
	keeper *Keeper
	ctx    context.Context
	end    context.CancelCauseFunc
	began  time.Time
	graph  *Graph

	published atomic.Pointer[published]
	// filled is set once it has had all the inner objects' links that it wants, and spent once it needs a successor.
	filled, spent atomic.Bool
	// neededNumbers is set before spent, if the successor must have more numbers.
	neededNumbers atomic.Int64
	// metExpired is set once a read has left out links that had expired.
	metExpired atomic.Bool
	// blurred is set while floods have raised so many labels that searches are costly.
	blurred atomic.Bool
	arrears [parts]arrears
	expiry  expiryPace
	wake    chan struct{}
	// cluttered is sent a snapshot whose edits had better be folded at once: an import has left very many, or room is short.
	cluttered  chan *replica.Snapshot
	wakeReader [parts]chan struct{}

	// The keeper's lock guards these. While behind is set, the log only adds to the backlog.
	behind  bool
	backlog []batch
	// backlogCharge is also for the batch that is being applied.
	backlogCharge charge

	// One of rewriting is held to replace a record, from before it is read. It is taken before mu.
	rewriting [256]sync.Mutex
	// rewritingLarge is held as well for a record that is larger than a piece. It is taken between the two.
	rewritingLarge sync.Mutex
	// relabelling is held from the beginning of a relabelling to its end. It is taken before mu.
	relabelling *semaphore.Weighted

	mu       sync.Mutex // Guards the rest, and writing to the graph.
	through  *replica.Snapshot
	premises premises
	// applying is set while some of the changes after through have been made, so that no track may begin.
	applying bool
	// restored is set if the graph came from the file. While replaying is set, it is exact for no snapshot.
	restored, replaying bool
	// restoredAt is the revision that a restored graph began at.
	restoredAt tuple.Revision
	// lastImport is the revision of the last that concerned the graph.
	lastImport tuple.Revision
	tracks     tracks
	// wanted is the layout that the graph would have if all its tracks were whole.
	wanted, layout *Layout
	omitted        omissions
	// cut holds the types of which a later schema wanted more than fitted.
	cut map[string]bool
	// reads holds those that each part waits for, in order.
	reads [parts][]*read
	// aheads holds the imports that have been announced, and not yet committed.
	aheads []*ahead
	// hasGarbage is set if that is why it needs a successor.
	hasGarbage bool
	// hadSpareNumbers is set once the graph has had all its links, and an eighth of its numbers unused.
	hadSpareNumbers bool
	warnOfNumbers   sync.Once
	subjectKeeping
	reservedBytes int
	// roomBytes is the size up to which it could keep all that it had at the last tick.
	roomBytes int
}

// batch is what a graph needs of one call of Apply.
type batch struct {
	changes []stamped
	head    *replica.Snapshot
	// imported is set if the last record is an import that may concern the graph.
	imported *imported
	replans  bool
	// sizeBytes is what it has been charged in the backlog.
	sizeBytes int
}

type imported struct {
	parts []store.ImportID
	kinds []*plan.Kind
	// large is set if it changed more lists than a record can name.
	large bool
	at    time.Time
}

func (b *batch) isPlain() bool { return b.imported == nil && !b.replans }

type stamped struct {
	list.Edge
	revision tuple.Revision
	remove   bool
}

// newFollower returns one that begins at the head, and has no graph yet.
func newFollower(ctx context.Context, k *Keeper, head *replica.Snapshot, omitted omissions) *follower {
	f := &follower{keeper: k, began: time.Now(), wake: make(chan struct{}, 1), through: head, omitted: omitted, cut: map[string]bool{}}
	f.cluttered, f.relabelling = make(chan *replica.Snapshot, 1), semaphore.NewWeighted(1)
	f.backlogCharge.keeper, f.roomBytes = k, k.config.MaxBytes
	f.ctx, f.end = context.WithCancelCause(ctx)
	for p := range parts {
		f.wakeReader[p] = make(chan struct{}, 1)
	}
	f.wanted = wantedLayout(head.Plan, k.cluster(), omitted.types)
	return f
}

// beginGraph gives it one that has yet to read all its tracks. The caller holds the keeper's lock.
func (f *follower) beginGraph() {
	k := f.keeper
	s := shapeFor(k.numbers, max(laneBitsFor(f.wanted, f.mayKeepSubjects()), k.laneBits), k.config.MaxBytes)
	s.BankBits = cmp.Or(k.bankBits, bankBitsFor(min(k.numbers, k.config.MaxBytes/objectBytes), len(f.wanted.Plan.Types)))
	f.tracks, f.graph = newTracks(s.LaneBits), k.newGraph(f.through.Revision, s)
	f.extendPart(innerPart, nil)
	f.relayOut()
	f.publish()
}

// rewritingOf returns the lock for a vertex's block.
func (f *follower) rewritingOf(v Vertex) *sync.Mutex {
	return &f.rewriting[int(v/BlockSize)%len(f.rewriting)]
}

// locked runs a step as the writer, unless the graph has been given up.
func (f *follower) locked(step func() error) error {
	if invariants.Enabled {
		f.graph.interleave()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.ctx.Err() != nil {
		return context.Cause(f.ctx)
	}
	return step()
}

// write is locked, for a step that cannot fail.
func (f *follower) write(step func()) error {
	return f.locked(func() error { step(); return nil })
}

// follow takes the log's next batch, and does not keep its changes. The caller holds the keeper's lock.
func (f *follower) follow(b batch) error {
	if f.behind || len(b.changes) > sliceLinks {
		return f.postpone(b)
	}
	mustRead := false
	err := f.locked(func() error {
		var a *ahead
		if b.imported != nil {
			if a = f.takeAhead(b.imported.parts); a == nil {
				mustRead = true
				return nil
			}
		}
		if err := f.apply(b.changes, allDirections); err != nil {
			return err
		}
		if a != nil {
			f.deferImport(f.commitAhead(a, b.imported, b.head.Revision), b.head.Revision)
		}
		f.advance(b.head)
		return nil
	})
	if mustRead {
		return f.postpone(b)
	}
	return err
}

// apply makes changes whose kinds are of the layout's plan, in some directions.
func (f *follower) apply(changes []stamped, in DirectionSet) error {
	for some := range slices.Chunk(changes, Overlap) {
		f.warm(some)
		for i := range some {
			l := f.layout.Kinds[some[i].Kind.Index]
			l.kept &= in
			if err := f.graph.apply(&some[i], &l); err != nil {
				return err
			}
		}
	}
	return f.checkSize()
}

// warm overlaps the waits for memory of up to Overlap changes.
func (f *follower) warm(changes []stamped) {
	g, b := f.graph, make(prefetch.Burst, 0, 8*Overlap)
	names := make([]Name, 0, 2*Overlap)
	for i := range changes {
		if f.layout.Kinds[changes[i].Kind.Index].kept != 0 {
			names = append(names, Name{ID: changes[i].Resource}, Name{ID: changes[i].Subject})
		}
	}
	g.warmEdits(len(changes))
	g.Guess(g.AppendCells(b, names).Start(), names, Down).Start()
	for i := range changes {
		kept := f.layout.Kinds[changes[i].Kind.Index].kept
		if kept == 0 {
			continue
		}
		for _, d := range [...]Direction{Up, Member} {
			if subject := names[1].Vertex; subject != 0 && kept.Has(d) {
				b = prefetch.Append(b, g.entryPlace(subject, d))
			}
		}
		names = names[2:]
	}
	b.Start()
}

// advance lets readers see a snapshot whose changes have all been made.
func (f *follower) advance(head *replica.Snapshot) {
	if invariants.Enabled {
		invariants.Assert(head.Revision >= f.through.Revision, "the skeleton goes back from revision %d to %d", f.through.Revision, head.Revision)
	}
	old := f.through.Plan
	f.through, f.applying = head, false
	if head.Plan != old {
		f.replan(old)
	}
	if f.publish(); f.isCrowded() {
		f.foldSoon()
	}
}

// replan begins the tracks that a new plan wants. Whatever does not depend on those goes on serving.
func (f *follower) replan(old *plan.Plan) {
	existed, newKinds := kindsByName(old), map[*plan.Kind]bool{}
	for _, k := range f.through.Plan.Kinds {
		newKinds[k] = existed[k.String()] == nil
	}
	f.tracks.prune(f.through.Plan)
	f.wanted = wantedLayout(f.through.Plan, f.keeper.config.Source.Cluster(), f.omitted.types)
	f.extend(newKinds)
	f.relayOut()
}

// relayOut makes the layout follow a change of the tracks.
func (f *follower) relayOut() {
	f.premises.layout.void()
	f.layout = f.wanted.over(&f.tracks, f.graph.subjectEpoch.Load())
}

// reveal is relayOut, for readers too. It may be called while later changes are being made.
func (f *follower) reveal() {
	f.relayOut()
	f.publish()
}

func (f *follower) publish() {
	if f.replaying {
		return
	}
	f.settleLabels()
	f.replace(&published{f.graph, f.layout, f.through})
}

func (f *follower) replace(next *published) {
	f.published.Store(next)
	f.keeper.replaced.Notify()
}

// reserve tells the keeper what the graph takes.
func (f *follower) reserve(sizeBytes int) {
	f.keeper.sizeBytes.Add(int64(sizeBytes - f.reservedBytes))
	f.keeper.reserve()
	f.reservedBytes = sizeBytes
}

// checkSize fails a graph that has outgrown the budget, even without subjects.
func (f *follower) checkSize() error {
	limit := withSlack(f.keeper.config.MaxBytes)
	if err := f.shortage(limit); err != nil && f.keepsSubjects {
		f.shedSubjects(err)
	}
	return f.checkRoom(limit)
}

// checkRoom reserves what the graph takes, and returns its shortage.
func (f *follower) checkRoom(maxBytes int) error {
	f.reserve(f.graph.Bytes)
	return f.shortage(maxBytes)
}

// shortage returns errFull if what lasts takes over so much room. That is a fact about the data.
// If only what is on its way takes the graph past the budget and its slack, it returns errCrowded.
func (f *follower) shortage(maxBytes int) error {
	g := f.graph
	if g.Bytes <= maxBytes && len(g.slabs) <= fullSlabs {
		return nil
	}
	lastingBytes := g.Bytes - g.editsBytes()
	for _, a := range f.aheads {
		lastingBytes -= a.sizeBytes()
	}
	switch budget := f.keeper.config.MaxBytes; {
	case len(g.slabs) > fullSlabs, lastingBytes > maxBytes:
		return errFull
	case g.Bytes <= withSlack(budget):
		return nil
	case lastingBytes > budget:
		return errFull
	default:
		return errCrowded
	}
}

// catchUp works through the backlog.
func (f *follower) catchUp() error {
	for b, ok := f.nextBatch(0); ok; b, ok = f.nextBatch(b.sizeBytes) {
		f.mu.Lock()
		f.applying = true
		f.mu.Unlock()
		err := f.applyAll(b.changes, allDirections)
		var unread []wantedLinks
		if err == nil && b.imported != nil {
			unread, err = f.applyImport(b.imported, b.head.Revision)
		}
		if err == nil {
			err = f.write(func() {
				f.deferImport(unread, b.head.Revision)
				f.advance(b.head)
				if b.imported != nil && f.graph.isCluttered() {
					f.foldSoon()
				}
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *follower) applyAll(changes []stamped, in DirectionSet) error {
	made := 0
	for some := range slices.Chunk(changes, sliceLinks/8) {
		if made += len(some); made%sliceLinks == 0 { // The log may add as much as one chunk during each yield.
			runtime.Gosched()
		}
		err := f.locked(func() error {
			defer f.graph.flood(sliceLinks, false)
			return f.apply(some, in)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// applyImport makes edits of what an import wrote, as far as that is quick, and returns the links that it has not made.
// It leaves those of a part that waits for reads, whose order must be kept, and the many subjects of a large import.
func (f *follower) applyImport(rows *imported, revision tuple.Revision) (unread []wantedLinks, _ error) {
	var a *ahead
	err := f.write(func() {
		if a = f.takeAhead(rows.parts); a != nil {
			unread = f.commitAhead(a, rows, revision)
		}
	})
	if err != nil || a != nil {
		return unread, err
	}
	if err := f.flood(); err != nil {
		return nil, err
	}
	if err := f.weighImport(rows, revision); err != nil {
		return nil, err
	}
	var quick DirectionSet
	var kinds []*plan.Kind
	f.mu.Lock()
	for d := range directions {
		areFew := d != Member || (f.keepsSubjects && !rows.large)
		if areFew && !f.awaitsRead(partOf(d)) {
			quick = quick.with(d)
		}
	}
	for _, k := range rows.kinds {
		if f.layout.Kinds[k.Index].kept&quick != 0 {
			kinds = append(kinds, k)
		}
	}
	f.graph.importing, f.lastImport = quick.Has(Up), revision
	f.mu.Unlock()

	ctx, cancel := context.WithDeadline(pace.Heal(f.ctx), rows.at.Add(ImportWait))
	defer cancel()
	made := map[*plan.Kind]DirectionSet{}
	var foldedBytes atomic.Int64 // Their records will be there beside the edits for a time.
	for _, table := range byResourceType(kinds) {
		query := replica.EdgeQuery{Revision: revision, Kinds: table, Imported: true}
		err := f.keeper.eachEdge(ctx, query, func(edges []list.Edge) error {
			changes, sizeBytes := make([]stamped, len(edges)), 0
			for i, e := range edges {
				changes[i], sizeBytes = stamped{Edge: e, revision: revision}, sizeBytes+2*recordBytes(e.Payload)
			}
			if err := f.applyAll(changes, quick); err != nil {
				f.end(err)
			}
			if int(f.keeper.sizeBytes.Load()+foldedBytes.Add(int64(sizeBytes))) > f.keeper.config.MaxBytes {
				return errFull // A read takes a tenth of the room that edits do.
			}
			return ctx.Err()
		})
		if err != nil {
			break
		}
		for _, k := range table {
			made[k] = quick
		}
	}
	for _, k := range rows.kinds {
		unread = append(unread, wantedLinks{k, allDirections &^ made[k]})
	}
	return unread, f.labelImport()
}
