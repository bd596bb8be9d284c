package skeleton

import (
	"sync/atomic"
	"unsafe"

	"quillhouse.example/pemba/internal/platform/prefetch"
)

// Label rules out that one group is below another. It has a level above a word of origins, and both only grow along a
// nesting edge: a parent's level is at most its child's, and its origins are among the child's. That holds for every
// edge that a reader can see, so removing an edge needs nothing. A vertex that has never been nested has label zero.
//
// The origins are some bits for its connected part, one for each region of that which it lies below, and one for each that it
// misses, which is to say that it holds none of the region's groups.
type Label uint64

// The fields of a label.
const (
	partBits, regionBits = 32, 8
	missedShift          = partBits + regionBits
	originBits           = missedShift + regionBits

	PartOrigins   Label = 1<<partBits - 1
	missedRegions Label = (1<<regionBits - 1) << missedShift
	Origins       Label = 1<<originBits - 1
	oneLevel      Label = 1 << originBits
	TopLevel            = ^Origins
)

type labelPage [BlockSize]atomic.Uint64

const labelPageBytes = int(unsafe.Sizeof(labelPage{}))

// MayHold reports whether a group may have another at or below it.
func (l Label) MayHold(below Label) bool {
	return l&^Origins <= below&^Origins && l&Origins&^below == 0
}

// Join returns the least label that both may hold.
func (l Label) Join(other Label) Label { return max(l&^Origins, other&^Origins) | (l|other)&Origins }

// Level returns about how many nesting links lie above the group.
func (l Label) Level() int { return int(l >> originBits) }

// Deeper returns the same label, one level down.
func (l Label) Deeper() Label { return l + min(oneLevel, TopLevel-l&^Origins) }

// origin picks a bit in each byte of its bits for a connected part, so that of 4,096 parts in a row none has another's
// bits among its own. Parts that share theirs are only harder to tell apart.
func origin(part int) Label {
	const scatter = 2531 // Any odd number.
	bits := missedRegions
	for first, digits := uint(0), uint(part*scatter); first < partBits; first, digits = first+8, digits/8 {
		bits |= 1 << (first + digits%8)
	}
	return bits
}

// Label returns a vertex's label.
func (g *Graph) Label(v Vertex) Label {
	if labels := g.labelPage(v).Load(); labels != nil {
		return Label(labels[v%BlockSize].Load())
	}
	return 0
}

// AppendLabelled adds to a burst a vertex's label, and its entry in one direction.
func (g *Graph) AppendLabelled(b prefetch.Burst, v Vertex, d Direction) prefetch.Burst {
	if labels, all := g.labelPage(v).Load(), g.entryPage(v, d).Load(); labels != nil && all != nil {
		return prefetch.Append(prefetch.Append(b, &labels[v%BlockSize]), &all[v%BlockSize])
	}
	return b
}

func (g *Graph) setLabel(v Vertex, l Label) {
	place := g.labelPage(v)
	if place.Load() == nil {
		place.Store(&g.labelCutter.Cut(&g.supply, 1, g.blockBytes/8)[0])
		g.Bytes += labelPageBytes
	}
	place.Load()[v%BlockSize].Store(uint64(l))
}

type nesting struct{ parent, child Vertex }

type changedLabel struct {
	vertex Vertex
	toward Direction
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

func (g *Graph) noteNesting(parent, child Vertex) {
	if g.unflooded = append(g.unflooded, nesting{parent, child}); g.sinceRelabel != nil {
		g.sinceRelabel = append(g.sinceRelabel, nesting{parent, child})
	}
}

// LabelEpoch is odd while the labels may be wrong, and changes whenever one that a reader may rely on does.
func (g *Graph) LabelEpoch() uint64 { return g.labelEpoch.Load() }

func (g *Graph) labelsHold() bool { return g.labelEpoch.Load()%2 == 0 }

func (g *Graph) doubtLabels() {
	if g.labelsHold() {
		g.labelEpoch.Add(1)
	}
}

// flood raises labels until all edges keep the rule, which ends even on a cycle. It must precede the publishing of
// new edges. If that takes more than about so many links, it reports false, and searches do without labels until
// a later call has finished. With mayOverrun it makes progress even past a vertex of more links than that.
func (g *Graph) flood(links int, mayOverrun bool) bool {
	for links > 0 && len(g.unflooded)+len(g.changed) > 0 {
		if n := len(g.unflooded); n > 0 {
			g.relax(g.unflooded[n-1])
			g.unflooded, links = g.unflooded[:n-1], links-1
			continue
		}
		v, d := g.changed[0].vertex, g.changed[0].toward
		if words, at := g.entry(v, d); at.Weight(words)+g.coming.count(v, d) > links && !mayOverrun {
			break
		}
		g.changed = g.changed[1:]
		// Links that are no nesting lead to vertices with no label, or raise one needlessly, which is safe.
		note := func(next Vertex) {
			if parent, child := d.orient(v, next); g.Label(next) != 0 {
				g.unflooded = append(g.unflooded, nesting{parent, child})
			}
		}
		g.eachEver(v, d, note)
		g.coming.eachTarget(g, v, d, note)
		links--
	}
	done := len(g.unflooded)+len(g.changed) == 0
	if done != g.labelsHold() {
		g.labelEpoch.Add(1)
	}
	return done
}

// relax makes one edge keep the rule. An end that is new takes its label from the other, so that nothing floods.
func (g *Graph) relax(n nesting) {
	parent, child := g.Label(n.parent), g.Label(n.child)
	switch {
	case parent == 0 && child == 0:
		g.parts++
		g.setLabel(n.child, origin(g.parts).Deeper())
		g.setLabel(n.parent, origin(g.parts))
	case parent == 0:
		g.setLabel(n.parent, child)
	case child == 0:
		g.setLabel(n.child, parent.Deeper())
	case !parent.MayHold(child):
		// It is the parent that misses fewer regions now. Raising the child instead would blur all of those.
		parent &^= missedRegions &^ child
		g.changeLabel(n.parent, parent, Up)
		g.changeLabel(n.child, child.Join(parent), Down)
	}
}

func (g *Graph) changeLabel(v Vertex, l Label, toward Direction) {
	if l != g.Label(v) {
		g.doubtLabels()
		g.setLabel(v, l)
		g.changed = append(g.changed, changedLabel{v, toward})
		g.wear++
	}
}

// eachEver visits the far ends of all the links that a vertex has at any revision. It may repeat those that have edits.
func (g *Graph) eachEver(v Vertex, d Direction, visit func(Vertex)) {
	pin := g.readers.Pin()
	defer pin.Release()
	g.eachEverPinned(v, d, visit)
}

// eachEverPinned is eachEver for the holder of a pin. Cores that took one for each vertex would spend their time on its counter.
func (g *Graph) eachEverPinned(v Vertex, d Direction, visit func(Vertex)) {
	words, at := g.entry(v, d)
	for at.edited() {
		before, _, link := at.lastEdit(words)
		if at = before; nameLen(link) != removal {
			visit(g.Target(linkEdge(link)))
		}
	}
	rest := sequenceOf(words, at, new([8]byte))
	for e := range rest.plain.All {
		visit(g.Target(e))
	}
	for rest.guarded > 0 {
		visit(g.Target(linkEdge(rest.cutGuarded())))
	}
}

// isWorn reports whether floods have blurred so many labels that new ones would repay their cost.
func (g *Graph) isWorn() bool { return g.wear*wornShare > g.labelled }

const wornShare = 16
