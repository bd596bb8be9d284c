package skeleton

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/branchless"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/replica"
)

// part is some directions that are read, and done without, together. Neither part waits for the other.
type part uint8

const (
	innerPart part = iota
	subjectPart
	parts
)

func partOf(d Direction) part {
	if d == Member {
		return subjectPart
	}
	return innerPart
}

func (p part) directions() DirectionSet {
	if p == subjectPart {
		return 1 << Member
	}
	return 1<<Down | 1<<Up
}

// A part is given up once so many imports wait to be read, and the first has waited for longer than all of it took.
const manyImports = 8

var errImports = errors.New("imports come faster than they can be read")

// read is the links that some tracks lack: all those of one snapshot, or those that an import wrote.
//
// They go straight into records, beneath the edits that the log has made since. So none of the part's later edits is
// folded until the read has ended, and the tracks are then exact from its revision on.
type read struct {
	revision tuple.Revision
	imported bool
	// forScopes is set if its links only make some checks quicker. The graph has its subjects without them.
	forScopes bool
	// forSchema is set if a new schema wants its links, which the checks of the old one did without.
	forSchema bool
	// time is that of the newest snapshot when it was asked for. Unless it is an import's, no earlier one has its tracks.
	time tuple.Time
	// lanes says where each kind's links go.
	lanes  map[*plan.Kind]*Lanes
	tracks []*track
	since  time.Time
	// overlay, unless it is nil, has the links already. Readers see them, so no track waits for them.
	overlay *overlay
	// heals is set while checks are dearer for want of it, or soon will be.
	heals atomic.Bool
	// Its ticket ends once the links are no longer wanted.
	ticket
	cancel context.CancelFunc
}

type wantedLinks struct {
	kind *plan.Kind
	in   DirectionSet
}

// fullError names all that a graph must leave out for the rest to fit.
type fullError struct{ omitted omissions }

func (*fullError) Error() string { return errFull.Error() }

// extend begins the tracks that the wanted layout lacks, and has them read. Those of kinds that are new have nothing to read.
func (f *follower) extend(newKinds map[*plan.Kind]bool) {
	for p := range parts {
		if p == subjectPart && !f.keepsSubjects {
			continue
		}
		earlier := len(f.reads[p])
		f.extendPart(p, newKinds)
		for _, r := range f.reads[p][earlier:] {
			r.forSchema = f.filled.Load() && !f.replaying
		}
		f.weighReads(p)
	}
}

func (f *follower) extendPart(p part, newKinds map[*plan.Kind]bool) {
	nests := map[*plan.Type]bool{}
	var wanted []wantedLinks
	for _, k := range f.wanted.Plan.Kinds {
		links := wantedLinks{kind: k}
		for d := range directions {
			if partOf(d) != p || !f.wanted.wants(k, d) || f.tracks.of(k, d) != nil {
				continue
			}
			if f.tracks.begin(k, d).lost && (d != Member || f.tracks.laneBits < mostMemberBits) {
				f.retire(errors.New("the schema has more kinds of relationship than it has lanes for"))
			}
			links.in = links.in.with(d)
		}
		if links.in != 0 && !newKinds[k] {
			wanted, nests[k.Relation.Type] = append(wanted, links), nests[k.Relation.Type] || links.in.Has(Up)
		}
	}
	// Nesting comes first: it is the first to serve, and the last to be left out.
	for _, nesting := range []bool{true, false} {
		some := slices.DeleteFunc(slices.Clone(wanted), func(w wantedLinks) bool { return nests[w.kind.Relation.Type] != nesting })
		f.schedule(p, some, f.through.Revision, false)
	}
}

// deferImport leaves to reads what has not been made of an import.
func (f *follower) deferImport(unread []wantedLinks, revision tuple.Revision) {
	deferred := false
	for p := range parts {
		deferred = f.schedule(p, unread, revision, true) || deferred
	}
	if deferred {
		f.relayOut()
	}
}

// schedule adds a read of those links that a part keeps, and reports whether there are any.
func (f *follower) schedule(p part, wanted []wantedLinks, revision tuple.Revision, imported bool) bool {
	var inPart []wantedLinks
	for _, w := range wanted {
		inPart = append(inPart, wantedLinks{w.kind, w.in & p.directions()})
	}
	r := f.newRead(f.ticket(&f.premises.part[p]), revision, inPart)
	if r.tracks == nil {
		r.cancel()
		return false
	}
	for _, t := range r.tracks {
		t.reads, t.imports = t.reads+1, t.imports+int(branchless.Bit(imported))
	}
	context.AfterFunc(r.ctx, f.keeper.config.Source.Pin(revision-1))
	r.imported = imported
	f.enqueue(p, r)
	return true
}

// newRead returns one of those links that the graph keeps. It ends with a ticket, if not before.
func (f *follower) newRead(t ticket, revision tuple.Revision, wanted []wantedLinks) *read {
	r := &read{revision: revision, time: f.through.Time, lanes: map[*plan.Kind]*Lanes{}, since: time.Now()}
	for _, w := range wanted {
		l := new(Lanes)
		for d := range directions {
			if t := f.tracks.of(w.kind, d); w.in.Has(d) && t != nil && !t.lost {
				l.Along[d], l.kept = t.lane, l.kept.with(d)
				r.lanes[w.kind], r.tracks = l, append(r.tracks, t)
			}
		}
	}
	r.ctx, r.cancel = context.WithCancel(t.ctx)
	r.turn = new(sync.Mutex)
	return r
}

func (f *follower) enqueue(p part, r *read) {
	f.reads[p] = append(f.reads[p], r)
	f.weighReads(p)
	pause.Wake(f.wakeReader[p])
}

// release ends a read, which is its part's first.
func (f *follower) release(r *read) {
	if r.cancel(); r.overlay != nil {
		r.overlay.drop()
	}
}

// pacedContext tells the source whether the read heals.
func (r *read) pacedContext() context.Context { return pace.HealWhile(r.ctx, r.heals.Load) }

// isAwaited reports whether some track lacks the links.
func (r *read) isAwaited() bool { return r.overlay == nil }

func (f *follower) awaitsRead(p part) bool { return slices.ContainsFunc(f.reads[p], (*read).isAwaited) }

// foldable returns the last revision whose edits may be folded before it has ended.
func (r *read) foldable() tuple.Revision {
	if r.overlay != nil { // A reader may yet make some of its own.
		return r.revision - 1
	}
	return r.revision
}

// keepReading makes a part's reads, until the graph is given up.
func (f *follower) keepReading(p part) error {
	// wholeTime is what the part's whole reads have taken, and lastWhole when the last of them ended.
	var wholeTime time.Duration
	var lastWhole time.Time
	for {
		r, waiting, err := f.nextRead(p)
		if err != nil {
			return err
		}
		began := time.Now()
		if r.imported && r.isAwaited() && waiting >= manyImports && min(began.Sub(r.since), began.Sub(lastWhole)) > keptTicks*tick+wholeTime {
			err = errImports
		} else {
			err = f.persist(p, r)
		}
		if !r.imported {
			wholeTime, lastWhole = wholeTime+time.Since(began), time.Now()
		}
		// If the ticket is void, the part has been dropped meanwhile.
		if err := unlessOvertaken(f.install(r.ticket, func() error { return f.endRead(p, r, err) })); err != nil {
			return err
		}
	}
}

// nextRead waits for a read, and also returns how many there are.
func (f *follower) nextRead(p part) (r *read, waiting int, err error) {
	for {
		err = f.write(func() {
			if waiting = len(f.reads[p]); waiting > 0 {
				r = f.reads[p][0]
			} else if p == innerPart {
				f.noteFilled()
			} else {
				pause.Wake(f.keeper.wake) // It may take over now.
			}
		})
		if err != nil || r != nil {
			return r, waiting, err
		}
		select {
		case <-f.wakeReader[p]:
		case <-f.ctx.Done():
		}
	}
}

func (f *follower) noteFilled() {
	if f.filled.Load() {
		return
	}
	if u := f.graph.Usage; u.Objects > 0 || f.metExpired.Load() {
		f.keeper.config.Logger.Info("read the skeleton", "objects", u.Objects, "relationships", u.Relationships, "bytes", u.Bytes, "took", time.Since(f.began))
	}
	f.filled.Store(true)
	f.weighSubjects()
	pause.Wake(f.keeper.wake)
}

// persist tries a read for a few seconds. A graph that has not been filled does better to start again, at a later snapshot.
func (f *follower) persist(p part, r *read) error {
	var firstFailure time.Time
	for {
		err := f.load(p, r)
		if firstFailure.IsZero() {
			firstFailure = time.Now()
		}
		isFinal := err == nil || errors.Is(err, errFull) || errors.Is(err, errCrowded) || isNarrow(err)
		if isFinal || !f.filled.Load() || time.Since(firstFailure) > keptTicks*tick || !pause.For(r.ctx, tick/4) {
			return err
		}
	}
}

// tableError is why the links of one type could not be read.
type tableError struct {
	typeName string
	cause    error
}

func (e *tableError) Error() string { return fmt.Sprintf("read type %s: %v", e.typeName, e.cause) }
func (e *tableError) Unwrap() error { return e.cause }

// load puts a read's links in the graph. That can be repeated.
func (f *follower) load(p part, r *read) error {
	if err := f.weighRead(p, r); err != nil {
		return err
	}
	l := newLoader(f, p, r)
	if r.overlay != nil {
		return l.writeOverlay()
	}
	tables := byResourceType(slices.Collect(maps.Keys(r.lanes)))
	for i, table := range tables {
		query := replica.EdgeQuery{Revision: r.revision, Kinds: table, Imported: r.imported}
		err := f.keeper.eachEdge(r.pacedContext(), query, l.add)
		if err == nil {
			err = l.flush()
		}
		if err == nil && i == len(tables)-1 {
			err = l.finish()
		}
		if err != nil {
			return &tableError{table[0].Relation.Type.Name, err}
		}
	}
	return nil
}

// endRead makes a read's tracks whole, or does without them. Its error ends the graph.
func (f *follower) endRead(p part, r *read, failure error) error {
	switch {
	case failure == nil:
		for _, t := range r.tracks {
			t.reads, t.imports = t.reads-1, t.imports-int(branchless.Bit(r.imported))
			if invariants.Enabled {
				invariants.Assert(t.reads >= 0, "a track waits for %d reads", t.reads)
			}
		}
		f.release(r)
		f.reads[p][0], f.reads[p] = nil, f.reads[p][1:]
		if r.isAwaited() { // A new layout would cost the hubs and the compiled tables.
			f.reveal()
		}
	case isNarrow(failure) && p == innerPart:
		return failure
	case p == subjectPart:
		f.shedSubjects(failure)
	case !r.isAwaited() && f.keepsSubjects:
		f.shedSubjects(failure) // An overlay fails only for want of room. The read is made again.
	case !r.isAwaited():
		return failure
	default:
		return f.giveUpReads(failure)
	}
	return nil
}

// giveUpReads goes on without the inner objects' links that are awaited, if the rest is worth having.
func (f *follower) giveUpReads(failure error) error {
	var table *tableError
	if errors.Is(failure, errNoRoom) && f.sharesRoom() {
		failure = errCrowded
	}
	switch full := errors.Is(failure, errFull) && errors.As(failure, &table); {
	case full && f.keepsSubjects:
		f.shedSubjects(errFull) // The read is made again.
		return nil
	case full && f.reads[innerPart][0].imported:
		return errFull // A new graph finds out which types fit.
	case full:
		f.keeper.config.Logger.Warn("a type does not fit in the skeleton, so checks that pass through it will be slower; raise --memory, or widen the cell",
			"type", table.typeName, "cause", table.cause)
		if !f.filled.Load() {
			return f.without(table.typeName)
		}
		f.cut[table.typeName] = true
	case !f.filled.Load():
		return failure
	default:
		f.retire(failure)
	}
	for _, r := range f.reads[innerPart] {
		for _, t := range r.tracks {
			t.lost = true
		}
	}
	f.premises.part[innerPart].void()
	reads := f.reads[innerPart]
	f.reads[innerPart] = nil
	for _, r := range reads {
		if r.overlay != nil { // Its tracks may be whole.
			r.overlay.enqueue()
		}
	}
	f.reveal()
	return nil
}

// retire asks for a successor.
func (f *follower) retire(cause error) {
	if !f.spent.Swap(true) {
		f.keeper.config.Logger.Info("reading a new skeleton beside the one that serves", "cause", cause)
		pause.Wake(f.keeper.wake)
	}
}
