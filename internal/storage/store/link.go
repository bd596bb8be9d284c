package store

import (
	"fmt"
	"slices"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

// MissingPartitionError reports an Import whose rows for some slots were never staged on this node. Those
// slots are no longer whole from Revision on: they must be mended (missed.go) or dropped.
type MissingPartitionError struct {
	Revision tuple.Revision
	Slots    ident.SlotSet
}

func (e *MissingPartitionError) Error() string {
	return fmt.Sprintf("this node lacks its share of the import at revision %d, for %d slots", e.Revision, e.Slots.Len())
}

// linked is what Advance found of an import, for Apply to make durable. A partition that arrives between the two is too late.
type linked struct {
	Load
	missing ident.SlotSet
	// unused holds the files of its partitions that no slot needs. The partitions in Pebble name them until the record is applied.
	unused []*layer
}

// link makes layers of an Import record's partitions. The caller holds headMu.
func (s *Store) link(record *change.Record) error {
	load, err := LoadOf(record)
	if err != nil {
		return err
	}
	order := make(map[ImportID]int, len(load.Parts))
	for i, id := range load.Parts {
		order[id] = i + 1
	}
	parts := s.partitions.take(func(partition *stagedPartition) bool {
		if p := s.partitions.spills[partition.Spill]; p != nil && order[partition.ID] != 0 {
			p.committed = true
		}
		return order[partition.ID] != 0
	})
	slices.SortFunc(parts, func(a, b *stagedPartition) int { return order[a.ID] - order[b.ID] })
	result := linked{Load: load}
	s.ahead.take(load.Parts) // They count as its layers' from now on.
	s.change(func(v *Layers) {
		var needing ident.SlotSet
		for slot := range v.held().All() {
			// A base that was copied from another node may have the import already.
			if v.stacks[slot].base < record.Revision {
				needing.Add(slot)
			}
		}
		if len(parts) < len(order) {
			result.missing = needing
		}
		for _, partition := range parts {
			result.missing = result.missing.Union(needing.Minus(partition.Slots))
		}
		v.missedImport = v.missedImport.Union(result.missing)
		for _, partition := range parts {
			for _, staged := range partition.layers() {
				l := *staged
				if l.Slots, l.First, l.Last, l.Part = needing.Intersect(l.Slots), record.Revision, record.Revision, order[partition.ID]; l.Slots.Empty() {
					result.unused = append(result.unused, &l)
				} else {
					v.all = append(v.all, l.boundTo(v.plan))
				}
			}
		}
	})
	s.linked[record.Revision] = result
	s.noteImport()
	return nil
}

// keepLinked takes over those of the spent layers whose import has yet to be applied, and returns the rest. A crash would
// make them part of a partition again. The caller holds applyMu and headMu.
func (s *Store) keepLinked(spent []*layer) []*layer {
	return slices.DeleteFunc(spent, func(l *layer) bool {
		result, unapplied := s.linked[l.First]
		if unapplied {
			result.unused = append(result.unused, l)
			s.linked[l.First] = result
		}
		return unapplied
	})
}

// takeLinked returns what link found, unless some of the slots lack their partition.
func (s *Store) takeLinked(revision tuple.Revision, slots ident.SlotSet) (linked, error) {
	s.headMu.Lock()
	defer s.headMu.Unlock()
	result := s.linked[revision]
	if missing := result.missing.Intersect(slots); !missing.Empty() {
		return linked{}, &MissingPartitionError{Revision: revision, Slots: missing}
	}
	delete(s.linked, revision)
	return result, nil
}

// commit notes that a load's partitions are now layers.
func (b *batch) commit(load Load, revision tuple.Revision) {
	if load.ID != (ImportID{}) {
		b.set(loads.key(uint64(revision)), load.ID[:])
	}
	for _, id := range load.Parts {
		b.delete(partitionKey(id))
	}
}
