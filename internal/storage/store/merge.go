package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/segment"
)

// A merge of a base takes three steps, and a crash after any of them leaves a sound store:
//
//  1. It reads the slots' layers and delta at a durable revision, and writes a segment and a file of the history.
//  2. It loads the lists that should be in memory.
//  3. It puts both in the place of those layers, and of that part of the delta.
//
// The delta's files keep the rows for some time yet. A row that is not newer than its slot's base is never read.

// rowsPerPace is about 20 µs of merging.
const rowsPerPace = 64

// mergeBase gives whole slots a new base. No other merge of their shards may be in progress.
func (m *merger) mergeBase(ctx context.Context, slots ident.SlotSet, pace func()) error {
	at, err := m.mergeRevision(slots)
	if err != nil {
		return err
	}
	c, err := m.store.open(selection{at: at, slots: &slots, delta: true, layers: func(v *Layers) []*layer { return v.all }})
	if err != nil {
		return err
	}
	oldest := m.store.Oldest()
	oldestTime, err := m.store.oldestTime()
	if err != nil {
		return errors.Join(err, c.close())
	}
	merged, err := m.mergeRows(ctx, c, slots, archiver{oldestTime: oldestTime}, true, pace)
	if err != nil {
		return err
	}
	if merged.Last = at; oldestTime != 0 {
		merged.Swept = oldest
	}
	return m.store.installBase(ctx, merged, pace)
}

// mergeRevision returns a durable revision to merge the slots at. Each Sync cuts a piece for every slot, so it spares
// one if the last has all their layers, and nearly all their delta.
func (m *merger) mergeRevision(slots ident.SlotSet) (tuple.Revision, error) {
	durable, applied, v := m.store.Durable(), m.store.Applied(), m.store.layers.Load()
	newest := v.schemaRevision
	for slot := range slots.All() {
		newest = max(newest, v.deltas[shardOf(slot)].since)
		for _, l := range v.stacks[slot].layers {
			newest = max(newest, l.Last)
		}
	}
	if newest < durable && (durable-newest)/8 >= max(applied-durable, tuple.Revision(m.store.mergeRowsAtLeast)) {
		return durable, nil
	}
	return m.store.Sync()
}

// installBase replaces all that a new base makes needless. It takes over the files, even if it fails.
func (s *Store) installBase(ctx context.Context, base written, pace func()) error {
	replaced := func(l *layer) bool { return l.Last <= base.Last || l.isBase() }
	if err := s.preload(ctx, base.layer, replaced, pace); err != nil {
		return errors.Join(err, s.discard(base.files()...))
	}
	return s.installTrimmed(base.Slots, base.Last, pace, func(v *Layers) []*layer {
		return v.replace(base.layer, replaced, base.history...)
	})
}

// installTrimmed is install, for a change that makes the slots' delta needless up to a revision.
func (s *Store) installTrimmed(slots ident.SlotSet, through tuple.Revision, pace func(), edit func(*Layers) (spent []*layer)) error {
	trim := s.trimDeltas(slots, through, pace)
	pace()
	s.syncMu.Lock()
	defer s.syncMu.Unlock()
	return s.install(func(v *Layers) []*layer {
		trim(v)
		for slot := range slots.All() {
			s.merger.deadRead[shardOf(slot)].Store(0)
		}
		return edit(v)
	})
}

// mergeImports makes one layer of some that follow each other above the bases, and have been applied.
func (m *merger) mergeImports(ctx context.Context, layers []*layer, pace func()) error {
	var slots ident.SlotSet
	for _, l := range layers {
		slots = slots.Union(l.Slots)
	}
	c, err := m.store.open(selection{at: m.store.Applied(), slots: &slots, layers: func(*Layers) []*layer { return layers }})
	if err != nil {
		return err
	}
	merged, err := m.mergeRows(ctx, c, slots, archiver{}, false, pace)
	if err != nil {
		return err
	}
	merged.First = layers[0].First
	for _, l := range layers {
		merged.Last = max(merged.Last, l.Last)
	}
	replaced := func(l *layer) bool { return l.isAmong(layers) }
	if err := m.store.preload(ctx, merged.layer, replaced, pace); err != nil {
		return errors.Join(err, m.store.discard(merged.files()...))
	}
	return m.store.install(func(v *Layers) []*layer { return v.replace(merged.layer, replaced, merged.history...) })
}

// mergeRows writes all that a cursor reads to a segment and the history, and closes it.
func (m *merger) mergeRows(ctx context.Context, c *cursor, slots ident.SlotSet, a archiver, base bool, pace func()) (written, error) {
	merged, err := m.store.writeWithHistory(forUpkeep, func(history versionSink) (*layer, error) {
		a.history, a.oldest = history, m.store.Oldest()
		return m.store.writeSegment(slots, base, forUpkeep, func(w *segment.Writer) error { return c.divide(ctx, w, a, pace) })
	})
	if closeErr := c.close(); err == nil && closeErr != nil {
		return written{}, errors.Join(closeErr, m.store.discard(merged.files()...))
	}
	return merged, err
}

// divide gives all the cursor's rows to an archiver, which writes the present to w.
func (c *cursor) divide(ctx context.Context, w *segment.Writer, a archiver, pace func()) (err error) {
	a.out, w.Base = w, c.baseOf
	w.Like, w.LikeShare = c.markCopyable(a.oldestTime)
	c.pace, w.Pace = pace, pace
	c.preloadDelta(pace)
	c.seek(rowsStart)
	c.position = c.position[:0]
	// A copy counts as a few rows, since most are of a few.
	for steps, more := rowsPerPace, true; more && err == nil; steps++ {
		if steps >= rowsPerPace {
			pace()
			steps, err = 0, cmp.Or(ctx.Err(), w.Err())
		}
		switch {
		case err != nil:
		case c.copyRows(w):
			steps += rowsPerPace / 8
		default:
			more, err = c.archiveRow(&a)
		}
	}
	return cmp.Or(c.err, err)
}

// preloadDelta reads all the delta's rows that the cursor will need, unless they would take too much memory.
func (c *cursor) preloadDelta(pace func()) {
	for _, s := range c.all {
		if s.layer == nil && c.layers.rows.Size(s.slots).FileBytes <= c.store.DeltaBudget()/4 {
			c.stop(s.written.Preload(s.slots, pace))
		}
	}
}

// historyBatchBytes is how much of one row's history is held at once.
const historyBatchBytes = 32 << 10

// archiveRow gives the next row to an archiver. Its history may be of any length, so that is read a piece at a time.
func (c *cursor) archiveRow(a *archiver) (found bool, _ error) {
	found, completeTo := c.gatherSome(historyBatchBytes)
	if !found {
		return false, nil
	}
	add := a.add
	for completeTo != 0 && c.err == nil {
		last := slices.IndexFunc(c.versions, func(v rankedVersion) bool { return v.Revision == completeTo })
		if err := add(c.position, c.versions[:last+1]); err != nil {
			return true, err
		}
		// The versions that are left still refer to the old buffer.
		add, c.versions, c.value = a.addOlder, slices.Delete(c.versions, 0, last), nil
		given := completeTo
		completeTo = c.takeVersions(historyBatchBytes)
		c.versions = slices.DeleteFunc(c.versions, func(v rankedVersion) bool { return v.Revision > given })
	}
	return true, cmp.Or(c.err, add(c.position, c.versions))
}

// markCopyable marks the sources whose rows can be copied as they are, and returns the largest one's segment,
// with the share of that which the cursor reads.
func (c *cursor) markCopyable(oldestTime tuple.Time) (largest *segment.Segment, share float64) {
	most := 0
	for _, s := range c.all {
		l := s.layer
		s.copyable = l != nil && (l.Final || !l.Staged) && !l.History && l.Last <= c.at && !l.hasExpired(oldestTime)
		if s.copyable && l.rowsIn(s.slots) > most {
			largest, most = l.segment, l.rowsIn(s.slots)
			share = float64(most) / float64(l.segment.Rows())
		}
	}
	return largest, share
}

// baseOf returns the segment of a slot's base, if the cursor copies the slot's rows from that.
func (c *cursor) baseOf(slot ident.Slot) *segment.Segment {
	for _, s := range c.all {
		if s.copyable && s.layer.isBase() && s.slots.Has(slot) {
			return s.layer.segment
		}
	}
	return nil
}

// hasExpired reports whether the layer may have a row that has expired by the time, unless that is zero.
func (l *layer) hasExpired(by tuple.Time) bool {
	return by != 0 && slices.ContainsFunc(l.segment.Tables, func(t *segment.Table) bool {
		return tuple.Payload{Expires: t.EarliestExpiry}.ExpiredAt(by)
	})
}

// endOfFirst returns a key below which the first source, a layer, has all the rows that are left.
func (c *cursor) endOfFirst() []byte {
	s := c.heap[0]
	c.target = row.AppendSlotStart(c.target[:0], s.position, s.nextGap())
	below := c.target
	for _, other := range c.heap[1:min(3, len(c.heap))] {
		if bytes.Compare(other.position, below) < 0 {
			below = other.position
		}
	}
	return below
}

// copyRows copies some of the rows that come next, if only one layer has them, and reports whether it did.
func (c *cursor) copyRows(w *segment.Writer) bool {
	s := c.first(nil)
	if s == nil || !s.copyable {
		return false
	}
	below := c.endOfFirst()
	partway := bytes.HasPrefix(c.position, s.position[:row.AnchorLen(s.position)])
	w.Stamp = s.layer.Last
	if bytes.Equal(below, s.position) || !w.Copy(&s.rows, below, partway) {
		return false
	}
	s.settleLayer(s.rows.Valid())
	c.moved()
	return true
}
