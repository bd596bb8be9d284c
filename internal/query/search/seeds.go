package search

import (
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// AppendSeeds appends the groups that a subject is directly in, but for those that have no numbers, and so no links.
func AppendSeeds(v *skeleton.View, seeds []Membership, t *plan.Type, s *skeleton.Subject) []Membership {
	eachSeed(v, &v.Layout.GroupSeeds, t, s, func(m Membership) { seeds = append(seeds, m) }, func(ident.ID) {})
	return seeds
}

// eachSeed visits those of some sets that a subject is directly in. It gives the objects that have no numbers to leftOut.
func eachSeed(v *skeleton.View, of *skeleton.Seeds, t *plan.Type, s *skeleton.Subject, visit func(Membership), leftOut func(ident.ID)) {
	for _, everyone := range of.ByType[t.Index] {
		if vertex := v.Graph.Find(v.Layout.Sets[everyone].Wildcard); vertex != 0 {
			visit(Membership{Userset: skeleton.Userset{Vertex: vertex, Set: everyone}})
		}
	}
	add := func(kind *plan.Kind, vertex skeleton.Vertex, conditional bool) {
		if kind != nil {
			for _, set := range of.ByKind[kind.Index] {
				visit(Membership{skeleton.Userset{Vertex: vertex, Set: set}, conditional})
			}
		}
	}
	lanes := &v.Layout.Subjects[t.Index]
	for e := range s.Links.Plain.All {
		add(lanes.Kind(v.Graph.Lane(e)), v.Graph.Target(e), false)
	}
	for _, link := range s.Links.Guarded {
		if !link.ExpiredAt(v.Time) {
			add(lanes.Kind(v.Graph.Lane(link.Edge)), v.Graph.Target(link.Edge), link.Caveat != "")
		}
	}
	eachListed(v, of, t, s.List, func(kind *plan.Kind, run list.Run, i int, vertex skeleton.Vertex) {
		switch expired, conditional := run.Terms(i, v.Time); {
		case expired:
		case vertex == 0:
			leftOut(run.ID(i))
		default:
			add(kind, vertex, conditional)
		}
	})
}

// eachListed numbers the objects of a subject's list that may have seeds.
func eachListed(v *skeleton.View, of *skeleton.Seeds, t *plan.Type, held list.List, each func(kind *plan.Kind, run list.Run, i int, vertex skeleton.Vertex)) {
	for len(held) > 0 {
		var run list.Run
		run, held = held.Next()
		kind := v.Layout.Plan.Tagged(run.Tag())
		if kind == nil || kind.Subject != t || of.ByKind[kind.Index] == nil {
			continue
		}
		for first := 0; first < run.Len(); first += skeleton.Overlap {
			ids := make([]ident.ID, 0, skeleton.Overlap)
			for i := first; i < min(first+skeleton.Overlap, run.Len()); i++ {
				ids = append(ids, run.ID(i))
			}
			v.Graph.Warm(ids)
			for i, id := range ids {
				each(kind, run, first+i, v.Graph.Find(id))
			}
		}
	}
}
