package store

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Apply stores the copies that the records make in the slots, and advances the applied revision. The
// records must continue from it; any that it already covers are ignored. Nothing is durable until Sync,
// but a crash leaves whole records only. Apply never reads a row, so the slots need not be whole.
//
// If this node was not sent its share of an Import, Apply stops before it with a *MissingShareError.
func (s *Store) Apply(records []change.Record, slots ident.SlotSet) error {
	applied := s.Applied()
	for len(records) > 0 && records[0].Revision <= applied {
		records = records[1:]
	}
	for i := range records {
		if applied++; records[i].Revision != applied {
			return fmt.Errorf("the store needs revision %d next, and was given %d", applied, records[i].Revision)
		}
	}
	for len(records) > 0 {
		if records[0].Kind == change.Import {
			if err := s.commitShares(&records[0], slots); err != nil {
				return err
			}
		}
		n := 1
		for n < len(records) && records[n].Kind != change.Import {
			n++
		}
		head := s.Checkpoint()
		err := s.write(pebble.NoSync, func(b *batch) {
			b.advance(&head, records[:n])
			b.setRows(&head.Cluster, records[:n], &slots)
		})
		if err != nil {
			return err
		}
		s.head.Store(&head)
		records = records[n:]
	}
	return nil
}

func (b *batch) setRows(cluster *ident.Cluster, records []change.Record, slots *ident.SlotSet) {
	var key, value []byte
	for i := range records {
		for j := range records[i].Updates {
			update := &records[i].Updates[j]
			for _, side := range sides {
				anchor, _ := side.ends(&update.Key)
				id := cluster.Of(*anchor)
				if !slots.Has(id.Slot()) {
					continue
				}
				key = appendVersion(appendPosition(key[:0], side, id, &update.Key), writtenAt(records[i].Revision))
				if value = value[:0]; !update.Delete {
					value = appendValue(value, side, &update.Tuple)
				}
				b.set(key, value)
			}
		}
	}
}

// Sync makes everything written so far durable, and returns the applied revision that this covers.
func (s *Store) Sync() (tuple.Revision, error) {
	s.syncMu.Lock()
	defer s.syncMu.Unlock()
	head := s.head.Load()
	applied := head.Revision
	if err := s.write(pebble.Sync, func(b *batch) { b.err = b.pebble.LogData(nil, nil) }); err != nil {
		return 0, err
	}
	s.durable.Store(uint64(applied))
	return applied, s.removeShares(func(share *stagedShare) bool { return share.isSpent(applied, head.Time) })
}

// Reset durably removes every relationship, all history and the caller's state, and starts again from
// the checkpoint.
func (s *Store) Reset(start change.Checkpoint) error {
	s.syncMu.Lock()
	defer s.syncMu.Unlock()
	s.removeMu.Lock()
	defer s.removeMu.Unlock()
	err := s.write(pebble.Sync, func(b *batch) {
		b.deleteRange(timelineStart, rowsEnd)
		b.delete(stateKey)
		b.delete(oldestKey)
		b.startAt(&start)
	})
	if err != nil {
		return err
	}
	s.head.Store(&start)
	s.durable.Store(uint64(start.Revision))
	s.oldest.Store(0)
	return s.flush()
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
