package store

import (
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"quillhouse.example/pemba/internal/model/tuple"
)

// importTable says where each committed share stands in history, indexed by tag. It is immutable.
type importTable []committedTag

type committedTag struct {
	revision tuple.Revision
	// rank orders the parts of one import. Of the rows that repeat a relationship, the highest counts.
	rank uint64
}

// revision returns the revision of a row, or zero if it names no committed import.
func (t importTable) revision(v version) tuple.Revision {
	switch {
	case !v.isTag():
		return tuple.Revision(maxVersion - v)
	case v < version(len(t)):
		return t[v].revision
	default:
		return 0
	}
}

// rank orders rows of the same revision.
func (t importTable) rank(v version) uint64 {
	if v < version(len(t)) {
		return t[v].rank
	}
	return 0
}

// commitTags durably gives a revision to the rows of the parts, and notes the load as committed.
func (s *Store) commitTags(load ImportID, parts []*stagedShare, revision tuple.Revision) error {
	table := slices.Clone(*s.imports.Load())
	err := s.write(pebble.Sync, func(b *batch) {
		if load != (ImportID{}) {
			b.set(loads.key(uint64(revision)), load[:])
		}
		for rank, share := range parts {
			table = table.with(share.tag, committedTag{revision, uint64(rank)})
			b.set(importTags.key(uint64(share.tag)), binary.AppendUvarint(uvarint(uint64(revision)), uint64(rank)))
		}
	})
	if err == nil {
		s.imports.Store(&table)
	}
	return err
}

func (s *Store) loadImports() error {
	c, err := s.read(0, within(importTags.key(0), importTags.end()))
	if err != nil {
		return err
	}
	var table importTable
	for c.valid = c.it.First(); c.valid; c.valid = c.it.Next() {
		revision, n := binary.Uvarint(c.it.Value())
		rank, _ := binary.Uvarint(c.it.Value()[max(n, 0):]) // Zero if it is left out.
		table = table.with(version(numberOf(c.it.Key())), committedTag{tuple.Revision(revision), rank})
	}
	s.imports.Store(&table)
	return c.close()
}

// with sets one tag, in place.
func (t importTable) with(tag version, committed committedTag) importTable {
	for version(len(t)) <= tag {
		t = append(t, committedTag{})
	}
	t[tag] = committed
	return t
}
