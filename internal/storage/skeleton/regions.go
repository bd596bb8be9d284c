package skeleton

const (
	// A part is searched for regions if it has denseLinks for each group. A region has at least leastRegion groups.
	denseLinks, leastRegion = 2, 128
	// Checks wait while an import is labelled, so the regions of over promptGroups are left to the next relabelling.
	promptGroups = 1 << 16
	// Each of so many samples of the edges tells apart regionsEach regions of a part.
	regionSamples = 2
	regionsEach   = regionBits / regionSamples
)

// markRegions follows writeLabels. It finds the dense hierarchies that only an edge or two join into one part, and has the
// labels of that part say which of them each group lies below, and which it misses. Otherwise a search from one to the other
// would go through all of both.
//
// Each edge is in one of two samples. A dense hierarchy holds together in both, and a lone edge is absent from one.
// Any set of groups would give true labels, so a poor choice costs only time.
func (r *relabeller) markRegions() {
	groups := r.denseGroups()
	if r.isAwaited && len(groups) > promptGroups {
		r.owesRegions = true
		return
	}
	for sample := range uint64(regionSamples) {
		regions := r.findRegions(groups, sample)
		if len(regions) == 0 {
			continue
		}
		for _, d := range [...]Direction{Down, Up} {
			var changed []Vertex
			for _, v := range groups {
				if region, found := regions[r.root(v)]; found {
					changed = r.appendMarked(changed, v, d, 1<<region)
				}
			}
			r.spreadRegions(changed, d)
		}
	}
}

// eachLabelled visits the vertices that it has reached, in order.
func (r *relabeller) eachLabelled(visit func(Vertex, *relabelled)) {
	for block := range r.nodes {
		if r.visitLabelled(block, visit) {
			r.pace()
		}
	}
}

// shareLabelled is eachLabelled, by the whole crew.
func (r *relabeller) shareLabelled(visit func(Vertex, *relabelled)) {
	r.crew.eachPaced(len(r.nodes), func(block int) bool { return r.visitLabelled(block, visit) })
}

// visitLabelled reports whether a block has any nodes.
func (r *relabeller) visitLabelled(block int, visit func(Vertex, *relabelled)) bool {
	nodes := r.nodes[block]
	for i := 0; nodes != nil && i < BlockSize; i++ {
		if nodes[i].order != 0 {
			visit(Vertex(block*BlockSize+i), &nodes[i])
		}
	}
	return nodes != nil
}

// denseGroups returns those of the parts that may have several regions.
func (r *relabeller) denseGroups() (groups []Vertex) {
	sizes := make([]struct{ groups, links uint32 }, r.foundParts)
	r.eachLabelled(func(_ Vertex, n *relabelled) {
		sizes[n.low].groups++
		sizes[n.low].links += uint32(n.parents)
	})
	r.eachLabelled(func(v Vertex, n *relabelled) {
		if size := sizes[n.low]; size.groups >= 2*leastRegion && size.links/denseLinks >= size.groups {
			groups = append(groups, v)
		}
	})
	return groups
}

// findRegions joins the groups afresh by one sample of their edges. It returns the number of each region, by the vertex that
// stands for it, but for those that are alone in their parts.
func (r *relabeller) findRegions(groups []Vertex, sample uint64) map[Vertex]int {
	for _, v := range groups {
		r.node(v).part, r.node(v).order = 0, 1
	}
	for i, v := range groups {
		if i%BlockSize == 0 {
			r.pace()
		}
		r.eachEver(v, Up, func(parent Vertex) {
			if sampleOf(parent, v) != sample || r.labelPlace(parent) == nil {
				return
			}
			if above, here := r.root(parent), r.root(v); above != here {
				r.joinBySize(above, here)
			}
		})
	}
	byPart := map[uint32][]Vertex{}
	for _, v := range groups {
		if n := r.node(v); n.part == 0 && n.order >= leastRegion {
			byPart[n.low] = append(byPart[n.low], v)
		}
	}
	regions := map[Vertex]int{}
	for _, some := range byPart {
		for i := 0; i < len(some) && len(some) > 1; i++ {
			regions[some[i]] = int(sample)*regionsEach + i%regionsEach
		}
	}
	return regions
}

func sampleOf(parent, child Vertex) uint64 {
	mixed := (uint64(parent)<<WordBits | uint64(child)) * Spread
	return (mixed ^ mixed>>WordBits) * Spread >> WordBits % regionSamples
}

// joinBySize makes one of two regions, whose vertices have their sizes as their orders.
func (r *relabeller) joinBySize(larger, smaller Vertex) {
	if r.node(larger).order < r.node(smaller).order {
		larger, smaller = smaller, larger
	}
	r.node(smaller).part = larger
	r.node(larger).order += r.node(smaller).order
}

// appendMarked notes that a group lies below some regions or, going up, that it does not miss them. It appends the group if that is new.
func (r *relabeller) appendMarked(changed []Vertex, v Vertex, d Direction, regions Label) []Vertex {
	place := r.labelPlace(v)
	if place == nil {
		return changed
	}
	old := Label(place.Load())
	marked := old | regions<<partBits
	if d == Up {
		marked = old &^ (regions << missedShift)
	}
	if marked == old {
		return changed
	}
	place.Store(uint64(marked))
	return append(changed, v)
}

func (r *relabeller) spreadRegions(changed []Vertex, d Direction) {
	for steps := 1; len(changed) > 0; steps++ {
		if steps%BlockSize == 0 {
			r.pace()
		}
		v := changed[len(changed)-1]
		changed = changed[:len(changed)-1]
		l := Label(r.labelPlace(v).Load())
		regions := [...]Label{Down: l >> partBits, Up: ^l >> missedShift}[d] % (1 << regionBits)
		r.eachEver(v, d, func(next Vertex) { changed = r.appendMarked(changed, next, d, regions) })
	}
}
