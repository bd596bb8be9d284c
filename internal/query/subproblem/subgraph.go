package subproblem

import (
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/platform/branchless"
	"quillhouse.example/pemba/internal/query/halo"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

const (
	// A search is long, and worth a subgraph, if it passes longSearch sets.
	longSearch = 256
	// So many objects and links in a subgraph take about as long as one link outside it.
	denseLinks = 16
	// A search takes so many objects off its stack at a time, since each would otherwise wait for the links of the last.
	denseOverlap = 16
)

// subgraphSearch is the part of a search that lies in the halo's subgraph. Its walk is the walker's only one.
type subgraphSearch struct {
	// subgraph may be nil.
	subgraph *halo.Subgraph
	// layers has one for each relation that the search has come to. Those beyond its length are spare.
	layers []*layer
	// opens counts the objects that were opened outside the subgraph, of which firstOpened has the first.
	opens       int
	firstOpened []ident.ID
}

// layer holds the sets of one relation, by the indexes of their objects.
type layer struct {
	relation *plan.Relation
	// reached is one or zero for each object.
	reached []byte
	pending []uint32
}

func (e *subgraphSearch) leaveSubgraph() {
	*e = subgraphSearch{layers: e.layers[:0], firstOpened: e.firstOpened[:0]}
}

func (e *subgraphSearch) subgraphBytes() (sizeBytes int) {
	for _, l := range e.layers {
		sizeBytes += len(l.reached) + 8*len(l.pending)
	}
	return sizeBytes
}

func (e *subgraphSearch) layerOf(r *plan.Relation) *layer {
	if i := slices.IndexFunc(e.layers, func(l *layer) bool { return l.relation == r }); i >= 0 {
		return e.layers[i]
	}
	e.layers = slices.Grow(e.layers, 1)[:len(e.layers)+1]
	l := &e.layers[len(e.layers)-1]
	if *l == nil {
		*l = new(layer)
	}
	**l = layer{r, append((*l).reached[:0], make([]byte, e.subgraph.Len())...), (*l).pending[:0]}
	return *l
}

// enterSubgraph takes over a union whose object the subgraph has, and reports whether it did.
func (w *walker) enterSubgraph(k *walk, set Set) bool {
	index, ok := w.subgraph.Find(set.ID)
	switch {
	case !ok || k.subject == nil:
		return false
	case w.rulesOut(k, index, set.Relation):
		return true
	case k.givesUp: // It is one of many walks, and only a search has layers.
		return false
	}
	w.layerOf(set.Relation).reach([][]halo.SubgraphLink{{{To: index}}}, 1, 0)
	return true
}

// regionVerdict says whether a walk's subject is plainly in no such set of a region.
type regionVerdict struct {
	halo.Region
	relation   *plan.Relation
	isRuledOut bool
}

// rulesOut spares the search of a hierarchy in which the subject has no group. The whole hierarchy then counts as passed.
func (w *walker) rulesOut(k *walk, index uint32, r *plan.Relation) bool {
	region, size := w.subgraph.RegionOf(index)
	if size < longSearch {
		return false
	}
	if last := &k.lastRegion; last.Region != region || last.relation != r {
		*last = regionVerdict{region, r, leadsOnlyToUnions(r) && w.Halo.RulesOut(w.subgraph, region, k.subject.List)}
		if w.links += k.subject.Count; last.isRuledOut {
			k.passed += size
		}
	}
	return k.lastRegion.isRuledOut
}

// reach follows those of so many links that have a tag. Whether an object is new cannot be predicted, so no branch depends on that.
func (l *layer) reach(fans [][]halo.SubgraphLink, links int, tag plan.Tag) {
	count, reached := len(l.pending), l.reached
	pending := slices.Grow(l.pending, links)[:count+links]
	for _, fan := range fans {
		for _, link := range fan {
			isNew := byte(branchless.Bit(link.Tag == tag)) &^ reached[link.To]
			reached[link.To] |= isNew
			pending[count] = link.To
			count += int(isNew)
		}
	}
	l.pending = pending[:count]
}

func (e *subgraphSearch) noteOpened(id ident.ID) {
	if e.opens++; e.opens <= longSearch {
		e.firstOpened = append(e.firstOpened, id)
	}
}

// visitSomeInSubgraph reports false if no set is pending there.
func (w *walker) visitSomeInSubgraph() bool {
	i := slices.IndexFunc(w.layers, func(l *layer) bool { return len(l.pending) > 0 })
	if i < 0 {
		return false
	}
	l, k, work := w.layers[i], &w.walks[0], 0
	steps, targets := l.relation.Shape.Steps, make([]*layer, 0, 8)
	for _, step := range steps {
		if targets = append(targets, nil); IsSearched(step.Target, w.Skeleton) {
			targets[len(targets)-1] = w.layerOf(step.Target)
		}
	}
	var fans [denseOverlap][]halo.SubgraphLink
	for work < stepLinks*denseLinks && len(l.pending) > 0 && k.state == walking {
		objects, links := w.openInSubgraph(l, &fans)
		for i, target := range targets {
			if target != nil {
				target.reach(fans[:objects], links, steps[i].Kind.Tag)
			} else {
				w.leaveBy(fans[:objects], steps[i])
			}
		}
		work += objects + links
	}
	w.links += 1 + work/denseLinks
	return true
}

// openInSubgraph passes the last few of a layer's pending sets. It gives the links of so many objects, and counts those.
func (w *walker) openInSubgraph(l *layer, fans *[denseOverlap][]halo.SubgraphLink) (objects, links int) {
	g, k, at := w.subgraph, &w.walks[0], w.Halo.Revision()
	filter := k.subject.Filter
	for _, index := range takeLast(&l.pending, make([]uint32, denseOverlap)) {
		fan, lowest, ok := g.Open(index, at)
		if !ok {
			w.visitInTable(index, l.relation)
			continue
		}
		fans[objects], objects, links = fan, objects+1, links+len(fan)
		if filter.MayHold(uint32(skeleton.HashOf(ident.ID{Lo: uint64(lowest)}))) || lowest%sampleShare == 0 {
			id, _ := g.Object(index)
			w.test(k, Set{id, l.relation})
		}
	}
	k.passed += objects
	return objects, links
}

// visitInTable goes on from an object whose list has changed since the subgraph was made, or did not fit.
func (w *walker) visitInTable(index uint32, r *plan.Relation) {
	id, n := w.subgraph.Object(index)
	w.Halo.Open(n, &w.opened)
	if invariants.Enabled {
		invariants.Assert(w.opened.ID == id || !w.Halo.IsExact(), "a number of the halo has passed to another object within one epoch")
	}
	w.visit(0, Set{id, r})
}

// leaveBy follows a step to sets that are not searched.
func (w *walker) leaveBy(fans [][]halo.SubgraphLink, step plan.Step) {
	for _, fan := range fans {
		for _, link := range fan {
			if link.Tag == step.Kind.Tag {
				id, _ := w.subgraph.Object(link.To)
				w.from(0, Set{id, step.Target})
			}
		}
	}
}
