package list

import (
	"cmp"
	"encoding/binary"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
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

// Builder makes lists from entries that come run by run. The zero value is ready for use.
type Builder struct {
	list     List
	run      []Edit
	overflow bool
}

// Add adds an entry, and reports whether its run has room for more.
func (b *Builder) Add(e Entry) bool {
	if len(b.run) > 0 && b.run[0].Tag != e.Tag {
		b.endRun()
	}
	if b.overflow = len(b.run) >= e.Limit; !b.overflow {
		b.run = append(b.run, Edit{Entry: e})
	}
	return !b.overflow
}

// Finish returns the list, which is valid until the next call of Add, and starts another.
func (b *Builder) Finish() List {
	b.endRun()
	list := b.list
	b.list = b.list[:0]
	return list
}

func (b *Builder) endRun() {
	if b.overflow {
		b.list = appendHeader(b.list, b.run[0].Tag, overflowFlag)
	} else if len(b.run) > 0 {
		slices.SortFunc(b.run, func(x, y Edit) int { return compare(x.ID, y.ID) })
		b.list = appendRun(b.list, Run{}, b.run)
	}
	b.run, b.overflow = b.run[:0], false
}

// Edit sets an entry of a list, or removes it.
type Edit struct {
	Entry
	Remove bool
}

// Apply appends to dst the list as the edits, in their order, leave it. It copies the list once
// however many they are, and rearranges them. A run that has overflowed stays so.
func Apply(dst, l List, edits []Edit) List {
	if len(edits) > 1 {
		slices.Reverse(edits) // The last edit of an entry is the one to keep.
		slices.SortStableFunc(edits, func(x, y Edit) int { return cmp.Or(cmp.Compare(x.Tag, y.Tag), compare(x.ID, y.ID)) })
		edits = slices.CompactFunc(edits, func(x, y Edit) bool { return x.Tag == y.Tag && x.ID == y.ID })
	}
	for rest := l; len(rest) > 0; {
		run, after := rest.Next()
		if _, edited := slices.BinarySearchFunc(edits, run.tag, func(e Edit, tag plan.Tag) int { return cmp.Compare(e.Tag, tag) }); !edited {
			dst = append(dst, rest[:len(rest)-len(after)]...)
		}
		rest = after
	}
	for len(edits) > 0 {
		n := 1
		for n < len(edits) && edits[n].Tag == edits[0].Tag {
			n++
		}
		dst, edits = appendRun(dst, l.Find(edits[0].Tag), edits[:n]), edits[n:]
	}
	return dst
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
	switch {
	case old.Overflowed() || count > limit:
		return appendHeader(dst, edits[0].Tag, overflowFlag)
	case count == 0:
		return dst
	}
	start := len(dst)
	dst = appendHeader(dst, edits[0].Tag, uint32(count)<<flagBits)

	var offsets, payloads []byte
	next := 0 // The first entry of old that has been neither copied nor dropped.
	copyUpTo := func(end int) {
		if end > next {
			dst = append(dst, old.body[next*idBytes:end*idBytes]...)
		}
		for ; withPayloads && next < end; next++ {
			payloads = append(payloads, old.encodedPayload(next)...)
			offsets = le.AppendUint32(offsets, uint32(len(payloads)))
		}
		next = max(next, end)
	}
	for i := range edits {
		e := &edits[i]
		at, found := old.Search(e.ID)
		if copyUpTo(at); found {
			next++
		}
		if !e.Remove {
			if dst = le.AppendUint64(le.AppendUint64(dst, e.ID.Hi), e.ID.Lo); withPayloads {
				payloads = appendPayload(payloads, e.Payload)
				offsets = le.AppendUint32(offsets, uint32(len(payloads)))
			}
		}
	}
	if copyUpTo(old.Len()); len(payloads) == 0 {
		return dst
	}
	appendHeader(dst[:start], edits[0].Tag, uint32(count)<<flagBits|payloadFlag) // A flag does not change its length.
	return append(append(dst, offsets...), payloads...)
}
