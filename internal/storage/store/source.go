package store

import (
	"bytes"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/storage/delta"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/segment"
)

// manyWritten is how many of the delta's rows one read of an anchor may have to sort before their shard is worth merging.
const manyWritten = 8192

// A read of a snapshot takes firstGatherBytes of a slot's rows from the delta, and twice as much each time that it needs
// the next, so that a long read makes few passes. All reads together grow by at most sharedGatherBytes.
const firstGatherBytes, sharedGatherBytes = 32 << 10, 8 << 20

// source is one of the ordered series of rows that a cursor merges: a layer, a file of the history or the delta.
type source struct {
	// position is nil once the source has ended. While lazy is set it is only a lower bound, which cost no read.
	position row.Position
	lazy     bool
	row.Version
	// rank decides between rows of one revision: the parts of one import may repeat a relationship.
	rank  int
	slots ident.SlotSet
	err   error

	layer *layer
	rows  segment.Cursor
	// sifter moves rows if sifts is set.
	sifter segment.Sifter
	sifts  bool
	// copyable is set in a merge that may take its rows as they are.
	copyable bool
	// gap is what nextGap returned for gapFrom.
	gapFrom, gap ident.Slot

	// cursor is set for the delta. written holds its rows that start with gathered, from a key on, and at is the present one.
	cursor             *cursor
	written            delta.Reader
	gathered, from     []byte
	slot, gatheredSlot ident.Slot
	at                 int
	// gatherBytes bounds those rows, unless it is zero. It has grownBytes of the store's gatherRoom.
	gatherBytes, grownBytes int

	// oneAnchor is set if the cursor reads no further than one anchor.
	oneAnchor bool

	key []byte
}

func (s *source) isHistory() bool { return s.layer != nil && s.layer.History }

// nextGap returns the first slot after that of a layer's row which is not the source's.
func (s *source) nextGap() ident.Slot {
	if slot := s.rows.Anchor().Slot(); slot < s.gapFrom || slot >= s.gap {
		s.gapFrom, s.gap = slot, nextSlot(new(allSlots.Minus(s.slots)), slot)
	}
	return s.gap
}

func (s *source) end(err error) { s.position, s.lazy, s.err = nil, false, err }

// seek moves to the first row at or after a key, in one of the source's slots. Nothing is read before load.
func (s *source) seek(key []byte) {
	switch {
	case s.err != nil:
	case s.layer != nil:
		if !standInFirst(s, s.layer.segment.Tables, func(t *segment.Table) []byte { return t.Prefix }, key) {
			s.end(nil)
		}
	case !standInFirst(s, s.cursor.layers.rows.Tables(), func(table []byte) []byte { return table }, key):
		s.end(nil)
	}
}

// standInFirst is standBefore for the first of some sorted tables that will do. A schema may have tens of thousands.
func standInFirst[T any](s *source, tables []T, prefixOf func(T) []byte, key []byte) bool {
	first, _ := slices.BinarySearchFunc(tables, key, func(table T, key []byte) int {
		prefix := prefixOf(table)
		return bytes.Compare(prefix, key[:min(len(prefix), len(key))])
	})
	return slices.ContainsFunc(tables[first:], func(table T) bool { return s.standBefore(prefixOf(table), key) })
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
		s.settleLayer(s.seekRow())
		return
	}
	c, prefix := s.cursor, s.key[:row.TableLen(s.key)]
	if len(c.prefix) > len(prefix) {
		prefix = c.prefix
	}
	isElsewhere := len(s.gathered) == 0 || !bytes.HasPrefix(prefix, s.gathered) || s.slot != s.gatheredSlot || bytes.Compare(s.key, s.from) < 0
	if rest := s.written.Rest(); isElsewhere || (rest != nil && bytes.Compare(s.key, rest) >= 0) {
		switch {
		case !c.snapshot:
		case s.gatherBytes == 0:
			s.gatherBytes = c.store.firstGatherBytes
		case !isElsewhere && c.store.gatherRoom.TryAcquire(int64(s.gatherBytes)):
			s.gatherBytes, s.grownBytes = 2*s.gatherBytes, s.grownBytes+s.gatherBytes
		}
		s.gathered, s.from, s.gatheredSlot = append(s.gathered[:0], prefix...), append(s.from[:0], s.key...), s.slot
		// A row that its base has made needless would come back to life, if what replaced it has expired and been left out.
		err := s.written.Gather(delta.Selection{
			Slot: s.slot, Prefix: prefix, From: s.key, After: c.layers.stacks[s.slot].base, Through: c.at, Newest: c.snapshot,
			MaxBytes: s.gatherBytes, Pace: c.pace,
		})
		if err != nil {
			s.end(err)
			return
		}
		if replaced := s.written.Replaced(); replaced > 0 {
			c.passDead(s.slot, replaced)
		}
		if s.written.Sort(); s.oneAnchor && s.written.Len()+s.written.Postponed() > manyWritten {
			c.store.merger.reportDead(s.slot)
		}
	}
	s.at = s.written.Search(s.key)
	s.settleDelta()
}

func (s *source) seekRow() bool {
	if s.sifts {
		return s.sifter.Seek(s.key)
	}
	return s.rows.Seek(s.key)
}

func (s *source) next() {
	switch {
	case s.layer == nil:
		s.at++
		s.settleDelta()
	case s.sifts:
		s.settleLayer(s.sifter.Next())
	default:
		s.settleLayer(s.rows.Next())
	}
}

func (s *source) settleDelta() {
	switch {
	case s.at < s.written.Len():
		r := s.written.Row(s.at)
		s.position, s.lazy, s.Version = r.Position, false, row.Version{Revision: r.Revision, Value: r.Value}
	case s.written.Rest() != nil:
		s.seek(s.written.Rest())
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
		s.position, s.lazy, s.Version = s.rows.Position(), false, row.Version{Revision: s.rows.Revision(), Until: s.rows.Until(), Value: s.rows.Value()}
		if s.layer.Staged {
			s.Revision = s.layer.Last
		}
	}
}

// sources is a heap, by position and then newest first.
type sources []*source

func (h sources) less(i, j int) bool {
	order := bytes.Compare(h[i].position, h[j].position)
	if order == 0 {
		return h[i].Revision > h[j].Revision
	}
	return order < 0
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
