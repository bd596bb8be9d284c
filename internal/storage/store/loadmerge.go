package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"quillhouse.example/pemba/internal/model/tuple"
)

// Before version 6, a node that was refilled could be left without the names of earlier loads, and with nothing to
// show that. It then passed its timeline to others as whole. So in a cluster of that age, a store's names are complete
// only once it has merged those of the other nodes.

// NamedLoad is a load, and the revision that committed it.
type NamedLoad struct {
	_        struct{} `cbor:",toarray"`
	Revision tuple.Revision
	ID       ImportID
}

var errSchemaChanged = errors.New("the schema changed while the names of imports were merged")

// HasMergedLoads reports whether the store lacks no name that another node has, unless it says so by ErrLoadsUnknown.
func (t *timeline) HasMergedLoads() bool {
	if t.head.Load().Cluster.HasSlotKey() { // Version 6 or a later one founded it.
		return true
	}
	merged, err := t.get(mergedLoadsKey)
	return err == nil && merged != nil
}

// NamedLoads returns the first loads that the store knows of above one revision and up to another.
func (t *timeline) NamedLoads(after, through tuple.Revision, limit int) (found []NamedLoad, _ error) {
	err := t.iterate(within(loads.key(uint64(after)+1), loads.key(uint64(max(after, through))+1)), func(it *pebble.Iterator) {
		for valid := it.First(); valid && len(found) < limit; valid = it.Next() {
			load := NamedLoad{Revision: tuple.Revision(numberOf(it.Key()))}
			copy(load.ID[:], it.Value())
			found = append(found, load)
		}
	})
	return found, err
}

// MergeLoads durably adds loads that other nodes know of up to an applied revision. If those are all, it sets HasMergedLoads.
func (s *Store) MergeLoads(known map[tuple.Revision]ImportID, through tuple.Revision, areAll bool) error {
	s.applyMu.Lock()
	defer s.applyMu.Unlock()
	if s.head.Load().SchemaRevision > through { // That may have begun a restore, which forgets the earlier names.
		return errSchemaChanged
	}
	return s.write(pebble.Sync, func(b *batch) {
		for revision, id := range known {
			b.set(loads.key(uint64(revision)), id[:])
		}
		if areAll {
			b.set(mergedLoadsKey, uvarint(uint64(through)))
		}
	})
}
