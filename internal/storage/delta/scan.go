package delta

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/storage/row"
)

// scan is what one file adds to the rows.
type scan struct {
	slots []ident.Slot
	// A piece with no rows voids the slot's earlier ones.
	pieces       []piece
	fingerprints []uint64
	tables       map[string]*ident.SlotSet
	// room is how many more fingerprints all the scans may keep.
	room *atomic.Int64
}

func (s *scan) read(files *Files, f *file, merged func(ident.Slot) tuple.Revision) (err error) {
	if f.File, err = files.fs.Open(files.path(f.Start)); err != nil {
		return damage(err)
	}
	s.tables = map[string]*ident.SlotSet{}
	in, sum := bufio.NewReaderSize(io.NewSectionReader(f, 0, f.End-f.Start), writeBytes), uint32(0)
	for offset, data := f.Start, []byte(nil); offset < f.End; offset += int64(len(data)) {
		header, err := in.Peek(headerBytes)
		if err != nil {
			return damage(err)
		}
		size := headerBytes + int64(le.Uint32(header[4:]))
		if size > f.End-offset {
			return disk.ErrCorrupt
		}
		data = slices.Grow(data[:0], int(size))[:size]
		if _, err := io.ReadFull(in, data); err != nil {
			return damage(err)
		}
		slot := ident.Slot(le.Uint16(data[8:]))
		if sum += le.Uint32(data); le.Uint32(data) != checksum(data, offset) || slot >= ident.Slots || !s.add(slot, offset, data[headerBytes:], merged(slot)) {
			return disk.ErrCorrupt
		}
	}
	if sum != f.Sum {
		return fmt.Errorf("%w: it is not the file that this store wrote", disk.ErrCorrupt)
	}
	return nil
}

// add notes a piece unless it has been merged, and reports whether it is well formed.
func (s *scan) add(slot ident.Slot, offset int64, rows []byte, merged tuple.Revision) bool {
	p := piece{offset: offset, sizeBytes: uint32(len(rows))}
	var r Row
	for rest := rows; len(rest) > 0; p.rows++ {
		if rest = r.cut(rest); row.AnchorLen(r.Position) == len(r.Position) || row.AnchorOf(r.Position).Slot() != slot || p.rows == math.MaxUint16 {
			return false
		}
		p.newest = max(p.newest, r.Revision)
	}
	if p.rows > 0 && p.newest <= merged {
		return true
	}
	if s.room.Add(-int64(p.rows)) >= 0 {
		p.printed = p.rows
	}
	for len(rows) > 0 {
		rows = r.cut(rows)
		if p.printed > 0 {
			bits, _ := fingerprint(r.Position)
			s.fingerprints = append(s.fingerprints, bits)
		}
		table := r.Position[:row.TableLen(r.Position)]
		slots := s.tables[string(table)]
		if slots == nil {
			slots = new(ident.SlotSet)
			s.tables[string(table)] = slots
		}
		slots.Add(slot)
	}
	s.slots, s.pieces = append(s.slots, slot), append(s.pieces, p)
	return true
}

func (s *scan) addTo(rows *Rows) {
	for table, slots := range s.tables {
		bits, _ := fingerprint([]byte(table))
		rows.noteTable([]byte(table), bits)
		for slot := range slots.All() {
			rows.slotsOfTable(bits).add(slot)
		}
	}
	for i, p := range s.pieces {
		slot := s.slots[i]
		c := rows.slots[slot]
		if p.rows == 0 {
			*c = slotRows{}
			rows.occupied[slot/64].And(^(1 << (slot % 64)))
			continue
		}
		c.addPiece(p, s.fingerprints[:p.printed])
		s.fingerprints = s.fingerprints[p.printed:]
		rows.occupied.add(slot)
	}
}

// damage takes a file that is missing or cut short for damage.
func damage(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: %w", disk.ErrCorrupt, err)
	}
	return err
}
