package delta

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
)

// A file is a series of pieces. Each holds rows of one slot, or none, to say that the slot's earlier pieces are void:
//
//	piece   checksum u32 | size of the rows u32 | slot u16 | rows
//	row     revision | length, position | length, value
//
// The checksum is of the rest of the piece, and is seeded with its offset. The store's format covers this one.
const (
	headerBytes = 10
	// A piece ends with the row that takes it to pieceBytes.
	pieceBytes = 4 << 10
	// writeBytes are written at once, which takes about a tenth of a millisecond.
	writeBytes = 64 << 10
)

var le = binary.LittleEndian

func checksum(piece []byte, offset int64) uint32 {
	return crc32.Update(uint32(offset), castagnoli, piece[crc32.Size:])
}

// Extent is the part of one file that is durable. What follows it is ignored.
type Extent struct {
	// Start and End are offsets. The first is also the file's name.
	Start int64 `cbor:"1,keyasint"`
	End   int64 `cbor:"2,keyasint"`
	// Sum is that of the pieces' checksums. It tells the file from another store's.
	Sum uint32 `cbor:"3,keyasint"`
	// Oldest is the lowest revision of its rows. It is zero if it has none, or if version 6 or earlier wrote it.
	Oldest tuple.Revision `cbor:"4,keyasint,omitempty"`
}

// file is open while it or an earlier one has a holder. So a reader holds them all, and those to come, by the first.
type file struct {
	Extent
	// File is nil until the first write.
	vfs.File
	next    atomic.Pointer[file]
	holders atomic.Int32
}

func newFile(extent Extent) *file {
	f := &file{Extent: extent}
	f.holders.Store(1)
	return f
}

func (f *file) acquire() bool {
	for n := f.holders.Load(); n > 0; n = f.holders.Load() {
		if f.holders.CompareAndSwap(n, n+1) {
			return true
		}
	}
	return false
}

func (f *file) release() {
	for ; f != nil && f.holders.Add(-1) == 0; f = f.next.Load() {
		if f.File != nil {
			_ = f.Close() // All that counts has been synced.
		}
	}
}

// Files keeps Rows on disk. It appends to its last file, and removes the first once merges have emptied it.
// The caller stores the extents, which say what is durable.
//
// Calls must not overlap, except for Span and those of readers. After an error it may only be closed.
type Files struct {
	fs    vfs.FS
	dir   string
	first atomic.Pointer[file]
	last  *file
	end   atomic.Int64
	// out writes to the last file, and unsynced is set if it has since the last Sync.
	out      vfs.File
	unsynced bool
	// buffer holds the next write, which is made of the cuts. fingerprints are those of their rows.
	buffer       []byte
	cuts         []cut
	fingerprints []uint64
	numbers      []uint32
}

// Open reads the files of a directory, and removes any that the extents do not name. It returns their rows, less
// most of those up to the revision that merged gives for their slot. It keeps fingerprints up to printBytes.
func Open(fs vfs.FS, dir string, printBytes int, extents []Extent, merged func(ident.Slot) tuple.Revision) (*Files, *Rows, error) {
	f := &Files{fs: fs, dir: dir}
	scans := make([]scan, len(extents))
	var room atomic.Int64
	room.Store(int64(printBytes / fingerprintBytes))
	var scanning errgroup.Group
	scanning.SetLimit(2 * runtime.GOMAXPROCS(0))
	for i, extent := range extents {
		next := f.chain(extent)
		scans[i].room = &room
		scanning.Go(func() error {
			if err := scans[i].read(f, next, merged); err != nil {
				return fmt.Errorf("%s: %w", f.path(next.Start), err)
			}
			return nil
		})
	}
	f.chain(Extent{Start: f.end.Load(), End: f.end.Load()})
	if err := cmp.Or(scanning.Wait(), f.removeOthers(extents)); err != nil {
		f.Close()
		return nil, nil, err
	}
	rows := NewRows()
	for i := range scans {
		scans[i].addTo(rows)
		scans[i] = scan{}
	}
	rows.fileBytes.Store(int64(rows.Size(rows.Occupied()).FileBytes))
	return f, rows, nil
}

func (f *Files) path(start int64) string {
	return f.fs.PathJoin(f.dir, strconv.FormatInt(start, 10)+".rows")
}

// chain adds a last file.
func (f *Files) chain(extent Extent) *file {
	next := newFile(extent)
	if f.last == nil {
		f.first.Store(next)
	} else {
		f.last.next.Store(next)
	}
	f.last, f.out = next, nil
	f.end.Store(extent.End)
	return next
}

func (f *Files) removeOthers(named []Extent) error {
	names, err := f.fs.List(f.dir)
	for _, name := range names {
		path := f.fs.PathJoin(f.dir, name)
		if !slices.ContainsFunc(named, func(e Extent) bool { return f.path(e.Start) == path }) {
			err = errors.Join(err, f.fs.Remove(path))
		}
	}
	return err
}

// Close closes the files, once no reader is left.
func (f *Files) Close() { f.first.Load().release() }

// Span returns the offsets at which the first file starts and ends, and the last one ends.
func (f *Files) Span() (start, firstEnd, end int64) {
	first, end := f.first.Load(), f.end.Load()
	if next := first.next.Load(); next != nil {
		return first.Start, next.Start, end
	}
	return first.Start, end, end
}

// Write moves the rows up to a revision from memory to the last file, without a sync. It calls pace between writes.
func (f *Files) Write(rows *Rows, through tuple.Revision, pace func()) error {
	for slot := range rows.dropped.All() {
		f.endPiece(f.beginPiece(slot))
	}
	rows.dropped = ident.SlotSet{}
	rows.mu.Lock()
	rows.filling, rows.draining = rows.draining, rows.filling
	rows.draining.moveAfter(through, rows.filling)
	rows.leftBytes = rows.filling.sizeBytes
	rows.mu.Unlock()
	f.numbers = rows.draining.sort(f.numbers, pace)
	for numbers := f.numbers; len(numbers) > 0; {
		numbers = f.encode(rows.draining, numbers)
		if len(f.buffer) >= writeBytes {
			if err := f.writeBuffer(rows); err != nil {
				return err
			}
			pace()
		}
	}
	if err := f.writeBuffer(rows); err != nil {
		return err
	}
	rows.draining.reset()
	return nil
}

// cut is a piece that is in the buffer, and is yet to be published.
type cut struct {
	slot ident.Slot
	piece
}

// encode cuts into pieces the rows of the slot that some sorted entries begin with, and returns the other entries.
func (f *Files) encode(from *buffer, numbers []uint32) []uint32 {
	slot := from.entry(numbers[0]).slot
	others := len(numbers) - int(from.slots[slot].rows)
	for len(numbers) > others {
		start := f.beginPiece(slot)
		var p piece
		for ; len(numbers) > others && len(f.buffer)-start-headerBytes < pieceBytes; numbers = numbers[1:] {
			from.prefetch(numbers)
			f.buffer = append(f.buffer, from.row(numbers[0])...)
			f.fingerprints = append(f.fingerprints, from.entry(numbers[0]).fingerprint)
			revision, _ := binary.Uvarint(from.row(numbers[0]))
			p.rows, p.newest = p.rows+1, max(p.newest, tuple.Revision(revision))
			f.last.Oldest = min(f.last.Oldest-1, tuple.Revision(revision)-1) + 1 // Zero wraps round.
		}
		p.offset, p.sizeBytes = f.endPiece(start)
		p.printed = p.rows
		f.cuts = append(f.cuts, cut{slot, p})
	}
	return numbers
}

func (f *Files) beginPiece(slot ident.Slot) (start int) {
	f.buffer = le.AppendUint16(le.AppendUint64(f.buffer, 0), uint16(slot))
	return len(f.buffer) - headerBytes
}

func (f *Files) endPiece(start int) (offset int64, sizeBytes uint32) {
	offset, sizeBytes = f.last.End+int64(start), uint32(len(f.buffer)-start-headerBytes)
	le.PutUint32(f.buffer[start+crc32.Size:], sizeBytes)
	sum := checksum(f.buffer[start:], offset)
	le.PutUint32(f.buffer[start:], sum)
	f.last.Sum += sum
	return offset, sizeBytes
}

// publish has readers take the cuts' rows from the file.
func (f *Files) publish(rows *Rows) {
	rows.mu.Lock()
	defer rows.mu.Unlock()
	fingerprints := f.fingerprints
	for _, c := range f.cuts {
		s := rows.slots[c.slot]
		s.addPiece(c.piece, fingerprints[:c.rows])
		rows.fileBytes.Add(int64(c.size()))
		fingerprints = fingerprints[c.rows:]
		rows.draining.slots[c.slot] = chain{}
	}
	f.cuts, f.fingerprints = f.cuts[:0], f.fingerprints[:0]
}

func (f *Files) writeBuffer(rows *Rows) (err error) {
	if len(f.buffer) == 0 {
		return nil
	}
	if f.out == nil {
		if f.last.File, err = f.fs.Create(f.path(f.last.Start), vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
		f.out = disk.Trickle(f.last.File)
		if err := disk.SyncDir(f.fs, f.dir); err != nil {
			return err
		}
	}
	f.last.End += int64(len(f.buffer))
	f.end.Store(f.last.End)
	if _, err := f.out.Write(f.buffer); err != nil {
		return err
	}
	f.publish(rows)
	if f.buffer, f.unsynced = f.buffer[:0], true; cap(f.buffer) > 2*writeBytes {
		f.buffer = nil
	}
	return nil
}

// Sync makes all that has been written durable. It returns the extents that hold it, from an offset on.
// It begins another file if the last has fileBytes, or a row of a revision up to old.
func (f *Files) Sync(from int64, fileBytes int, old tuple.Revision) (extents []Extent, _ error) {
	if f.unsynced {
		if err := f.out.SyncData(); err != nil {
			return nil, err
		}
		f.unsynced = false
	}
	last := f.last
	if isDone := last.End <= from || last.Oldest <= old; last.End-last.Start >= int64(fileBytes) || (last.End > last.Start && isDone) {
		f.chain(Extent{Start: last.End, End: last.End})
	}
	for each := f.first.Load(); each != nil; each = each.next.Load() {
		if each.End > max(from, each.Start) {
			extents = append(extents, each.Extent)
		}
	}
	return extents, nil
}

// Oldest returns a revision that no row in the files is below.
func (f *Files) Oldest() tuple.Revision {
	oldest := Everything
	for each := f.first.Load(); each != nil; each = each.next.Load() {
		if each.End > each.Start {
			oldest = min(oldest, max(each.Oldest, 1))
		}
	}
	return oldest
}

// Remove removes the files that Sync has left out for an offset. Readers that have begun keep them open.
func (f *Files) Remove(from int64) error {
	for first := f.first.Load(); first != f.last && first.End <= from; first = f.first.Load() {
		next := first.next.Load()
		next.holders.Add(1)
		f.first.Store(next)
		first.release()
		if err := f.fs.Remove(f.path(first.Start)); err != nil {
			return err
		}
	}
	return nil
}
