package skeleton

import (
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
)

// View is the skeleton at one snapshot. The zero value holds nothing.
type View struct {
	Graph    *Graph
	Layout   *Layout
	Revision tuple.Revision
	Time     tuple.Time
	// subjects is set unless member links are known not to be exact.
	subjects bool
}

// Holds reports whether the skeleton has every relationship of a kind.
func (v *View) Holds(kind *plan.Kind) bool { return v.Graph != nil && v.Layout.Kinds[kind.Index].Held }

// Searches reports whether a Reader can search a relation.
func (v *View) Searches(r *plan.Relation) bool {
	return v.Graph != nil && v.Layout.Sets[r.Index].Searched
}

// Excludes reports whether a relation that the view Searches may come back as a Way, which must then be walked.
func (v *View) Excludes(r *plan.Relation) bool { return v.Layout.Sets[r.Index].Excludes }

// IsGroup reports whether a relation that the view Searches can be searched from both ends.
func (v *View) IsGroup(r *plan.Relation) bool { return v.Layout.Sets[r.Index].Nested }

// Guides reports whether a relation that must be walked is worth a search first. That finds all who are in it, and
// perhaps others.
func (v *View) Guides(r *plan.Relation) bool { return v.Graph != nil && v.Layout.Sets[r.Index].Guides }

// Narrows reports whether a Reader may be able to rule out a relation of some objects, by climbing from the subject.
func (v *View) Narrows(r *plan.Relation) bool {
	return v.Graph != nil && (v.Layout.Sets[r.Index].Bounded || v.Layout.Sets[r.Index].covered)
}

// Exact reports whether all that has been read from the view is right. That lasts for a few seconds of the log.
func (v *View) Exact() bool { return *v == v.Remaining() }

// Remaining returns the part of the view that is still exact.
func (v *View) Remaining() View {
	if v.Graph == nil || v.Graph.oldest[innerPart].Load() > uint64(v.Revision) {
		return View{}
	}
	rest := *v
	rest.subjects = v.subjects && v.Graph.subjectEpoch.Load() == v.Layout.subjectEpoch && v.Graph.oldest[subjectPart].Load() <= uint64(v.Revision)
	return rest
}

// HasSubjects reports whether the view has all that a check of a relation may need from the list of a subject of a type.
func (v *View) HasSubjects(t *plan.Type, r *plan.Relation) bool {
	return v.Graph != nil && v.HasMembers(t, v.Layout.LacksMembers[r.Index])
}

// HasMembers reports whether the graph's links can stand for the list of a subject of a type.
func (v *View) HasMembers(t *plan.Type, lacksSome bool) bool {
	if !t.Holds {
		return true
	}
	return v.subjects && !lacksSome
}

// Find returns an object's number.
func (v *View) Find(id ident.ID) Vertex { return v.Graph.Find(id) }

// Target returns the object that an edge leads to.
func (v *View) Target(e Edge) Vertex { return v.Graph.Target(e) }

// ID returns the identity of an object that has a number.
func (v *View) ID(vertex Vertex) ident.ID { return v.Graph.ID(vertex) }

// Run returns those of an object's links that are of one kind.
func (v *View) Run(all Links, kind *plan.Kind) Links {
	return v.Graph.Run(all, v.Layout.Kinds[kind.Index].Along[Down])
}

// Run returns the links of one lane.
func (g *Graph) Run(all Links, l Lane) (run Links) {
	if n := all.Plain.Len(); n > 0 && g.Lane(all.Plain.At(0)) == g.Lane(all.Plain.At(n-1)) && len(all.Guarded) == 0 {
		if g.Lane(all.Plain.At(0)) == l {
			return all
		}
		return Links{}
	}
	first, next := g.Edge(l, 0), g.Edge(l+1, 0)
	if run.Plain = all.Plain.slice(all.Plain.countBelow(first), all.Plain.countBelow(next)); len(all.Guarded) > 0 {
		start, _ := position(all.Guarded, first)
		end, _ := position(all.Guarded, next)
		run.Guarded = all.Guarded[start:end]
	}
	return run
}

// Spares returns, by list.Ref.Table, which lists the view has all of.
//
// Subjects' lists stay spared while an import of them is read. They would otherwise push resources' lists out of memory,
// and those take far longer to come back than the import takes to read.
func (v *View) Spares(p *plan.Plan) []bool {
	spared := make([]bool, 2*len(p.Types))
	for _, t := range p.Types {
		spared[list.RefOf(list.Resource, t, ident.ID{}).Table] = v.Graph != nil
		spared[list.RefOf(list.Subject, t, ident.ID{}).Table] = v.subjects && !v.Layout.Subjects[t.Index].needsLists
	}
	for _, k := range p.Kinds {
		if k.Listed() && !v.Holds(k) {
			spared[list.RefOf(list.Resource, k.Relation.Type, ident.ID{}).Table] = false
		}
	}
	return spared
}
