// Package list defines the lists that checks read, in the one form that they have on disk, in memory and
// between nodes: bytes, free of pointers, that are searched where they lie.
//
// A list is a sequence of runs, one for each kind of relationship in it:
//
//	tag | count and flags | count IDs, ascending | with payloads: count end offsets u32, then payloads
//
// The first two are varints. A payload is empty, or: expiry u64 | length of the caveat's name u8 | name | context.
// Segments store lists, so a change here is a change of segment.Format.
package list

import (
	"encoding/binary"
	"math"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	idBytes     = 16
	offsetBytes = 4
	// payloadHeadBytes come before the name of a payload's caveat.
	payloadHeadBytes = 9

	overflowFlag = 1 << 0
	payloadFlag  = 1 << 1
	flagBits     = 2
)

var le = binary.LittleEndian

// List is an immutable list. The empty list is nil.
type List []byte

// Run is the part of a list that holds one kind of relationship. The zero Run is empty.
type Run struct {
	// body is what follows the header.
	body []byte
	tag  plan.Tag
	word uint32
}

// header reads the start of a run, which nearly always takes three bytes. The size is zero if it is malformed.
func (l List) header() (tag plan.Tag, word uint32, size int) {
	if len(l) > 2 && l[0] >= 0x80 && l[1]|l[2] < 0x80 {
		return plan.Tag(l[0]&0x7f) | plan.Tag(l[1])<<7, uint32(l[2]), 3
	}
	first, n := binary.Uvarint(l)
	second, m := binary.Uvarint(l[max(n, 0):])
	if n <= 0 || m <= 0 || first|second > math.MaxUint32 {
		return 0, 0, 0
	}
	return plan.Tag(first), uint32(second), n + m
}

// Next splits a list that is not empty into its first run and the rest.
func (l List) Next() (Run, List) {
	tag, word, start := l.header()
	end := start + int(word>>flagBits)*idBytes
	if word&payloadFlag != 0 {
		end += int(word>>flagBits) * offsetBytes
		end += int(le.Uint32(l[end-offsetBytes:]))
	}
	return Run{l[start:end], tag, word}, l[end:]
}

// Find returns the run with the given tag.
func (l List) Find(tag plan.Tag) Run {
	for len(l) > 0 {
		var run Run
		if run, l = l.Next(); run.tag == tag {
			return run
		}
	}
	return Run{}
}

// Count returns the number of relationships in the list.
func (l List) Count() (count int) {
	for len(l) > 0 {
		var run Run
		run, l = l.Next()
		count += run.Len()
	}
	return count
}

// AppendOverflowed appends the tags of the runs that have overflowed.
func (l List) AppendOverflowed(tags []plan.Tag) []plan.Tag {
	for len(l) > 0 {
		var run Run
		if run, l = l.Next(); run.Overflowed() {
			tags = append(tags, run.tag)
		}
	}
	return tags
}

// HasOverflowed reports whether any of the list's runs has.
func (l List) HasOverflowed() bool {
	for len(l) > 0 {
		var run Run
		if run, l = l.Next(); run.Overflowed() {
			return true
		}
	}
	return false
}

// Tag returns the kind of a run that came from Next.
func (r Run) Tag() plan.Tag { return r.tag }

// Len returns the number of entries.
func (r Run) Len() int { return int(r.word >> flagBits) }

// Overflowed reports that the run was too long to keep. It has no entries, and says nothing
// about the relationships of its kind: they must be probed one by one.
func (r Run) Overflowed() bool { return r.word&overflowFlag != 0 }

// HasPayloads reports whether some entry has a condition or an expiry.
func (r Run) HasPayloads() bool { return r.word&payloadFlag != 0 }

// ID returns the object at the other end of entry i.
func (r Run) ID(i int) ident.ID {
	b := r.body[i*idBytes:][:idBytes]
	return ident.ID{Hi: le.Uint64(b), Lo: le.Uint64(b[8:])}
}

// Search returns the position at which id is, or would be. IDs are uniform, and nobody can choose
// them, so their values tell where to look: two guesses come within a few entries in any run.
func (r Run) Search(id ident.ID) (int, bool) {
	count := r.Len()
	if count == 0 {
		return 0, false
	}
	place := func(id ident.ID) int { return int(id.Hi >> 32 * uint64(count) >> 32) }
	i := place(id)
	if count > 16 {
		i = min(max(2*i-place(r.ID(i)), 0), count)
	}
	for i > 0 && compare(r.ID(i-1), id) >= 0 {
		i--
	}
	for i < count && compare(r.ID(i), id) < 0 {
		i++
	}
	return i, i < count && r.ID(i) == id
}

func (r Run) encodedPayload(i int) []byte {
	if !r.HasPayloads() {
		return nil
	}
	offsets := r.body[r.Len()*idBytes:]
	payloads := offsets[r.Len()*offsetBytes:]
	var start uint32
	if i > 0 {
		start = le.Uint32(offsets[(i-1)*offsetBytes:])
	}
	return payloads[start:le.Uint32(offsets[i*offsetBytes:])]
}

// Terms tells whether entry i has expired, and whether it has a condition. Unlike Payload it copies no context.
func (r Run) Terms(i int, now tuple.Time) (expired, conditional bool) {
	b := r.encodedPayload(i)
	if len(b) == 0 {
		return false, false
	}
	return tuple.Payload{Expires: tuple.Time(le.Uint64(b))}.ExpiredAt(now), b[8] != 0
}

// Payload returns the condition and expiry of entry i.
func (r Run) Payload(i int) tuple.Payload {
	b := r.encodedPayload(i)
	if len(b) == 0 {
		return tuple.Payload{}
	}
	text, caveatBytes := string(b[payloadHeadBytes:]), int(b[8])
	return tuple.Payload{Expires: tuple.Time(le.Uint64(b)), Caveat: text[:caveatBytes], Context: text[caveatBytes:]}
}

func appendPayload(dst []byte, p tuple.Payload) []byte {
	if p == (tuple.Payload{}) {
		return dst
	}
	dst = append(le.AppendUint64(dst, uint64(p.Expires)), byte(len(p.Caveat)))
	return append(append(dst, p.Caveat...), p.Context...)
}

func compare(a, b ident.ID) int {
	switch {
	case a == b:
		return 0
	case a.Hi < b.Hi || (a.Hi == b.Hi && a.Lo < b.Lo):
		return -1
	}
	return 1
}

// WellFormed reports whether the bytes can be read as a list without running past their end.
func (l List) WellFormed() bool {
	for len(l) > 0 {
		_, word, size := l.header()
		if size == 0 {
			return false
		}
		run := Run{word: word}
		size += run.Len() * idBytes
		if run.HasPayloads() {
			if size += run.Len() * offsetBytes; size > len(l) || run.Len() == 0 {
				return false
			}
			payloads, start := l[size:], 0
			for offsets := l[size-run.Len()*offsetBytes : size]; len(offsets) > 0; offsets = offsets[offsetBytes:] {
				end := int(le.Uint32(offsets))
				if end > len(payloads) || (end != start && (end < start+payloadHeadBytes || end < start+payloadHeadBytes+int(payloads[start+8]))) {
					return false
				}
				start = end
			}
			size += start
		}
		if size > len(l) {
			return false
		}
		l = l[size:]
	}
	return true
}
