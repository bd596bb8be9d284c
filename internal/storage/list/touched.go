package list

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pace"
)

// ShortKey is the low bits of a Key. They find a copy, and stand for another list too seldom to cost anything.
type ShortKey = uint64

// ShortKeyBits is their number.
const ShortKeyBits = 40

// Shorten returns a key's ShortKey.
func Shorten(key Key) ShortKey { return key.Lo % (1 << ShortKeyBits) }

// maxTouched keeps a log record within about 1 MiB. A relationship touches one to three lists.
const maxTouched = 1 << 18

// Touched names the lists that an import changes, under one plan. Its rows bypass the log, but this does not:
//
//	plan's fingerprint u64 | number of kinds | their indexes | each short key less the one before
//
// Numbers without a size are varints. A set of inner objects' lists alone has the fingerprint's complement, so that it is not taken for a whole one.
// If even those are too many, it has only its kinds, and the lowest bit of that is flipped.
type Touched struct {
	// Pace is called between the steps of a sort.
	Pace func()

	plan    *plan.Plan
	cluster *ident.Cluster
	kinds   map[*plan.Kind]bool
	// keys are sorted and distinct, except while Add or Join is being used.
	keys []ShortKey
	// unknown is set once the lists are too many to name, or some cannot be.
	unknown bool
	// innerOnly is set if it leaves out all but the lists of inner objects as resources.
	innerOnly bool
	// kindsOnly is set once such a set has given up its keys.
	kindsOnly bool
}

// NewTouched returns an empty set.
func NewTouched(p *plan.Plan, cluster *ident.Cluster) *Touched {
	return &Touched{Pace: func() {}, plan: p, cluster: cluster, kinds: map[*plan.Kind]bool{}}
}

// NewInnerTouched returns an empty set that takes only the lists of inner objects as resources, which are all that a halo has.
// They are few, so an import can name them long after it has too many to name all.
func NewInnerTouched(p *plan.Plan, cluster *ident.Cluster) *Touched {
	t := NewTouched(p, cluster)
	t.innerOnly = true
	return t
}

func (t *Touched) fingerprint() uint64 {
	if t.kindsOnly {
		return ^t.plan.Fingerprint ^ 1
	}
	if t.innerOnly {
		return ^t.plan.Fingerprint
	}
	return t.plan.Fingerprint
}

var allSides = []Side{Resource, Subject, Probe}

// sidesFor returns those on which the set takes the lists of a type's relationships.
func (t *Touched) sidesFor(resourceType string) []Side {
	switch {
	case t.unknown:
		return nil
	case !t.innerOnly:
		return allSides
	}
	if of := t.plan.Type(resourceType); of != nil && !of.Inner {
		return nil
	}
	return allSides[:1]
}

// Add adds the lists that hold a relationship.
func (t *Touched) Add(key tuple.Key) {
	sides := t.sidesFor(key.Resource.Type)
	if sides == nil {
		return
	}
	c, allowed := ChangeOf(&tuple.Update{Tuple: tuple.Tuple{Key: key}}, t.plan, t.cluster)
	if t.unknown = !allowed; t.unknown {
		return
	}
	t.kinds[c.Kind] = true
	for _, side := range sides {
		if side.Holds(c.Kind) {
			key, _ := c.Edit(side, Limits{})
			t.keys = append(t.keys, Shorten(key))
		}
	}
	t.bound(2 * maxTouched)
}

// Join adds the lists of another set under the same plan. Nil stands for any list.
func (t *Touched) Join(other *Touched) {
	if t.unknown = t.unknown || other == nil || other.unknown; !t.unknown {
		maps.Copy(t.kinds, other.kinds)
		t.keys, t.kindsOnly = append(t.keys, other.keys...), t.kindsOnly || other.kindsOnly
		t.bound(2 * maxTouched)
	}
}

// bound sorts the keys if there are more than so many, and gives up if too many are left.
func (t *Touched) bound(unsorted int) {
	if len(t.keys) > unsorted {
		pace.Sort(t.keys, t.Pace)
		if t.keys = slices.Compact(t.keys); len(t.keys) > maxTouched {
			t.keys, t.kindsOnly, t.unknown = nil, t.innerOnly, !t.innerOnly
		}
	}
	if t.kindsOnly {
		t.keys = t.keys[:0]
	}
}

// Encode returns the set as bytes: none if it is unknown.
func (t *Touched) Encode() []byte {
	if t.bound(0); t.unknown {
		return nil
	}
	b := binary.AppendUvarint(le.AppendUint64(nil, t.fingerprint()), uint64(len(t.kinds)))
	for _, kind := range t.plan.Kinds {
		if t.kinds[kind] {
			b = binary.AppendUvarint(b, uint64(kind.Index))
		}
	}
	var previous ShortKey
	for _, key := range t.keys {
		b, previous = binary.AppendUvarint(b, key-previous), key
	}
	return b
}

// DecodeTouched returns nil unless the bytes are a whole set that was made under the same plan.
func DecodeTouched(encoded []byte, p *plan.Plan) *Touched { return NewTouched(p, nil).decode(encoded) }

// DecodeInnerTouched is DecodeTouched, but also takes a set from NewInnerTouched.
func DecodeInnerTouched(encoded []byte, p *plan.Plan) *Touched {
	return cmp.Or(DecodeTouched(encoded, p), NewInnerTouched(p, nil).decode(encoded))
}

// DecodeInnerKinds is DecodeInnerTouched, but also takes a set that has only its kinds. So the result's keys mean nothing.
func DecodeInnerKinds(encoded []byte, p *plan.Plan) *Touched {
	kinds := NewInnerTouched(p, nil)
	kinds.kindsOnly = true
	return cmp.Or(DecodeInnerTouched(encoded, p), kinds.decode(encoded))
}

func (t *Touched) decode(encoded []byte) *Touched {
	if len(encoded) < 8 || le.Uint64(encoded) != t.fingerprint() {
		return nil
	}
	p, d := t.plan, tuple.NewDecoder(string(encoded[8:]))
	for range d.Count() {
		index := d.Uvarint()
		if index >= uint64(len(p.Kinds)) {
			return nil
		}
		t.kinds[p.Kinds[index]] = true
	}
	t.keys = make([]ShortKey, 0, d.Len()/3)
	for key := ShortKey(0); d.Len() > 0; {
		step := d.Uvarint()
		if key += step; max(key, step) >= 1<<ShortKeyBits {
			return nil
		}
		t.keys = append(t.keys, key)
	}
	if d.Finish() != nil {
		return nil
	}
	return t
}

// Kinds returns the kinds of the relationships. The result must not be changed.
func (t *Touched) Kinds() map[*plan.Kind]bool { return t.kinds }

// Keys returns the short keys of a decoded set.
func (t *Touched) Keys() []ShortKey { return t.keys }

// MayHave reports false only for a list that a decoded set lacks.
func (t *Touched) MayHave(key Key) bool {
	_, found := slices.BinarySearch(t.keys, Shorten(key))
	return found
}
