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
// All that it gives is right only if it IsExact afterwards. The zero value has no object.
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
func (r *Reader) IsExact() bool { return r.table == nil || r.table.epoch.Load() == r.epoch }

// Revision returns the one that it reads at.
func (r *Reader) Revision() tuple.Revision { return r.at }

// IsClosed reports whether the halo is likely to have all that its objects, and the node's own, lead to.
func (r *Reader) IsClosed() bool { return r.table != nil && r.table.isClosed.Load() }

// Find returns an object's number, if it has one.
func (r *Reader) Find(id ident.ID) (Number, bool) {
	if r.table == nil {
		return 0, false
	}
	n, _, ok := r.table.find(id)
	return n, ok
}

// HasList reports whether the halo has some form of an object's list.
func (r *Reader) HasList(id ident.ID) bool {
	n, b, ok := r.table.find(id)
	return ok && b.form(n.position()).hasList()
}

// AppendList is Halo.AppendList at the reader's revision.
func (r *Reader) AppendList(dst list.List, id ident.ID, maxBytes int) (_ list.List, from tuple.Revision, ok bool) {
	if r.table == nil {
		return dst, 0, false
	}
	return r.halo.AppendList(dst, id, r.at, maxBytes)
}

// Overlap is how many objects are worth prefetching together.
const Overlap = 32

// PrefetchIDs makes Find of some objects quicker.
func (r *Reader) PrefetchIDs(ids []ident.ID) {
	if r.table != nil {
		r.table.prefetch(ids)
	}
}

// Prefetch makes Open of up to Overlap objects quicker. Each would wait for memory four times, and here those waits overlap.
func (r *Reader) Prefetch(numbers []Number) {
	t, burst := r.table, make(prefetch.Burst, 0, 4*Overlap)
	for _, n := range numbers {
		burst = prefetch.Append(burst, &t.buckets[n.index()])
	}
	burst = burst.Start()
	for _, n := range numbers {
		burst = prefetch.Append(burst, t.buckets[n.index()].Load())
	}
	burst = burst.Start()
	for _, n := range numbers {
		if b, ok := t.holder(n); ok {
			rows, at := b.rows(), n.position()
			burst = prefetch.Append(prefetch.Append(burst, &b.fingerprints()[at]), &b.forms()[at])
			burst = prefetch.Append(prefetch.Append(burst, &rows[(at+1)*rowBytes-1]), &rows[max(at*rowBytes-rowBytes/2, 0)])
		}
	}
	burst = burst.Start()
	for _, n := range numbers {
		if b, ok := t.holder(n); ok {
			cell, _ := r.halo.stamps.cell(b.id(n).Lo)
			burst = prefetch.AppendSlice(prefetch.Append(burst, cell), b.list(n.position()), 1)
		}
	}
	burst.Start()
}

// Object is what a number stands for.
type Object struct {
	ID ident.ID
	// IsWanted is set if the halo is about to read its list.
	IsWanted bool
	// IsPlain is set if its list has only links to numbered objects, with no conditions or expiry. Otherwise AppendList may have it.
	IsPlain bool
	// A plain object has had its runs, with LinkCount links in all, since the revision From.
	Runs      []Run
	LinkCount int
	From      tuple.Revision
}

// Run is an object's links of one kind.
type Run struct {
	Tag plan.Tag
	Links
}

// ID returns that of the object which has a number. A position that has been freed keeps its ID until it is used again.
func (r *Reader) ID(n Number) ident.ID {
	if b, ok := r.table.holder(n); ok {
		return b.id(n)
	}
	return ident.ID{}
}

// Open overwrites an object with the one that has a number, and reuses its memory.
func (r *Reader) Open(n Number, o *Object) {
	*o = Object{Runs: o.Runs[:0]}
	b, ok := r.table.holder(n)
	if !ok {
		return
	}
	f := b.form(n.position())
	o.ID, o.IsWanted = b.id(n), f != 0 && f.state() == wanted
	l, ok := r.table.stored(&b, n)
	o.From = r.halo.stamps.get(list.Shorten(o.ID))
	o.IsPlain = ok && len(l.edits) == 0 && o.From <= r.at
	for rest := l.packed; len(rest) > 0 && o.IsPlain; {
		var run packedRun
		run, rest, _ = rest.next()
		o.IsPlain, o.LinkCount, o.Runs = run.links != nil, o.LinkCount+run.links.Len(), append(o.Runs, Run{run.tag, run.links})
	}
}

// Links holds the numbers of the objects that some relationships lead to.
type Links []byte

// Len returns how many there are.
func (l Links) Len() int { return len(l) / numberBytes }

// At returns one of them.
func (l Links) At(i int) Number { return number(le.Uint32(l[i*numberBytes:])) }
