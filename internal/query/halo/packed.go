package halo

import (
	"encoding/binary"
	"math"

	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/storage/list"
)

const numberBytes = 4

// packed is a list in one table. Each of its runs is one of
//
//	twice its size | the run, as a list has it
//	twice the count of its entries, plus one | tag | the number of each entry's object
//
// The second is for plain relationships with inner objects, which nearly all are. Sizes, counts and tags are varints.
type packed []byte

// packedRun has either links or verbatim.
type packedRun struct {
	tag      plan.Tag
	links    Links
	verbatim list.List
}

// next splits a list into its first run and the rest. It reports false at the end, or if the list is malformed.
func (p packed) next() (run packedRun, rest packed, ok bool) {
	word, n := binary.Uvarint(p)
	if n <= 0 {
		return run, nil, false
	}
	rest, size := p[n:], word/2
	if word%2 == 0 {
		if size > uint64(len(rest)) {
			return run, nil, false
		}
		return packedRun{verbatim: list.List(rest[:size])}, rest[size:], true
	}
	tag, n := binary.Uvarint(rest)
	if n <= 0 || tag > math.MaxUint32 || size > uint64(len(rest)-n)/numberBytes {
		return run, nil, false
	}
	rest, size = rest[n:], size*numberBytes
	return packedRun{tag: plan.Tag(tag), links: Links(rest[:size])}, rest[size:], true
}

// leadsOn reports whether checks go on from the subjects of a kind's relationships.
func leadsOn(kind *plan.Kind) bool {
	return kind != nil && kind.Walked && !kind.Wildcard && kind.Subject.Inner
}

// pack appends a list, and so names the objects that it leads to. It leaves out the kinds that the plan has dropped, whose
// relationships have all expired.
func (t *table) pack(dst packed, l list.List, p *plan.Plan) packed {
	for len(l) > 0 {
		run, rest := l.Next()
		start, kind, numbered := len(dst), p.Tagged(run.Tag()), false
		if t.follows(kind) {
			dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(2*run.Len()+1)), uint64(run.Tag()))
			numbered = !run.HasPayloads()
			for i := range run.Len() {
				n, named := t.name(kind.Subject, run.ID(i))
				dst, numbered = le.AppendUint32(dst, uint32(n)), numbered && named
			}
		}
		if verbatim := l[:len(l)-len(rest)]; !numbered && kind != nil {
			dst = append(binary.AppendUvarint(dst[:start], uint64(2*len(verbatim))), verbatim...)
		}
		l = rest
	}
	return dst
}

// unpack appends a list. That is right only if the table's epoch has not changed since before the list was found.
func (t *table) unpack(dst list.List, p packed) (list.List, bool) {
	for run, rest, ok := p.next(); ok; run, rest, ok = rest.next() {
		dst = append(dst, run.verbatim...)
		if run.links.Len() > 0 {
			dst = dst.AppendPlainHeader(run.tag, run.links.Len())
		}
		for i := range run.links.Len() {
			b, found := t.holder(run.links.At(i))
			if !found {
				return dst, false
			}
			dst = dst.AppendID(b.id(run.links.At(i)))
		}
	}
	return dst, true
}
