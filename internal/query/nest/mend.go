package nest

import (
	"slices"

	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// olderKept bounds a closure's earlier versions.
	olderKept = 4
	// maxSearched bounds the search for a cycle, during which the node does not follow the log.
	maxSearched = 1 << 15
)

// Edge is a change to the usersets of a relation that Nests.
type Edge struct {
	From, To Set
	Remove   bool
	// Conditional is set if the relationship has a condition or an expiry.
	Conditional bool
}

// Touch applies the edges that one record changes. Call it after Lists has them, and before any check
// can run at the revision. It needs no list of a loaded set, since those that only the graph reads are
// soon evicted. A closure that cannot be mended is dropped.
func (g *Graph) Touch(revision tuple.Revision, edges []Edge) {
	if len(edges) == 0 || !g.used.Load() {
		return
	}
	g.writing.Lock()
	defer g.writing.Unlock()
	g.forgetIfFull()
	var changed, lost, spoiled []int32
	var added [][2]int32
	for _, e := range edges {
		from, known := g.numbers[e.From]
		if !known || !g.vertices[from].loaded {
			continue
		}
		if e.Conditional || g.vertices[from].conditional {
			g.unload(from)
			spoiled = append(spoiled, from)
			continue
		}
		to := g.number(e.To)
		if g.linked(from, to) { // The vertex may have been loaded with the change already made.
			g.unlink(from, to)
		}
		if e.Remove {
			lost = append(lost, to)
		} else {
			g.link(from, to)
			added = append(added, [2]int32{from, to})
		}
		g.vertices[from].from, changed = revision, append(changed, from)
	}
	if len(changed)+len(spoiled) > 0 {
		g.mendAll(revision, added, changed, lost, spoiled)
	}
}

func (g *Graph) mendAll(revision tuple.Revision, added [][2]int32, changed, lost, spoiled []int32) {
	// A nil closure is one that could not be mended.
	mended := map[int32]*closure{}
	for _, root := range g.rootsAbove(slices.Concat(changed, spoiled)) {
		c := g.closures[root]
		isSpoiled := slices.ContainsFunc(spoiled, c.members.has)
		if !isSpoiled && !slices.ContainsFunc(changed, c.members.has) {
			continue
		}
		if mended[root] = nil; !isSpoiled && !c.conditional {
			mended[root] = g.mend(c, root, added, lost)
		}
	}
	if len(mended) == 0 {
		return
	}
	// The search comes last, because mending any closure may load a cycle.
	exact := g.isAcyclic(lost)
	g.mu.Lock()
	defer g.mu.Unlock()
	for root, next := range mended {
		if c := g.closures[root]; next == nil || !exact {
			delete(g.closures, root)
		} else if !slices.Equal(next.members, c.members) {
			next.from = revision
			g.supersede(root, next)
		}
	}
}

// rootsAbove returns the vertices with closures that lead to any of the changed ones. That covers every
// closure that held one before: the way down to the first such member has not changed.
func (g *Graph) rootsAbove(changed []int32) (roots []int32) {
	g.marks++
	for queue := changed; len(queue) > 0; {
		n := queue[len(queue)-1]
		if queue = queue[:len(queue)-1]; g.vertices[n].mark == g.marks {
			continue
		}
		g.vertices[n].mark, queue = g.marks, append(queue, g.vertices[n].above...)
		if g.closures[n] != nil {
			roots = append(roots, n)
		}
	}
	return roots
}

// mend returns a closure with what the added edges lead to, and without what has lost its last way in.
//
// A vertex stays if any member is above it. That is exact only if no cycle lies below the lost
// edges, since the members of one would hold each other in.
func (g *Graph) mend(old *closure, root int32, added [][2]int32, lost []int32) *closure {
	c := &closure{members: slices.Clone(old.members), size: old.size, open: slices.Clone(old.open)}
	for _, edge := range added {
		if from, to := edge[0], edge[1]; c.members.has(from) && !c.members.has(to) && g.linked(from, to) {
			g.extend(c, to)
		}
	}
	// An open member may have been loaded for another closure, with conditions that this one knows nothing of.
	holdsIn := func(n int32) bool { return c.members.has(n) && !g.vertices[n].conditional }
	for doubtful := slices.Clone(lost); len(doubtful) > 0; doubtful = doubtful[1:] {
		n := doubtful[0]
		if n != root && c.members.has(n) && !slices.ContainsFunc(g.vertices[n].above, holdsIn) {
			c.members.remove(n)
			c.size--
			doubtful = append(doubtful, g.vertices[n].below...)
		}
	}
	c.open = slices.DeleteFunc(c.open, func(n int32) bool { return !c.members.has(n) })
	return c
}

// isAcyclic reports whether it has shown that no cycle lies below the vertices.
func (g *Graph) isAcyclic(starts []int32) bool {
	g.marks += 2
	entered, left, searched := g.marks-1, g.marks, 0
	var hasCycle func(int32) bool
	hasCycle = func(n int32) bool {
		v := &g.vertices[n]
		if v.mark >= entered {
			return v.mark == entered
		}
		v.mark = entered
		defer func() { v.mark = left }()
		searched++
		return searched > maxSearched || slices.ContainsFunc(v.below, hasCycle)
	}
	return !slices.ContainsFunc(starts, hasCycle)
}
