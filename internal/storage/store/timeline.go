package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

// timeline is what every node keeps, whatever its slots: the time, schema and placement of each revision, the loads and
// the authors. A revision is on the timeline if its time is. The records before a Reset are not, unless
// IngestTimeline has supplied them.
type timeline struct {
	database
	// Rows can be read from oldest to head.Revision.
	head   atomic.Pointer[change.Checkpoint]
	oldest atomic.Uint64
	// timelineIsWhole is set once that has been seen, until a Reset.
	timelineIsWhole atomic.Bool
	// oldestMu guards changes to oldest and timelineIsWhole.
	oldestMu sync.Mutex
}

// Checkpoint returns the log's state at the applied revision, which is zero in an empty store.
func (t *timeline) Checkpoint() change.Checkpoint { return *t.head.Load() }

// Applied returns the revision of the last record applied.
func (t *timeline) Applied() tuple.Revision { return t.head.Load().Revision }

// Oldest returns the revision below which history may have been removed.
func (t *timeline) Oldest() tuple.Revision { return tuple.Revision(t.oldest.Load()) }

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
func (t *timeline) TimeAt(at tuple.Revision) (tuple.Time, error) {
	if applied := t.Applied(); at > applied {
		return 0, fmt.Errorf("%w: asked for %d, applied %d", ErrNotApplied, at, applied)
	}
	var time tuple.Time
	found, damage := false, error(nil)
	err := t.iterate(within(times.key(uint64(at)), times.end()), func(it *pebble.Iterator) {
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
		return 0, cmp.Or(err, t.failure.Check(damage))
	case at < t.Oldest():
		return 0, fmt.Errorf("%w: asked for %d, oldest %d", ErrCompacted, at, t.Oldest())
	case !found:
		return 0, fmt.Errorf("%w: this node has no record of revision %d", ErrCompacted, at)
	}
	return time, nil
}

// LatestAt returns the change.Record.Latest of a revision on the timeline.
func (t *timeline) LatestAt(at tuple.Revision) (latest tuple.Time, _ error) {
	err := t.iterate(within(times.key(uint64(at)), times.end()), func(it *pebble.Iterator) {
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

// AheadIn returns the time of the last record that is change.Ahead, or zero, in the batches that end in a range of revisions.
func (t *timeline) AheadIn(after, through tuple.Revision) (ahead tuple.Time, _ error) {
	mark := uvarint(uint64(change.Ahead))
	err := t.iterate(within(times.key(uint64(after)+1), times.key(uint64(through)+1)), func(it *pebble.Iterator) {
		for valid := it.First(); valid; valid = it.Next() {
			if !bytes.Contains(it.Value(), mark) { // Hardly any batch needs to be decoded.
				continue
			}
			d := tuple.NewDecoder(string(it.Value()))
			borne, time := make([]tuple.Time, d.Uvarint()), tuple.Time(0)
			for i := range borne {
				time += tuple.Time(d.Uvarint())
				borne[i] = time
			}
			for _, time := range borne {
				if tuple.Time(d.Uvarint()) == change.Ahead {
					ahead = max(ahead, time)
				}
			}
		}
	})
	return ahead, err
}

// HasTimeline reports whether every revision that is kept is on the timeline, and every load. A copy that was cut short leaves a hole.
func (t *timeline) HasTimeline() bool {
	if t.timelineIsWhole.Load() {
		return true
	}
	t.oldestMu.Lock()
	defer t.oldestMu.Unlock()
	first, unseen := uint64(max(1, t.Oldest())), uint64(t.Applied())
	if unseen < first || !t.KnowsLoads() {
		return false
	}
	err := t.iterate(within(times.key(first), times.end()), func(it *pebble.Iterator) {
		for valid := it.Last(); valid && numberOf(it.Key()) >= unseen; valid = it.Prev() {
			unseen = min(unseen, numberOf(it.Key())-batchLen(it.Value()))
		}
	})
	t.timelineIsWhole.Store(err == nil && unseen < first)
	return t.timelineIsWhole.Load()
}

// maxOverlap bounds how far TimeAt looks ahead, in revisions, for a batch that reaches back.
const maxOverlap = 1 << 16

// RevisionAt returns the last revision whose time is not after a moment, or Oldest if there is none.
func (t *timeline) RevisionAt(moment tuple.Time) (tuple.Revision, error) {
	low, high := t.Oldest(), t.Applied()
	found := low
	for low < high {
		middle := high - (high-low)/2
		time, err := t.TimeAt(middle)
		switch {
		case errors.Is(err, ErrCompacted):
			low = middle
		case err != nil:
			return 0, err
		case time <= moment:
			low, found = middle, middle
		default:
			high = middle - 1
		}
	}
	return found, nil
}

// SchemaAt returns the schema in force at a revision, and the revision that set it: zero if none has.
func (t *timeline) SchemaAt(at tuple.Revision) (tuple.Revision, string, error) {
	revision, text, err := t.inForce(schemas, at)
	return revision, string(text), err
}

// SchemaRevisionAt is SchemaAt without a copy of the text.
func (t *timeline) SchemaRevisionAt(at tuple.Revision) (revision tuple.Revision, _ error) {
	err := t.iterate(within(schemas.key(0), schemas.key(uint64(at)+1)), func(it *pebble.Iterator) {
		if it.Last() {
			revision = tuple.Revision(numberOf(it.Key()))
		}
	})
	if err == nil {
		_, err = t.TimeAt(at)
	}
	return revision, err
}

// PlacementAt returns the placement in force at a revision, and the revision that set it: zero if none has.
func (t *timeline) PlacementAt(at tuple.Revision) (tuple.Revision, []byte, error) {
	return t.inForce(placements, at)
}

// PlacementFrom returns the placement in force at a revision or, if the store has none so early, the first that it has.
func (t *timeline) PlacementFrom(at tuple.Revision) (value []byte, _ error) {
	err := t.iterate(within(placements.key(0), placements.end()), func(it *pebble.Iterator) {
		if it.SeekLT(placements.key(uint64(at)+1)) || it.First() {
			value = bytes.Clone(it.Value())
		}
	})
	return value, err
}

func (t *timeline) inForce(of series, at tuple.Revision) (tuple.Revision, []byte, error) {
	if _, err := t.TimeAt(at); err != nil {
		return 0, nil, err
	}
	revision, value, err := t.latest(of, at)
	if err == nil && at < t.Oldest() {
		return 0, nil, fmt.Errorf("%w: asked for %d", ErrCompacted, at)
	}
	return revision, value, err
}

// latest returns the last entry of a series at or before a revision.
func (t *timeline) latest(of series, at tuple.Revision) (revision tuple.Revision, value []byte, _ error) {
	err := t.iterate(within(of.key(0), of.key(uint64(at)+1)), func(it *pebble.Iterator) {
		if it.Last() {
			revision, value = tuple.Revision(numberOf(it.Key())), bytes.Clone(it.Value())
		}
	})
	return revision, value, err
}

// oldestTime returns the log's time at the oldest snapshot. Without it nothing counts as expired, which only keeps more.
func (t *timeline) oldestTime() (tuple.Time, error) {
	if t.Oldest() == 0 {
		return 0, nil
	}
	time, err := t.TimeAt(t.Oldest())
	if errors.Is(err, ErrCompacted) || errors.Is(err, ErrNotApplied) {
		return 0, nil
	}
	return time, err
}

// forgetUnsavedTimes removes the times of the records that a crash has undone. The log may have lost them too.
func (t *timeline) forgetUnsavedTimes() error {
	var unsaved [][]byte
	applied := uint64(t.Applied())
	err := t.iterate(within(times.key(applied+1), times.end()), func(it *pebble.Iterator) {
		for valid := it.First(); valid; valid = it.Next() {
			if numberOf(it.Key())-batchLen(it.Value()) >= applied {
				unsaved = append(unsaved, bytes.Clone(it.Key()))
			}
		}
	})
	return cmp.Or(err, t.write(pebble.NoSync, func(b *batch) {
		for _, key := range unsaved {
			b.delete(key)
		}
	}))
}
