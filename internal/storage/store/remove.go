package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

// sweepBatch is how many relationships garbage collection examines between pauses for other removals.
const sweepBatch = 16384

// Drop durably removes the slots, history included.
func (s *Store) Drop(slots ident.SlotSet) error {
	s.removeMu.Lock()
	defer s.removeMu.Unlock()
	c, err := s.read(0, within(rowsStart, rowsEnd))
	if err != nil {
		return err
	}
	var ranges [][2][]byte
	c.slots = &slots
	for c.seek(rowsStart); c.settle(); {
		key := c.it.Key()
		end := anchorOf(key).Slot()
		for end < ident.Slots && slots.Has(end) {
			end++
		}
		ranges = append(ranges, [2][]byte{bytes.Clone(key[:prefixLen(key)]), slotStart(key, end)})
		c.seek(ranges[len(ranges)-1][1])
	}
	if err := c.close(); err != nil {
		return err
	}
	err = s.write(pebble.Sync, func(b *batch) {
		for _, r := range ranges {
			b.deleteRange(r[0], r[1])
		}
	})
	if err != nil || len(ranges) == 0 {
		return err
	}
	return s.flush()
}

// CollectGarbage gives up the snapshots below a revision, and removes from the slots what only those
// could see: replaced versions, deletions and expired relationships. The slots must be whole, and stay
// so until it returns. It reads them through, so call it when a fair part of the store is garbage.
func (s *Store) CollectGarbage(ctx context.Context, below tuple.Revision, slots ident.SlotSet) error {
	now, err := s.TimeAt(below)
	if errors.Is(err, ErrCompacted) {
		// Without the time nothing counts as expired, which only keeps more.
		now, err = 0, nil
	}
	if err != nil {
		return err
	}
	if err := s.cutTimeline(below); err != nil {
		return err
	}
	for from := rowsStart; from != nil && err == nil; err = cmp.Or(err, ctx.Err()) {
		from, err = s.sweep(from, below, now, &slots)
	}
	return err
}

func (s *Store) cutTimeline(below tuple.Revision) error {
	s.removeMu.Lock()
	defer s.removeMu.Unlock()
	if err := s.raiseOldest(below); err != nil {
		return err
	}
	schema, _, schemaErr := s.latest(schemas, below)
	placement, _, placementErr := s.latest(placements, below)
	if err := cmp.Or(schemaErr, placementErr); err != nil {
		return err
	}
	return s.write(pebble.NoSync, func(b *batch) {
		for of, first := range map[series]tuple.Revision{times: below, schemas: schema, placements: placement} {
			if first != 0 {
				b.deleteRange(of.key(0), of.key(uint64(first)))
			}
		}
	})
}

// sweep collects one batch of relationships, and returns where the next starts: nil at the end.
func (s *Store) sweep(from []byte, below tuple.Revision, now tuple.Time, slots *ident.SlotSet) (next []byte, _ error) {
	s.removeMu.Lock()
	defer s.removeMu.Unlock()
	// A Reset since the last batch has lowered Oldest.
	c, err := s.read(min(below, s.Oldest()), within(from, rowsEnd))
	if err != nil {
		return nil, err
	}
	c.slots = slots
	c.seek(from)
	var garbage [][]byte
	var versions []storedVersion
	for examined, more := 0, true; more && next == nil; examined++ {
		if versions, more = c.history(versions); len(versions) == 0 {
			continue
		}
		for i, v := range versions {
			if i > 0 || isDead(v.value, now) {
				garbage = append(garbage, appendVersion(bytes.Clone(c.position), v.version))
			}
		}
		if examined >= sweepBatch {
			next = past(bytes.Clone(c.position))
		}
	}
	if err := c.close(); err != nil || len(garbage) == 0 {
		return next, err
	}
	// One batch, so that no crash can remove a deletion and leave the version that it hid.
	return next, s.write(pebble.NoSync, func(b *batch) {
		for _, key := range garbage {
			b.delete(key)
		}
	})
}

func isDead(value []byte, now tuple.Time) bool {
	if len(value) == 0 {
		return true
	}
	_, payload, err := decodeValue(value)
	return err == nil && payload.ExpiredAt(now)
}
