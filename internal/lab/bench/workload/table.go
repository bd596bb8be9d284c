package workload

import (
	"iter"
	"math/bits"
	"slices"
)

// Shape is what the tuples of one kind have in common, beside their resources' type.
type Shape struct {
	Relation, SubjectType, SubjectRelation string
	Wildcard                               bool
}

// ShapeOf returns that of a tuple.
func (w *World) ShapeOf(t Tuple) Shape {
	relation, subjectRelation := w.Relations(t)
	return Shape{relation, w.Type(t.Subject), subjectRelation, t.Subject.IsWildcard()}
}

// IsWildcard reports whether the object's name is tuple.Wildcard.
func (o Object) IsWildcard() bool { return o.index() == everyone }

// Population returns how many objects of a type the base data has.
func (w *World) Population(typeName string) (count int) {
	for k := range w.baseKinds(typeName) {
		count += k.total()
	}
	return count
}

func (w *World) baseKinds(typeName string) iter.Seq[*kind] {
	return func(yield func(*kind) bool) {
		for _, k := range w.kinds {
			if k.scenario == "" && k.typeName == typeName && !yield(k) {
				return
			}
		}
	}
}

// Tuples yields the loaded tuples of a resource.
func (w *World) Tuples(resource Object) iter.Seq[Tuple] {
	return func(yield func(Tuple) bool) { w.yieldAll(resource, yield) }
}

// Table yields one of several parts of the base data's tuples of a type and of some shapes, each with its shape's index.
// As in a server's table, those of one resource come together, and neighbouring resources are unrelated.
func (w *World) Table(typeName string, shapes []Shape, part, parts int) iter.Seq2[int, Tuple] {
	const stride = 1<<61 - 1 // A prime, so it visits every object once.
	return func(yield func(int, Tuple) bool) {
		for k := range w.baseKinds(typeName) {
			indexes := make([]int, len(k.links))
			for i, l := range k.links {
				indexes[i] = slices.Index(shapes, Shape{l.relation, l.to.typeName, l.subjectRelation, l.wildcard})
			}
			for n := part; n < k.total(); n += parts {
				hi, lo := bits.Mul64(uint64(n), stride)
				o := k.nth(int(bits.Rem64(hi, lo, uint64(k.total()))))
				for i, l := range k.links {
					if indexes[i] < 0 {
						continue
					}
					for s, j := w.list(o, l), 0; j < s.count; j++ {
						if !yield(indexes[i], Tuple{o, s.at(j), l.form}) {
							return
						}
					}
				}
			}
		}
	}
}
