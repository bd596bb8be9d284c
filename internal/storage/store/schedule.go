package store

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/delta"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/segment"
)

const (
	// DefaultMergeRows is the fewest rows above a shard's bases that are worth a merge.
	DefaultMergeRows = 4096
	// A shard is worth merging once the rows above its bases are a part of them, and must be once they are as many.
	worthwhileShare = 128
	// Shards are merged into one file until it has smallFileRows, unless the store is cramped. One of over largeFileRows,
	// or of over largeListBytes of lists, is merged in parts, so that no table's lists come near segment.MaxResidentBytes.
	// The room for rewriting bounds both.
	smallFileRows  = 1 << 18
	largeFileRows  = 1 << 25
	largeListBytes = segment.MaxResidentBytes / 2
	// Imports are merged with each other into layers of up to maxLayerRows, and a slot should have at most maxDepth.
	maxLayerRows = 1 << 24
	maxDepth     = 48
	// While the node is not busy, imports are merged with each other only idleFanIn at a time.
	idleFanIn = 6
	// manyDead is how many deleted or replaced versions one read may pass over before their shard is worth merging.
	manyDead = 1024
	// Merging a row costs about as much as passing over mergeCostFactor of the delta's.
	mergeCostFactor = 8
	// crampedDeltaBytes is the size past which the delta's files are worth merging away, on a disk that is short of space.
	crampedDeltaBytes = 4 << 20
	// scheduleEvery is how often the growth of the delta is looked at.
	scheduleEvery = time.Second
)

// merger decides which layers to merge and which files of the history to join, and does that.
type merger struct {
	store *Store
	// largeListBytes is the constant, unless a test has lowered it.
	largeListBytes int
	// turn is held by the merges in progress, or by whoever adds or removes slots.
	turn         *semaphore.Weighted
	cancel       atomic.Pointer[context.CancelFunc]
	interrupters atomic.Int32
	// stopwatch times the merges in progress.
	stopwatch atomic.Pointer[pace.Stopwatch]
	// deadShards has a bit for each shard in which a read met many deletions, or many rows of the delta.
	deadShards atomic.Uint64
	// deadRead counts the deletions and replaced versions that reads have met in each shard, since it was merged.
	deadRead                [shards]atomic.Int64
	mergeWanted, joinWanted chan struct{}
}

func newMerger(s *Store) *merger {
	m := &merger{
		store: s, largeListBytes: largeListBytes, turn: semaphore.NewWeighted(1),
		mergeWanted: make(chan struct{}, 1), joinWanted: make(chan struct{}, 1),
	}
	m.stopwatch.Store(pace.StartStopwatch())
	return m
}

// urgency says why a shard should be merged.
type urgency int

const (
	unneeded urgency = iota
	// worthwhile merges wait until merging has taken no more than a twenty-fifth of the time.
	worthwhile
	// needed merges give way to checks, and do not rest otherwise.
	needed
	// outdated merges lay out subjects' lists for a new schema. Most checks do without those, so they heal only on a saturated node.
	outdated
	// overdue merges heal: checks are slow until they end, or memory is running out.
	overdue
)

// backlog is what a merge of one shard would do.
type backlog struct {
	slots   ident.SlotSet
	urgency urgency
	// crowded is set if the delta is over its budget, and this shard has its part of that.
	crowded bool
	// The rows in its bases, in the layers above them, and in its delta.
	base, imported, written int
	// listBytes is about the most that the lists of all those take.
	listBytes int
}

// isPaidFor reports whether reads that have met so many dead versions have lost as much time as the merge would take.
// Merging then costs no more than was lost already, and keeps reads from growing dearer as rows are rewritten.
// Its files and syncs count as DefaultMergeRows.
func (b *backlog) isPaidFor(deadRead int64) bool {
	return b.written > 0 && deadRead >= mergeCostFactor*int64(DefaultMergeRows+b.base+b.imported+b.written)
}

func (m *merger) keepMerging(ctx context.Context) error {
	var rested time.Time
	for {
		if err := m.store.removeSpills(func(p *spill) bool { return p.committed }); err != nil {
			return err
		}
		m.stopwatch.Store(pace.StartStopwatch())
		merged, err := m.mergeOnce(ctx, !time.Now().Before(rested))
		if errors.Is(err, disk.ErrNoRoom) {
			m.store.logger.Warn("merges have stopped; free some of the disk, or give the node a larger one", "cause", err)
			pause.For(ctx, disk.NoRoomPause)
			err = ctx.Err()
		}
		if err != nil {
			return err
		}
		if merged != unneeded {
			rested = time.Now().Add(24 * m.stopwatch.Load().Worked())
		} else {
			select {
			case <-m.mergeWanted:
			case <-time.After(scheduleEvery):
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
}

// mergeOnce does the most urgent merges, and returns how urgent they were.
func (m *merger) mergeOnce(ctx context.Context, rested bool) (urgency, error) {
	merging, end, err := m.takeTurn(ctx)
	if err != nil {
		return unneeded, err
	}
	defer end()
	oldestTime, err := m.store.oldestTime()
	if err != nil {
		return unneeded, err
	}
	v, applied := m.store.layers.Load(), m.store.Applied()
	if v.promotable(applied) != nil {
		return needed, m.promote()
	}
	backlogs := m.backlogs(v, applied, oldestTime)
	most, imports := backlogs[0].urgency, v.importsToMerge(applied, m.store.governor.Busy(), m.store.rewriting.mostBytes)
	switch {
	case imports != nil && (most < needed || (most == needed && (!backlogs[0].crowded || v.mergeableDepth() > importDepth/2))):
		most, err = needed, m.store.rewriting.do(merging, heldListBytes(imports, allSlots, 0), func() error {
			return m.mergeImports(merging, imports, m.pacer(needed, false))
		})
	case most == unneeded || (most == worthwhile && !rested):
		return unneeded, nil
	default:
		err = m.mergeBases(merging, backlogs, most)
	}
	if err != nil && merging.Err() != nil && m.store.Err() == nil {
		return unneeded, ctx.Err() // It gave up its turn.
	}
	return most, err
}

// mergeBases merges the first few of the shards that are so urgent.
func (m *merger) mergeBases(ctx context.Context, backlogs []backlog, level urgency) error {
	workers := 1
	if level > worthwhile {
		workers = max(1, runtime.GOMAXPROCS(0)/2)
	}
	fileRows := smallFileRows
	if m.store.Cramped() {
		fileRows = 1
	}
	v, mostBytes := m.store.layers.Load(), m.store.rewriting.mostBytes
	var merges errgroup.Group
	for ; workers > 0 && len(backlogs) > 0 && backlogs[0].urgency == level; workers-- {
		var slots ident.SlotSet
		rows, listBytes, heldBytes, isRoutine := 0, 0, 0, level < outdated
		for ; rows < fileRows && len(backlogs) > 0 && backlogs[0].urgency == level; backlogs = backlogs[1:] {
			b := &backlogs[0]
			moreBytes := v.rewrittenBytes(b.slots)
			if !slots.Empty() && heldBytes+moreBytes > mostBytes {
				break
			}
			heldBytes += moreBytes
			slots, rows, listBytes = slots.Union(b.slots), rows+b.base+b.imported+b.written, listBytes+b.listBytes
			shard := shardOf(nextSlot(&b.slots, 0))
			slowsReads := m.deadShards.And(^(uint64(1)<<shard))>>shard&1 != 0 || b.isPaidFor(m.deadRead[shard].Load())
			isRoutine = isRoutine && !slowsReads && (b.crowded || level == worthwhile)
		}
		parts := max(rows/largeFileRows, listBytes/m.largeListBytes, heldBytes/mostBytes) + 1
		merges.Go(func() error { return m.mergeInParts(ctx, slots, parts, m.pacer(level, isRoutine)) })
	}
	return merges.Wait()
}

// mergeInParts gives each of about so many parts of the slots a base of its own.
func (m *merger) mergeInParts(ctx context.Context, slots ident.SlotSet, parts int, pace func()) error {
	for some := range slices.Chunk(slices.Collect(slots.All()), max(slots.Len()/parts, 1)) {
		var part ident.SlotSet
		for _, slot := range some {
			part.Add(slot)
		}
		v := m.store.layers.Load()
		heldBytes := max(v.rewrittenBytes(part), longestHeldListBytes(v.all, part))
		if err := m.store.rewriting.do(ctx, heldBytes, func() error { return m.mergeBase(ctx, part, pace) }); err != nil {
			return err
		}
	}
	return nil
}

// backlogs returns one for each shard, the most urgent first.
func (m *merger) backlogs(v *Layers, applied tuple.Revision, oldestTime tuple.Time) []backlog {
	debt, mergeable, busy := m.store.debt(v), v.mergeable(), m.store.governor.Busy()
	step := m.store.Healer() // All this takes about a millisecond, and each batch of a refill waits for it.
	var deltaBytes [shards]int
	var written [shards]delta.Size
	for shard := range written {
		step()
		if written[shard] = v.rows.Size(mergeable.Intersect(slotsOfShard(shard))); written[shard].Rows > 0 {
			deltaBytes[shard] = written[shard].MemoryBytes + v.deltas[shard].SizeBytes()
		}
	}
	largest := slices.Max(deltaBytes[:])
	afterLoad := !busy && !m.store.Loading()
	start, firstEnd, end := m.store.files.Span()
	mostlyMerged := end-start > int64(2*m.store.deltaFileBytes()+3*v.rows.FileBytes())
	sprawling := mostlyMerged || m.store.deltaHasOldRows() || (end-start > crampedDeltaBytes && m.store.Cramped())
	backlogs := make([]backlog, shards)
	for shard := range backlogs {
		step()
		b := &backlogs[shard]
		var behind, stale, staleResources, deep, hindering, expired, wasteful bool
		for slot := range mergeable.Intersect(slotsOfShard(shard)).All() {
			// A base that was copied from another node may be ahead of this disk.
			if st := v.stacks[slot]; st.base <= applied && v.deltas[shard].since <= applied {
				b.slots.Add(slot)
				behind = behind || st.base < applied
				stale, staleResources = stale || !st.readable, staleResources || !st.resourcesReadable
				deeperThan := func(depth int) bool { return len(st.layers) > depth && st.layers[depth].Last <= applied }
				deep = deep || deeperThan(maxDepth)
				hindering = hindering || (busy && deeperThan(importDepth))
			}
		}
		for _, l := range v.all {
			if l.Last > applied || l.Slots[shard]&b.slots[shard] == 0 {
				continue
			}
			b.listBytes += l.listBytesIn(b.slots)
			if l.isBase() {
				b.base += l.rowsIn(b.slots)
			} else {
				b.imported += l.rowsIn(b.slots)
			}
			for i, t := range l.tables {
				isResources := list.Ref{Table: uint32(i)}.Side() == list.Resource
				stale, staleResources = stale || t.stale, staleResources || (t.stale && isResources)
			}
			expired = expired || (l.aliveAt() <= m.store.Oldest() && l.hasExpired(oldestTime))
			wasteful = wasteful || 2*l.Slots.Len() < l.SlotCount || (l.hasLostSlots() && l.aliveAt() < m.store.Oldest()) || !l.segment.IsCurrent()
		}
		if behind { // Otherwise all the delta's rows are ahead of the disk, and no merge could take them.
			b.written = written[shard].Rows
			pinsFirstFile := written[shard].Offset < firstEnd
			wasteful = wasteful || (pinsFirstFile && sprawling)
			b.listBytes += written[shard].FileBytes
			b.crowded = debt > m.store.crowdingDebt() && 2*deltaBytes[shard] > largest
		}
		switch worth := max(m.store.mergeRowsAtLeast, b.base/worthwhileShare); {
		case b.slots.Empty():
		case staleResources || deep || (b.crowded && debt > overdueDebt):
			b.urgency = overdue
		case stale:
			b.urgency = outdated
		case b.crowded, hindering, b.isPaidFor(m.deadRead[shard].Load()),
			b.imported+b.written >= max(b.base, worth, maxLayerRows/shards), afterLoad && b.imported >= worth:
			b.urgency = needed
		case b.imported+b.written >= worth && (busy || afterLoad), expired, wasteful, m.deadShards.Load()>>shard&1 != 0:
			b.urgency = worthwhile
		}
	}
	slices.SortStableFunc(backlogs, func(a, b backlog) int {
		return cmp.Or(cmp.Compare(b.urgency, a.urgency), cmp.Compare(b.imported+b.written, a.imported+a.written))
	})
	return backlogs
}

// importsToMerge returns the newest layers, for as far back as each is not much larger than those after it
// together. So sizes at least double from layer to layer, and a row is rewritten a few times at most.
// Those of their lists that are in memory take at most mostHeldBytes.
func (v *Layers) importsToMerge(applied tuple.Revision, busy bool, mostHeldBytes int) []*layer {
	end := len(v.all)
	for end > 0 && v.all[end-1].First > applied {
		end--
	}
	mergeable := v.mergeable()
	start, rows, heldBytes := end, 0, 0
	for ; start > 0; start-- {
		l := v.all[start-1]
		size := l.rowsIn(l.Slots)
		if l.isBase() || !l.Slots.Minus(mergeable).Empty() || rows+size > maxLayerRows || (start < end && size > 2*rows) {
			break
		}
		if heldBytes += heldListBytes(v.all[start-1:start], l.Slots, 0); heldBytes > mostHeldBytes {
			break
		}
		rows += size
	}
	// The history has one version for each revision. If only a load's later parts were merged with another import,
	// the row of an earlier part would afterwards take the place of theirs.
	for start > 0 && start < end && v.all[start-1].First == v.all[start].First && v.all[start].First != v.all[end-1].Last {
		start++
	}
	if n := depthOf(v.all[start:end]); n < 2 || (n < idleFanIn && !busy) {
		return nil
	}
	return v.all[start:end]
}

// depthOf returns the most of the layers that one slot has.
func depthOf(layers []*layer) int {
	var depths [ident.Slots]int
	for _, l := range layers {
		for slot := range l.Slots.All() {
			depths[slot]++
		}
	}
	return slices.Max(depths[:])
}

func (v *Layers) mergeable() ident.SlotSet { return v.whole.Minus(v.missedImport) }

// DeltaBytes returns the memory that the delta takes.
func (v *Layers) DeltaBytes() int { return v.editBytes() + v.rows.Size(allSlots).MemoryBytes }

func (v *Layers) editBytes() (size int) {
	for _, d := range v.deltas {
		size += d.SizeBytes()
	}
	return size
}

// reportDead notes that a read of the slot has had to pass over many deletions.
func (m *merger) reportDead(slot ident.Slot) {
	m.deadShards.Or(1 << shardOf(slot))
	pause.Wake(m.mergeWanted)
}

// takeTurn returns a context that ends when somebody else wants the turn.
func (m *merger) takeTurn(ctx context.Context) (_ context.Context, end func(), _ error) {
	if err := m.turn.Acquire(ctx, 1); err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	if m.cancel.Store(&cancel); m.interrupters.Load() > 0 {
		cancel()
	}
	return ctx, func() {
		cancel()
		m.turn.Release(1)
	}, nil
}

// interrupt ends the merges in progress, and starts no other until resume is called.
func (m *merger) interrupt() (resume func()) {
	m.interrupters.Add(1)
	defer m.interrupters.Add(-1)
	if cancel := m.cancel.Load(); cancel != nil {
		(*cancel)()
	}
	_ = m.turn.Acquire(context.Background(), 1) // It fails only if the context ends.
	return func() { m.turn.Release(1) }
}
