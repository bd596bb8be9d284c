package halo

import (
	"cmp"
	"slices"

	"quillhouse.example/pemba/internal/model/invariants"
)

// rewrite gathers changes to one bucket, which commit then replaces. No object may be named meanwhile.
type rewrite struct {
	table *table
	index int
	old   bucket
	// patches has at most one for each position, and listBytes is what the lists take with them.
	patches   []patch
	listBytes int
}

type patch struct {
	position int
	form     form
	list     packed
}

func (t *table) rewrite(index int) rewrite {
	r := rewrite{table: t, index: index, old: t.bucket(index), patches: t.patches[:0]}
	if r.old.count > 0 {
		r.listBytes = len(r.old.lists())
	}
	return r
}

// put gives a position another form and list.
func (r *rewrite) put(n number, f form, l packed) {
	t, was := r.table, r.old.form(n.position())
	if was.state() == long {
		old, _ := t.long.LoadAndDelete(n)
		t.sizeBytes.Add(-int64(old.(*longList).sizeBytes()))
	}
	t.counts[was]--
	t.counts[f]++
	t.hasFreed = t.hasFreed || f == 0
	r.listBytes += len(l) - len(r.old.list(n.position()))
	r.patches = append(r.patches, patch{n.position(), f, l})
}

// unset takes an object's list, if it has one.
func (r *rewrite) unset(n number, to state) {
	r.put(n, r.old.form(n.position()).in(to), nil)
	if to == wanted {
		r.table.wanting.add(r.index)
	}
}

// set gives an object a list, which must last until the commit.
func (r *rewrite) set(n number, l packed) {
	// However many lists of up to fairBytes follow, they fit in what the others leave.
	const fairBytes = maxListBytes / 2 / maxEntries
	f := r.old.form(n.position())
	if len(l) <= fairBytes || (len(l) <= shortBytes && r.listBytes+len(l) <= maxListBytes/2) {
		r.put(n, f.in(short), l)
		return
	}
	r.put(n, f.in(long), nil)
	r.table.setLong(n, &longList{packed: slices.Clone(l)})
}

func (r *rewrite) commit() {
	if len(r.patches) > 0 {
		r.table.publish(r.index, r.result())
	}
}

// result returns the new bucket, which no reader has yet.
func (r *rewrite) result() bucket {
	old := &r.old
	if invariants.Enabled {
		invariants.Assert(r.table.bucket(r.index).count == old.count, "an object was added to a bucket of the halo while that was being rewritten")
		invariants.Assert(r.listBytes <= maxListBytes, "a bucket of the halo has %d bytes of lists", r.listBytes)
	}
	slices.SortFunc(r.patches, func(a, b patch) int { return cmp.Compare(a.position, b.position) })
	// During a survey a bucket gains about as many objects as lists, and room for those now saves a copy.
	b := newBucket(old.count, max(old.capacity, min(old.count+len(r.patches)-1, old.count+2*spareEntries, maxEntries)), r.listBytes)
	copy(b.fingerprints(), old.fingerprints())
	copy(b.forms(), old.forms())
	copy(b.rows(), old.rows())
	// The lists before the position next have been written, and end at end. In the old bucket they end at oldEnd.
	next, end, oldEnd := 0, 0, 0
	keepUpTo := func(position int) {
		if position > next {
			b.shiftEnds(next, position, end-oldEnd)
			end += copy(b.lists()[end:], old.lists()[oldEnd:old.end(position-1)])
		}
	}
	for _, p := range r.patches {
		keepUpTo(p.position)
		end += copy(b.lists()[end:], p.list)
		next, oldEnd = p.position+1, old.end(p.position)
		b.forms()[p.position] = byte(p.form)
		b.shiftEnds(p.position, next, end-oldEnd)
	}
	keepUpTo(old.count)
	clear(r.patches)
	r.table.patches = r.patches
	return b
}
