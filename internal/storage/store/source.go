package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/storage/delta"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/segment"
)

// manyWritten is how many of the delta's rows one read of an anchor may have to sort before their shard is worth merging.
const manyWritten = 8192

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

	// cursor is set for the delta. written holds its rows that start with gathered, from a key on, and at is the present one.
	cursor             *cursor
	written            delta.Reader
	gathered, from     []byte
	slot, gatheredSlot ident.Slot
	at                 int

	// it is set for the history.
	it *pebble.Iterator
	// oneAnchor makes Pebble use its Bloom filters, and stop at the end of the anchor.
	oneAnchor bool

	key []byte
}

func (s *source) end(err error) { s.position, s.lazy, s.err = nil, false, err }

// seek moves to the first row at or after a key, in one of the source's slots. Only the history is read before load.
func (s *source) seek(key []byte) {
	switch {
	case s.err != nil:
	case s.it != nil:
		s.settle(s.seekPebble(key))
	case s.layer != nil:
		if !slices.ContainsFunc(s.layer.segment.Tables, func(t *segment.Table) bool { return s.standBefore(t.Prefix, key) }) {
			s.end(nil)
		}
	case !slices.ContainsFunc(s.cursor.layers.rows.Tables(), func(table []byte) bool { return s.standBefore(table, key) }):
		s.end(nil)
	}
}

// standBefore makes the source lazy, before the first row that it may have in a table at or after a key, if there is one.
func (s *source) standBefore(table, key []byte) bool {
	var slot ident.Slot
	if bytes.HasPrefix(key, table) {
		var id [row.IDBytes]byte
		copy(id[:], key[len(table):])
		slot = row.ReadID(id[:]).Slot()
	} else if bytes.Compare(table, key) < 0 {
		return false
	}
	switch next := nextSlot(&s.slots, slot); {
	case next == ident.Slots:
		return false
	case next == slot && bytes.HasPrefix(key, table):
		s.key = append(s.key[:0], key...)
		s.slot = slot
	default:
		s.key = row.AppendSlotStart(s.key[:0], table, next)
		s.slot = next
	}
	s.position, s.lazy = s.key, true
	return true
}

// load reads the row that a lazy source stands before. The source may then be lazy again, further on.
func (s *source) load() {
	if s.layer != nil {
		s.settleLayer(s.rows.Seek(s.key))
		return
	}
	c, prefix := s.cursor, s.key[:row.TableLen(s.key)]
	if len(c.prefix) > len(prefix) {
		prefix = c.prefix
	}
	if len(s.gathered) == 0 || !bytes.HasPrefix(prefix, s.gathered) || s.slot != s.gatheredSlot || bytes.Compare(s.key, s.from) < 0 {
		s.gathered, s.from, s.gatheredSlot = append(s.gathered[:0], prefix...), append(s.from[:0], s.key...), s.slot
		// A row that its base has made needless would come back to life, if what replaced it has expired and been left out.
		err := s.written.Gather(delta.Selection{Slot: s.slot, Prefix: prefix, From: s.key, After: c.layers.stacks[s.slot].base, Through: c.at})
		if err != nil {
			s.end(err)
			return
		}
		if s.written.Sort(); s.oneAnchor && s.written.Len() > manyWritten {
			c.store.reportDead(s.slot)
		}
	}
	s.at = s.written.Search(s.key)
	s.settleDelta()
}

func (s *source) next() {
	switch {
	case s.it != nil:
		s.settle(s.it.Next())
	case s.layer != nil:
		s.settleLayer(s.rows.Next())
	default:
		s.at++
		s.settleDelta()
	}
}

func (s *source) settleDelta() {
	switch {
	case s.at < s.written.Len():
		r := s.written.Row(s.at)
		s.position, s.lazy, s.version = r.Position, false, version{revision: r.Revision, value: r.Value}
	case s.oneAnchor:
		s.end(nil)
	default:
		s.key = row.AppendSlotStart(s.key[:0], s.gathered, s.slot+1)
		s.seek(s.key)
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
	if s.key = append(append(s.key[:0], historyMark), key...); s.oneAnchor {
		return s.it.SeekPrefixGE(s.key)
	}
	return s.it.SeekGE(s.key)
}

// settle takes the iterator's row, or moves on to one in the source's slots.
func (s *source) settle(valid bool) {
	for valid {
		key, value := s.it.Key()[1:], s.it.Value()
		until, n := binary.Uvarint(value)
		if !isVersioned(key) || until == 0 {
			s.end(disk.ErrCorrupt)
			return
		}
		slot := row.AnchorOf(key).Slot()
		if !s.slots.Has(slot) {
			valid = !s.oneAnchor && s.seekPebble(row.AppendSlotStart(nil, key, nextSlot(&s.slots, slot)))
			continue
		}
		s.position, s.revision = splitVersion(key)
		s.until, s.value = tuple.Revision(until), value[n:]
		return
	}
	s.end(s.it.Error())
}

// sources is a heap, by position. The history comes last among equals.
type sources []*source

func (h sources) less(i, j int) bool {
	order := bytes.Compare(h[i].position, h[j].position)
	return order < 0 || order == 0 && h[j].it != nil
}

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
