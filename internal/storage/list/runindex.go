package list

import (
	"cmp"
	"slices"

	"quillhouse.example/pemba/internal/model/plan"
)

// runIndex is some runs in order of their tags. A list's own are in no order, so finding each of
// many there would take the square of their number.
type runIndex []Run

// usualRuns is how many of a list's runs are edited at once, at most, in nearly every case.
const usualRuns = 4

// index uses the room of an empty one, so that a list of few runs takes no memory from the heap.
func (l List) index(all runIndex) runIndex {
	for len(l) > 0 {
		var run Run
		run, l = l.Next()
		all = append(all, run)
	}
	all.sort()
	return all
}

func (x runIndex) sort() {
	slices.SortStableFunc(x, func(a, b Run) int { return cmp.Compare(a.tag, b.tag) })
}

// find is List.Find.
func (x runIndex) find(tag plan.Tag) Run {
	if i, found := slices.BinarySearchFunc(x, tag, func(r Run, tag plan.Tag) int { return cmp.Compare(r.tag, tag) }); found {
		return x[i]
	}
	return Run{}
}

// isEmpty reports whether the run stands for no relationships.
func (r Run) isEmpty() bool { return r.Len() == 0 && !r.Overflowed() }
