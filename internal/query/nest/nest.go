// Package nest answers "which sets lie below this one?" for large hierarchies of groups.
//
// Walking thousands of lists costs a millisecond, and so does deriving a closure again after each
// re-nesting. So the graph keeps the edges, numbered densely, and for each root in use a bitmap of
// what lies below it, which a re-nesting mends in place (mend.go). No user appears in either, so all
// callers share them.
package nest

import (
	"slices"
	"sync"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
)

// Past either bound the graph forgets, and learns again what is still in use.
const (
	maxVertices     = 1 << 19
	maxClosureBytes = 32 << 20 // As derived. Their older versions may take a few times more.
	maxClosures     = 1 << 15
)

const rootWords = 1 << 10

// openTried bounds the missing lists that one check looks for, and so asks to have fetched.
const openTried = 32

// Set is one relation of one object.
type Set struct {
	ID       ident.ID
	Relation *plan.Relation
}

// Lists gives the newest version of a resource's list, if it is in memory. If not, it should
// have the list fetched: the checks that need it may be too many and too slow to do so.
type Lists func(*plan.Type, ident.ID) (l list.List, from tuple.Revision, ok bool)

type vertex struct {
	Set
	// above holds the loaded vertices that have this one in below, as many times.
	below, above []int32
	// from is the revision since which below has been exact. It is meaningful only while loaded.
	from   tuple.Revision
	loaded bool
	// conditional is set if an edge below has a condition or an expiry, which a bitmap cannot show.
	conditional bool
	// mark is the last of the graph's marks that a search left here.
	mark uint64
}

// closure is exact from its revision until a newer one takes its place.
type closure struct {
	members     bitmap
	size        int
	from        tuple.Revision
	conditional bool
	// open holds the members whose lists were not in memory. Until it is empty, more may lie below them.
	open []int32
	// older serves the checks that began before from.
	older *closure
}

// Graph holds the hierarchies that checks have found to be large, under one plan.
type Graph struct {
	plan  *plan.Plan
	lists Lists
	used  atomic.Bool
	// roots is a filter of the IDs that were given to Learn, which readers consult without the lock.
	roots [rootWords]atomic.Uint64

	// mu guards what checks read: the maps, and each closure's older. It is held only for the moment of
	// a change, so that no check waits while a closure is derived or mended.
	mu       sync.RWMutex
	numbers  map[Set]int32
	closures map[int32]*closure

	// writing is held for any change, before mu, and guards the rest.
	writing      sync.Mutex
	vertices     []vertex
	closureBytes int
	queue        []int32
	marks        uint64
}

// New returns an empty graph.
func New(p *plan.Plan, lists Lists) *Graph {
	return &Graph{plan: p, lists: lists, numbers: map[Set]int32{}, closures: map[int32]*closure{}}
}

// Learn adds a set whose relation Nests.
func (g *Graph) Learn(root Set) {
	g.used.Store(true)
	g.writing.Lock()
	defer g.writing.Unlock()
	g.forgetIfFull()
	g.roots[root.ID.Lo>>6%rootWords].Or(1 << (root.ID.Lo & 63))
	g.number(root)
}

func (g *Graph) forgetIfFull() {
	if len(g.vertices) < maxVertices {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	clear(g.numbers)
	clear(g.closures)
	g.vertices, g.closureBytes = nil, 0
	for i := range g.roots {
		g.roots[i].Store(0)
	}
}

// Knows reports whether the set was learned. It may also be true of a set below one that was.
func (g *Graph) Knows(s Set) bool { return g.MayKnow(s.ID) && g.has(s) }

// MayKnow is true of every object with a set that was learned, and of few others. It takes no lock.
func (g *Graph) MayKnow(id ident.ID) bool {
	return g.used.Load() && g.roots[id.Lo>>6%rootWords].Load()&(1<<(id.Lo&63)) != 0
}

func (g *Graph) has(s Set) bool {
	g.mu.RLock()
	defer g.mu.RUnlock()
	_, known := g.numbers[s]
	return known
}

// Holds reports whether one of the sets in a subject's list is root or lies below it, at the
// given revision and time. If it is not sure, or a walk would be cheaper, the caller must walk.
func (g *Graph) Holds(root Set, subject list.List, at tuple.Revision, now tuple.Time) (holds, sure bool) {
	g.mu.RLock()
	n, known := g.numbers[root]
	if c := g.closures[n]; known && c != nil && len(c.open) == 0 {
		defer g.mu.RUnlock()
		return g.meet(c, subject, at, now)
	}
	g.mu.RUnlock()

	g.writing.Lock()
	defer g.writing.Unlock()
	return g.meet(g.derive(root), subject, at, now)
}

// walkAdvantage is how many of a subject's sets can be looked up in the time of one step of a walk.
const walkAdvantage = 8

func (g *Graph) meet(c *closure, subject list.List, at tuple.Revision, now tuple.Time) (holds, sure bool) {
	for c != nil && c.from > at {
		c = c.older
	}
	if c == nil || c.conditional {
		return false, false
	}
	sure = len(c.open) == 0
	for len(subject) > 0 {
		var run list.Run
		run, subject = subject.Next()
		kind := g.plan.Tagged(run.Tag())
		if kind == nil || !kind.Relation.Flat {
			continue
		}
		if run.Overflowed() || run.Len() > walkAdvantage*(c.size+64) {
			return false, false
		}
		for i := range run.Len() {
			if n, known := g.numbers[Set{run.ID(i), kind.Relation}]; !known || !c.members.has(n) {
				continue
			}
			switch payload := run.Payload(i); {
			case payload.ExpiredAt(now):
			case payload.Caveat != "":
				sure = false
			default:
				return true, true
			}
		}
	}
	return false, sure
}

// derive returns the closure of root, as complete as the lists in memory allow.
func (g *Graph) derive(root Set) *closure {
	first := g.number(root)
	if c := g.closures[first]; c != nil {
		return g.complete(first, c)
	}
	c := &closure{}
	g.extend(c, first)
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.closureBytes > maxClosureBytes || len(g.closures) >= maxClosures {
		clear(g.closures)
		g.closureBytes = 0
	}
	g.closures[first] = c
	g.closureBytes += wordBytes * len(c.members)
	return c
}

// complete returns the closure with what lies below those open members whose lists have come.
// So one missing list costs each closure above it a few steps, and not a derivation.
func (g *Graph) complete(root int32, c *closure) *closure {
	if !slices.ContainsFunc(c.open[:min(len(c.open), openTried)], g.load) {
		return c
	}
	next := &closure{members: slices.Clone(c.members), size: c.size - len(c.open), from: c.from, conditional: c.conditional}
	g.extend(next, c.open...)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.supersede(root, next)
	g.closureBytes += wordBytes * (len(next.members) - len(c.members))
	return next
}

// supersede puts a closure in front of the root's earlier versions. The caller holds both locks.
func (g *Graph) supersede(root int32, next *closure) {
	next.older, g.closures[root] = g.closures[root], next
	for i, c := 1, next.older; c != nil; i, c = i+1, c.older {
		if i == olderKept {
			c.older = nil
		}
	}
}

// extend adds to a closure some vertices that it lacks or has left open, and all below them.
func (g *Graph) extend(c *closure, starts ...int32) {
	queue := append(g.queue[:0], starts...)
	for _, n := range starts {
		c.members.add(n)
	}
	for i := 0; i < len(queue); i++ {
		if !g.load(queue[i]) {
			c.open = append(c.open, queue[i])
			continue
		}
		v := &g.vertices[queue[i]]
		c.from, c.conditional = max(c.from, v.from), c.conditional || v.conditional
		for _, n := range v.below {
			if !c.members.has(n) {
				c.members.add(n)
				queue = append(queue, n)
			}
		}
	}
	g.queue, c.size = queue, c.size+len(queue)
}

func (g *Graph) link(from, to int32) {
	g.vertices[from].below, g.vertices[to].above = append(g.vertices[from].below, to), append(g.vertices[to].above, from)
}

// linked searches from the end that has fewer edges.
func (g *Graph) linked(from, to int32) bool {
	below, above := g.vertices[from].below, g.vertices[to].above
	if len(below) < len(above) {
		return slices.Contains(below, to)
	}
	return slices.Contains(above, from)
}

func (g *Graph) unlink(from, to int32) {
	g.vertices[from].below = slices.DeleteFunc(g.vertices[from].below, func(n int32) bool { return n == to })
	g.vertices[to].above = slices.DeleteFunc(g.vertices[to].above, func(n int32) bool { return n == from })
}

func (g *Graph) unload(n int32) {
	below := g.vertices[n].below
	g.vertices[n].below, g.vertices[n].loaded = nil, false
	for _, child := range below {
		g.unlink(n, child)
	}
}

// load reads a vertex's edges unless it has them, and reports whether it has them now.
func (g *Graph) load(n int32) bool {
	if g.vertices[n].loaded {
		return true
	}
	if len(g.vertices) >= maxVertices {
		return false
	}
	v := vertex{Set: g.vertices[n].Set, loaded: true}
	v.Relation.Expr.Walk(func(e *plan.Expr) {
		if e.Ref != nil {
			v.below = append(v.below, g.number(Set{v.ID, e.Ref}))
		}
	})
	for _, kind := range v.Relation.Usersets {
		l, from, ok := g.lists(v.Relation.Type, v.ID)
		if !ok {
			return false
		}
		run := l.Find(kind.Tag)
		v.from, v.conditional = max(v.from, from), v.conditional || run.HasPayloads()
		for i := range run.Len() {
			v.below = append(v.below, g.number(Set{run.ID(i), kind.Userset}))
		}
	}
	v.above = g.vertices[n].above
	g.vertices[n] = v
	for _, child := range v.below {
		g.vertices[child].above = append(g.vertices[child].above, n)
	}
	return true
}

func (g *Graph) number(s Set) int32 {
	n, known := g.numbers[s]
	if !known {
		n, g.vertices = int32(len(g.vertices)), append(g.vertices, vertex{Set: s})
		g.mu.Lock()
		defer g.mu.Unlock()
		g.numbers[s] = n
	}
	return n
}
