package delta

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/platform/hugepage"
)

// preloaded is all the rows of some slots. A merge goes through its slots once for each table, and would read each
// of their pieces as often. But the pieces of neighbouring slots lie side by side, so all can be had in a few reads.
type preloaded struct {
	slots ident.SlotSet
	data  []byte
	// places are in order of slot and arrival, and those of a slot end where the next one's start.
	places []printedPlace
	starts [ident.Slots + 1]int
	pieces []loadedPiece
}

type printedPlace struct {
	place
	fingerprint uint64
}

type loadedPiece struct {
	piece
	// place is the number of its first row's.
	place int
}

// preloads holds them for their memory.
var preloads = sync.Pool{New: func() any { return new(preloaded) }}

func (l *preloaded) of(slot ident.Slot) []printedPlace {
	return l.places[l.starts[slot]:l.starts[slot+1]]
}

// Preload reads the rows that some slots have now, so that Gather reads nothing for those. It calls pace now and then.
func (r *Reader) Preload(slots ident.SlotSet, pace func()) error {
	r.unload()
	l := preloads.Get().(*preloaded)
	size := r.rows.Size(slots)
	// The room to spare is for the rows that are still in memory, and for the next merge.
	if cap(l.data) < size.FileBytes+size.FileBytes/16 || cap(l.places) < size.Rows {
		l.data, l.places = hugepage.Room[byte](size.FileBytes+size.FileBytes/2), hugepage.Room[printedPlace](size.Rows+size.Rows/2)
	}
	l.data, l.places, l.pieces = l.data[:0], l.places[:0], l.pieces[:0]
	for slot := range ident.Slot(ident.Slots) {
		if slots.Has(slot) {
			l.plan(r.rows, slot)
			pace()
		}
		l.starts[slot+1] = len(l.places)
	}
	r.pace = pace
	slices.SortFunc(l.pieces, func(a, b loadedPiece) int {
		r.step(quickStepsPerPace)
		return cmp.Compare(a.offset, b.offset)
	})
	for pieces := l.pieces; len(pieces) > 0; pace() {
		n, err := l.read(r, pieces)
		if err != nil {
			return err
		}
		pieces = pieces[n:]
	}
	l.slots, r.loaded, r.found = slots, l, l.data
	return nil
}

// plan notes a slot's pieces, and makes places for their rows. It takes the rows that are in memory at once.
func (l *preloaded) plan(rows *Rows, slot ident.Slot) {
	start := len(l.data)
	s, _ := rows.snapshot(slot, 0, 0, l.data, math.MaxInt)
	l.data = s.tail
	prints := printReader{prints: s.prints}
	for _, p := range s.pieces {
		l.pieces = append(l.pieces, loadedPiece{p, len(l.places)})
		for _, bits := range prints.next(p) {
			l.places = append(l.places, printedPlace{fingerprint: bits})
		}
		l.places = append(l.places, make([]printedPlace, p.rows-p.printed)...)
	}
	for start < len(l.data) {
		l.places = append(l.places, printedPlace{})
		start = l.settle(len(l.places)-1, start, false)
	}
}

// settle makes a place that of the row which starts at an offset in the data, and returns where that ends.
func (l *preloaded) settle(number, start int, printed bool) (end int) {
	var r Row
	p, rest := &l.places[number], r.cut(l.data[start:])
	if p.place = placeOf(&r, l.data[start:], start); !printed {
		p.fingerprint, _ = fingerprint(r.Position)
	}
	return len(l.data) - len(rest)
}

// read reads the first few pieces, as far as they follow each other in one file, and returns how many.
func (l *preloaded) read(r *Reader, pieces []loadedPiece) (n int, _ error) {
	offset, size, in := pieces[0].offset, 0, r.fileAt(pieces[0].offset)
	for n < len(pieces) && size < writeBytes/4 && pieces[n].offset == offset+int64(size) && r.fileAt(pieces[n].offset) == in {
		size, n = size+pieces[n].size(), n+1
	}
	start := len(l.data)
	l.data = slices.Grow(l.data, size)[:start+size]
	if err := r.readAt(l.data[start:], offset); err != nil {
		return 0, err
	}
	for _, p := range pieces[:n] {
		if err := p.verify(l.data[start:][:p.size()]); err != nil {
			return 0, err
		}
		start += headerBytes
		for i := range int(p.rows) {
			start = l.settle(p.place+i, start, p.printed > 0)
		}
	}
	return n, nil
}

// gatherLoaded is Gather, for a slot that has been preloaded. The selected rows' fingerprints have some bits.
func (r *Reader) gatherLoaded(sel *Selection, bits, mask uint64) {
	places := r.loaded.of(sel.Slot)
	for i := range places {
		if places[i].fingerprint&mask == bits {
			r.order = append(r.order, places[i].place)
		}
	}
	selected := 0
	for i, p := range r.order {
		if each := r.Row(i); sel.has(&each) {
			r.order[selected] = p
			selected++
		}
		r.step(quickStepsPerPace)
	}
	r.order = r.order[:selected]
}

func (r *Reader) unload() {
	if r.loaded != nil {
		preloads.Put(r.loaded)
		r.loaded, r.found = nil, nil
	}
}
