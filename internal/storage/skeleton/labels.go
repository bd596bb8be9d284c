package skeleton

import (
	"sync/atomic"
	"unsafe"

	"quillhouse.example/pemba/internal/platform/prefetch"
)

// label rules out that one group is below another. It has a level above a word of origins, and both only grow along a
// nesting edge: a parent's level is at most its child's, and its origins are among the child's. That holds for every
// edge that a reader can see, so removing an edge needs nothing. A vertex that has never been nested has label zero.
//
// The origins are some bits for its connected part, one for each region of that which it lies below, and one for each that it
// misses, which is to say that it holds none of the region's groups.
type label uint64

const (
	partBits, regionBits = 32, 8
	missedShift          = partBits + regionBits
	originBits           = missedShift + regionBits

	partOrigins   label = 1<<partBits - 1
	missedRegions label = (1<<regionBits - 1) << missedShift
	origins       label = 1<<originBits - 1
	oneLevel      label = 1 << originBits
	topLevel            = ^origins
)

type labelPage [blockSize]atomic.Uint64

const labelPageBytes = int(unsafe.Sizeof(labelPage{}))

// mayHold reports whether a group may have another at or below it.
func (l label) mayHold(below label) bool {
	return l&^origins <= below&^origins && l&origins&^below == 0
}

// join returns the least label that both may hold.
func (l label) join(other label) label { return max(l&^origins, other&^origins) | (l|other)&origins }

func (l label) level() int { return int(l >> originBits) }

func (l label) deeper() label { return l + min(oneLevel, topLevel-l&^origins) }

// origin picks a bit in each byte of its bits for a connected part, so that of 4,096 parts in a row none has another's
// bits among its own. Parts that share theirs are only harder to tell apart.
func origin(part int) label {
	const scatter = 2531 // Any odd number.
	bits := missedRegions
	for first, digits := uint(0), uint(part*scatter); first < partBits; first, digits = first+8, digits/8 {
		bits |= 1 << (first + digits%8)
	}
	return bits
}

func (g *graph) label(v Vertex) label {
	if labels := g.labelPage(v).Load(); labels != nil {
		return label(labels[v%blockSize].Load())
	}
	return 0
}

// appendLabelled adds to a burst a vertex's label, and its entry in one direction.
func (g *graph) appendLabelled(b prefetch.Burst, v Vertex, d direction) prefetch.Burst {
	if labels, all := g.labelPage(v).Load(), g.entryPage(v, d).Load(); labels != nil && all != nil {
		return prefetch.Append(prefetch.Append(b, &labels[v%blockSize]), &all[v%blockSize])
	}
	return b
}

func (g *graph) setLabel(v Vertex, l label) {
	place := g.labelPage(v)
	if place.Load() == nil {
		place.Store(&g.labelCutter.Cut(&g.supply, 1, g.blockBytes/8)[0])
		g.Bytes += labelPageBytes
	}
	place.Load()[v%blockSize].Store(uint64(l))
}

type nesting struct{ parent, child Vertex }

type changedLabel struct {
	vertex Vertex
	toward direction
}

// labelling is the writer's account of the labels.
type labelling struct {
	// unflooded holds the edges that may break the rule. While it has any, the epoch is odd or they are unpublished.
	unflooded []nesting
	// changed holds the vertices whose edges in one direction have yet to be put there.
	changed []changedLabel
	// sinceRelabel holds the edges added while relabel runs, and is nil otherwise.
	sinceRelabel []nesting
	// wear counts the labels that floods have raised, and labelled those that the last relabelling gave.
	wear, labelled int
	parts          int
}

func (g *graph) noteNesting(parent, child Vertex) {
	if g.unflooded = append(g.unflooded, nesting{parent, child}); g.sinceRelabel != nil {
		g.sinceRelabel = append(g.sinceRelabel, nesting{parent, child})
	}
}

func (g *graph) labelsHold() bool { return g.labelEpoch.Load()%2 == 0 }

func (g *graph) doubtLabels() {
	if g.labelsHold() {
		g.labelEpoch.Add(1)
	}
}

// flood raises labels until all edges keep the rule, which ends even on a cycle. It must precede the publishing of
// new edges. If that takes more than about so many links, it reports false, and searches do without labels until
// a later call has finished. With mayOverrun it makes progress even past a vertex of more links than that.
func (g *graph) flood(links int, mayOverrun bool) bool {
	for links > 0 && len(g.unflooded)+len(g.changed) > 0 {
		if n := len(g.unflooded); n > 0 {
			g.relax(g.unflooded[n-1])
			g.unflooded, links = g.unflooded[:n-1], links-1
			continue
		}
		v, d := g.changed[0].vertex, g.changed[0].toward
		if words, at := g.entry(v, d); at.weight(words) > links && !mayOverrun {
			break
		}
		g.changed = g.changed[1:]
		// Links that are no nesting lead to vertices with no label, or raise one needlessly, which is safe.
		g.eachEver(&g.scratch, v, d, func(next Vertex) {
			if parent, child := d.orient(v, next); g.label(next) != 0 {
				g.unflooded = append(g.unflooded, nesting{parent, child})
			}
		})
		links--
	}
	done := len(g.unflooded)+len(g.changed) == 0
	if done != g.labelsHold() {
		g.labelEpoch.Add(1)
	}
	return done
}

// relax makes one edge keep the rule. An end that is new takes its label from the other, so that nothing floods.
func (g *graph) relax(n nesting) {
	parent, child := g.label(n.parent), g.label(n.child)
	switch {
	case parent == 0 && child == 0:
		g.parts++
		g.setLabel(n.child, origin(g.parts).deeper())
		g.setLabel(n.parent, origin(g.parts))
	case parent == 0:
		g.setLabel(n.parent, child)
	case child == 0:
		g.setLabel(n.child, parent.deeper())
	case !parent.mayHold(child):
		// It is the parent that misses fewer regions now. Raising the child instead would blur all of those.
		parent &^= missedRegions &^ child
		g.changeLabel(n.parent, parent, up)
		g.changeLabel(n.child, child.join(parent), down)
	}
}

func (g *graph) changeLabel(v Vertex, l label, toward direction) {
	if l != g.label(v) {
		g.doubtLabels()
		g.setLabel(v, l)
		g.changed = append(g.changed, changedLabel{v, toward})
		g.wear++
	}
}

// eachEver visits the far ends of all the links that a vertex has at any revision.
func (g *graph) eachEver(s *scratch, v Vertex, d direction, visit func(Vertex)) {
	defer s.reset()
	words, at := g.entry(v, d)
	links := s.read(words, at, ever)
	for e := range links.Plain.all {
		visit(g.target(e))
	}
	for _, link := range links.Guarded {
		visit(g.target(link.Edge))
	}
}

// isWorn reports whether floods have blurred so many labels that new ones would repay their cost.
func (g *graph) isWorn() bool { return g.wear*wornShare > g.labelled }

const wornShare = 16
