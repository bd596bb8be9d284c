package halo

import (
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/storage/list"
)

// A region rules out a subject only if its list names up to mostHeld objects, and up to mostOpens have to be opened in the table.
const mostHeld, mostOpens = 256, 128

// Region is the objects of a subgraph that its links connect, in either direction. It is the index of one of them.
//
// Invariant: from the subgraph's revision on, an object leads out of its region only if it is in the region's list of marked ones.
type Region uint32

// findRegions follows the copying of the last object.
func (e *Subgraph) findRegions() {
	leader := func(index uint32) Region {
		o := &e.objects[index]
		for o.region != e.objects[o.region].region {
			o.region, e.objects[o.region].region = e.objects[o.region].region, e.objects[e.objects[o.region].region].region
		}
		return o.region
	}
	for i := range uint32(len(e.objects)) {
		links, _, _ := e.Open(i, e.revision)
		for _, link := range links {
			a, b := leader(i), leader(link.To)
			e.objects[max(a, b)].region = min(a, b)
		}
	}
	for i := range uint32(len(e.objects)) {
		e.objects[leader(i)].regionSize++
		if _, _, ok := e.Open(i, e.revision); !ok {
			e.listMarked(i)
		}
	}
}

func (e *Subgraph) listMarked(index uint32) {
	first := &e.objects[e.objects[index].region].firstMarked
	e.objects[index].nextMarked = first.Load()
	first.Store(index + 1)
}

// RegionOf returns that of an object, and how many objects it has.
func (e *Subgraph) RegionOf(index uint32) (_ Region, size int) {
	region := e.objects[index].region
	return region, int(e.objects[region].regionSize)
}

func (e *Subgraph) isIn(region Region, id ident.ID) bool {
	index, ok := e.Find(id)
	return ok && e.objects[index].region == region
}

// RulesOut reports true only if all that a region's objects lead to are plain, and a subject's list names none of them.
func (r *Reader) RulesOut(e *Subgraph, region Region, held list.List) bool {
	if r.at < e.revision || held.Count() > mostHeld || names(held, func(id ident.ID) bool { return e.isIn(region, id) }) {
		return false
	}
	outside := make([]Number, 0, mostOpens+1)
	for next := e.objects[region].firstMarked.Load(); next != 0 && len(outside) <= mostOpens; next = e.objects[next-1].nextMarked {
		outside = append(outside, e.objects[next-1].number)
	}
	if len(outside) == 0 {
		return true
	}
	r.Prefetch(outside[:min(len(outside), Overlap)])
	var o Object
	for i := 0; i < len(outside); i++ {
		r.Open(outside[i], &o)
		if len(outside) > mostOpens || !o.IsPlain || o.LinkCount > mostOpens || names(held, func(id ident.ID) bool { return id == o.ID }) {
			return false
		}
		for _, run := range o.Runs {
			for j := range run.Len() {
				if !e.isIn(region, r.ID(run.At(j))) && !slices.Contains(outside, run.At(j)) {
					outside = append(outside, run.At(j))
				}
			}
		}
	}
	r.halo.NoteLongSearch(len(outside), []ident.ID{e.objects[region].id})
	return true
}

// names reports whether a list names any of some objects.
func names(l list.List, selects func(ident.ID) bool) bool {
	for len(l) > 0 {
		var run list.Run
		run, l = l.Next()
		for i := range run.Len() {
			if selects(run.ID(i)) {
				return true
			}
		}
	}
	return false
}
