package store

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/segment"
)

// version is one state of one row.
type version struct {
	revision tuple.Revision
	// until is the revision that replaced it, if it is in the history, and otherwise zero.
	until tuple.Revision
	// value is empty for a deletion.
	value []byte
}

// source is one of the ordered series of rows that a cursor merges: a layer, the delta or the history.
type source struct {
	// position is nil once the source has ended. While lazy is set it is only a lower bound, which cost no read.
	position row.Position
	lazy     bool
	version
	// rank decides between rows of one revision: the parts of one import may repeat a relationship.
	rank  int
	slots ident.SlotSet
	err   error

	layer *layer
	rows  segment.Cursor

	it        *pebble.Iterator
	isHistory bool
	// above, if set, has the bases that make the delta's older rows needless. Those stay until a merge's last step,
	// and one would come back to life if what replaced it has expired and been left out.
	above *Layers
	// oneAnchor makes Pebble use its Bloom filters, and stop at the end of the anchor.
	oneAnchor bool

	key []byte
}

func (s *source) end(err error) { s.position, s.lazy, s.err = nil, false, err }

// seek moves to the first row at or after a key, in one of the source's slots. A layer is not read until load.
func (s *source) seek(key []byte) {
	if s.err != nil {
		return
	}
	if s.layer == nil {
		s.settle(s.seekPebble(key))
		return
	}
	for _, t := range s.layer.segment.Tables {
		var slot ident.Slot
		if bytes.HasPrefix(key, t.Prefix) {
			var id [row.IDBytes]byte
			copy(id[:], key[len(t.Prefix):])
			slot = row.ReadID(id[:]).Slot()
		} else if bytes.Compare(t.Prefix, key) < 0 {
			continue
		}
		switch next := nextSlot(&s.slots, slot); {
		case next == ident.Slots:
			continue
		case next == slot && bytes.HasPrefix(key, t.Prefix):
			s.key = append(s.key[:0], key...)
		default:
			s.key = row.AppendSlotStart(s.key[:0], t.Prefix, next)
		}
		s.position, s.lazy = s.key, true
		return
	}
	s.end(nil)
}

// load reads the row that a lazy source stands before. The source may then be lazy again, further on.
func (s *source) load() { s.settleLayer(s.rows.Seek(s.key)) }

func (s *source) next() {
	if s.layer == nil {
		s.settle(s.it.Next())
	} else {
		s.settleLayer(s.rows.Next())
	}
}

func (s *source) settleLayer(valid bool) {
	switch {
	case !valid:
		s.end(s.rows.Err())
	case !s.slots.Has(s.rows.Anchor().Slot()):
		s.seek(s.rows.Position())
	default:
		s.position, s.lazy, s.version = s.rows.Position(), false, version{revision: s.rows.Revision(), value: s.rows.Value()}
		if s.layer.Staged {
			s.revision = s.layer.Last
		}
	}
}

func (s *source) seekPebble(key []byte) bool {
	if s.key = s.key[:0]; s.isHistory {
		s.key = append(s.key, historyMark)
	}
	if s.key = append(s.key, key...); s.oneAnchor {
		return s.it.SeekPrefixGE(s.key)
	}
	return s.it.SeekGE(s.key)
}

// settle takes the iterator's row, or moves on to one in the source's slots.
func (s *source) settle(valid bool) {
	for valid {
		key, value := s.it.Key(), s.it.Value()
		if s.until = 0; s.isHistory {
			until, n := binary.Uvarint(value)
			key, value, s.until = key[1:], value[max(n, 0):], tuple.Revision(until)
		}
		if !isVersioned(key) || s.isHistory && s.until == 0 {
			s.end(disk.ErrCorrupt)
			return
		}
		slot := row.AnchorOf(key).Slot()
		if !s.slots.Has(slot) {
			valid = !s.oneAnchor && s.seekPebble(row.AppendSlotStart(nil, key, nextSlot(&s.slots, slot)))
			continue
		}
		s.position, s.revision = splitVersion(key)
		if s.value = value; s.above == nil || s.revision > s.above.stacks[slot].base {
			return
		}
		valid = s.it.Next()
	}
	s.end(s.it.Error())
}

// sources is a heap, by position.
type sources []*source

func (h sources) less(i, j int) bool { return bytes.Compare(h[i].position, h[j].position) < 0 }

// down is that of container/heap, without its calls through an interface.
func (h sources) down(i int) {
	for child := 2*i + 1; child < len(h); i, child = child, 2*child+1 {
		if child+1 < len(h) && h.less(child+1, child) {
			child++
		}
		if !h.less(child, i) {
			return
		}
		h[i], h[child] = h[child], h[i]
	}
}
