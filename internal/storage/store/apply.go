package store

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/delta"
)

// Apply lets the records' rows be read, and advances the applied revision. The records must continue from it; any
// that it already covers are ignored. Nothing is durable until Sync, but a crash leaves whole records only.
// Apply never reads a row, so the slots need not be whole.
//
// If this node was not sent its partition of an Import, Apply stops before it with a *MissingPartitionError.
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
	if err := s.enter(); err != nil {
		return err
	}
	defer s.gate.leave()
	if hasLandmark(records) {
		unused, err := s.applyAndSave(records)
		return cmp.Or(err, s.retire(unused))
	}
	head := s.Checkpoint()
	if err := s.commit(pebble.NoSync, func(b *batch) { b.advance(&head, records) }); err != nil {
		return err
	}
	s.head.Store(&head)
	return s.spill()
}

// hasLandmark reports whether Pebble keeps more of some record than its time.
// That must be stored with the applied revision.
func hasLandmark(records []change.Record) bool {
	for i := range records {
		record := &records[i]
		isCommon := record.Kind == change.Write || record.Kind == change.Tick
		if _, isLoad := LoadIn(record.Metadata); isLoad || len(record.Terms) > 0 || !isCommon {
			return true
		}
	}
	return false
}

// applyAndSave returns the files of an import's partitions that no slot needs.
func (s *Store) applyAndSave(records []change.Record) (unused []*layer, _ error) {
	s.syncMu.Lock()
	defer s.syncMu.Unlock()
	s.applyMu.Lock()
	defer s.applyMu.Unlock()
	head, v := s.Checkpoint(), s.layers.Load()
	var imported linked
	if first := &records[0]; first.Kind == change.Import {
		var err error
		if imported, err = s.takeLinked(first.Revision, v.held()); err != nil {
			return nil, err
		}
	}
	last := &records[len(records)-1]
	head.Revision, head.Time = last.Revision, last.Time
	err := s.save(&head, 0, pebble.NoSync, func(b *batch) {
		if b.advance(&head, records); imported.Parts != nil {
			b.commit(imported.Load, records[0].Revision)
			b.setManifest(v, head.Revision)
		}
	})
	if err == nil {
		s.head.Store(&head)
	}
	if imported.Parts != nil {
		pause.Wake(s.merger.mergeWanted)
	}
	return imported.unused, err
}

// Reset durably removes every relationship, all history and the caller's state, and starts again from
// the checkpoint. No slot is then held.
func (s *Store) Reset(start change.Checkpoint) error {
	defer s.merger.interrupt()()
	s.oldestMu.Lock()
	defer s.oldestMu.Unlock()
	s.timelineIsWhole.Store(false)
	if err := s.empty(&start); err != nil {
		return err
	}
	_, err := s.Sync() // It removes the delta's files.
	return err
}

func (s *Store) empty(start *change.Checkpoint) error {
	s.syncMu.Lock()
	defer s.syncMu.Unlock()
	s.applyMu.Lock()
	defer s.applyMu.Unlock()
	p, err := s.compile(start.SchemaRevision, start.SchemaText)
	if err != nil {
		return err
	}
	err = s.write(pebble.Sync, func(b *batch) {
		b.deleteRange(timelineStart, times.end())
		b.delete(stateKey)
		b.delete(oldestKey)
		b.delete(manifestKey)
		b.delete(extentsKey)
		b.startAt(start)
	})
	if err != nil {
		return err
	}
	var spent []*layer
	s.headMu.Lock()
	s.change(func(v *Layers) {
		spent, *v = slices.Concat(v.all, v.history), Layers{rows: v.rows.Without(allSlots, delta.Everything), cluster: start.Cluster, limits: v.limits, maxListBytes: v.maxListBytes, plan: p, schemaRevision: start.SchemaRevision}
		v.resetDeltas()
	})
	s.advanced, s.written = start.Revision, nil
	s.headMu.Unlock()
	s.head.Store(start)
	s.durable.Store(uint64(start.Revision))
	s.oldest.Store(0)
	return s.discard(spent...)
}

// Drop durably removes slots that are not held, history included.
func (s *Store) Drop(slots ident.SlotSet) error {
	defer s.merger.interrupt()()
	err := s.installTrimmed(slots, delta.Everything, func() {}, func(v *Layers) []*layer {
		v.missedImport = v.missedImport.Minus(slots)
		return append(withdraw(&v.all, slots, anyLayer), withdraw(&v.history, slots, anyLayer)...)
	})
	if err == nil {
		_, err = s.Sync()
	}
	return err
}
