package unsorted

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"
	"sort"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/storage/row"
)

const (
	// MaxSortBytes is the most that a Sorter may be given, so that an offset takes 32 bits.
	MaxSortBytes = 2 << 30
	// sortBytesPerRow is two places, and a part of the entries of the anchor that has most rows.
	sortBytesPerRow = 40
	// stepsPerPace is about 20 µs of work.
	stepsPerPace = 128
	// lookAhead is how many streaks before their turn are asked of the memory.
	lookAhead = 12
)

// Size measures some bundles.
type Size struct{ Rows, Bytes int }

// Size returns that of the bundle.
func (b Bundle) Size() Size { return Size{b.Rows, len(b.Encoded)} }

// Plus returns the sum of two sizes.
func (s Size) Plus(other Size) Size { return Size{s.Rows + other.Rows, s.Bytes + other.Bytes} }

// SortBytes returns about how much memory it takes to sort the bundles.
func (s Size) SortBytes() int { return s.Bytes + s.Rows*sortBytesPerRow }

// Catalog puts the shapes of all the parts of a load in order. It is immutable.
type Catalog struct {
	// ranks gives each part's shapes their place in shapes.
	ranks  [][]uint32
	shapes []rankedShape
	tables [][]byte
}

type rankedShape struct {
	table int
	run   []byte
}

// NewCatalog takes the shapes of each part.
func NewCatalog(parts [][]Shape) (*Catalog, error) {
	c, ranks := new(Catalog), map[Shape]uint32{}
	for _, shapes := range parts {
		for _, shape := range shapes {
			ranks[shape] = 0
		}
	}
	for rank, shape := range slices.Sorted(maps.Keys(ranks)) {
		names := []byte(shape)
		table, run := names[:row.TableLen(names)], names[row.TableLen(names):]
		if len(table) < 3 || !slices.Contains(row.Sides[:], row.Side(table[0])) || !row.IsWhole(names) {
			return nil, ErrMalformed
		}
		if rank == 0 || !bytes.Equal(table, c.tables[len(c.tables)-1]) {
			c.tables = append(c.tables, table)
		}
		ranks[shape], c.shapes = uint32(rank), append(c.shapes, rankedShape{len(c.tables) - 1, run})
	}
	for _, shapes := range parts {
		own := make([]uint32, len(shapes))
		for i, shape := range shapes {
			own[i] = ranks[shape]
		}
		c.ranks = append(c.ranks, own)
	}
	return c, nil
}

// Sorter sorts bundles in memory.
//
// It moves no row. IDs are hashes, so a radix sort of their high halves puts the streaks in order of anchor. Only the
// rows of one anchor are then compared, while they are in the cache.
type Sorter struct {
	catalog *Catalog
	cluster *ident.Cluster
	pace    func()
	steps   int

	rows []byte
	// tables has the places of each of the catalog's.
	tables [][]place

	// entries are the rows whose anchors start with anchorHi.
	entries  []entry
	anchorHi uint64

	text, position, value []byte
}

// place finds a streak.
type place struct {
	anchorHi     uint64
	offset, part uint32
}

// entry finds a row, among those whose anchors have the same high half.
type entry struct {
	anchorLo uint64
	// peerStart is the first bytes of the peer's id, which settle most comparisons.
	peerStart            uint64
	rank, offset, streak uint32
}

// NewSorter returns an empty sorter, with room for so many bytes of bundles. It calls pace between its steps.
func NewSorter(catalog *Catalog, cluster *ident.Cluster, sizeBytes int, pace func()) *Sorter {
	return &Sorter{catalog: catalog, cluster: cluster, pace: pace, rows: make([]byte, 0, sizeBytes), tables: make([][]place, len(catalog.tables))}
}

func (s *Sorter) step() {
	if s.steps++; s.steps%stepsPerPace == 0 {
		s.pace()
	}
}

func anchorType(table []byte) []byte { return table[1 : len(table)-1] }

// Add copies a bundle of one of the catalog's parts.
func (s *Sorter) Add(part int, b Bundle) error {
	ranks, table := s.catalog.ranks[part], -1
	var r packedRow
	var ok bool
	for rest := b.packed; len(rest) > 0; {
		s.step()
		offset := len(s.rows) + len(b.packed) - len(rest)
		if rest, ok = r.cut(rest); !ok || r.shape >= uint64(len(ranks)) {
			return ErrMalformed
		}
		own := s.catalog.shapes[ranks[r.shape]].table
		if r.anchor != nil {
			table, s.text = own, r.anchor.AppendTo(s.text[:0])
			id := ident.Of(s.cluster, anchorType(s.catalog.tables[table]), s.text)
			ok = id.Slot() == b.Slot
			s.tables[table] = append(doubled(s.tables[table]), place{id.Hi, uint32(offset), uint32(part)})
		}
		if !ok || own != table {
			return ErrMalformed
		}
	}
	s.rows = append(s.rows, b.packed...)
	return nil
}

// doubled returns a slice with room for one more. Append alone would copy a long one five times over.
func doubled[T any](items []T) []T {
	if len(items) < cap(items) {
		return items
	}
	return append(make([]T, 0, 2*len(items)+16), items...)
}

// Drain visits the rows in order, and empties the sorter. The arguments are valid only during a visit.
// Of rows with one position it visits the one that was added last, and returns the relationship of one such.
func (s *Sorter) Drain(visit func(row.Position, []byte) error) (repeated *tuple.Key, _ error) {
	longest := 0
	for _, places := range s.tables {
		longest = max(longest, len(places))
	}
	spare := make([]place, longest)
	for i, places := range s.tables {
		s.sortPlaces(places, spare[:len(places)])
		for len(places) > 0 {
			places = s.takeAnchor(s.catalog.tables[i], places)
			if err := s.visitEntries(s.catalog.tables[i], visit, &repeated); err != nil {
				return nil, err
			}
		}
		s.tables[i] = nil
	}
	s.rows = s.rows[:0]
	return repeated, nil
}

// fewPlaces are sorted by insertion.
const fewPlaces = 32

// sortPlaces deals the places into bins by the first eight bits in which they differ, and then sorts each bin.
func (s *Sorter) sortPlaces(places, spare []place) {
	s.step()
	if len(places) <= fewPlaces {
		for i, p := range places {
			for ; i > 0 && places[i-1].anchorHi > p.anchorHi; i-- {
				places[i] = places[i-1]
			}
			places[i] = p
		}
		return
	}
	var differing uint64
	s.inSteps(places, func(some []place) {
		for _, p := range some {
			differing |= p.anchorHi ^ places[0].anchorHi
		}
	})
	if differing == 0 {
		return
	}
	shift := max(bits.Len64(differing)-8, 0)
	var next [1<<8 + 1]int
	spare = spare[:0]
	s.inSteps(places, func(some []place) {
		spare = append(spare, some...)
		for _, p := range some {
			next[int(uint8(p.anchorHi>>shift))+1]++
		}
	})
	for bin := range 1 << 8 {
		next[bin+1] += next[bin]
	}
	s.inSteps(spare, func(some []place) {
		for _, p := range some {
			bin := uint8(p.anchorHi >> shift)
			places[next[bin]] = p
			next[bin]++
		}
	})
	start := 0
	for _, end := range next[:1<<8] {
		if end-start > 1 {
			s.sortPlaces(places[start:end], spare)
		}
		start = end
	}
}

func (s *Sorter) inSteps(places []place, do func([]place)) {
	const placesPerPace = 32 * stepsPerPace
	for ; len(places) > placesPerPace; places = places[placesPerPace:] {
		do(places[:placesPerPace])
		s.pace()
	}
	do(places)
}

// takeAnchor makes sorted entries of the first places, as far as they share their high half, and returns the rest.
func (s *Sorter) takeAnchor(table []byte, places []place) []place {
	s.entries, s.anchorHi = s.entries[:0], places[0].anchorHi
	if room := cap(s.entries); room < len(places) && places[room].anchorHi == s.anchorHi { // A wildcard may have tens of millions.
		streaks := sort.Search(len(places), func(i int) bool { return places[i].anchorHi > s.anchorHi })
		s.entries = make([]entry, 0, max(streaks+streaks/8, 2*room))
	}
	var r packedRow
	var anchor []byte
	var anchorLo uint64
	for ; len(places) > 0 && places[0].anchorHi == s.anchorHi; places = places[1:] {
		if len(places) > lookAhead {
			prefetch.Slice(s.rows[places[lookAhead].offset:], 64)
		}
		p := places[0]
		for rest, more := s.rows[p.offset:], true; more; more = len(rest) > 0 && rest[0]&sameAnchor != 0 {
			s.step()
			offset := len(s.rows) - len(rest)
			rest, _ = r.cut(rest) // Add has read it.
			if r.anchor != nil && !bytes.Equal(r.anchor, anchor) {
				anchor, s.text = r.anchor, r.anchor.AppendTo(s.text[:0])
				anchorLo = ident.Of(s.cluster, anchorType(table), s.text).Lo
			}
			s.text = binary.BigEndian.AppendUint64(r.peer.AppendTo(s.text[:0]), 0)
			s.entries = append(doubled(s.entries), entry{
				anchorLo: anchorLo, peerStart: binary.BigEndian.Uint64(s.text),
				rank: s.catalog.ranks[p.part][r.shape], offset: uint32(offset), streak: p.offset,
			})
		}
	}
	slices.SortFunc(s.entries, func(a, b entry) int {
		if order := s.compare(&a, &b); order != 0 {
			return order
		}
		return cmp.Compare(a.offset, b.offset)
	})
	return places
}

// compare orders entries by position.
func (s *Sorter) compare(a, b *entry) int {
	s.step()
	switch {
	case a.anchorLo != b.anchorLo:
		return cmp.Compare(a.anchorLo, b.anchorLo)
	case a.rank != b.rank:
		return cmp.Compare(a.rank, b.rank)
	case a.peerStart != b.peerStart:
		return cmp.Compare(a.peerStart, b.peerStart)
	}
	return s.rowAt(a.offset).peer.Compare(s.rowAt(b.offset).peer)
}

func (s *Sorter) rowAt(offset uint32) (r packedRow) {
	r.cut(s.rows[offset:]) // Add has read it.
	return r
}

func (s *Sorter) visitEntries(table []byte, visit func(row.Position, []byte) error, repeated **tuple.Key) error {
	var anchorEnd, nameEnd int
	replaces := false
	for i := range s.entries {
		e := &s.entries[i]
		if i == 0 || e.anchorLo != s.entries[i-1].anchorLo {
			s.text = s.rowAt(e.streak).anchor.AppendTo(s.text[:0])
			s.position = row.AppendID(append(s.position[:0], table...), ident.ID{Hi: s.anchorHi, Lo: e.anchorLo})
			s.value = tuple.AppendString(s.value[:0], s.text)
			anchorEnd, nameEnd = len(s.position), len(s.value)
		}
		if i+1 < len(s.entries) && s.compare(e, &s.entries[i+1]) == 0 {
			replaces = true
			continue
		}
		r := s.rowAt(e.offset)
		s.position = append(r.peer.AppendTo(append(s.position[:anchorEnd], s.catalog.shapes[e.rank].run...)), 0)
		s.value = append(s.value[:nameEnd], r.payload...)
		if !row.IsWhole(s.position[anchorEnd:]) {
			return ErrMalformed
		}
		if replaces && *repeated == nil {
			t, err := row.DecodeTuple(s.position, s.value)
			if err != nil {
				return ErrMalformed
			}
			*repeated = &t.Key
		}
		if err := visit(s.position, s.value); err != nil {
			return err
		}
	}
	return nil
}
