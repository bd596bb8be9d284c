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
	// unsure is set once the evaluator has asked for a tuple whose fate is not known.
	unsure bool
}

// Subjects implements reference.Source. The subject is the view's user, or the zero value.
func (v *view) Subjects(name tuple.Object, relation string, subject tuple.Subject) iter.Seq[tuple.Tuple] {
	return func(yield func(tuple.Tuple) bool) {
		resource, known := v.world.Parse(name)
		if !known {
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
