package search

import (
	"slices"

	"quillhouse.example/pemba/internal/storage/skeleton"
)

const (
	// Only a search of longSearch steps or more asks for a hub.
	longSearch = 10
	// One that has marked bottleneckMarks groups has probably had to find a lone link. It asks for a centre where its sides met.
	bottleneckMarks = 1 << 11
	// A search looks in a hub for hubTries of the groups at each of its ends.
	hubTries = 8
	// A search that has marked costlyMarks groups may have been misled by blurred labels.
	costlyMarks = 256
)

// crossesHub reports whether a hub lies between the search's first groups and the subject's.
func (bi *Bidirectional) crossesHub(v *skeleton.View) bool {
	high := bi.roots[:min(len(bi.roots), hubTries)]
	return slices.ContainsFunc(bi.sown[:min(len(bi.sown), hubTries)], func(low reached) bool { return v.CrossesHub(high, low.Userset, low.bound) })
}

// nominate asks for a hub's centre on the way that the search has found, if that took long.
func (bi *Bidirectional) nominate(v *skeleton.View) {
	if bi.steps < longSearch {
		return
	}
	centre := bi.middle.Userset
	if centre.Vertex == 0 || bi.marks.count >= bottleneckMarks {
		centre = bi.metAt
	}
	low := slices.MaxFunc(bi.sown, func(a, b reached) int { return a.bound.Level() - b.bound.Level() })
	v.Nominate(centre, low.bound, bi.marks.count)
}

// PayForLabels follows the last step of a search. Costly ones have the labels that misled them recomputed.
func (bi *Bidirectional) PayForLabels(v *skeleton.View) {
	if bi.steps == 0 || bi.marks.count < costlyMarks || !bi.labelled {
		return
	}
	low := bi.climbed[len(bi.climbed)-1]
	high := bi.roots[max(0, slices.IndexFunc(bi.roots, func(root skeleton.Userset) bool { return v.Graph.Label(root.Vertex).MayHold(low.bound) }))]
	v.PayForLabels(high.Vertex, low.Vertex, bi.marks.count)
}
