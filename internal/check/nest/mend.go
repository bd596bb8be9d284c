package nest

import (
	"slices"
	"sync"

	"quillhouse.example/pemba/internal/tuple"
)

const (
	// olderKept bounds a closure's earlier versions.
	olderKept = 4
	// maxSearched bounds the search for a cycle, during which the node does not follow the log.
	maxSearched = 1 << 15
)

// Touch notes that a set's usersets have changed at a revision. Call it after Lists has the change,
// and before any check can run at that revision. A closure that cannot be mended is dropped.
func (g *Graph) Touch(s Set, revision tuple.Revision) {
	if !g.used.Load() {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	n, known := g.numbers[s]
	if !known || !g.vertices[n].loaded {
		return
	}
	lost := g.unload(n)
	mendable := g.load(n) && !g.vertices[n].conditional
	var kept bitmap
	for _, child := range g.vertices[n].below {
		kept.add(child)
	}
	lost = slices.DeleteFunc(lost, kept.has)
	isAcyclic := sync.OnceValue(func() bool { return g.isAcyclic(lost) })
	for root, c := range g.closures {
		if !c.members.has(n) {
			continue
		}
		mended := &closure{members: slices.Clone(c.members), size: c.size}
		if !mendable || c.conditional || !g.mend(mended, root, n, lost) || !isAcyclic() {
			delete(g.closures, root)
		} else if mended.conditional || !slices.Equal(mended.members, c.members) {
			mended.from, mended.older, g.closures[root] = revision, c, mended
			for i := 1; c != nil; i, c = i+1, c.older {
				if i == olderKept {
					c.older = nil
				}
			}
		}
	}
}

// mend adds what a changed vertex now leads to, and removes what has lost its last way in.
//
// A vertex stays if any member is above it. That is exact only if no cycle lies below the lost
// edges, since the members of one would hold each other in.
func (g *Graph) mend(c *closure, root, changed int32, lost []int32) bool {
	for _, n := range g.vertices[changed].below {
		if !c.members.has(n) && !g.extend(c, n) {
			return false
		}
	}
	for doubtful := slices.Clone(lost); len(doubtful) > 0; doubtful = doubtful[1:] {
		n := doubtful[0]
		if n != root && c.members.has(n) && !slices.ContainsFunc(g.vertices[n].above, c.members.has) {
			c.members.remove(n)
			c.size--
			doubtful = append(doubtful, g.vertices[n].below...)
		}
	}
	return true
}

// isAcyclic reports whether it has shown that no cycle lies below the vertices.
func (g *Graph) isAcyclic(starts []int32) bool {
	var entered, left bitmap
	searched := 0
	var hasCycle func(int32) bool
	hasCycle = func(n int32) bool {
		if entered.has(n) {
			return !left.has(n)
		}
		entered.add(n)
		defer left.add(n)
		searched++
		return searched > maxSearched || slices.ContainsFunc(g.vertices[n].below, hasCycle)
	}
	return !slices.ContainsFunc(starts, hasCycle)
}
