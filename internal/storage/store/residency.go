package store

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/segment"
)

// residency chooses which of the layers' lists are in memory, and loads them.
type residency struct {
	store                 *Store
	listBytes, slackBytes int
	// loadingLong is the room for loading tables that have long lists. Those must not wait for a merge.
	rewriting, loadingLong rewriting
	// residentBytes is what the lists that belong in memory take, once they are there.
	residentBytes atomic.Int64
	// reservedBytes is what the skeleton takes of listBytes.
	reservedBytes reservation
	// nameIndexBytes is what the tables' indexes of names took when a prefix was last sought.
	nameIndexBytes atomic.Int64
	spared         atomic.Pointer[Spared]
	ahead          listsAhead
	// readsDirectly is set while the page cache could hold too few of the lists that checks read from the disk.
	readsDirectly atomic.Bool
	// balanced is how the lists in memory were last chosen. It is nil while there may be room for more.
	balanced                            atomic.Pointer[balanced]
	layersChanged, prefixSought, loaded chan struct{}
}

func newResidency(s *Store, config Config) *residency {
	listBytes := cmp.Or(config.ListBytes, defaultBytes)
	return &residency{
		store: s, listBytes: listBytes, slackBytes: config.SlackBytes, rewriting: newRewriting(listBytes + config.SlackBytes),
		loadingLong: newRewriting(listBytes + config.SlackBytes), layersChanged: make(chan struct{}, 1),
		prefixSought: make(chan struct{}, 1), loaded: make(chan struct{}),
	}
}

// leastListShare is the part of their budget that lists keep beside any schema.
const leastListShare = 8

// makeWayFor takes from the lists' budget what the schema needs beyond its own room. That is nothing
// unless the schema was written while the node had more memory, or before it joined.
func (r *residency) makeWayFor(s *schema.Schema, roomBytes int) {
	neededBytes := s.HeldBytes() / 4 * 5 // A layout is made beside the one that it replaces.
	if roomBytes == 0 || neededBytes <= roomBytes {
		return
	}
	r.listBytes = max(r.listBytes-(neededBytes-roomBytes), r.listBytes/leastListShare)
	r.store.logger.Warn("the schema leaves less memory for lists and the skeleton; make it smaller, or raise the process's memory limit",
		"schema_mib", neededBytes>>20, "lists_mib", r.listBytes>>20)
}

// IsLoaded reports whether the lists that the store was opened with are in memory, as far as they fit and are not spared.
// Reads do not wait for that.
func (r *residency) IsLoaded() bool {
	select {
	case <-r.loaded:
		return true
	default:
		return false
	}
}

// ListBytes returns Config.ListBytes, less what the schema has taken of that.
func (r *residency) ListBytes() int { return r.listBytes }

// ResidentBytes returns the part of Config.ListBytes that is reserved or that the lists use, or soon will, and the size of any indexes of names.
// It leaves out what the delta has lent.
func (r *residency) ResidentBytes() int {
	return int(r.residentBytes.Load()+r.reservedBytes.Load()+r.nameIndexBytes.Load()+r.ahead.sizeBytes.Load()) - r.borrowedDeltaBytes()
}

// Reserve sets aside so much of Config.ListBytes for the skeleton.
func (r *residency) Reserve(sizeBytes int) {
	if r.reservedBytes.follow(sizeBytes, r.listBytes) {
		pause.Wake(r.layersChanged)
	}
}

// Spared names the lists that checks do without, since the skeleton has all that they hold. They stay in memory while
// nothing else needs the room, since an import or a new schema makes every check need them again at once.
type Spared struct {
	// Tables is indexed by list.Ref.Table, under the plan of one schema. They are the last to be kept in memory.
	Tables         []bool
	SchemaRevision tuple.Revision
	// Plan is that schema's. With it, Tables also serves under a later schema, until the store is told again.
	Plan *plan.Plan
	// Solved names the types that the skeleton lacks. Every subproblem begins with one of their lists, so those are the first to be kept.
	Solved []string
	// Numbers are the skeleton's. They stand in for IDs in the lists that only start a check.
	Numbers segment.Numbers
}

func (s *Spared) equal(other *Spared) bool {
	return s.SchemaRevision == other.SchemaRevision && s.Numbers == other.Numbers && slices.Equal(s.Tables, other.Tables) && slices.Equal(s.Solved, other.Solved)
}

// under returns what is spared of some layers' tables. A new schema seldom changes that, and lists that left memory in the
// moment before the store is told so would take far longer to come back.
func (s *Spared) under(v *Layers) *Spared {
	if s != nil && s.Tables != nil && s.SchemaRevision == v.schemaRevision {
		return s
	}
	carried := &Spared{Tables: make([]bool, 2*len(v.plan.Types))}
	if s == nil || s.Plan == nil {
		return carried
	}
	carried.Solved = s.Solved
	for _, t := range v.plan.Types {
		if old := s.Plan.Type(t.Name); old != nil {
			copy(carried.Tables[2*t.Index:], s.Tables[2*old.Index:][:2])
		}
	}
	return carried
}

// balanced is the outcome of choosing the lists in memory.
type balanced struct {
	by list.Numbering
	// hasAll is set if only those that are spared have been left out.
	hasAll bool
}

// MayGainLists reports whether lists that checks need are on disk, and a numbering has yet to make what room it can for them.
func (r *residency) MayGainLists(by list.Numbering) bool {
	b := r.balanced.Load()
	if b == nil {
		return true
	}
	return !b.hasAll && b.by != by
}

// Spare replaces what is spared.
func (r *residency) Spare(next Spared) {
	old := r.spared.Swap(&next)
	if old == nil || !old.equal(&next) {
		pause.Wake(r.layersChanged)
	}
}

// errOutgrown ends a loading of lists. That may take minutes, in which a halo can take most of their room.
var errOutgrown = errors.New("the lists that were chosen no longer fit beside what is reserved")

// keepLoaded has the right lists in memory after each change of the layers.
func (r *residency) keepLoaded(ctx context.Context) error {
	for level := overdue; ; level = needed {
		err := errOutgrown
		for errors.Is(err, errOutgrown) {
			err = r.balance(ctx, level)
		}
		if err != nil {
			return err
		}
		if level == overdue {
			close(r.loaded)
			continue // The spared lists are still to come.
		}
		select {
		case <-r.layersChanged:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// preload reads into memory those lists of a new layer that belong there once it has replaced others.
func (r *residency) preload(ctx context.Context, l *layer, replaced func(*layer) bool, pace func()) error {
	pace()
	current := r.store.layers.Load()
	preview := &Layers{plan: current.plan, schemaRevision: current.schemaRevision, all: slices.Clone(current.all)}
	preview.replace(l, replaced)
	wanted, _ := preview.chooseResident(r.listRoom(), int(r.reservedBytes.Load()), r.spared.Load())
	for _, c := range wanted {
		if c.layer.File == l.File && !r.mayWait(c, needed) {
			if err := r.loadTable(ctx, c, pace); err != nil {
				return err
			}
		}
	}
	return nil
}

// balance loads and unloads tables until those in memory are the ones that should be. It numbers those that stay
// before it loads others, since checks read the former and may never need the latter.
func (r *residency) balance(ctx context.Context, level urgency) error {
	spared := cmp.Or(r.spared.Load(), new(Spared))
	wanted, unwanted := r.store.layers.Load().chooseResident(r.listRoom(), int(r.reservedBytes.Load()), spared)
	r.unload(unwanted)
	r.readsDirectly.Store(neededFileBytes(unwanted)/directShare > r.slackBytes)
	sizeBytes := residentBytesOf(wanted)
	r.residentBytes.Store(int64(sizeBytes))
	hasAll := !slices.ContainsFunc(unwanted, candidate.isNeeded)
	renumbered := r.number(ctx, wanted, spared.Numbers, hasAll)
	if level == overdue && len(unwanted) == 0 {
		wanted = unsparableFirst(wanted)
	}
	if err := r.loadAll(ctx, wanted, level); err != nil {
		return err
	}
	outcome := &balanced{by: spared.Numbers.Numbering, hasAll: hasAll}
	if renumbered || residentBytesOf(wanted) != sizeBytes {
		pause.Wake(r.layersChanged) // Their sizes have changed.
		if !outcome.hasAll {
			outcome = nil
		}
	}
	r.balanced.Store(outcome)
	return nil
}

// A read through the page cache costs twice what a direct one does if it misses, and a third if it hits. So lists are read
// directly once the memory that the process leaves to that cache could hold under a part in directShare of their files.
const directShare = 3

func neededFileBytes(tables []candidate) (sizeBytes int) {
	for _, c := range tables {
		if c.isNeeded() {
			sizeBytes += c.FileBytes()
		}
	}
	return sizeBytes
}

func residentBytesOf(tables []candidate) (sizeBytes int) {
	for _, c := range tables {
		sizeBytes += c.ResidentBytes()
	}
	return sizeBytes
}

// number gives numbers to the tables that should have them, takes them from others, and reports whether it changed any.
// Unless memory hasAll the lists that checks need, a table's first numbers make room for more.
func (r *residency) number(ctx context.Context, tables []candidate, numbers segment.Numbers, hasAll bool) (changed bool) {
	var numbering errgroup.Group
	numbering.SetLimit(r.loaders(needed))
	for _, c := range tables {
		var by segment.Numbers
		if c.class == startingLists {
			by = numbers
		}
		resident := c.Resident()
		if resident == nil || !c.NeedsNumbers(by) {
			continue
		}
		pacer := r.pacerBeforeLists
		// Another skeleton's numbers keep that in memory, though it has been given up.
		if old := resident.Numbering(); (old != nil && old != numbers.Numbering) || (old == nil && !hasAll) {
			pacer = r.store.Healer
		}
		numbering.Go(func() error { return r.numberTable(ctx, c, by, pacer()) })
		changed = true
		if ctx.Err() != nil || len(r.layersChanged) > 0 { // Some may have to leave memory first.
			break
		}
	}
	_ = numbering.Wait() // They fail only once the context has ended.
	return changed
}

func (r *residency) numberTable(ctx context.Context, c candidate, by segment.Numbers, pace func()) error {
	return r.rewriting.do(ctx, c.ListBytes, func() error { c.Number(by, pace); return nil })
}

func (r *residency) unload(tables []candidate) {
	changed := false
	for _, c := range tables {
		changed = changed || c.Resident() != nil
		c.Unload()
	}
	if changed {
		r.store.rebind()
	}
}

// loadAll loads those of the tables that are not in memory, in order.
func (r *residency) loadAll(ctx context.Context, wanted []candidate, level urgency) error {
	size := residentBytesOf(wanted)
	loading, ctx := errgroup.WithContext(ctx)
	loading.SetLimit(r.loaders(level))
	wanted = slices.DeleteFunc(slices.Clone(wanted), func(c candidate) bool { return c.Resident() != nil })
	var outgrown error
	reservedBytes, hasLoaded := int(r.reservedBytes.Load()), false
	for _, c := range wanted {
		if int(r.reservedBytes.Load()) > max(reservedBytes, r.listBytes-size) {
			outgrown = errOutgrown
			break
		}
		if r.mayWait(c, level) || (level < overdue && hasLoaded && !c.isNeeded() && len(r.layersChanged) > 0) {
			continue
		}
		hasLoaded = true
		pacer := r.pacerBeforeLists
		if level == overdue || c.isNeeded() {
			pacer = r.store.Healer
		}
		loading.Go(func() error { return r.loadNumbered(ctx, c, pacer()) })
	}
	if err := loading.Wait(); err != nil {
		return err
	}
	if hasLoaded { // That asks for another balance.
		r.store.rebind()
	}
	return outgrown
}

// unsparableFirst begins with the lists that only start a check. A saved skeleton is restored meanwhile, and a starting node
// then need not wait for the rest.
func unsparableFirst(tables []candidate) []candidate {
	var first, rest []candidate
	for _, c := range tables {
		if c.class == startingLists {
			first = append(first, c)
		} else {
			rest = append(rest, c)
		}
	}
	return append(first, rest...)
}

// mayWait reports whether a table is spared, and the node has a start or a copy of slots to finish first.
func (r *residency) mayWait(c candidate, level urgency) bool {
	return (level == overdue || !r.store.layers.Load().filling.Empty()) && r.isSpared(c)
}

// isSpared reports whether a table is so now, whatever it was when it was chosen.
func (r *residency) isSpared(c candidate) bool {
	spared := r.spared.Load()
	return spared != nil && spared.SchemaRevision == r.store.layers.Load().schemaRevision && c.table < len(spared.Tables) && spared.Tables[c.table]
}

// loaders returns how many tables are loaded at once.
func (r *residency) loaders(level urgency) int {
	switch {
	case level == overdue:
		return 2 * runtime.GOMAXPROCS(0)
	case r.store.governor.Busy():
		return max(runtime.GOMAXPROCS(0)/2, 1)
	default:
		return runtime.GOMAXPROCS(0)
	}
}

func (r *residency) loadTable(ctx context.Context, c candidate, pace func()) error {
	if !c.layer.segment.Acquire() {
		return nil // It has been merged since.
	}
	defer c.layer.segment.Release()
	err := c.Load(ctx, pace)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return r.store.failure.Check(err)
}

// loadNumbered numbers a table as soon as it is loaded. One that has been in memory before was chosen by its size with numbers.
func (r *residency) loadNumbered(ctx context.Context, c candidate, pace func()) error {
	load := func() error { return r.loadTable(ctx, c, pace) }
	var err error
	if c.LoadingBytes() > 0 {
		err = r.loadingLong.do(ctx, c.LoadingBytes(), load)
	} else {
		err = load()
	}
	if spared := r.spared.Load(); err == nil && spared != nil && c.class == startingLists && c.NeedsNumbers(spared.Numbers) {
		return r.numberTable(ctx, c, spared.Numbers, pace)
	}
	return err
}

type candidate struct {
	*segment.Table
	layer *layer
	class listClass
	// table is its lists' list.Ref.Table.
	table int
	// firstSlot is the layer's.
	firstSlot ident.Slot
}

// listClass orders lists by how much checks gain from having them in memory.
type listClass int

const (
	sharedLists listClass = iota
	subjectLists
	startingLists
	partlySparedLists
	sparedLists
	unusableLists
)

func (c candidate) isNeeded() bool { return c.class <= startingLists }

// Needed lists that are numbered may pass their budget, if they then nearly all fit. They first take a stretchShare more, which
// is most of what the node sets aside for copies: those are then of little use. They may take as much again from the delta,
// up to half of that, and merges then begin sooner.
const stretchShare = 8

// listRoom is what the skeleton and the lists have of their own, and what they may borrow.
// Imports that have yet to be committed take aheadBytes of that.
type listRoom struct{ ownBytes, copyBytes, deltaBytes, slackBytes, aheadBytes int }

func (r *residency) listRoom() listRoom {
	stretch := r.listBytes / stretchShare
	return listRoom{r.listBytes, stretch, min(stretch, r.store.deltaBytes/2), r.slackBytes, int(r.ahead.sizeBytes.Load())}
}

func (r listRoom) mostBytes() int { return r.ownBytes + r.copyBytes + r.deltaBytes }

// longestBytes is the size past which one list keeps its table on disk. To load it or keep it through a merge takes about five times its size.
func (r listRoom) longestBytes() int { return max((r.ownBytes+r.slackBytes)/5, 8<<20) }

// StretchedListBytes returns the most that the skeleton and numbered lists may take together.
func (r *residency) StretchedListBytes() int { return r.listRoom().mostBytes() }

// stretched returns the budget for tables that are to be numbered.
func (r listRoom) stretched(skeletonBytes int, all []candidate) int {
	neededBytes, hopedBytes := skeletonBytes, skeletonBytes
	for _, c := range all {
		if c.isNeeded() {
			neededBytes += c.ResidentBytes()
			hopedBytes += min(c.ResidentBytes(), c.ListBytes/2) // Only loading a table shows what its numbers save.
		}
	}
	if nearlyFit := hopedBytes <= r.mostBytes()+r.copyBytes; nearlyFit {
		return min(max(r.ownBytes, neededBytes), r.mostBytes())
	}
	return r.ownBytes
}

// borrowedDeltaBytes returns what the skeleton and the lists have taken of the delta's budget.
func (r *residency) borrowedDeltaBytes() int {
	room := r.listRoom()
	return min(max(int(r.residentBytes.Load()+r.reservedBytes.Load())-room.ownBytes-room.copyBytes, 0), room.deltaBytes)
}

// chooseResident divides the tables into those that fit in memory and the rest. First come the lists that checks
// reach from other lists, such as folders' and groups', then subjects', and then those that only start a check.
// A skeleton stands in for the first of those, which then come after those, and any that are spared come last.
// Within each of those, the types that take least come first.
func (v *Layers) chooseResident(room listRoom, skeletonBytes int, spared *Spared) (wanted, unwanted []candidate) {
	isNumbered := spared != nil && spared.Numbers.Numbering != nil
	spared = spared.under(v)
	var all []candidate
	sizes := make([]int, 2*len(v.plan.Types))
	for _, l := range v.all {
		firstSlot := nextSlot(&l.Slots, 0)
		for i, t := range l.tables {
			c := candidate{Table: t.Table, layer: l, table: i, firstSlot: firstSlot}
			switch {
			case spared.Tables[i]:
				c.class = sparedLists
			case (list.Ref{Table: uint32(i)}).Side() == list.Subject:
				c.class = subjectLists
			case v.plan.Types[i/2].Starts():
				c.class = startingLists
			case skeletonBytes > 0 && !slices.Contains(spared.Solved, v.plan.Types[i/2].Name):
				c.class = partlySparedLists
			}
			if t.Table != nil && (t.stale || t.ListBytes > segment.MaxResidentBytes || t.LongestListBytes() > room.longestBytes()) {
				c.class = unusableLists
				unwanted = append(unwanted, c)
			} else if t.Table != nil {
				all, sizes[i] = append(all, c), sizes[i]+t.ListBytes
			}
		}
	}
	// The order does not depend on when a shard was last merged, so merges do not move lists in and out.
	slices.SortStableFunc(all, func(a, b candidate) int {
		return cmp.Or(int(a.class-b.class), sizes[a.table]-sizes[b.table], a.table-b.table,
			cmp.Compare(b.layer.First, a.layer.First), cmp.Compare(a.firstSlot, b.firstSlot))
	})
	maxBytes := room.ownBytes
	skeletonBytes += room.aheadBytes
	if isNumbered {
		maxBytes = room.stretched(skeletonBytes, all)
	}
	for i, c := range all {
		if maxBytes -= c.ResidentBytes(); maxBytes < skeletonBytes {
			return all[:i], append(unwanted, all[i:]...)
		}
	}
	return all, unwanted
}
