package list

import (
	"cmp"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/plan"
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
		b.list = appendRun(b.list, nil, b.run)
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
	slices.Reverse(edits) // The last edit of an entry is the one to keep.
	slices.SortStableFunc(edits, func(x, y Edit) int { return cmp.Or(cmp.Compare(x.Tag, y.Tag), compare(x.ID, y.ID)) })
	edits = slices.CompactFunc(edits, func(x, y Edit) bool { return x.Tag == y.Tag && x.ID == y.ID })
	for rest := l; len(rest) > 0; {
		var run Run
		if run, rest = rest.Next(); !slices.ContainsFunc(edits, func(e Edit) bool { return e.Tag == run.Tag() }) {
			dst = append(dst, run...)
		}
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

func appendHeader(dst List, tag plan.Tag, word uint32) List {
	return le.AppendUint32(le.AppendUint32(dst, uint32(tag)), word)
}

// appendRun merges a run with edits of its kind, which are sorted and distinct.
func appendRun(dst List, old Run, edits []Edit) List {
	start, tag := len(dst), edits[0].Tag
	withPayloads := old.HasPayloads() || slices.ContainsFunc(edits, func(e Edit) bool { return e.Payload != tuple.Payload{} })
	var offsets, payloads []byte
	next := 0 // The first entry of old that has been neither copied nor dropped.
	copyUpTo := func(end int) {
		if end > next {
			dst = append(dst, old[headerBytes+next*idBytes:headerBytes+end*idBytes]...)
		}
		for ; withPayloads && next < end; next++ {
			payloads = append(payloads, old.encodedPayload(next)...)
			offsets = le.AppendUint32(offsets, uint32(len(payloads)))
		}
		next = max(next, end)
	}
	dst = appendHeader(dst, tag, 0)
	for _, e := range edits {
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
	copyUpTo(old.Len())

	count := (len(dst) - start - headerBytes) / idBytes
	switch {
	case old.Overflowed() || count > edits[0].Limit:
		return appendHeader(dst[:start], tag, overflowFlag)
	case count == 0:
		return dst[:start]
	case len(payloads) == 0:
		appendHeader(dst[:start], tag, uint32(count))
		return dst
	}
	appendHeader(dst[:start], tag, uint32(count)|payloadFlag)
	return append(append(dst, offsets...), payloads...)
}
