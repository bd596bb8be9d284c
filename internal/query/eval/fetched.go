package eval

import (
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/query/subproblem"
	"quillhouse.example/pemba/internal/storage/list"
)

// Fetched holds the lists and unions that were fetched for one check. It is searched before the cache, so a
// check makes progress even if the cache keeps nothing. The zero value is empty.
type Fetched struct {
	entries []fetchedEntry
	// bytes is the block that lists are being copied to.
	bytes []byte
	// cells is probed linearly, and at most half full. It holds one more than an index of entries.
	cells []int32
	// unions counts the entries that are not lists.
	unions int
	// subject is the subject's list, once that has been widened.
	subject  list.List
	widening list.Widening
	// searchesRanOut is set once a long pass that made searches has run out of steps. Later ones walk.
	searchesRanOut bool
}

type fetchedEntry struct {
	key  list.Key
	list list.List
}

const (
	fetchedCells = 16
	blockBytes   = 1 << 10
	keptBytes    = 16 << 10
)

func (f *Fetched) cell(key list.Key) *int32 {
	for i := key.Lo; ; i++ {
		if c := &f.cells[i&uint64(len(f.cells)-1)]; *c == 0 || f.entries[*c-1].key == key {
			return c
		}
	}
}

// Add copies in a list as it is at the check's revision.
func (f *Fetched) Add(key list.Key, l list.List) { f.add(key, l, true) }

// Share is Add without the copy, for a list that never changes.
func (f *Fetched) Share(key list.Key, l list.List) { f.add(key, l, false) }

func (f *Fetched) add(key list.Key, l list.List, copies bool) {
	if 2*len(f.entries) >= len(f.cells) {
		f.cells = append(f.cells[:0], make([]int32, max(4*len(f.cells), fetchedCells))...)
		for i, e := range f.entries {
			*f.cell(e.key) = int32(i + 1)
		}
	}
	if c := f.cell(key); *c == 0 {
		if copies {
			l = f.copyOf(l)
		}
		f.entries = append(f.entries, fetchedEntry{key, l})
		*c = int32(len(f.entries))
	}
}

func (f *Fetched) copyOf(l list.List) list.List {
	if len(l) > cap(f.bytes)-len(f.bytes) {
		f.bytes = make([]byte, 0, max(len(l), blockBytes, min(2*cap(f.bytes), keptBytes)))
	}
	f.bytes = append(f.bytes, l...)
	return f.bytes[len(f.bytes)-len(l):]
}

// AddResult copies in the parts of a result that holds at the check's revision.
func (f *Fetched) AddResult(r *subproblem.Result, p *plan.Plan) {
	for part := range r.Parts(p) {
		f.Add(part.Key(), part.List)
		if part.Relation != nil {
			f.unions++
		}
	}
}

// AddUnion copies in a union that equals a set for the check's subject.
func (f *Fetched) AddUnion(set subproblem.Set, union list.List) {
	f.Add(set.Key(), union)
	f.unions++
}

// Widen gives the check its subject's list with higher limits. The list must not change.
func (f *Fetched) Widen(subject list.List, widening list.Widening) {
	f.subject, f.widening = subject, widening
}

// Clear forgets every list.
func (f *Fetched) Clear() {
	clear(f.entries)
	f.Widen(nil, 0)
	f.searchesRanOut = false
	f.entries, f.cells, f.bytes, f.unions = f.entries[:0], f.cells[:0], f.bytes[:0], 0
	if cap(f.bytes) > keptBytes || cap(f.entries) > 1024 {
		*f = Fetched{}
	}
}

// Get returns a list that has been added.
func (f *Fetched) Get(key list.Key) (list.List, bool) {
	if len(f.entries) > 0 {
		if c := *f.cell(key); c != 0 {
			return f.entries[c-1].list, true
		}
	}
	return nil, false
}
