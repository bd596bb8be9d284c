package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/segment"
)

// The history holds the versions of rows that segments have left out, each with the revision that replaced it.
// A read consults it only at a revision below that of one of its layers, so today's reads never do.

// historyBatchBytes is how much of the history is written at once.
const historyBatchBytes = 32 << 10

// archiver divides the versions of rows between a segment, which gets the present, and the history.
type archiver struct {
	out *segment.Writer
	// history takes keys and values that appendRow has joined.
	history func(rows []byte) error
	// oldest is the store's. A row that had been written by then, and had expired by its time, is left out. One that
	// came later stays though it came expired: a node that missed its import needs it, to replace what it has.
	oldest     tuple.Revision
	oldestTime tuple.Time
	rows, key  []byte
	value      []byte
}

// add takes a row's versions, newest first.
func (a *archiver) add(position row.Position, versions []rankedVersion) error {
	if newest := &versions[0]; len(newest.value) > 0 && (newest.revision > a.oldest || !a.hasExpired(newest.value)) {
		a.out.Add(position, newest.value, newest.revision)
	}
	return a.addOlder(position, versions)
}

// addOlder takes all but the first of a row's versions, which it has had.
func (a *archiver) addOlder(position row.Position, versions []rankedVersion) error {
	for i := 1; i < len(versions) && versions[i-1].revision > a.oldest; i++ {
		a.key = appendVersion(append(append(a.key[:0], historyMark), position...), versions[i].revision)
		a.value = append(binary.AppendUvarint(a.value[:0], uint64(versions[i-1].revision)), versions[i].value...)
		if a.rows = appendRow(a.rows, a.key, a.value); len(a.rows) < historyBatchBytes {
			continue
		}
		if err := a.flush(); err != nil {
			return err
		}
	}
	return a.out.Err()
}

func (a *archiver) hasExpired(value []byte) bool {
	if a.oldestTime == 0 {
		return false
	}
	_, payload, err := row.DecodeValue(value)
	return err == nil && payload.ExpiredAt(a.oldestTime)
}

func (a *archiver) flush() error {
	defer func() { a.rows = a.rows[:0] }()
	return a.history(a.rows)
}

// historyWriter returns a function that adds rows to the history while there is room for a use.
// It need not sync: the manifest that depends on the rows follows them in Pebble's log.
func (s *Store) historyWriter(purpose use) func(rows []byte) error {
	return func(rows []byte) error {
		if len(rows) == 0 {
			return nil // A merge that leaves nothing needs no room, and frees some.
		}
		if err := s.checkRoomInPebble(purpose, len(rows)); err != nil {
			return err
		}
		return s.write(pebble.NoSync, func(b *batch) { b.setAll(rows) })
	}
}

// setAll sets the keys and values that appendRow has joined.
func (b *batch) setAll(rows []byte) (count int) {
	for ; len(rows) > 0; count++ {
		key, value, rest, _ := cutRow(rows)
		b.set(key, value)
		rows = rest
	}
	return count
}

// oldestTime returns the log's time at the oldest snapshot. Without it nothing counts as expired, which only keeps more.
func (s *Store) oldestTime() (tuple.Time, error) {
	if s.Oldest() == 0 {
		return 0, nil
	}
	t, err := s.TimeAt(s.Oldest())
	if errors.Is(err, ErrCompacted) || errors.Is(err, ErrNotApplied) {
		return 0, nil
	}
	return t, err
}

const (
	// sweepBatch is how many versions garbage collection examines between pauses for other removals.
	sweepBatch = 16384
	// Deleting a version takes about as much space as its key, until the next compaction. So a store that is
	// cramped deletes only runs of at least leastRun, each as one range. The rest wait for a later sweep.
	leastRun = 32
)

// CollectGarbage gives up the snapshots below a revision, and removes the history that only those could see.
// It reads the history through, so call it when a fair part of that is garbage. Expired relationships go at the next merge.
// No slots may be copied to the store meanwhile.
func (s *Store) CollectGarbage(ctx context.Context, below tuple.Revision) error {
	defer pause.Wake(s.mergeWanted)
	space := disk.Measure(s.fs, s.dir)
	floor := (space.FreeBytes + space.UpkeepFloor()) / 2 // The other half is for the compaction.
	if space.FreeBytes < space.UpkeepFloor()+disk.LookBytes {
		floor = space.FreeBytes * 3 / 4 // No compaction may write, but one that finds only garbage need not.
	}
	err := s.cutTimeline(below)
	for from := historyStart; from != nil && err == nil; err = cmp.Or(err, ctx.Err()) {
		cramped := s.Cramped()
		if cramped && disk.Measure(s.fs, s.dir).Leaves(floor) != nil {
			break
		}
		from, err = s.sweep(from, cramped)
	}
	if err != nil {
		return err
	}
	return s.compactIfCramped(ctx)
}

func (s *Store) compactIfCramped(ctx context.Context) error {
	if !s.Cramped() {
		return nil
	}
	if err := s.enter(); err != nil {
		return err
	}
	defer s.gate.leave()
	return s.failure.Check(disk.Compact(ctx, s.db, timelineStart, historyEnd))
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

// sweep collects one batch of the history, and returns where the next starts: nil at the end.
func (s *Store) sweep(from []byte, inRanges bool) (next []byte, _ error) {
	if inRanges {
		defer s.interruptMerges()() // One might add a version inside a range.
	}
	s.removeMu.Lock()
	defer s.removeMu.Unlock()
	oldest := s.Oldest()
	// runs holds the keys that are garbage, with nothing between those of one run.
	var runs [][][]byte
	err := s.iterate(within(from, historyEnd), func(it *pebble.Iterator) {
		var position []byte
		// Once one version of a row is garbage all older ones are, and they go in the same run.
		replaced, inRun := false, false
		for valid, examined := it.First(), 0; valid; valid, examined = it.Next(), examined+1 {
			if of, _ := splitVersion(it.Key()); !bytes.Equal(of, position) {
				if position, replaced = append(position[:0], of...), false; examined >= sweepBatch {
					next = position
					return
				}
			}
			until, _ := binary.Uvarint(it.Value())
			if replaced = replaced || tuple.Revision(until) <= oldest; replaced {
				if !inRun {
					runs = append(runs, nil)
				}
				runs[len(runs)-1] = append(runs[len(runs)-1], bytes.Clone(it.Key()))
			}
			inRun = replaced
		}
	})
	if err != nil || len(runs) == 0 {
		return next, err
	}
	return next, s.write(pebble.NoSync, func(b *batch) {
		for _, run := range runs {
			if !inRanges {
				for _, key := range run {
					b.delete(key)
				}
			} else if len(run) >= leastRun {
				b.deleteRange(run[0], append(run[len(run)-1], 0))
			}
		}
	})
}
