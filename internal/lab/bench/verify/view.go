package verify

import (
	"iter"
	"slices"

	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/tuple"
)

// view gives the reference evaluator the data at one moment, for one check.
type view struct {
	*overlay
	moment
	// user is the check's subject.
	user workload.Object
	// above holds the user's containers. It is nil if the workload has none.
	above *climb
	// unsure is set once the evaluator has asked for a tuple whose fate is not known.
	unsure bool
}

// Subjects implements reference.Source. The subject is the view's user, or the zero value.
func (v *view) Subjects(name tuple.Object, relation string, subject tuple.Subject) iter.Seq[tuple.Tuple] {
	return func(yield func(tuple.Tuple) bool) {
		resource, known := v.world.Parse(name)
		if !known || (v.above != nil && v.throughContainers(resource, name, relation, subject, yield)) {
			return
		}
		var room [16]fate
		versions := v.versions(resource)
		fates := appendFates(room[:0], ofUser(versions, others), v.moment)
		var only *workload.Object
		if subject.ID != "" {
			only, fates = &v.user, appendFates(fates, ofUser(versions, v.user), v.moment)
		}
		fates = slices.DeleteFunc(fates, func(f fate) bool {
			r, _ := v.world.Relations(f.Tuple)
			return r != relation
		})
		v.unsure = v.unsure || slices.ContainsFunc(fates, func(f fate) bool { return f.unsure })
		for _, f := range fates {
			if f.present && !yield(v.world.Spell(f.Tuple)) {
				return
			}
		}
		for t := range v.world.Base(resource, relation, only) {
			if !slices.ContainsFunc(fates, func(f fate) bool { return f.Tuple == t }) && !yield(v.world.Spell(t)) {
				return
			}
		}
	}
}

// throughContainers yields what the user's containers make of a relation, and reports false if they do not decide it.
// A container shows the user as a direct member however deep they are, and a gate shows only the user's containers.
func (v *view) throughContainers(resource workload.Object, name tuple.Object, relation string, subject tuple.Subject, yield func(tuple.Tuple) bool) bool {
	if c, ok := v.world.Container(resource, relation); ok {
		holds, unsure := v.above.holds(c)
		if v.unsure = v.unsure || unsure; holds {
			yield(tuple.Tuple{Key: tuple.Key{Resource: name, Relation: relation, Subject: subject}})
		}
		return true
	}
	tupleTo, gated := v.world.Gate(resource, relation)
	for i := 0; gated && i < len(v.above.found); i++ {
		if t, possible := tupleTo(v.above.found[i]); possible {
			f := v.fate(t, v.moment)
			if v.unsure = v.unsure || f.unsure; f.present && !yield(v.world.Spell(t)) {
				break
			}
		}
	}
	return gated
}
