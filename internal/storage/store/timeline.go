package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

// The timeline is what every node keeps, whatever its slots: the time, schema and placement of each
// revision. A revision is on the timeline if its time is. The records before a Reset are not, unless
// IngestTimeline has supplied them.

// encodeTimes writes the number of records, then each one's time as the step from the one before.
// If any is in doubt, each one's Latest follows.
func encodeTimes(records []change.Record) []byte {
	b, previous, doubted := uvarint(uint64(len(records))), tuple.Time(0), false
	for i := range records {
		b, previous = binary.AppendUvarint(b, uint64(records[i].Time-previous)), records[i].Time
		doubted = doubted || records[i].Latest != 0
	}
	for i := 0; doubted && i < len(records); i++ {
		b = binary.AppendUvarint(b, uint64(records[i].Latest))
	}
	return b
}

func batchLen(encodedTimes []byte) uint64 {
	n, _ := binary.Uvarint(encodedTimes)
	return n
}

// TimeAt returns the log's time at a revision.
func (s *Store) TimeAt(at tuple.Revision) (tuple.Time, error) {
	if applied := s.Applied(); at > applied {
		return 0, fmt.Errorf("%w: asked for %d, applied %d", ErrNotApplied, at, applied)
	}
	var time tuple.Time
	found, damage := false, error(nil)
	err := s.iterate(within(times.key(uint64(at)), times.end()), func(it *pebble.Iterator) {
		// An ingested batch may overlap ours, so the first that ends late enough may start too late.
		for valid := it.First(); valid && !found; valid = it.Next() {
			d := tuple.NewDecoder(string(it.Value()))
			revision := tuple.Revision(numberOf(it.Key()) - d.Uvarint())
			if revision >= at+maxOverlap {
				return
			}
			for found = revision < at; revision < at; revision++ {
				time += tuple.Time(d.Uvarint())
			}
			damage = d.Err()
		}
	})
	switch {
	case err != nil || damage != nil:
		return 0, cmp.Or(err, s.failure.Check(damage))
	case at < s.Oldest():
		return 0, fmt.Errorf("%w: asked for %d, oldest %d", ErrCompacted, at, s.Oldest())
	case !found:
		return 0, fmt.Errorf("%w: this node has no record of revision %d", ErrCompacted, at)
	}
	return time, nil
}

// LatestAt returns the change.Record.Latest of a revision on the timeline.
func (s *Store) LatestAt(at tuple.Revision) (latest tuple.Time, _ error) {
	err := s.iterate(within(times.key(uint64(at)), times.end()), func(it *pebble.Iterator) {
		// Of the batches that overlap, that of a checkpoint does not know.
		for valid := it.First(); valid && latest == 0; valid = it.Next() {
			d := tuple.NewDecoder(string(it.Value()))
			count := d.Uvarint()
			after := tuple.Revision(numberOf(it.Key()) - count)
			if after >= at+maxOverlap {
				return
			}
			if after < at {
				for range count + uint64(at-after) - 1 {
					d.Uvarint()
				}
				latest = tuple.Time(d.Uvarint()) // It is zero past the end.
			}
		}
	})
	return latest, err
}

// HasTimeline reports whether every revision that is kept is on the timeline, and every load. A copy that was cut short leaves a hole.
func (s *Store) HasTimeline() bool {
	if s.timelineIsWhole.Load() {
		return true
	}
	s.oldestMu.Lock()
	defer s.oldestMu.Unlock()
	first, unseen := uint64(max(1, s.Oldest())), uint64(s.Applied())
	if unseen < first || !s.KnowsLoads() {
		return false
	}
	err := s.iterate(within(times.key(first), times.end()), func(it *pebble.Iterator) {
		for valid := it.Last(); valid && numberOf(it.Key()) >= unseen; valid = it.Prev() {
			unseen = min(unseen, numberOf(it.Key())-batchLen(it.Value()))
		}
	})
	s.timelineIsWhole.Store(err == nil && unseen < first)
	return s.timelineIsWhole.Load()
}

// maxOverlap bounds how far TimeAt looks ahead, in revisions, for a batch that reaches back.
const maxOverlap = 1 << 16

// RevisionAt returns the last revision whose time is not after t, or Oldest if there is none.
func (s *Store) RevisionAt(t tuple.Time) (tuple.Revision, error) {
	low, high := s.Oldest(), s.Applied()
	found := low
	for low < high {
		middle := high - (high-low)/2
		time, err := s.TimeAt(middle)
		switch {
		case errors.Is(err, ErrCompacted):
			low = middle
		case err != nil:
			return 0, err
		case time <= t:
			low, found = middle, middle
		default:
			high = middle - 1
		}
	}
	return found, nil
}

// SchemaAt returns the schema in force at a revision, and the revision that set it: zero if none has.
func (s *Store) SchemaAt(at tuple.Revision) (tuple.Revision, string, error) {
	revision, text, err := s.inForce(schemas, at)
	return revision, string(text), err
}

// SchemaRevisionAt is SchemaAt without a copy of the text.
func (s *Store) SchemaRevisionAt(at tuple.Revision) (revision tuple.Revision, _ error) {
	err := s.iterate(within(schemas.key(0), schemas.key(uint64(at)+1)), func(it *pebble.Iterator) {
		if it.Last() {
			revision = tuple.Revision(numberOf(it.Key()))
		}
	})
	if err == nil {
		_, err = s.TimeAt(at)
	}
	return revision, err
}

// PlacementAt returns the placement in force at a revision, and the revision that set it: zero if none has.
func (s *Store) PlacementAt(at tuple.Revision) (tuple.Revision, []byte, error) {
	return s.inForce(placements, at)
}

func (s *Store) inForce(of series, at tuple.Revision) (tuple.Revision, []byte, error) {
	if _, err := s.TimeAt(at); err != nil {
		return 0, nil, err
	}
	revision, value, err := s.latest(of, at)
	if err == nil && at < s.Oldest() {
		return 0, nil, fmt.Errorf("%w: asked for %d", ErrCompacted, at)
	}
	return revision, value, err
}

// latest returns the last entry of a series at or before a revision.
func (s *Store) latest(of series, at tuple.Revision) (revision tuple.Revision, value []byte, _ error) {
	err := s.iterate(within(of.key(0), of.key(uint64(at)+1)), func(it *pebble.Iterator) {
		if it.Last() {
			revision, value = tuple.Revision(numberOf(it.Key())), bytes.Clone(it.Value())
		}
	})
	return revision, value, err
}
