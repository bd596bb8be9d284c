package store

import (
	"bytes"
	"cmp"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
)

// Apply stores the rows that the records make in the slots that are held, and advances the applied revision. The
// records must continue from it; any that it already covers are ignored. Nothing is durable until Sync,
// but a crash leaves whole records only. Apply never reads a row, so the slots need not be whole.
//
// If this node was not sent its share of an Import, Apply stops before it with a *MissingShareError.
func (s *Store) Apply(records []change.Record) error {
	records, err := following(s.Applied(), records)
	if err == nil {
		err = s.Advance(records)
	}
	for len(records) > 0 && err == nil {
		n := 1
		for n < len(records) && records[n].Kind != change.Import {
			n++
		}
		err, records = s.applyBatch(records[:n]), records[n:]
	}
	return err
}

// applyBatch applies records of which only the first may be an Import.
func (s *Store) applyBatch(records []change.Record) error {
	s.applyMu.Lock()
	defer s.applyMu.Unlock()
	head, v := s.Checkpoint(), s.layers.Load()
	held := v.held()
	var imported linked
	if first := &records[0]; first.Kind == change.Import {
		var err error
		if imported, err = s.takeLinked(first.Revision, held); err != nil {
			return err
		}
	}
	err := s.write(pebble.NoSync, func(b *batch) {
		if b.advance(&head, records); imported.Parts != nil {
			b.commit(imported.Load, records[0].Revision)
			b.setManifest(v, head.Revision)
		}
		s.setRows(b, &head.Cluster, records, &held)
	})
	if err == nil {
		s.head.Store(&head)
	}
	return cmp.Or(err, s.discard(imported.unused...))
}

func (s *Store) setRows(b *batch, cluster *ident.Cluster, records []change.Record, slots *ident.SlotSet) {
	var key, value []byte
	for i := range records {
		for j := range records[i].Updates {
			update := &records[i].Updates[j]
			for _, side := range row.Sides {
				anchor, _ := side.Ends(&update.Key)
				id := cluster.Of(*anchor)
				if !slots.Has(id.Slot()) {
					continue
				}
				key = appendVersion(row.AppendPosition(key[:0], side, id, &update.Key), records[i].Revision)
				if value = value[:0]; !update.Delete {
					value = row.AppendValue(value, side, &update.Tuple)
				}
				b.set(key, value)
				s.deltaRows[shardOf(id.Slot())].Add(1)
				if t := s.tails[shardOf(id.Slot())]; t != nil && t.slots.Has(id.Slot()) {
					t.rows = appendRow(t.rows, key, value)
				}
			}
		}
	}
}

// Sync makes everything written so far durable, and returns the applied revision that this covers.
func (s *Store) Sync() (tuple.Revision, error) {
	s.syncMu.Lock()
	defer s.syncMu.Unlock()
	head := s.head.Load()
	if err := s.syncLog(); err != nil {
		return 0, err
	}
	s.durable.Store(uint64(head.Revision))
	return head.Revision, s.removeShares(func(share *stagedShare) bool { return head.Time > share.Expires })
}

func (s *Store) syncLog() error {
	return s.write(pebble.Sync, func(b *batch) { b.err = b.pebble.LogData(nil, nil) })
}

// Reset durably removes every relationship, all history and the caller's state, and starts again from
// the checkpoint. No slot is then held.
func (s *Store) Reset(start change.Checkpoint) error {
	defer s.interruptMerges()()
	s.syncMu.Lock()
	defer s.syncMu.Unlock()
	s.removeMu.Lock()
	defer s.removeMu.Unlock()
	s.applyMu.Lock()
	defer s.applyMu.Unlock()
	p, err := s.compile(start.SchemaRevision, start.SchemaText)
	if err != nil {
		return err
	}
	err = s.write(pebble.Sync, func(b *batch) {
		b.deleteRange(timelineStart, historyEnd)
		b.delete(stateKey)
		b.delete(oldestKey)
		b.delete(manifestKey)
		b.startAt(&start)
	})
	if err != nil {
		return err
	}
	var spent []*layer
	s.headMu.Lock()
	s.change(func(v *Layers) {
		spent, *v = v.all, Layers{cluster: start.Cluster, limits: v.limits, plan: p, schemaRevision: start.SchemaRevision}
		v.resetDeltas(0)
	})
	s.advanced = start.Revision
	s.headMu.Unlock()
	for shard := range s.deltaRows {
		s.deltaRows[shard].Store(0)
	}
	s.head.Store(&start)
	s.durable.Store(uint64(start.Revision))
	s.oldest.Store(0)
	return cmp.Or(s.discard(spent...), s.flush())
}

// Drop durably removes slots that are not held, history included.
func (s *Store) Drop(slots ident.SlotSet) error {
	defer s.interruptMerges()()
	s.removeMu.Lock()
	defer s.removeMu.Unlock()
	deltas, err := s.rangesOf(slots, deltaStart, deltaEnd)
	if err != nil {
		return err
	}
	histories, err := s.rangesOf(slots, historyStart, historyEnd)
	if err != nil {
		return err
	}
	if err := s.write(pebble.NoSync, func(b *batch) { b.deleteRanges(append(deltas, histories...)) }); err != nil {
		return err
	}
	trim := s.trimDeltas(slots, math.MaxUint64)
	err = s.install(func(v *Layers) []*layer {
		trim(v)
		v.blind = v.blind.Minus(slots)
		return v.withdraw(slots, func(*layer) bool { return true })
	})
	if err != nil || len(deltas)+len(histories) == 0 {
		return err
	}
	return s.flush()
}

// keyRange is the keys from the first to before the second.
type keyRange [2][]byte

// rangesOf returns ranges that cover the keys of some slots, in the delta or in the history, and no other slot's.
func (s *Store) rangesOf(slots ident.SlotSet, lower, upper []byte) (ranges []keyRange, _ error) {
	err := s.iterate(within(lower, upper), func(it *pebble.Iterator) {
		for valid := it.First(); valid; {
			key := it.Key()
			end := row.AnchorOf(key).Slot()
			if !slots.Has(end) {
				valid = it.SeekGE(row.AppendSlotStart(nil, key, nextSlot(&slots, end)))
				continue
			}
			for end < ident.Slots && slots.Has(end) {
				end++
			}
			ranges = append(ranges, keyRange{bytes.Clone(key[:prefixLen(key)]), row.AppendSlotStart(nil, key, end)})
			valid = it.SeekGE(ranges[len(ranges)-1][1])
		}
	})
	return ranges, err
}

func (b *batch) deleteRanges(ranges []keyRange) {
	for _, r := range ranges {
		b.deleteRange(r[0], r[1])
	}
}

// flush moves range deletions out of the write buffer, where every read would pay for them.
func (s *Store) flush() error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.gate.leave()
	_, err := s.db.AsyncFlush()
	return s.failure.Check(err)
}
