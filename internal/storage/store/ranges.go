package store

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/storage/row"
)

// Migrations take the rows of earlier formats out of Pebble, some slots at a time.

// keyRange is the keys from the first to before the second.
type keyRange [2][]byte

// rangesOf returns ranges that cover the keys of some slots, between two bounds, and no other slot's.
func (d *database) rangesOf(slots ident.SlotSet, lower, upper []byte) (ranges []keyRange, _ error) {
	err := d.iterate(within(lower, upper), func(it *pebble.Iterator) {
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

// eachIn visits the keys in the ranges, until visit returns an error.
func (d *database) eachIn(ranges []keyRange, visit func(key, value []byte) error) (visitErr error) {
	for _, r := range ranges {
		err := d.iterate(within(r[0], r[1]), func(it *pebble.Iterator) {
			for valid := it.First(); valid && visitErr == nil; valid = it.Next() {
				visitErr = visit(it.Key(), it.Value())
			}
		})
		if err := cmp.Or(err, visitErr); err != nil {
			return err
		}
	}
	return nil
}

func (d *database) deleteRanges(ranges []keyRange) error {
	err := d.write(pebble.NoSync, func(b *batch) {
		for _, r := range ranges {
			b.deleteRange(r[0], r[1])
		}
	})
	return cmp.Or(err, d.flush())
}

// flush moves range deletions out of the write buffer, so that Pebble drops the tables that they cover.
func (d *database) flush() error {
	if err := d.enter(); err != nil {
		return err
	}
	defer d.gate.leave()
	_, err := d.db.AsyncFlush()
	return d.failure.Check(err)
}
