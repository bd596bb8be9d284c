package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

// The timeline is what every node keeps, whatever its slots: the time, schema and placement of each
// revision. A revision is on the timeline if its time is. The records before a Reset are not, unless
// IngestTimeline has supplied them.

// encodeTimes writes the number of records, then each one's time as the step from the one before.
func encodeTimes(records []change.Record) []byte {
	b, previous := uvarint(uint64(len(records))), tuple.Time(0)
	for i := range records {
		b, previous = binary.AppendUvarint(b, uint64(records[i].Time-previous)), records[i].Time
	}
	return b
}

func batchLen(encodedTimes []byte) uint64 {
	n, _ := binary.Uvarint(encodedTimes)
	return n
}

// TimeAt returns the log's time at a revision.
func (s *Store) TimeAt(at tuple.Revision) (tuple.Time, error) {
	c, err := s.readAt(at, within(times.key(uint64(at)), times.end()))
	if err != nil {
		return 0, err
	}
	// An ingested batch may overlap ours, so the first that ends late enough may start too late.
	for c.valid = c.it.First(); c.valid; c.valid = c.it.Next() {
		d := tuple.NewDecoder(string(c.it.Value()))
		revision, time := tuple.Revision(numberOf(c.it.Key())-d.Uvarint()), tuple.Time(0)
		if revision >= at+maxOverlap {
			break
		}
		if revision >= at {
			continue
		}
		for ; revision < at; revision++ {
			time += tuple.Time(d.Uvarint())
		}
		c.stop(d.Err())
		return time, c.close()
	}
	return 0, cmp.Or(c.close(), fmt.Errorf("%w: this node has no record of revision %d", ErrCompacted, at))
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
	c, err := s.read(0, within(of.key(0), of.key(uint64(at)+1)))
	if err != nil {
		return 0, nil, err
	}
	if c.it.Last() {
		revision, value = tuple.Revision(numberOf(c.it.Key())), bytes.Clone(c.it.Value())
	}
	return revision, value, c.close()
}
