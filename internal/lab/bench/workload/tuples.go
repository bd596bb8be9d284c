package workload

import (
	"iter"
	"slices"

	"quillhouse.example/pemba/internal/model/tuple"
)

// Tuple is a relationship of a World. Its caveat, if any, follows from its identity.
type Tuple struct {
	Resource, Subject Object
	// Form numbers the pair of relation and subject relation.
	Form uint8
}

type form struct{ relation, subjectRelation string }

func (w *World) intern(f form) uint8 {
	if !slices.Contains(w.forms, f) {
		w.forms = append(w.forms, f)
	}
	return uint8(slices.Index(w.forms, f))
}

// Relations returns the tuple's relation and its subject's.
func (w *World) Relations(t Tuple) (relation, subjectRelation string) {
	return w.forms[t.Form].relation, w.forms[t.Form].subjectRelation
}

// Spell returns the tuple as a server knows it.
func (w *World) Spell(t Tuple) tuple.Tuple {
	f := w.forms[t.Form]
	spelled := tuple.Tuple{Key: tuple.Key{
		Resource: w.Name(t.Resource), Relation: f.relation,
		Subject: tuple.Subject{Object: w.Name(t.Subject), Relation: f.subjectRelation},
	}}
	if w.payload != nil {
		spelled.Payload = w.payload(spelled.Key, mix(mix(uint64(t.Resource))+uint64(t.Subject)))
	}
	return spelled
}

// HasPayloads reports whether any tuple has a caveat.
func (w *World) HasPayloads() bool { return w.payload != nil }

// ParseKey is the inverse of Spell, for the tuples that writes can change.
func (w *World) ParseKey(k tuple.Key) (Tuple, bool) {
	resource, knownResource := w.Parse(k.Resource)
	subject, knownSubject := w.Parse(k.Subject.Object)
	f := slices.Index(w.forms, form{k.Relation, k.Subject.Relation})
	return Tuple{resource, subject, uint8(f)}, knownResource && knownSubject && f >= 0
}

// Base yields the loaded tuples of one relation of a resource. With a subject, it leaves out the
// other plain subjects, but for the wildcard.
func (w *World) Base(resource Object, relation string, subject *Object) iter.Seq[Tuple] {
	return func(yield func(Tuple) bool) {
		for _, l := range w.kinds[resource.kind()].links {
			if l.relation != relation {
				continue
			}
			s := w.list(resource, l)
			if subject != nil && l.subjectRelation == "" && !l.wildcard {
				if s.has(*subject) && !yield(Tuple{resource, *subject, l.form}) {
					return
				}
				continue
			}
			for i := range s.count {
				if !yield(Tuple{resource, s.at(i), l.form}) {
					return
				}
			}
		}
	}
}

// InBase reports whether the tuple is among the loaded ones.
func (w *World) InBase(t Tuple) bool {
	return slices.ContainsFunc(w.kinds[t.Resource.kind()].links, func(l *link) bool {
		return l.form == t.Form && new(w.list(t.Resource, l)).has(t.Subject)
	})
}

// Fleeting reports whether the object was made by a write. No later run asks about it.
func (w *World) Fleeting(o Object) bool { return w.kinds[o.kind()].total() == 0 }

// Part yields one of several nearly equal parts of a scenario's data, or of the base data if the
// scenario is empty.
func (w *World) Part(scenario string, part, parts int) iter.Seq[Tuple] {
	return func(yield func(Tuple) bool) {
		for _, k := range w.kinds {
			if k.scenario != scenario || len(k.links) == 0 {
				continue
			}
			for n := part; n < k.total(); n += parts {
				if !w.yieldAll(k.nth(n), yield) {
					return
				}
			}
		}
	}
}

func (w *World) yieldAll(o Object, yield func(Tuple) bool) bool {
	for _, l := range w.kinds[o.kind()].links {
		s := w.list(o, l)
		for i := range s.count {
			if !yield(Tuple{o, s.at(i), l.form}) {
				return false
			}
		}
	}
	return true
}

// Estimate returns roughly how many tuples a scenario's data has, or the base data if the scenario is empty.
func (w *World) Estimate(scenario string) int64 {
	if scenario == "" {
		return w.spec.Tuples
	}
	var total int64
	for _, k := range w.kinds {
		if k.scenario != scenario {
			continue
		}
		for _, l := range k.links {
			for n := range k.total() {
				total += int64(w.list(k.nth(n), l).count)
			}
		}
	}
	return total
}
