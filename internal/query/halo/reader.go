package halo

import (
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/storage/list"
)

// Number names an object for one Reader.
type Number = number

// Reader reads the halo by numbers, at one revision, and so follows a link without looking anything up.
// All that it gives is right only if it IsExact afterwards.
type Reader struct {
	halo  *Halo
	table *table
	at    tuple.Revision
	epoch uint64
}

// Reader returns one for a revision that the node has applied, or false if the halo has nothing for that.
func (h *Halo) Reader(at tuple.Revision) (Reader, bool) {
	t := h.table.Load()
	if t == nil || h.isPastGap(at) {
		return Reader{}, false
	}
	return Reader{h, t, at, t.epoch.Load()}, true
}

// IsExact reports whether every number has named the same object throughout.
func (r *Reader) IsExact() bool { return r.table.epoch.Load() == r.epoch }

// Find returns an object's number, if it has one.
func (r *Reader) Find(id ident.ID) (Number, bool) {
	n, _, ok := r.table.find(id)
	return n, ok
}

// HasList reports whether the halo has some form of an object's list.
func (r *Reader) HasList(id ident.ID) bool {
	n, b, ok := r.table.find(id)
	return ok && b.form(n.position()).hasList()
}

// Overlap is how many objects are worth prefetching together.
const Overlap = 16

// Prefetch makes Open of up to Overlap objects quicker. Each would wait for memory four times, and here those waits overlap.
func (r *Reader) Prefetch(numbers []Number) {
	t := r.table
	for _, n := range numbers {
		prefetch.One(&t.buckets[n.index()])
	}
	for _, n := range numbers {
		if h := t.buckets[n.index()].Load(); h != nil {
			prefetch.One(h)
		}
	}
	var holders [Overlap]bucket
	for i, n := range numbers {
		if b, ok := t.holder(n); ok {
			holders[i] = b
			prefetch.Two(&b.fingerprints()[n.position()], &b.forms()[n.position()])
			prefetch.Two(&b.rows()[n.position()*rowBytes], &b.rows()[max(n.position()*rowBytes-1, 0)])
		}
	}
	for i, n := range numbers {
		if b := &holders[i]; b.count > 0 {
			cell, _ := r.halo.stamps.cell(b.id(n).Lo)
			prefetch.One(cell)
			if l := b.list(n.position()); len(l) > 0 {
				prefetch.One(&l[0])
			}
		}
	}
}

// Object is what a number stands for.
type Object struct {
	ID ident.ID
	// IsWanted is set if the halo is about to read its list.
	IsWanted bool
	// IsPlain is set if its list has only links to numbered objects, with no conditions or expiry. Otherwise Halo.AppendList may have it.
	IsPlain bool
	links   packed
}

// Open returns the object that has a number.
func (r *Reader) Open(n Number) Object {
	b, ok := r.table.holder(n)
	if !ok {
		return Object{}
	}
	f := b.form(n.position()) // A position that has been freed keeps its ID until it is used again.
	o := Object{ID: b.id(n), IsWanted: f != 0 && f.state() == wanted}
	l, ok := r.table.stored(&b, n)
	o.links, o.IsPlain = l.packed, ok && len(l.edits) == 0 && r.halo.stamps.get(list.Shorten(o.ID)) <= r.at
	for run, rest, ok := l.packed.next(); ok; run, rest, ok = rest.next() {
		o.IsPlain = o.IsPlain && len(run.verbatim) == 0
	}
	return o
}

// Links holds the numbers of the objects that some relationships lead to.
type Links []byte

// Len returns how many there are.
func (l Links) Len() int { return len(l) / numberBytes }

// At returns one of them.
func (l Links) At(i int) Number { return number(le.Uint32(l[i*numberBytes:])) }

// Links returns a plain object's links of one kind.
func (o *Object) Links(tag plan.Tag) Links {
	for run, rest, ok := o.links.next(); ok; run, rest, ok = rest.next() {
		if run.tag == tag {
			return run.links
		}
	}
	return nil
}
