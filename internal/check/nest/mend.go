package nest

import (
	"slices"

	"quillhouse.example/pemba/internal/tuple"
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
	g.mu.Lock()
	defer g.mu.Unlock()
	g.forgetIfFull()
	var changed, lost, spoiled []int32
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
		g.unlink(from, to) // The vertex may have been loaded with the change already made.
		if e.Remove {
			lost = append(lost, to)
		} else {
			g.link(from, to)
		}
		g.vertices[from].from, changed = revision, append(changed, from)
	}
	if len(changed)+len(spoiled) > 0 {
		g.mendAll(revision, changed, lost, spoiled)
	}
}

func (g *Graph) mendAll(revision tuple.Revision, changed, lost, spoiled []int32) {
	mended := map[int32]*closure{}
	for root, c := range g.closures {
		isSpoiled := slices.ContainsFunc(spoiled, c.members.has)
		if !isSpoiled && !slices.ContainsFunc(changed, c.members.has) {
			continue
		}
		if next := (&closure{members: slices.Clone(c.members), size: c.size}); !isSpoiled && !c.conditional && g.mend(next, root, changed, lost) {
			mended[root] = next
		} else {
			delete(g.closures, root)
		}
	}
	// The search comes last, because mending any closure may load a cycle.
	exact := len(mended) == 0 || g.isAcyclic(lost)
	for root, next := range mended {
		if c := g.closures[root]; !exact {
			delete(g.closures, root)
		} else if !slices.Equal(next.members, c.members) {
			next.from, next.older, g.closures[root] = revision, c, next
			for i := 1; c != nil; i, c = i+1, c.older {
				if i == olderKept {
					c.older = nil
				}
			}
		}
	}
}

// mend adds what the changed vertices now lead to, and removes what has lost its last way in.
//
// A vertex stays if any member is above it. That is exact only if no cycle lies below the lost
// edges, since the members of one would hold each other in.
func (g *Graph) mend(c *closure, root int32, changed, lost []int32) bool {
	for _, from := range changed {
		for _, n := range g.vertices[from].below {
			if c.members.has(from) && !c.members.has(n) && !g.extend(c, n) {
				return false
			}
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
