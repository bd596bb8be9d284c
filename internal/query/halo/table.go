package halo

import (
	"bytes"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/storage/list"
)

const (
	// A table that took all the node's memory would have at most bucketBytes in each bucket. That is little to copy, and one
	// pointer for the collector in a hundred lists.
	bucketBytes = 6 << 10
	// A row relies on the first eight bits of the index.
	leastIndexBits, mostIndexBits = 8, 32 - positionBits
	// A packed list of over shortBytes lies outside its bucket.
	shortBytes = 1 << 10
)

// number names an object in one table: the index of its bucket, and its position there. It takes a quarter of the room of an ID.
type number uint32

func numberOf(index, position int) number { return number(index<<positionBits | position) }
func (n number) index() int               { return int(n >> positionBits) }
func (n number) position() int            { return int(n % maxEntries) }

// form is the code of an object's type, and its state. Codes begin at one, so the form of a free position is zero.
type form uint8

// formCounts has the number of positions with each form.
type formCounts [256]int

type state uint8

const (
	// The list of a wanted object has yet to be read. That of a dormant one is not to be, for now.
	wanted state = iota
	dormant
	// A short list is in its bucket, and a long one in the table's map.
	short
	long
	states

	typeCodes = 256 / int(states)
)

func formOf(code int, s state) form { return form(code*int(states)) | form(s) }
func (f form) code() int            { return int(f) / int(states) }
func (f form) state() state         { return state(f) % states }
func (f form) in(s state) form      { return formOf(f.code(), s) }
func (f form) hasList() bool        { return f.state() >= short }

// table holds objects and their lists. It is also all the state of a survey: an object that a list names is entered as
// wanted, so no queue or set of visited objects lies outside it. Readers take no lock.
//
// Invariant: every number in a list is that of an entry. A number is freed only when no list has it, and epoch rises
// between that and its next use. So a number that was found during an epoch names one object for all the rest of it.
type table struct {
	buckets []atomic.Pointer[header]
	// long maps numbers to *longList.
	long      sync.Map
	epoch     atomic.Uint64
	sizeBytes atomic.Int64
	// isClosed is set if the last survey left it with all that its objects lead to.
	isClosed atomic.Bool

	// The rest is the writer's.
	maxBytes int
	// types holds the name of each code. The first is unused.
	types   []string
	counts  formCounts
	layouts layouts
	// wanting has a bit for each bucket that may have a wanted object.
	wanting bitset
	// tangled is the scope's, and guests has the numbers of the objects that have been invited.
	tangled []string
	guests  bitset
	// cut is set once an object has been left out for want of room.
	cut bool
	// hasFreed is set if a number has been freed during this epoch.
	hasFreed bool
	// marks is told of every object that is named, while a sweep is under way.
	marks *marks
	// image is told of every bucket that is replaced, while a save is under way.
	image   *image
	patches []patch
}

// longList is immutable. Edits gather beside the list, so that each costs the same however long that is.
type longList struct {
	packed packed
	edits  []list.Edit
}

func (l *longList) sizeBytes() int {
	const inMapBytes = 160
	size := inMapBytes + cap(l.packed) + cap(l.edits)*int(unsafe.Sizeof(list.Edit{}))
	for i := range l.edits {
		size += len(l.edits[i].Payload.Caveat) + len(l.edits[i].Payload.Context)
	}
	return size
}

func indexBitsFor(memoryBytes int) int {
	return min(max(bits.Len(uint(memoryBytes/bucketBytes)), leastIndexBits), mostIndexBits)
}

func newTable(indexBits int) *table {
	t := &table{buckets: make([]atomic.Pointer[header], 1<<indexBits), types: []string{""}, layouts: layouts{}, wanting: newBitset(1 << indexBits)}
	t.sizeBytes.Store(int64(len(t.buckets)*int(unsafe.Sizeof(t)) + t.wanting.sizeBytes()))
	return t
}

// indexOf takes the low half of an ID, or its list.ShortKey, which is all that an import says of the lists that it changes.
func (t *table) indexOf(lo uint64) int { return int(lo>>8) & (len(t.buckets) - 1) }

const _ = uint(list.ShortKeyBits - 8 - mostIndexBits)

func (t *table) bucket(index int) bucket { return t.buckets[index].Load().open() }
func (t *table) isFull() bool            { return t.usedBytes() >= t.maxBytes }
func (t *table) hasSpareRoom() bool      { return t.usedBytes() < t.maxBytes-t.maxBytes/8 }

// usedBytes leaves out the free positions, which new objects take before any bucket grows.
func (t *table) usedBytes() int { return int(t.sizeBytes.Load()) - t.counts[0]*entryBytes }

// holder returns the bucket that has a number, or false if the number has been freed since it was read.
func (t *table) holder(n number) (bucket, bool) {
	b := t.bucket(n.index() & (len(t.buckets) - 1))
	return b, n.position() < b.count
}

func (t *table) find(id ident.ID) (number, bucket, bool) {
	index := t.indexOf(id.Lo)
	b := t.bucket(index)
	for position := b.next(id.Lo, 0); position >= 0; position = b.next(id.Lo, position+1) {
		if n := numberOf(index, position); b.id(n) == id {
			return n, b, true
		}
	}
	return 0, b, false
}

// stored returns an entry's list, or false if it has none.
func (t *table) stored(b *bucket, n number) (longList, bool) {
	switch b.form(n.position()).state() {
	case short:
		return longList{packed: b.list(n.position())}, true
	case long:
		if l, ok := t.long.Load(n); ok {
			return *l.(*longList), true
		}
	default:
	}
	return longList{}, false
}

// appendList appends an object's list, unless the table lacks it or it is surely over maxBytes.
func (t *table) appendList(dst list.List, id ident.ID, maxBytes int) (list.List, bool) {
	epoch, start := t.epoch.Load(), len(dst)
	n, b, ok := t.find(id)
	if !ok {
		return dst, false
	}
	l, ok := t.stored(&b, n)
	if !ok || len(l.packed) > maxBytes {
		return dst, false
	}
	if dst, ok = t.unpack(dst, l.packed); !ok || t.epoch.Load() != epoch {
		return dst[:start], false
	}
	if len(l.edits) > 0 {
		dst = list.Apply(dst[:start], slices.Clone(dst[start:]), slices.Clone(l.edits))
	}
	return dst, true
}

// follows reports whether the table names the objects that a kind leads to.
func (t *table) follows(kind *plan.Kind) bool {
	return leadsOn(kind) && (!slices.Contains(t.tangled, kind.Subject.Name) || slices.Contains(t.tangled, kind.Relation.Type.Name))
}

// codeOf returns zero once the codes have run out. Objects of such a type are not kept.
func (t *table) codeOf(of *plan.Type) int {
	code := slices.Index(t.types, of.Name)
	if code < 0 && len(t.types) < typeCodes {
		code, t.types = len(t.types), append(t.types, of.Name)
	}
	return max(code, 0)
}

// name returns an object's number. One that is new is entered as wanted, if there is room.
func (t *table) name(of *plan.Type, id ident.ID) (number, bool) {
	n, b, ok := t.find(id)
	if !ok {
		n, ok = t.enter(b, id, formOf(t.codeOf(of), wanted))
		t.cut = t.cut || !ok
	}
	if ok && t.marks != nil {
		t.marks.add(n)
	}
	return n, ok
}

func (t *table) enter(b bucket, id ident.ID, f form) (number, bool) {
	index, position := t.indexOf(id.Lo), -1
	if b.count > 0 && t.counts[0] > 0 {
		position = bytes.IndexByte(b.forms(), 0)
	}
	switch {
	case f == 0 || t.isFull():
		return 0, false
	case position >= 0:
		if t.hasFreed {
			t.hasFreed = false
			t.epoch.Add(1)
		}
		r := t.rewrite(index)
		r.put(numberOf(index, position), f, nil)
		b = r.result()
		b.put(position, id, f, b.end(position))
		t.publish(index, b)
	case b.count == maxEntries:
		return 0, false
	default:
		if position = b.count; b.count == b.capacity {
			b = b.grown()
			t.publish(index, b)
		}
		b.add(id, f)
		t.counts[f]++
	}
	t.wanting.add(index)
	return numberOf(index, position), true
}

func (t *table) publish(index int, b bucket) {
	old := t.buckets[index].Swap(b.header())
	t.sizeBytes.Add(int64(b.header().sizeBytes() - old.sizeBytes()))
	if t.image != nil {
		t.image.noteReplaced(index, old, t.maxBytes)
	}
}

func (t *table) setLong(n number, l *longList) {
	grownBytes := l.sizeBytes()
	if old, had := t.long.Swap(n, l); had {
		grownBytes -= old.(*longList).sizeBytes()
	}
	t.sizeBytes.Add(int64(grownBytes))
}

// unsetSome takes the lists of some of a bucket's objects.
func (t *table) unsetSome(index int, to state, selects func(number, form) bool) {
	r := t.rewrite(index)
	for position := range r.old.count {
		if n, f := numberOf(index, position), r.old.form(position); f != 0 && f.state() != to && selects(n, f) {
			r.unset(n, to)
		}
	}
	r.commit()
}

// doubt has the lists with a short key read again.
func (t *table) doubt(key list.ShortKey) {
	r := t.rewrite(t.indexOf(key))
	for position := r.old.next(key, 0); position >= 0; position = r.old.next(key, position+1) {
		if n := numberOf(r.index, position); r.old.form(position).hasList() && list.Shorten(r.old.id(n)) == key {
			r.unset(n, wanted)
		}
	}
	r.commit()
}

// prefetch makes it quicker to find some objects, if that follows soon. Any goroutine may call it.
func (t *table) prefetch(all []ident.ID) {
	burst := make(prefetch.Burst, 0, 8*Overlap)
	for ids := range slices.Chunk(all, Overlap) {
		for _, id := range ids {
			burst = prefetch.Append(burst, &t.buckets[t.indexOf(id.Lo)])
		}
		burst = burst.Start()
		for _, id := range ids {
			burst = prefetch.Append(burst, t.buckets[t.indexOf(id.Lo)].Load())
		}
		burst = burst.Start()
		for _, id := range ids {
			if b := t.bucket(t.indexOf(id.Lo)); b.count > 0 {
				burst = prefetch.AppendSlice(prefetch.AppendSlice(burst, b.fingerprints(), maxEntries), b.forms(), maxEntries)
			}
		}
		burst = burst.Start()
		for _, id := range ids {
			b := t.bucket(t.indexOf(id.Lo))
			if position := b.next(id.Lo, 0); position >= 0 {
				burst = prefetch.AppendSlice(burst, b.rows()[position*rowBytes:], rowBytes)
			}
		}
		burst = burst.Start()
	}
}

// lists counts the objects that have one.
func (t *table) lists() (count int) {
	for code := 1; code < len(t.types); code++ {
		count += t.counts[formOf(code, short)] + t.counts[formOf(code, long)]
	}
	return count
}
