package store

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/segment"
)

// IsLoaded reports whether the lists that the store was opened with are in memory, as far as they fit and are not spared.
// Reads do not wait for that.
func (s *Store) IsLoaded() bool {
	select {
	case <-s.loaded:
		return true
	default:
		return false
	}
}

// ListBytes returns Config.ListBytes.
func (s *Store) ListBytes() int { return s.listBytes }

// ResidentBytes returns the part of Config.ListBytes that is reserved or that the lists use, or soon will, and the size of any indexes of names.
// It leaves out what the delta has lent.
func (s *Store) ResidentBytes() int {
	return int(s.residentBytes.Load()+s.reservedBytes.Load()+s.nameIndexBytes.Load()) - s.borrowedDeltaBytes()
}

// Reserve sets aside so much of Config.ListBytes for the skeleton. It goes in steps, so that lists seldom move.
func (s *Store) Reserve(sizeBytes int) {
	step := s.listBytes/128 + 1
	if reserved := int64((sizeBytes + step/2) / step * step); s.reservedBytes.Swap(reserved) != reserved {
		pause.Wake(s.layersChanged)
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
func (s *Store) MayGainLists(by list.Numbering) bool {
	b := s.balanced.Load()
	if b == nil {
		return true
	}
	return !b.hasAll && b.by != by
}

// Spare replaces what is spared.
func (s *Store) Spare(next Spared) {
	old := s.spared.Swap(&next)
	if old == nil || !old.equal(&next) {
		pause.Wake(s.layersChanged)
	}
}

// Pacer returns what a piece of background work calls between its steps, to give way to checks.
func (s *Store) Pacer() func() { return s.pacer(needed) }

// errOutgrown ends a loading of lists. That may take minutes, in which a halo can take most of their room.
var errOutgrown = errors.New("the lists that were chosen no longer fit beside what is reserved")

// keepLoaded has the right lists in memory after each change of the layers.
func (s *Store) keepLoaded(ctx context.Context) error {
	for level := overdue; ; level = needed {
		err := errOutgrown
		for errors.Is(err, errOutgrown) {
			err = s.balance(ctx, level)
		}
		if err != nil {
			return err
		}
		if level == overdue {
			close(s.loaded)
			continue // The spared lists are still to come.
		}
		select {
		case <-s.layersChanged:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// preload reads into memory those lists of a new layer that belong there once it has replaced others.
func (s *Store) preload(ctx context.Context, l *layer, replaced func(*layer) bool, pace func()) error {
	current := s.layers.Load()
	preview := &Layers{plan: current.plan, schemaRevision: current.schemaRevision, all: slices.Clone(current.all)}
	preview.replace(l, replaced)
	wanted, _ := preview.chooseResident(s.listRoom(), int(s.reservedBytes.Load()), s.spared.Load())
	for _, c := range wanted {
		if c.layer.File == l.File {
			if err := s.loadTable(ctx, c, pace); err != nil {
				return err
			}
		}
	}
	return nil
}

// balance loads and unloads tables until those in memory are the ones that should be.
func (s *Store) balance(ctx context.Context, level urgency) error {
	spared := cmp.Or(s.spared.Load(), new(Spared))
	wanted, unwanted := s.layers.Load().chooseResident(s.listRoom(), int(s.reservedBytes.Load()), spared)
	if err := s.exchange(ctx, wanted, unwanted, level); err != nil {
		return err
	}
	outcome := &balanced{by: spared.Numbers.Numbering, hasAll: !slices.ContainsFunc(unwanted, candidate.isNeeded)}
	if s.number(ctx, wanted, spared.Numbers) || residentBytesOf(wanted) != int(s.residentBytes.Load()) {
		pause.Wake(s.layersChanged) // Their sizes have changed.
		if !outcome.hasAll {
			outcome = nil
		}
	}
	s.balanced.Store(outcome)
	return nil
}

func residentBytesOf(tables []candidate) (sizeBytes int) {
	for _, c := range tables {
		sizeBytes += c.ResidentBytes()
	}
	return sizeBytes
}

// number gives numbers to the tables that should have them, takes them from others, and reports whether it changed any.
func (s *Store) number(ctx context.Context, tables []candidate, numbers segment.Numbers) (changed bool) {
	for _, c := range tables {
		var by segment.Numbers
		if c.class == startingLists {
			by = numbers
		}
		resident := c.Resident()
		if resident == nil || !c.NeedsNumbers(by) {
			continue
		}
		level := needed
		if old := resident.Numbering(); old != nil && old != numbers.Numbering {
			level = overdue // It keeps a skeleton in memory that has been given up.
		}
		c.Number(by, s.pacer(level))
		changed = true
		if ctx.Err() != nil || len(s.layersChanged) > 0 { // Some may have to leave memory first.
			break
		}
	}
	return changed
}

// exchange unloads some tables, and then loads others.
func (s *Store) exchange(ctx context.Context, wanted, unwanted []candidate, level urgency) error {
	changed := false
	for _, c := range unwanted {
		changed = changed || c.Resident() != nil
		c.Unload()
	}
	if changed {
		s.rebind()
	}
	size := residentBytesOf(wanted)
	s.residentBytes.Store(int64(size))
	loading, ctx := errgroup.WithContext(ctx)
	loading.SetLimit(s.loaders(level))
	wanted = slices.DeleteFunc(slices.Clone(wanted), func(c candidate) bool { return c.Resident() != nil })
	if level == overdue && len(unwanted) == 0 {
		wanted = unsparableFirst(wanted)
	}
	hurrying := semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/hurryingShare, 1)))
	var outgrown error
	reservedBytes := int(s.reservedBytes.Load())
	for _, c := range wanted {
		if int(s.reservedBytes.Load()) > max(reservedBytes, s.listBytes-size) {
			outgrown = errOutgrown
			break
		}
		if mayWait := level == overdue && s.isSpared(c); mayWait {
			continue
		}
		loading.Go(func() error {
			if !hurrying.TryAcquire(1) {
				return s.loadNumbered(ctx, c, s.pacerUntilRead(level))
			}
			defer hurrying.Release(1)
			return s.loadNumbered(ctx, c, s.pacer(level))
		})
	}
	if err := loading.Wait(); err != nil || len(wanted) == 0 {
		return err
	}
	s.rebind()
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

// isSpared reports whether a table is so now, whatever it was when it was chosen.
func (s *Store) isSpared(c candidate) bool {
	spared := s.spared.Load()
	return spared != nil && spared.SchemaRevision == s.layers.Load().schemaRevision && c.table < len(spared.Tables) && spared.Tables[c.table]
}

// Once checks read lists from the disk, as they must if no other node has those, only a part in hurryingShare of the cores
// load without giving way. Each such read would otherwise wait for several of the scheduler's turns.
const hurryingShare = 4

// pacerUntilRead is pacer, but gives way at any level once a list has been read from the disk.
func (s *Store) pacerUntilRead(level urgency) func() {
	hurry, giveWay := s.pacer(level), s.pacer(needed)
	return func() {
		if s.hasBeenRead.Load() {
			giveWay()
		} else {
			hurry()
		}
	}
}

// loaders returns how many tables are loaded at once.
func (s *Store) loaders(level urgency) int {
	switch {
	case level == overdue:
		return 2 * runtime.GOMAXPROCS(0)
	case s.governor.Busy():
		return 1
	default:
		return runtime.GOMAXPROCS(0)
	}
}

func (s *Store) rebind() {
	s.headMu.Lock()
	defer s.headMu.Unlock()
	s.change((*Layers).rebind)
}

func (s *Store) loadTable(ctx context.Context, c candidate, pace func()) error {
	if !c.layer.segment.Acquire() {
		return nil // It has been merged since.
	}
	defer c.layer.segment.Release()
	err := c.Load(ctx, pace)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return s.failure.Check(err)
}

// loadNumbered numbers a table as soon as it is loaded. One that has been in memory before was chosen by its size with numbers.
func (s *Store) loadNumbered(ctx context.Context, c candidate, pace func()) error {
	err := s.loadTable(ctx, c, pace)
	if spared := s.spared.Load(); spared != nil && c.class == startingLists && c.NeedsNumbers(spared.Numbers) {
		c.Number(spared.Numbers, pace)
	}
	return err
}

type candidate struct {
	*segment.Table
	layer *layer
	class listClass
	// table is its lists' list.Ref.Table.
	table int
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
type listRoom struct{ ownBytes, copyBytes, deltaBytes, slackBytes int }

func (s *Store) listRoom() listRoom {
	stretch := s.listBytes / stretchShare
	return listRoom{s.listBytes, stretch, min(stretch, s.deltaBytes/2), s.slackBytes}
}

func (r listRoom) mostBytes() int { return r.ownBytes + r.copyBytes + r.deltaBytes }

// longestBytes is the size past which one list keeps its table on disk. To load it or keep it through a merge takes about five times its size.
func (r listRoom) longestBytes() int { return max((r.ownBytes+r.slackBytes)/5, 8<<20) }

// StretchedListBytes returns the most that the skeleton and numbered lists may take together.
func (s *Store) StretchedListBytes() int { return s.listRoom().mostBytes() }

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
func (s *Store) borrowedDeltaBytes() int {
	r := s.listRoom()
	return min(max(int(s.residentBytes.Load()+s.reservedBytes.Load())-r.ownBytes-r.copyBytes, 0), r.deltaBytes)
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
		for i, t := range l.tables {
			c := candidate{Table: t.Table, layer: l, table: i}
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
			cmp.Compare(b.layer.First, a.layer.First), cmp.Compare(nextSlot(&a.layer.Slots, 0), nextSlot(&b.layer.Slots, 0)))
	})
	maxBytes := room.ownBytes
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

// Memory is what the layers take.
type Memory struct {
	// ListBytes is the size of all that checks read, and ResidentBytes that of the part in memory.
	ListBytes, ResidentBytes int
	// ResidentEntries counts the relationships in that part.
	ResidentEntries int
	// IndexBytes find blocks in files, and DeltaBytes hold the edits.
	IndexBytes, DeltaBytes int
	// Depth is the most layers that a slot has.
	Depth int
}

// Memory measures the layers.
func (v *Layers) Memory() Memory {
	m := Memory{DeltaBytes: v.DeltaBytes()}
	for _, l := range v.all {
		for _, t := range l.segment.Tables {
			if m.ListBytes, m.IndexBytes = m.ListBytes+t.ResidentBytes(), m.IndexBytes+t.IndexBytes(); t.Resident() != nil {
				m.ResidentBytes, m.ResidentEntries = m.ResidentBytes+t.ResidentBytes(), m.ResidentEntries+t.Entries
			}
		}
	}
	for _, st := range v.stacks {
		m.Depth = max(m.Depth, len(st.layers))
	}
	return m
}

// Census is what the layers' lists hold. It counts twice what an import has overwritten.
type Census struct {
	// ResourceBytes is the memory that the lists of resources need with IDs, but for those of inner objects.
	ResourceBytes                       int
	SubjectBytes, Subjects, Memberships int
}

// TypeCensus is what the layers hold of one type of resource. It counts twice what an import has overwritten.
type TypeCensus struct {
	// Objects is about how many have any relationship. Of those, Lists have a list, with so many Entries in all.
	Objects, Lists, Entries int
}

// CensusOf counts the objects of a type, by its name.
func (v *Layers) CensusOf(typeName string) (c TypeCensus) {
	of := v.plan.Type(typeName)
	for i := 0; of != nil && i < len(v.all); i++ {
		if t := v.all[i].tables[list.RefOf(list.Resource, of, ident.ID{}).Table]; t.Table != nil {
			c = TypeCensus{c.Objects + t.Anchors(), c.Lists + t.Lists, c.Entries + t.Entries}
		}
	}
	return c
}

// largeMerges times the rows that are worth a merge take some tens of milliseconds to lay out afresh.
const largeMerges = 4

// IsLarge reports whether checks would suffer while the lists of a type of resource were laid out afresh.
func (s *Store) IsLarge(typeName string) bool {
	return s.Layers().CensusOf(typeName).Entries/largeMerges >= s.mergeRowsAtLeast
}

// Census counts the lists.
func (v *Layers) Census() (c Census) {
	for _, l := range v.all {
		for i, t := range l.tables {
			switch {
			case t.Table == nil:
			case (list.Ref{Table: uint32(i)}).Side() == list.Subject:
				c.SubjectBytes, c.Subjects, c.Memberships = c.SubjectBytes+t.ResidentBytes(), c.Subjects+t.Lists, c.Memberships+t.Entries
			case v.plan.Types[i/2].Starts():
				c.ResourceBytes += t.ListBytes
			}
		}
	}
	return c
}
