package store

import (
	"encoding/binary"
	"fmt"

	"quillhouse.example/pemba/internal/change"
	"quillhouse.example/pemba/internal/ident"
	"quillhouse.example/pemba/internal/tuple"
)

// MissingShareError reports an Import whose rows for some slots were never staged on this node. Those
// slots are no longer whole from Revision on: they must be refilled from a node that has applied it.
type MissingShareError struct {
	Revision tuple.Revision
	Slots    ident.SlotSet
}

func (e *MissingShareError) Error() string {
	return fmt.Sprintf("this node lacks its share of the import at revision %d, for %d slots", e.Revision, e.Slots.Len())
}

func (s *Store) commitShare(record *change.Record, slots ident.SlotSet) error {
	if slots.Len() == 0 {
		return nil
	}
	return &MissingShareError{Revision: record.Revision, Slots: slots}
}

func (s *Store) loadImports() error {
	if err := s.fs.RemoveAll(s.scratchDir()); err != nil {
		return err
	}
	if err := s.fs.MkdirAll(s.scratchDir(), 0o700); err != nil {
		return err
	}
	c, err := s.read(0, importTags.key(0), importTags.end())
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
