package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/segment"
)

// A merge of a base takes three steps, and a crash after any of them leaves a sound store:
//
//  1. It reads the slots' layers and delta at a durable revision, and writes a segment and the history.
//  2. It loads the lists that should be in memory.
//  3. It puts the segment in the place of those layers, and of that part of the delta.
//
// The delta's files keep the rows for some time yet. A row that is not newer than its slot's base is never read.

// rowsPerPace is about 20 µs of merging.
const rowsPerPace = 64

// mergeBase gives whole slots a new base. No other merge of their shards may be in progress.
func (s *Store) mergeBase(ctx context.Context, slots ident.SlotSet, pace func()) error {
	at, err := s.Sync()
	if err != nil {
		return err
	}
	c, err := s.open(selection{at: at, slots: &slots, delta: true, layers: func(v *Layers) []*layer { return v.all }})
	if err != nil {
		return err
	}
	oldestTime, err := s.oldestTime()
	if err != nil {
		return errors.Join(err, c.close())
	}
	merged, err := s.mergeRows(ctx, c, slots, archiver{oldestTime: oldestTime}, true, pace)
	if err != nil {
		return err
	}
	merged.Last = at
	return s.installBase(ctx, merged, pace)
}

// installBase replaces all that a new base makes needless. It takes over the layer, even if it fails.
func (s *Store) installBase(ctx context.Context, base *layer, pace func()) error {
	replaced := func(l *layer) bool { return l.Last <= base.Last || l.isBase() }
	if err := s.preload(ctx, base, replaced, pace); err != nil {
		return errors.Join(err, s.discard(base))
	}
	return s.installTrimmed(base.Slots, base.Last, func(v *Layers) []*layer { return v.replace(base, replaced) })
}

// installTrimmed is install, for a change that makes the slots' delta needless up to a revision.
func (s *Store) installTrimmed(slots ident.SlotSet, through tuple.Revision, edit func(*Layers) (spent []*layer)) error {
	trim := s.trimDeltas(slots, through)
	s.syncMu.Lock()
	defer s.syncMu.Unlock()
	return s.install(func(v *Layers) []*layer {
		trim(v)
		return edit(v)
	})
}

// mergeImports makes one layer of some that follow each other above the bases, and have been applied.
func (s *Store) mergeImports(ctx context.Context, layers []*layer, pace func()) error {
	var slots ident.SlotSet
	for _, l := range layers {
		slots = slots.Union(l.Slots)
	}
	c, err := s.open(selection{at: s.Applied(), slots: &slots, layers: func(*Layers) []*layer { return layers }})
	if err != nil {
		return err
	}
	merged, err := s.mergeRows(ctx, c, slots, archiver{}, false, pace)
	if err != nil {
		return err
	}
	merged.First = layers[0].First
	for _, l := range layers {
		merged.Last = max(merged.Last, l.Last)
	}
	replaced := func(l *layer) bool {
		return slices.ContainsFunc(layers, func(input *layer) bool { return input.File == l.File })
	}
	if err := s.preload(ctx, merged, replaced, pace); err != nil {
		return errors.Join(err, s.discard(merged))
	}
	return s.install(func(v *Layers) []*layer { return v.replace(merged, replaced) })
}

// mergeRows writes all that a cursor reads to a segment and the history, and closes it.
func (s *Store) mergeRows(ctx context.Context, c *cursor, slots ident.SlotSet, a archiver, base bool, pace func()) (*layer, error) {
	a.history, a.oldest = s.historyWriter(forUpkeep), s.Oldest()
	merged, err := s.writeSegment(slots, base, forUpkeep, func(w *segment.Writer) error { return c.divide(ctx, w, a, pace) })
	if closeErr := c.close(); err == nil && closeErr != nil {
		return nil, errors.Join(closeErr, s.discard(merged))
	}
	return merged, err
}

// divide gives all the cursor's rows to an archiver, which writes the present to w.
func (c *cursor) divide(ctx context.Context, w *segment.Writer, a archiver, pace func()) (err error) {
	a.out, w.Like = w, c.largestSegment(a.oldestTime)
	c.seek(deltaStart)
	c.position = c.position[:0]
	for n, more := 0, true; more && err == nil; n++ {
		if n%rowsPerPace == 0 {
			pace()
			err = cmp.Or(ctx.Err(), w.Err())
		}
		if err == nil && !c.copyAnchor(w) {
			more, err = c.archiveRow(&a)
		}
	}
	if err = cmp.Or(c.err, err); err != nil {
		return err
	}
	return a.flush()
}

// archiveRow gives the next row to an archiver. Its history may be of any length, so that is read a piece at a time.
func (c *cursor) archiveRow(a *archiver) (found bool, _ error) {
	found, completeTo := c.gatherSome(historyBatchBytes)
	if !found {
		return false, nil
	}
	add := a.add
	for completeTo != 0 && c.err == nil {
		last := slices.IndexFunc(c.versions, func(v rankedVersion) bool { return v.revision == completeTo })
		if err := add(c.position, c.versions[:last+1]); err != nil {
			return true, err
		}
		// The versions that are left still refer to the old buffer.
		add, c.versions, c.value = a.addOlder, slices.Delete(c.versions, 0, last), nil
		given := completeTo
		completeTo = c.takeVersions(historyBatchBytes)
		c.versions = slices.DeleteFunc(c.versions, func(v rankedVersion) bool { return v.revision > given })
	}
	return true, cmp.Or(c.err, add(c.position, c.versions))
}

// largestSegment returns the one that most of the cursor's rows are in, among those whose rows can be copied as they are.
func (c *cursor) largestSegment(oldestTime tuple.Time) (largest *segment.Segment) {
	most := 0
	for _, s := range c.all {
		if l := s.layer; l != nil && !l.Staged && l.Last <= c.at && !l.hasExpired(oldestTime) && l.rowsIn(s.slots) > most {
			largest, most = l.segment, l.rowsIn(s.slots)
		}
	}
	return largest
}

// hasExpired reports whether the layer may have a row that has expired by the time, unless that is zero.
func (l *layer) hasExpired(by tuple.Time) bool {
	return by != 0 && slices.ContainsFunc(l.segment.Tables, func(t *segment.Table) bool {
		return tuple.Payload{Expires: t.EarliestExpiry}.ExpiredAt(by)
	})
}

// copyAnchor copies the next anchor whole, if only the writer's model has rows of it, and reports whether it did.
func (c *cursor) copyAnchor(w *segment.Writer) bool {
	s := c.first(nil)
	if s == nil || s.layer == nil || s.layer.segment != w.Like {
		return false
	}
	anchor := s.position[:row.AnchorLen(s.position)]
	if bytes.HasPrefix(c.position, anchor) {
		return false // Some of its rows have been taken.
	}
	for _, other := range c.heap[1:min(3, len(c.heap))] {
		if bytes.HasPrefix(other.position, anchor) {
			return false
		}
	}
	if !w.Copy(&s.rows) {
		return false
	}
	if err := w.Err(); disk.IsCorrupt(err) {
		c.stop(err) // The writer has read the lists.
		return true
	}
	s.settleLayer(s.rows.Valid())
	c.moved()
	return true
}
