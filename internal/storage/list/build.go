package list

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/hugepage"
)

// Entry is one relationship of a list.
type Entry struct {
	Tag plan.Tag
	// ID is the object at the end of the relationship that the list does not belong to.
	ID      ident.ID
	Payload tuple.Payload
	// Limit is the length past which the entry's run overflows.
	Limit int
}

// Builder makes lists from entries that come run by run. It sorts IDs where they lie, so a long list takes little more
// memory than its size. The zero value is ready for use.
type Builder struct {
	// MaxBytes, unless it is zero, is the size past which the runs without a limit make the list TooLong.
	// Those that have one overflow once they take a quarter as much, so they never spoil the others.
	MaxBytes int
	// SizeOnly has it store no entries, so that only Measure tells of the list. It may be set half way through one.
	SizeOnly bool

	// list ends with the count IDs of the open run, as they came.
	list              List
	tag               plan.Tag
	count             int
	overflow, tooLong bool
	// limited says whether the open run has a limit. The runs that have ended take limitedBytes if they had one, or else unlimitedBytes.
	limited                                bool
	runBytes, limitedBytes, unlimitedBytes int
	// ends has the end of each one's payload, up to the last that has one.
	ends     []uint32
	payloads []byte
	// payloadBytes is what those would take if they were stored. The runs that have ended have so many entries, in sizeBytes.
	payloadBytes, entries, sizeBytes int
}

// Grow makes room for a list of a size. A long one would otherwise leave several times that as garbage.
func (b *Builder) Grow(sizeBytes int) { b.list = withCapacity(b.list, sizeBytes) }

// withCapacity is like slices.Grow, which allocates twice in a build with the race detector.
// Nor does it clear the room, which takes half as long as filling it.
func withCapacity(b []byte, sizeBytes int) []byte {
	if cap(b) >= sizeBytes {
		return b
	}
	return append(hugepage.Room[byte](sizeBytes), b...)
}

// longBytes is the size past which a list or its payloads are not grown by steps.
const longBytes = 1 << 20

// Add adds an entry, and reports whether its run has room for more.
func (b *Builder) Add(e Entry) bool {
	b.enterRun(e.Tag, e.Limit)
	if b.full() || b.count >= e.Limit {
		b.overflow, b.tooLong = true, b.tooLong || !b.limited
		return false
	}
	b.runBytes += EntryBytes(e.Payload)
	if b.payloadBytes += payloadBytes(e.Payload); b.SizeOnly {
		b.count++
		return true
	}
	if e.Payload != (tuple.Payload{}) {
		if b.endPayloads(b.count); len(b.payloads) > longBytes {
			b.payloads = withCapacity(b.payloads, cap(b.list)-len(b.list))
		}
		b.payloads = appendPayload(b.payloads, e.Payload)
		b.endPayloads(b.count + 1)
	}
	b.list, b.count = le.AppendUint64(le.AppendUint64(b.list, e.ID.Hi), e.ID.Lo), b.count+1
	return true
}

func (b *Builder) enterRun(tag plan.Tag, limit int) {
	if tag != b.tag {
		b.endRun()
	}
	b.tag, b.limited = tag, limit != math.MaxInt
}

// AddPlain is Add, for so many entries without payloads. The builder must be SizeOnly.
func (b *Builder) AddPlain(tag plan.Tag, limit, count int) bool {
	b.enterRun(tag, limit)
	if count <= limit-b.count && (b.MaxBytes == 0 || b.AddedBytes()+count*idBytes < b.MaxBytes/4) {
		b.count, b.runBytes = b.count+count, b.runBytes+count*idBytes
		return true
	}
	more := true
	for ; more && count > 0; count-- {
		more = b.Add(Entry{Tag: tag, Limit: limit})
	}
	return more
}

func (b *Builder) full() bool {
	if b.limited {
		return b.MaxBytes != 0 && b.limitedBytes+b.runBytes >= b.MaxBytes/4
	}
	return b.MaxBytes != 0 && b.unlimitedBytes+b.runBytes >= b.MaxBytes
}

func (b *Builder) endPayloads(count int) {
	for len(b.ends) < count {
		b.ends = append(b.ends, uint32(len(b.payloads)))
	}
}

// TooLong reports whether the list that Finish is about to return lacks entries for its size, and must not be used.
func (b *Builder) TooLong() bool { return b.tooLong }

// AddedBytes returns about the size of the entries so far.
func (b *Builder) AddedBytes() int { return b.limitedBytes + b.unlimitedBytes + b.runBytes }

// Measure returns the length and the size of the list that Finish is about to end.
func (b *Builder) Measure() (entries, sizeBytes int) {
	b.endRun()
	return b.entries, b.sizeBytes
}

// Finish returns the list, which is valid until the next call of Add, and starts another.
func (b *Builder) Finish() List {
	b.endRun()
	list := b.list
	if invariants.Enabled && !b.SizeOnly {
		invariants.Assert(len(list) == b.sizeBytes && list.Count() == b.entries, "a list is not as it was measured")
	}
	b.list, b.tooLong, b.limitedBytes, b.unlimitedBytes, b.entries, b.sizeBytes = b.list[:0], false, 0, 0, 0, 0
	return list
}

func (b *Builder) endRun() {
	if b.count == 0 && !b.overflow {
		return
	}
	word := uint32(overflowFlag)
	if !b.overflow {
		if b.limited {
			b.limitedBytes += b.runBytes
		} else {
			b.unlimitedBytes += b.runBytes
		}
		word = uint32(b.count) << flagBits
		if b.payloadBytes > 0 {
			word |= payloadFlag
			b.sizeBytes += b.count*offsetBytes + b.payloadBytes
		}
		b.entries, b.sizeBytes = b.entries+b.count, b.sizeBytes+b.count*idBytes
	}
	if b.sizeBytes += headerBytes(b.tag, word); !b.SizeOnly {
		var room [2 * binary.MaxVarintLen32]byte
		b.storeRun(appendHeader(room[:0], b.tag, word))
	}
	b.count, b.runBytes, b.payloadBytes, b.overflow, b.ends, b.payloads = 0, 0, 0, false, b.ends[:0], b.payloads[:0]
}

func (b *Builder) storeRun(header List) {
	start := len(b.list) - b.count*idBytes
	if b.overflow {
		b.list = append(b.list[:start], header...)
		return
	}
	if len(b.payloads) > 0 {
		b.appendPayloads(start)
	}
	slices.SortFunc(b.ids(start), compareEncoded)
	b.list = slices.Insert(b.list, start, header...)
}

func (b *Builder) ids(start int) [][idBytes]byte {
	return unsafe.Slice((*[idBytes]byte)(b.list[start:]), b.count)
}

func compareEncoded(x, y [idBytes]byte) int {
	return compare(ident.ID{Hi: le.Uint64(x[:]), Lo: le.Uint64(x[8:])}, ident.ID{Hi: le.Uint64(y[:]), Lo: le.Uint64(y[8:])})
}

// appendPayloads appends the offsets and the payloads in the order that their IDs will have.
func (b *Builder) appendPayloads(start int) {
	b.endPayloads(b.count)
	ids, order := b.ids(start), make([]uint32, b.count)
	for i := range order {
		order[i] = uint32(i)
	}
	slices.SortFunc(order, func(i, j uint32) int { return compareEncoded(ids[i], ids[j]) })
	offsets := len(b.list)
	b.list = slices.Grow(b.list, b.count*offsetBytes+len(b.payloads)+2*binary.MaxVarintLen32)[:offsets+b.count*offsetBytes]
	first := len(b.list)
	for n, i := range order {
		var from uint32
		if i > 0 {
			from = b.ends[i-1]
		}
		b.list = append(b.list, b.payloads[from:b.ends[i]]...)
		le.PutUint32(b.list[offsets+n*offsetBytes:], uint32(len(b.list)-first))
	}
}

// Edit sets an entry of a list, or removes it.
type Edit struct {
	Entry
	Remove bool
}

// Apply appends to dst the list as the edits, in their order, leave it. It copies the list once
// however many they are, and rearranges them. A run that has overflowed stays so, and a widened one, which is already past its limit, never does.
func Apply(dst, l List, edits []Edit) List {
	start := len(dst)
	if len(edits) > 1 {
		slices.Reverse(edits) // The last edit of an entry is the one to keep.
		slices.SortStableFunc(edits, func(x, y Edit) int { return cmp.Or(cmp.Compare(x.Tag, y.Tag), compare(x.ID, y.ID)) })
		edits = slices.CompactFunc(edits, func(x, y Edit) bool { return x.Tag == y.Tag && x.ID == y.ID })
	}
	if len(l) > longBytes {
		dst = withCapacity(dst, start+l.EditedBytes(edits))
	}
	olds := make(runIndex, 0, usualRuns)
	for rest := l; len(rest) > 0; {
		run, after := rest.Next()
		if _, edited := slices.BinarySearchFunc(edits, run.tag, func(e Edit, tag plan.Tag) int { return cmp.Compare(e.Tag, tag) }); edited {
			olds = append(olds, run)
		} else {
			dst = append(dst, rest[:len(rest)-len(after)]...)
		}
		rest = after
	}
	olds.sort()
	for len(edits) > 0 {
		n := 1
		for n < len(edits) && edits[n].Tag == edits[0].Tag {
			n++
		}
		dst, edits = appendRun(dst, olds.find(edits[0].Tag), edits[:n]), edits[n:]
	}
	if invariants.Enabled {
		dst[start:].assertOneRunPerTag()
	}
	return dst
}

// EditedBytes returns the most that the list can take after some edits.
func (l List) EditedBytes(edits []Edit) int {
	sizeBytes, payloads := len(l)+len(edits)*(2*binary.MaxVarintLen32+idBytes), 0
	for i := range edits {
		payloads += payloadBytes(edits[i].Payload)
	}
	if payloads > 0 { // A run's first gives each of its entries an offset.
		sizeBytes += payloads + (l.Count()+len(edits))*offsetBytes
	}
	return sizeBytes
}

// assertOneRunPerTag checks what Find relies on: it stops at a tag's first run, and would hide the entries of a second.
func (l List) assertOneRunPerTag() {
	all := l.index(make(runIndex, 0, usualRuns))
	for i := 1; i < len(all); i++ {
		invariants.Assert(all[i].tag != all[i-1].tag || all[i].isEmpty(), "a list has two runs of one tag")
	}
}

// AppendEdits appends the edits that add all of the list to another, given each run's limit.
func (l List) AppendEdits(edits []Edit, limit func(plan.Tag) int) []Edit {
	for len(l) > 0 {
		var run Run
		if run, l = l.Next(); run.Overflowed() {
			edits = append(edits, Edit{Entry: Entry{Tag: run.tag, Limit: -1}})
		}
		for i := range run.Len() {
			edits = append(edits, Edit{Entry: Entry{Tag: run.tag, ID: run.ID(i), Payload: run.Payload(i), Limit: limit(run.tag)}})
		}
	}
	return edits
}

func appendHeader(dst List, tag plan.Tag, word uint32) List {
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(tag)), uint64(word))
}

// headerBytes returns the size of what appendHeader appends.
func headerBytes(tag plan.Tag, word uint32) int {
	return (bits.Len32(uint32(tag)|1)+6)/7 + (bits.Len32(word|1)+6)/7
}

// appendRun merges a run with edits of its kind, which are sorted and distinct.
func appendRun(dst List, old Run, edits []Edit) List {
	count, limit, withPayloads := old.Len(), edits[0].Limit, old.HasPayloads()
	for i := range edits {
		e := &edits[i]
		if _, found := old.Search(e.ID); found && e.Remove {
			count--
		} else if !found && !e.Remove {
			count++
		}
		limit, withPayloads = min(limit, e.Limit), withPayloads || e.Payload != tuple.Payload{}
	}
	widened := 0 < limit && limit < old.Len()
	switch {
	case old.Overflowed(), count > limit && !widened:
		return appendHeader(dst, edits[0].Tag, overflowFlag)
	case count == 0:
		return dst
	}
	start := len(dst)
	dst = appendHeader(dst, edits[0].Tag, uint32(count)<<flagBits)
	old.eachEdited(edits, func(from, to int) { dst = append(dst, old.body[from*idBytes:to*idBytes]...) }, func(e *Edit) { dst = dst.AppendID(e.ID) })
	if !withPayloads {
		return dst
	}
	offsets, first := len(dst), len(dst)+count*offsetBytes
	dst = slices.Grow(dst, count*offsetBytes)[:first]
	next := offsets
	old.eachEdited(edits, func(from, to int) {
		payloads := old.moveOffsets(dst[next:], from, to, uint32(len(dst)-first))
		dst, next = append(dst, payloads...), next+(to-from)*offsetBytes
	}, func(e *Edit) {
		dst = appendPayload(dst, e.Payload)
		le.PutUint32(dst[next:], uint32(len(dst)-first))
		next += offsetBytes
	})
	if len(dst) == first {
		return dst[:offsets]
	}
	appendHeader(dst[:start], edits[0].Tag, uint32(count)<<flagBits|payloadFlag) // A flag does not change its length.
	return dst
}

// moveOffsets writes the offsets that some entries have if their payloads begin at another start, and returns those payloads.
// A long run is edited for each change that a check meets, so that must cost little more than copying it.
func (r Run) moveOffsets(into []byte, from, to int, start uint32) (payloads []byte) {
	into = into[:(to-from)*offsetBytes]
	if !r.HasPayloads() {
		for i := 0; i < len(into); i += offsetBytes {
			le.PutUint32(into[i:], start)
		}
		return nil
	}
	offsets := r.body[r.Len()*idBytes:]
	var oldStart uint32
	if from > 0 {
		oldStart = le.Uint32(offsets[(from-1)*offsetBytes:])
	}
	for old := offsets[from*offsetBytes:]; len(into) >= offsetBytes; into, old = into[offsetBytes:], old[offsetBytes:] {
		le.PutUint32(into, le.Uint32(old)-oldStart+start)
	}
	return offsets[r.Len()*offsetBytes:][oldStart:le.Uint32(offsets[(to-1)*offsetBytes:])]
}

// eachEdited visits in order the stretches of a run that some sorted edits leave, and the entries that they set.
func (r Run) eachEdited(edits []Edit, kept func(from, to int), set func(*Edit)) {
	next := 0
	for i := range edits {
		at, found := r.Search(edits[i].ID)
		if at > next {
			kept(next, at)
			next = at
		}
		if found {
			next++
		}
		if !edits[i].Remove {
			set(&edits[i])
		}
	}
	if next < r.Len() {
		kept(next, r.Len())
	}
}

// AppendPlainHeader begins a run of entries that have no payloads. AppendID must follow for each, in ascending order.
func (l List) AppendPlainHeader(tag plan.Tag, count int) List {
	return appendHeader(l, tag, uint32(count)<<flagBits)
}

// AppendID adds an entry to the run that AppendPlainHeader began.
func (l List) AppendID(id ident.ID) List { return le.AppendUint64(le.AppendUint64(l, id.Hi), id.Lo) }
