package store

import (
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"quillhouse.example/pemba/internal/model/tuple"
)

// importTable holds the revision of each committed import, indexed by tag. It is immutable.
type importTable []tuple.Revision

// revision returns the revision of a row, or zero if it names no committed import.
func (t importTable) revision(v version) tuple.Revision {
	switch {
	case !v.isTag():
		return tuple.Revision(maxVersion - v)
	case v < version(len(t)):
		return t[v]
	default:
		return 0
	}
}

// commitTag durably gives a revision to the rows that carry the tag.
func (s *Store) commitTag(tag version, revision tuple.Revision) error {
	err := s.write(pebble.Sync, func(b *batch) { b.set(importTags.key(uint64(tag)), uvarint(uint64(revision))) })
	if err == nil {
		table := slices.Clone(*s.imports.Load()).with(tag, revision)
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
		revision, _ := binary.Uvarint(c.it.Value())
		table = table.with(version(numberOf(c.it.Key())), tuple.Revision(revision))
	}
	s.imports.Store(&table)
	return c.close()
}

// with sets one tag, in place.
func (t importTable) with(tag version, revision tuple.Revision) importTable {
	for version(len(t)) <= tag {
		t = append(t, 0)
	}
	t[tag] = revision
	return t
}
