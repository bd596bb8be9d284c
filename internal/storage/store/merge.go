package store

import (
	"bytes"
	"cmp"
	"container/heap"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

// EachStaged visits the relationships of staged shares whose resources are in the slots, in the order of
// ScanPosition for an empty filter. So repeats come side by side. The arguments are valid only during a visit.
func (s *Store) EachStaged(ctx context.Context, ids []ImportID, slots ident.SlotSet, visit func(Position, *tuple.Tuple) error) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.gate.leave()
	var e Edge
	var t tuple.Tuple
	return s.mergeShares(ids, slots, func(position Position, value []byte) error {
		if err := cmp.Or(e.decode(position, value), ctx.Err()); err != nil {
			return err
		}
		e.overwrite(&t, position)
		return visit(position, &t)
	})
}

// CreateScratch returns an empty file for reading and writing, and the function that closes and removes it.
func (s *Store) CreateScratch() (_ vfs.File, remove func() error, _ error) {
	path := s.scratchPath()
	file, err := s.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	return file, func() error { return errors.Join(file.Close(), s.fs.Remove(path)) }, err
}

// mergeShares visits, in order, the shares' rows that are stored by resource in the slots.
func (s *Store) mergeShares(ids []ImportID, slots ident.SlotSet, visit func(Position, []byte) error) (err error) {
	var open shareReaders
	defer func() {
		for _, r := range open {
			err = cmp.Or(err, r.closeTable())
		}
	}()
	for _, id := range ids {
		share := s.shares.get(id)
		if share == nil || !slots.Minus(share.Slots).Empty() {
			return errNotStaged
		}
		r := &shareReader{store: s, slots: &slots, paths: s.shareTables(share)}
		if err := r.next(); err != nil {
			return err
		}
		if r.table != nil {
			heap.Push(&open, r)
		}
	}
	for len(open) > 0 {
		r := open[0]
		position, _ := splitVersion(r.key)
		if err := visit(position, r.table.Value()); err != nil {
			return err
		}
		if err := r.next(); err != nil {
			return err
		}
		if r.table == nil {
			heap.Pop(&open)
		} else {
			heap.Fix(&open, 0)
		}
	}
	return nil
}

// shareReader reads the rows that a share stores by resource in some slots, with one table open at a time.
type shareReader struct {
	store *Store
	slots *ident.SlotSet
	paths []string
	// table is at the row with the key, or nil if there is none.
	table *pebble.Iterator
	key   []byte
}

func (r *shareReader) next() error {
	for found := r.table != nil && r.settle(r.table.Next()); !found; found = r.settle(r.table.First()) {
		if err := r.closeTable(); err != nil || len(r.paths) == 0 {
			return err
		}
		file, err := r.store.fs.Open(r.paths[0])
		if err != nil {
			return err
		}
		r.paths = r.paths[1:]
		r.table, err = pebble.NewExternalIter(r.store.options, within(nil, []byte{byte(BySubject)}), [][]sstable.ReadableFile{{file}})
		if err != nil {
			return r.store.failure.Check(err)
		}
	}
	return nil
}

// settle moves on to a row of one of the slots, and reports whether the table has one.
func (r *shareReader) settle(valid bool) bool {
	for valid {
		r.key = r.table.Key()
		slot := anchorOf(r.key).Slot()
		if r.slots.Has(slot) {
			break
		}
		valid = r.table.SeekGE(nextSlotStart(r.key, slot, r.slots))
	}
	return valid
}

func (r *shareReader) closeTable() error {
	table := r.table
	if r.table = nil; table == nil {
		return nil
	}
	return r.store.failure.Check(table.Close())
}

// shareReaders is a heap, by key.
type shareReaders []*shareReader

func (h shareReaders) Len() int           { return len(h) }
func (h shareReaders) Less(i, j int) bool { return bytes.Compare(h[i].key, h[j].key) < 0 }
func (h shareReaders) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *shareReaders) Push(r any)        { *h = append(*h, r.(*shareReader)) }

func (h *shareReaders) Pop() (r any) {
	*h, r = (*h)[:len(*h)-1], (*h)[len(*h)-1]
	return r
}
