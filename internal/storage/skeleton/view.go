package skeleton

import (
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
)

// View is the skeleton at one snapshot. The zero value holds nothing.
type View struct {
	graph    *graph
	layout   *layout
	revision tuple.Revision
	time     tuple.Time
	// subjects is set unless member links are known not to be exact.
	subjects bool
}

// Holds reports whether the skeleton has every relationship of a kind.
func (v *View) Holds(kind *plan.Kind) bool { return v.graph != nil && v.layout.kinds[kind.Index].held }

// Searches reports whether a Reader can search a relation.
func (v *View) Searches(r *plan.Relation) bool {
	return v.graph != nil && v.layout.sets[r.Index].searched
}

// Excludes reports whether a relation that the view Searches may come back as a Way, which must then be walked.
func (v *View) Excludes(r *plan.Relation) bool { return v.layout.sets[r.Index].excludes }

// IsGroup reports whether a relation that the view Searches can be searched from both ends.
func (v *View) IsGroup(r *plan.Relation) bool { return v.layout.sets[r.Index].nested }

// Guides reports whether a relation that must be walked is worth a search first. That finds all who are in it, and
// perhaps others.
func (v *View) Guides(r *plan.Relation) bool { return v.graph != nil && v.layout.sets[r.Index].guides }

// Bounds reports whether a Reader can narrow the runs that lead to a relation.
func (v *View) Bounds(r *plan.Relation) bool { return v.graph != nil && v.layout.sets[r.Index].bounded }

// Exact reports whether all that has been read from the view is right. That lasts for a few seconds of the log.
func (v *View) Exact() bool { return *v == v.Remaining() }

// Remaining returns the part of the view that is still exact.
func (v *View) Remaining() View {
	if v.graph == nil || v.graph.oldest[innerPart].Load() > uint64(v.revision) {
		return View{}
	}
	rest := *v
	rest.subjects = v.subjects && v.graph.subjectEpoch.Load() == v.layout.subjectEpoch && v.graph.oldest[subjectPart].Load() <= uint64(v.revision)
	return rest
}

// HasSubjects reports whether the view has all that a check of a relation may need from the list of a subject of a type.
func (v *View) HasSubjects(t *plan.Type, r *plan.Relation) bool {
	return v.graph != nil && v.hasMembers(t, v.layout.lacksMembers[r.Index])
}

func (v *View) hasMembers(t *plan.Type, lacksSome bool) bool {
	if !t.Holds {
		return true
	}
	return v.subjects && !lacksSome
}

// Find returns an object's number.
func (v *View) Find(id ident.ID) Vertex { return v.graph.find(id) }

// Target returns the object that an edge leads to.
func (v *View) Target(e Edge) Vertex { return v.graph.target(e) }

// ID returns the identity of an object that has a number.
func (v *View) ID(vertex Vertex) ident.ID { return v.graph.id(vertex) }

// Links returns an object's relationships of all the kinds that the skeleton Holds. They last until the reader is reset.
func (r *Reader) Links(v Vertex) Links {
	if v == 0 {
		return Links{}
	}
	words, at := r.graph.entry(v, down)
	if at.isShort() || at.weight(words) <= firstEffort {
		return r.walked.read(words, at, r.revision)
	}
	links, found := r.long[v] // Reading may copy them all, and a walk asks again for each way to the object.
	if !found {
		if r.long == nil {
			r.long = map[Vertex]Links{}
		}
		links = r.walked.read(words, at, r.revision)
		r.long[v] = links
		r.spend(links.Len() / copiedPerLink)
	}
	return links
}

// Run returns those of an object's links that are of one kind.
func (v *View) Run(all Links, kind *plan.Kind) Links {
	return v.graph.run(all, v.layout.kinds[kind.Index].along[down])
}

// run returns the links of one lane.
func (g *graph) run(all Links, l lane) (run Links) {
	if n := all.Plain.Len(); n > 0 && g.lane(all.Plain.At(0)) == g.lane(all.Plain.At(n-1)) && len(all.Guarded) == 0 {
		if g.lane(all.Plain.At(0)) == l {
			return all
		}
		return Links{}
	}
	first, next := g.edge(l, 0), g.edge(l+1, 0)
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
		spared[list.RefOf(list.Resource, t, ident.ID{}).Table] = v.graph != nil
		spared[list.RefOf(list.Subject, t, ident.ID{}).Table] = v.subjects && !v.layout.subjects[t.Index].needsLists
	}
	for _, k := range p.Kinds {
		if k.Listed() && !v.Holds(k) {
			spared[list.RefOf(list.Resource, k.Relation.Type, ident.ID{}).Table] = false
		}
	}
	return spared
}
