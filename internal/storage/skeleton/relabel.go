package skeleton

import (
	"math"
	"sync/atomic"
	"unsafe"

	"quillhouse.example/pemba/internal/platform/hugepage"
)

// relabeller computes tight labels while the log goes on editing. A level is the longest way down to a group, with each
// cycle counted as one step, and each connected part has one origin.
type relabeller struct {
	*Graph
	pace func()
	// crew takes the steps that can be shared. Unless it is replaced, it is one goroutine that calls pace.
	crew   crew
	ticket ticket
	// nodes has a page for each block that has a nested vertex.
	nodes []*[BlockSize]relabelled
	// charge is for so many pages and for the stacks. isFull is set once it has had to give up for want of room.
	charge charge
	pages  int
	isFull bool
	// count is how many vertices it has reached. It gives up past limit.
	count, limit uint32
	labels       []*labelPage
	scope        scope
	// It has found so many connected parts, and numbers them from firstPart.
	firstPart, foundParts int
	// owesRegions is set if it has not looked for those.
	owesRegions bool
	// isAwaited is set if checks wait for it.
	isAwaited bool
	// coming holds the links of imports that have been read ahead. It labels the graph as if they were in it.
	coming overlays
}

// scope is the vertices that a relabeller labels.
type scope uint8

const (
	wholeGraph scope = iota
	// touchedParts is the connected parts that some groups lie in, and newEnds only those ends of new edges that have no labels.
	touchedParts
	newEnds
)

type relabelled struct {
	// order counts from one as vertices are reached, and low is the least that this one leads back to.
	order, low uint32
	// part leads, in the end, to the vertex that stands for its connected part. Zero is itself.
	part           Vertex
	level, parents uint16
}

// settled is the low of a vertex whose level is final.
const settled = math.MaxUint32

// beginRelabel is the writer's.
func (f *follower) beginRelabel(pace func()) *relabeller {
	f.graph.sinceRelabel = []nesting{}
	return f.newRelabeller(pace)
}

// newRelabeller is the writer's. Its charge must be released.
func (f *follower) newRelabeller(pace func()) *relabeller {
	g := f.graph
	return &relabeller{
		Graph: g, coming: g.coming, ticket: f.ticket(&f.premises.labels), charge: charge{keeper: f.keeper}, pace: pace, crew: crew{1, func() func() { return pace }},
		scope: wholeGraph, firstPart: g.parts + 1, limit: math.MaxUint32, nodes: make([]*[BlockSize]relabelled, g.blocks), labels: make([]*labelPage, g.blocks),
	}
}

func (r *relabeller) node(v Vertex) *relabelled {
	place := &r.nodes[v/BlockSize]
	if *place == nil {
		*place, r.pages = new([BlockSize]relabelled), r.pages+1
	}
	return &(*place)[v%BlockSize]
}

// relabelledPageBytes allows each vertex its node, its new label, and a word for finding regions.
const relabelledPageBytes = BlockSize*(int(unsafe.Sizeof(relabelled{}))+wordBytes) + labelPageBytes

// chargeFor raises the charge to what the pages and some stacks take, or else gives up.
func (r *relabeller) chargeFor(c *climb) {
	stackBytes := cap(c.path)*int(unsafe.Sizeof(climbed{})) + (cap(c.parents)+cap(c.open)+cap(c.children))*int(unsafe.Sizeof(Vertex(0)))
	if neededBytes := r.pages*relabelledPageBytes + 2*stackBytes; neededBytes > r.charge.sizeBytes { // A stack is copied as it grows.
		r.isFull = r.isFull || r.charge.resize(neededBytes) != nil
	}
}

func (r *relabeller) hasGivenUp() bool { return r.isFull || r.count > r.limit }

func (r *relabeller) hasParents(v Vertex) bool {
	if !r.hasNode(v) {
		return false
	}
	_, at := r.entry(v, Up)
	return !at.IsEmpty() || r.coming.count(v, Up) > 0
}

// eachEver is the graph's, with the links that are coming.
func (r *relabeller) eachEver(v Vertex, d Direction, visit func(Vertex)) {
	r.Graph.eachEver(v, d, visit)
	r.coming.eachTarget(r.Graph, v, d, visit)
}

// compute only reads the graph.
func (r *relabeller) compute() {
	var c climb
	for block := range r.nodes {
		first := Vertex(block * BlockSize)
		if r.entryPage(first, Up).Load() == nil && len(r.coming) == 0 {
			continue
		}
		for v := first; v < first+BlockSize && !r.isFull; v++ {
			if r.hasParents(v) && r.node(v).order == 0 {
				r.settleAbove(&c, v)
			}
		}
	}
	if r.isFull {
		return
	}
	r.firstPart = 0
	r.writeLabels()
	r.markRegions()
}

// touchedPerEdge bounds the vertices that are labelled afresh for each new edge, to a few times the cost of reading it.
const touchedPerEdge = 16

// computeTouched is computeParts for those that new edges lie in.
func (r *relabeller) computeTouched(edges []nesting) bool {
	children := make([]Vertex, len(edges))
	for i, e := range edges {
		children[i] = e.child
	}
	return r.computeParts(children, touchedPerEdge*len(edges))
}

// computeParts is compute for the connected parts of some nested groups. It reports false if they have over so many vertices.
func (r *relabeller) computeParts(children []Vertex, limit int) bool {
	c := climb{children: children}
	r.scope, r.limit = touchedParts, uint32(min(uint64(limit), math.MaxUint32))
	for len(c.children) > 0 && !r.hasGivenUp() {
		v := c.children[len(c.children)-1]
		c.children = c.children[:len(c.children)-1]
		if r.hasParents(v) && r.node(v).order == 0 {
			r.settleAbove(&c, v)
		}
	}
	if r.hasGivenUp() {
		return false
	}
	r.writeLabels()
	r.markRegions()
	return true
}

// computeNew is compute for the ends of new edges that have no labels, as if there were no others.
func (r *relabeller) computeNew(edges []nesting) {
	var c climb
	r.scope = newEnds
	for _, e := range edges {
		if !r.isFull && r.Label(e.child) == 0 && r.node(e.child).order == 0 {
			r.settleAbove(&c, e.child)
		}
	}
	if !r.isFull {
		r.writeLabels()
	}
}

// writeLabels leaves the number of each vertex's connected part as its low.
func (r *relabeller) writeLabels() {
	parts, pages := uint32(0), 0
	for _, nodes := range r.nodes {
		if nodes != nil {
			pages++
		}
	}
	labels := hugepage.Make[labelPage](pages)
	for b, nodes := range r.nodes {
		if nodes != nil {
			r.labels[b], labels = &labels[0], labels[1:]
		}
	}
	// Every low is settled by now, so that of the vertex which stands for a part can hold the part's number.
	r.eachLabelled(func(_ Vertex, n *relabelled) {
		if n.part == 0 {
			n.low, parts = parts, parts+1
		}
	})
	r.shareLabelled(func(v Vertex, n *relabelled) {
		if root := r.root(v); root != v {
			n.low = r.node(root).low
		}
		r.labels[v/BlockSize][v%BlockSize].Store(uint64(Label(n.level)<<originBits | origin(r.firstPart+int(n.low))))
	})
	r.foundParts = int(parts)
}

// labelPlace returns where it has written a vertex's label, or nil if it has not.
func (r *relabeller) labelPlace(v Vertex) *atomic.Uint64 {
	b := int(v / BlockSize)
	if b >= len(r.labels) || r.labels[b] == nil || r.labels[b][v%BlockSize].Load() == 0 {
		return nil
	}
	return &r.labels[b][v%BlockSize]
}

// climb holds the stacks of Tarjan's algorithm.
type climb struct {
	// path holds the vertices being visited, each with the height of parents below its own.
	path    []climbed
	parents []Vertex
	open    []Vertex
	// children holds what lies directly below the vertices that have been reached, if the scope is touchedParts.
	children []Vertex
}

type climbed struct {
	Vertex
	parentsBelow int
}

// settleAbove finds the strongly connected parts above a vertex, by Tarjan's algorithm. It meets them parents first.
func (r *relabeller) settleAbove(c *climb, first Vertex) {
	r.enter(c, first)
	for len(c.path) > 0 && !r.hasGivenUp() {
		top := c.path[len(c.path)-1]
		n := r.node(top.Vertex)
		if len(c.parents) == top.parentsBelow {
			if c.path = c.path[:len(c.path)-1]; n.low == n.order {
				r.settle(c, top.Vertex)
			}
			continue
		}
		v := c.parents[len(c.parents)-1]
		switch parent := r.node(v); {
		case parent.order == 0:
			r.enter(c, v)
			continue
		case parent.low == settled:
			n.level = max(n.level, min(parent.level, math.MaxUint16-1)+1)
		default:
			n.low = min(n.low, parent.low)
		}
		r.join(v, top.Vertex)
		c.parents = c.parents[:len(c.parents)-1]
	}
}

func (r *relabeller) enter(c *climb, v Vertex) {
	r.count++
	if r.count%BlockSize == 0 {
		r.pace()
	}
	*r.node(v) = relabelled{order: r.count, low: r.count}
	c.path, c.open = append(c.path, climbed{v, len(c.parents)}), append(c.open, v)
	r.eachEver(v, Up, func(parent Vertex) {
		if r.hasNode(parent) && (r.scope != newEnds || r.Label(parent) == 0) {
			c.parents = append(c.parents, parent)
		}
	})
	r.node(v).parents = uint16(min(len(c.parents)-c.path[len(c.path)-1].parentsBelow, math.MaxUint16))
	if r.scope == touchedParts {
		c.children = r.appendChildren(c.children, v)
	}
	r.chargeFor(c)
}

// hasNode is false for a vertex that has been numbered since the relabelling began. Its edges are flooded afterwards.
func (r *relabeller) hasNode(v Vertex) bool { return int(v/BlockSize) < len(r.nodes) }

func (r *relabeller) appendChildren(children []Vertex, of Vertex) []Vertex {
	r.eachEver(of, Down, func(child Vertex) {
		if r.hasNode(child) {
			children = append(children, child)
		}
	})
	return children
}

// settle gives the open vertices, from one on, the greatest of their levels.
func (r *relabeller) settle(c *climb, first Vertex) {
	start, level := len(c.open), uint16(0)
	for found := false; !found; {
		start--
		level, found = max(level, r.node(c.open[start]).level), c.open[start] == first
	}
	for _, v := range c.open[start:] {
		r.node(v).level, r.node(v).low = level, settled
	}
	c.open = c.open[:start]
}

// installNew gives their labels to the vertices that had none, and lets the log in between. No reader can see an edge of those.
func (f *follower) installNew(r *relabeller, pace func()) (err error) {
	for block := 0; block < len(r.labels) && err == nil; block++ {
		if r.labels[block] == nil {
			continue
		}
		err = f.install(r.ticket, func() error {
			for i := range BlockSize {
				if v, l := Vertex(block*BlockSize+i), Label(r.labels[block][i].Load()); l != 0 && r.Label(v) == 0 {
					r.setLabel(v, l)
					r.labelled++
				}
			}
			return nil
		})
		pace()
	}
	return err
}

// installTouched is the writer's. No edge leads from the touched parts to the rest, so their labels
// can be replaced, but only all in one step.
func (r *relabeller) installTouched() {
	for block, labels := range r.labels {
		for i := 0; labels != nil && i < BlockSize; i++ {
			if v, l := Vertex(block*BlockSize+i), Label(labels[i].Load()); l != 0 && r.Label(v) != l {
				r.doubtLabels()
				r.setLabel(v, l)
			}
		}
	}
	r.flood(sliceLinks, false)
}

// endTouched is the writer's, and ends a relabelling of some parts beside the log. It installs their labels if those are
// wanted, and floods the edges that have come meanwhile.
func (r *relabeller) endTouched(wanted bool) (installed bool) {
	since := r.sinceRelabel
	r.sinceRelabel = nil
	if !wanted {
		return false
	}
	r.unflooded, r.parts = append(r.unflooded, since...), r.parts+r.foundParts
	r.installTouched()
	r.flood(len(since), false)
	return true
}

// install is the writer's. It leaves the edges that have been added meanwhile to flood.
func (r *relabeller) install() {
	g := r.Graph
	g.doubtLabels()
	for b := range g.blocks {
		var labels *labelPage
		if b < len(r.labels) && r.labels[b] != nil {
			labels = r.labels[b]
			g.Bytes += labelPageBytes
		}
		if g.labelPage(Vertex(b*BlockSize)).Swap(labels) != nil {
			g.Bytes -= labelPageBytes
		}
	}
	g.labelling = labelling{unflooded: g.sinceRelabel, labelled: int(r.count), parts: g.parts}
}
