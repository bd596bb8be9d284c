// Package list defines the lists that checks read, in the one form that they have in memory and
// between nodes: bytes, free of pointers, that are searched where they lie.
//
// A list is a sequence of runs, one for each kind of relationship in it:
//
//	tag u32 | flags and count u32 | count IDs, ascending | with payloads: count end offsets u32, then payloads
//
// A payload is empty, or: expiry u64 | length of the caveat's name u8 | name | context. Lists are never stored.
package list

import (
	"encoding/binary"
	"iter"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/plan"
)

const (
	headerBytes = 8
	idBytes     = 16
	offsetBytes = 4

	overflowFlag = 1 << 31
	payloadFlag  = 1 << 30
	countMask    = payloadFlag - 1
)

var le = binary.LittleEndian

// List is an immutable list. The empty list is nil.
type List []byte

// Run is the part of a list that holds one kind of relationship. The zero Run is empty.
type Run []byte

// Next splits a list that is not empty into its first run and the rest.
func (l List) Next() (Run, List) {
	word := le.Uint32(l[4:])
	count := int(word & countMask)
	size := headerBytes + count*idBytes
	if word&payloadFlag != 0 {
		size += count * offsetBytes
		size += int(le.Uint32(l[size-offsetBytes:]))
	}
	return Run(l[:size]), l[size:]
}

// Find returns the run with the given tag.
func (l List) Find(tag plan.Tag) Run {
	for len(l) > 0 {
		var run Run
		if run, l = l.Next(); run.Tag() == tag {
			return run
		}
	}
	return nil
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

// Onward yields the objects whose lists a check may go on to from a resource's list, and by which kind.
func (l List) Onward(p *plan.Plan) iter.Seq2[*plan.Kind, ident.ID] {
	return func(yield func(*plan.Kind, ident.ID) bool) {
		for len(l) > 0 {
			var run Run
			run, l = l.Next()
			kind := p.Tagged(run.Tag())
			if kind == nil || !kind.Walked || kind.Wildcard || !kind.Subject.Listed {
				continue
			}
			for i := range run.Len() {
				if !yield(kind, run.ID(i)) {
					return
				}
			}
		}
	}
}

// Tag returns the kind of a run that came from Next.
func (r Run) Tag() plan.Tag { return plan.Tag(le.Uint32(r)) }

func (r Run) word() uint32 {
	if len(r) == 0 {
		return 0
	}
	return le.Uint32(r[4:])
}

// Len returns the number of entries.
func (r Run) Len() int { return int(r.word() & countMask) }

// Overflowed reports that the run was too long to keep. It has no entries, and says nothing
// about the relationships of its kind: they must be probed one by one.
func (r Run) Overflowed() bool { return r.word()&overflowFlag != 0 }

// HasPayloads reports whether some entry has a condition or an expiry.
func (r Run) HasPayloads() bool { return r.word()&payloadFlag != 0 }

// ID returns the object at the other end of entry i.
func (r Run) ID(i int) ident.ID {
	b := r[headerBytes+i*idBytes:][:idBytes]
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
	offsets := r[headerBytes+r.Len()*idBytes:]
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
	text, caveatBytes := string(b[9:]), int(b[8])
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
	case a.Hi < b.Hi || a.Hi == b.Hi && a.Lo < b.Lo:
		return -1
	}
	return 1
}

// WellFormed reports whether the bytes can be read as a list without running past their end.
func (l List) WellFormed() bool {
	for len(l) >= headerBytes {
		run := Run(l)
		size := headerBytes + run.Len()*idBytes
		if run.HasPayloads() {
			if size += run.Len() * offsetBytes; size > len(l) || run.Len() == 0 {
				return false
			}
			payloads, start := l[size:], 0
			for offsets := l[size-run.Len()*offsetBytes : size]; len(offsets) > 0; offsets = offsets[offsetBytes:] {
				end := int(le.Uint32(offsets))
				if end > len(payloads) || end != start && (end < start+9 || end < start+9+int(payloads[start+8])) {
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
	return len(l) == 0
}
