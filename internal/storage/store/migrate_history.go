package store

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/platform/disk"
)

// Formats 2 and 3 kept the history in Pebble, between these keys.
var oldHistoryStart, oldHistoryEnd = []byte{historyMark}, []byte{historyMark + 1}

// moveHistory moves the history from Pebble to files, a sector at a time.
func (m *migration) moveHistory() error {
	ranges, err := m.store.rangesOf(allSlots, oldHistoryStart, oldHistoryEnd)
	if err != nil || len(ranges) == 0 {
		return err
	}
	// There may have to be room for the files, and for a compaction that Pebble begins by itself.
	neededBytes := 2 * int(m.store.db.Metrics().DiskSpaceUsage())
	move := m.moveSectorsAtOnce
	if m.store.checkRoom(forUpkeep, neededBytes) != nil {
		move = m.moveSectorsInTurn
	}
	if err := move(); err != nil {
		return fmt.Errorf("move the history to files (if the disk is full, free up to %d MiB and start again): %w", neededBytes>>20+1, err)
	}
	return m.store.deleteRanges([]keyRange{{oldHistoryStart, oldHistoryEnd}}) // Pebble drops the tables that one range covers, unread.
}

func (m *migration) moveSectorsAtOnce() error {
	var moving errgroup.Group
	moving.SetLimit(runtime.GOMAXPROCS(0))
	for sector := range sectors {
		moving.Go(func() error { return m.moveHistoryOf(slotsOfSector(sector), forMigration) })
	}
	return moving.Wait()
}

// moveSectorsInTurn takes back the space of each sector before it moves the next.
func (m *migration) moveSectorsInTurn() error {
	for sector := range sectors {
		slots := slotsOfSector(sector)
		ranges, err := m.store.rangesOf(slots, oldHistoryStart, oldHistoryEnd)
		if err == nil {
			err = m.moveHistoryOf(slots, forFreeing)
		}
		if errors.Is(err, disk.ErrNoRoom) { // A compaction may have taken the room, until it ends or is cancelled.
			m.awaitCompactions()
			err = m.moveHistoryOf(slots, forMigration)
		}
		if err == nil {
			err = m.freeRanges(ranges)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// awaitCompactions waits until Pebble has no file that is unfinished or yet to be removed, but not for ever.
func (m *migration) awaitCompactions() {
	for began := time.Now(); time.Since(began) < disk.CompactTimeout && m.store.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if now := m.store.db.Metrics(); now.Compact.InProgressBytes == 0 && now.Table.ObsoleteSize+now.Table.ZombieSize == 0 {
			return
		}
	}
}

// freeRanges compacts ranges that have been deleted. It gives up if the compactions have no room.
func (m *migration) freeRanges(ranges []keyRange) error {
	ctx, cancel := context.WithTimeout(context.Background(), disk.CompactTimeout)
	defer cancel()
	for _, r := range ranges {
		if ctx.Err() != nil || m.store.checkRoom(forUpkeep, disk.LookBytes) != nil {
			break
		}
		if err := m.store.compact(ctx, r[0], r[1]); err != nil {
			return err
		}
	}
	return m.store.Err()
}

// moveHistoryOf may be cut short with the versions in both places. They then come to be in two files, which does no harm.
func (m *migration) moveHistoryOf(slots ident.SlotSet, purpose use) error {
	ranges, err := m.store.rangesOf(slots, oldHistoryStart, oldHistoryEnd)
	if err != nil || len(ranges) == 0 {
		return err
	}
	moved, err := m.store.writeHistory(purpose, func(out *historyFile) error {
		return m.store.eachIn(ranges, func(key, value []byte) error {
			position, v, ok := decodeVersion(key, value, &slots)
			if !ok {
				return fmt.Errorf("%w: a row of the history is malformed", disk.ErrCorrupt)
			}
			return out.add(position, v)
		})
	})
	if err != nil {
		return err
	}
	err = m.store.install(func(v *Layers) []*layer {
		v.history = append(v.history, moved...)
		return nil
	})
	if err != nil {
		return err
	}
	return m.store.deleteRanges(ranges)
}
