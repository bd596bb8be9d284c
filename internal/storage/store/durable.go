package store

import (
	"cmp"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/storage/delta"
)

// A write is durable in the log already, so the store takes its time. Its rows wait in memory, and are saved in
// three steps:
//
//  1. The rows up to the applied revision are appended to the delta's last file, which is synced.
//  2. One batch of Pebble's names that revision, and the files' extents.
//  3. Once that is durable, the files that it no longer names are removed.
//
// A store opens at the last revision that Pebble names, and ignores what the files have beyond their extents.

// fileBytesPerMergeRow makes a file of the delta 64 MiB, and smaller where tests have small stores merge.
const fileBytesPerMergeRow = 64 << 20 / DefaultMergeRows

func (s *Store) deltaFileBytes() int {
	return min(s.mergeRowsAtLeast, DefaultMergeRows) * fileBytesPerMergeRow
}

// Sync makes everything written so far durable, and returns the applied revision that this covers.
func (s *Store) Sync() (tuple.Revision, error) {
	if err := s.enter(); err != nil {
		return 0, err
	}
	defer s.gate.leave()
	s.syncMu.Lock()
	defer s.syncMu.Unlock()
	// Rows that are yet to be written will go at the end.
	_, _, end := s.files.Span()
	head, needed := s.head.Load(), min(s.layers.Load().rows.Size(allSlots).Offset, end)
	if err := s.save(head, needed, pebble.Sync, func(*batch) {}); err != nil {
		return 0, err
	}
	if err := s.failure.Check(s.files.Remove(needed)); err != nil {
		return 0, err
	}
	s.noteSync(head.Revision)
	s.durable.Store(uint64(head.Revision))
	return head.Revision, s.removeExpired(head.Time)
}

// save takes the first two steps, and lets fill add to the batch. It names no file that ends by the given offset.
// The caller has entered the gate, and holds syncMu.
func (s *Store) save(head *change.Checkpoint, from int64, durability *pebble.WriteOptions, fill func(*batch)) error {
	if err := s.writeRows(head.Revision); err != nil {
		return err
	}
	fileBytes := s.deltaFileBytes()
	if s.wasCramped() { // The last file is never removed, and a trickle of revocations would keep it the last.
		fileBytes = min(fileBytes, crampedDeltaBytes)
	}
	extents, err := s.files.Sync(from, fileBytes, s.Oldest())
	if err != nil {
		return s.failure.Check(err)
	}
	return s.commit(durability, func(b *batch) {
		b.setApplied(head)
		b.setCBOR(extentsKey, extents)
		fill(b)
	})
}

// writeRows moves rows from memory to the last file. The caller has entered the gate, and holds syncMu.
func (s *Store) writeRows(through tuple.Revision) error {
	if err := s.Err(); err != nil {
		return err
	}
	giveWay, takeTurns, logWaits := s.Pacer(), s.logPacer(), s.mustSpill()
	return s.failure.Check(s.files.Write(s.layers.Load().rows, through, func() {
		if logWaits = logWaits || s.mustSpill(); logWaits {
			takeTurns()
		} else {
			giveWay()
		}
	}))
}

// mustSpill reports whether so many rows are in memory that the log waits until they are written.
func (s *Store) mustSpill() bool {
	return s.layers.Load().rows.UnwrittenBytes() >= min(s.deltaFileBytes(), s.deltaBytes)/4
}

// spill bounds the rows that wait in memory for a Sync.
func (s *Store) spill() error {
	if !s.mustSpill() {
		return nil
	}
	s.syncMu.Lock()
	defer s.syncMu.Unlock()
	return s.writeRows(s.Applied())
}

// openDelta reads the files that Pebble names.
func (s *Store) openDelta() error {
	encoded, err := s.get(extentsKey)
	var extents []delta.Extent
	if encoded != nil && cbor.Unmarshal(encoded, &extents) != nil {
		return fmt.Errorf("%w: the list of the delta's files is malformed", disk.ErrCorrupt)
	}
	dir := s.fs.PathJoin(s.dir, "delta")
	if err := cmp.Or(err, s.fs.MkdirAll(dir, 0o700), disk.SyncDir(s.fs, s.dir)); err != nil {
		return err
	}
	v := s.layers.Load()
	s.files, v.rows, err = delta.Open(s.fs, dir, s.DeltaBudget(), extents, func(slot ident.Slot) tuple.Revision { return v.stacks[slot].base })
	return err
}
