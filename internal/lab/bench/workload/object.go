package workload

import (
	"slices"

	"quillhouse.example/pemba/internal/model/tuple"
)

// Object is an object of a World: its kind, its division and its index there, in 60 bits.
type Object uint64

const (
	indexBits    = 34
	divisionBits = 21
	objectMask   = 1<<60 - 1
	// everyone is the index that stands for the wildcard.
	everyone = 1<<indexBits - 1
)

func pack(kind, division, index int) Object {
	return Object(kind<<(divisionBits+indexBits) | division<<indexBits | index)
}

func (o Object) kind() int     { return int(o >> (divisionBits + indexBits)) }
func (o Object) division() int { return int(o>>indexBits) & (1<<divisionBits - 1) }
func (o Object) index() int    { return int(o) & everyone }

// An id holds the object's number under a keyed permutation, so that ids look random and give a
// server no locality, yet lead back to the object.
const (
	multiplier = 0xd6e8feb86659fd93
	inverse    = 0xcfee444d8b59a89b // multiplier * inverse = 1 (mod 2^64)
)

func shuffle(x, factor uint64) uint64 {
	x = (x ^ x>>30) * factor & objectMask
	x = (x ^ x>>30) * factor & objectMask
	return x ^ x>>30
}

// Type returns the object's type in the schema.
func (w *World) Type(o Object) string { return w.kinds[o.kind()].typeName }

// AppendID appends the object's id to dst.
func (w *World) AppendID(dst []byte, o Object) []byte {
	if o.index() == everyone {
		return append(dst, tuple.Wildcard...)
	}
	code := shuffle((uint64(o)^w.key)&objectMask, multiplier)
	return w.kinds[o.kind()].ids.append(dst, code, mix(w.key+uint64(o.division()/2)))
}

// Name returns the object as a server knows it.
func (w *World) Name(o Object) tuple.Object {
	var id [MaxIDBytes]byte
	return tuple.Object{Type: w.Type(o), ID: string(w.AppendID(id[:0], o))}
}

// Parse is the inverse of Name. It reports false for the wildcard and for another data set's objects.
func (w *World) Parse(name tuple.Object) (Object, bool) {
	like := slices.IndexFunc(w.kinds, func(k *kind) bool { return k.typeName == name.Type })
	if like < 0 {
		return 0, false
	}
	o := Object((shuffle(w.kinds[like].ids.code(name.ID), inverse) ^ w.key) & objectMask)
	if o.kind() >= len(w.kinds) || o.index() == everyone {
		return 0, false
	}
	var id [MaxIDBytes]byte
	return o, w.Type(o) == name.Type && string(w.AppendID(id[:0], o)) == name.ID
}

// IsUser reports whether the object is a user, which has no tuples of its own.
func (w *World) IsUser(o Object) bool { return w.Type(o) == w.kinds[0].typeName }
