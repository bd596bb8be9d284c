// Package nest answers "which sets lie below this one?" for large hierarchies of groups.
//
// Walking thousands of lists costs hundreds of microseconds, and a cached closure dies with any
// re-nesting inside it. So the graph keeps both: the edges, numbered densely, which a re-nesting
// changes at one vertex, and closures as bitmaps, which it voids but which take only microseconds
// to derive again. No user appears in either, so all callers share them.
package nest

import (
	"sync"
	"sync/atomic"

	"quillhouse.example/pemba/internal/check/list"
	"quillhouse.example/pemba/internal/check/plan"
	"quillhouse.example/pemba/internal/ident"
	"quillhouse.example/pemba/internal/tuple"
)

// Past either bound the graph forgets, and learns again what is still in use.
const (
	maxVertices     = 1 << 19
	maxClosureBytes = 32 << 20
	maxClosures     = 1 << 13
)

const rootWords = 1 << 10

// Set is one relation of one object.
type Set struct {
	ID       ident.ID
	Relation *plan.Relation
}

// Lists gives the newest version of a resource's list, if it is in memory.
type Lists func(ident.ID) (l list.List, from tuple.Revision, ok bool)

type vertex struct {
	Set
	below []int32
	// from is the revision since which below has been exact. It is meaningful only while loaded.
	from   tuple.Revision
	loaded bool
	// conditional is set if an edge below has a condition or an expiry, which a bitmap cannot show.
	conditional bool
}

type bitmap []uint64

func (b bitmap) has(i int32) bool { return int(i>>6) < len(b) && b[i>>6]&(1<<(i&63)) != 0 }
func (b bitmap) add(i int32)      { b[i>>6] |= 1 << (i & 63) }

// closure is exact from its revision until a Touch removes it.
type closure struct {
	members     bitmap
	size        int
	from        tuple.Revision
	conditional bool
}

// Graph holds the hierarchies that checks have found to be large, under one plan.
type Graph struct {
	plan  *plan.Plan
	lists Lists
	used  atomic.Bool
	// roots is a filter of the IDs that were given to Learn, which readers consult without the lock.
	roots [rootWords]atomic.Uint64

	mu           sync.RWMutex // Guards the rest.
	numbers      map[Set]int32
	vertices     []vertex
	closures     map[int32]*closure
	closureBytes int
	queue        []int32
}

// New returns an empty graph.
func New(p *plan.Plan, lists Lists) *Graph {
	return &Graph{plan: p, lists: lists, numbers: map[Set]int32{}, closures: map[int32]*closure{}}
}

// Touch notes that a set's usersets have changed. Call it after Lists has the change, and before
// any check can run at its revision.
func (g *Graph) Touch(s Set) {
	if !g.used.Load() {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	n, known := g.numbers[s]
	if !known || !g.vertices[n].loaded {
		return
	}
	g.vertices[n].loaded = false
	for root, c := range g.closures {
		if c.members.has(n) {
			delete(g.closures, root)
			g.closureBytes -= 8 * len(c.members)
		}
	}
}

// Learn adds a set whose relation Nests.
func (g *Graph) Learn(root Set) {
	g.used.Store(true)
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.vertices) >= maxVertices {
		clear(g.numbers)
		clear(g.closures)
		g.vertices, g.closureBytes = nil, 0
		for i := range g.roots {
			g.roots[i].Store(0)
		}
	}
	g.roots[root.ID.Lo>>6%rootWords].Or(1 << (root.ID.Lo & 63))
	g.number(root)
}

// Knows reports whether the set was learned. It may also be true of a set below one that was.
func (g *Graph) Knows(s Set) bool {
	return g.used.Load() && g.roots[s.ID.Lo>>6%rootWords].Load()&(1<<(s.ID.Lo&63)) != 0 && g.has(s)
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
	if c := g.closures[n]; known && c != nil {
		defer g.mu.RUnlock()
		return g.meet(c, subject, at, now)
	}
	g.mu.RUnlock()

	g.mu.Lock()
	defer g.mu.Unlock()
	c := g.derive(root)
	if c == nil {
		return false, false
	}
	return g.meet(c, subject, at, now)
}

// walkAdvantage is how many of a subject's sets can be looked up in the time of one step of a walk.
const walkAdvantage = 8

func (g *Graph) meet(c *closure, subject list.List, at tuple.Revision, now tuple.Time) (holds, sure bool) {
	if c.from > at || c.conditional {
		return false, false
	}
	sure = true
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

// derive returns the closure of root, or nil if a list that it needs is not in memory.
func (g *Graph) derive(root Set) *closure {
	first := g.number(root)
	if c := g.closures[first]; c != nil {
		return c
	}
	c := &closure{members: make(bitmap, len(g.vertices)/64+1)}
	c.members.add(first)
	queue := append(g.queue[:0], first)
	for i := 0; i < len(queue); i++ {
		if !g.vertices[queue[i]].loaded {
			if !g.load(queue[i]) {
				return nil
			}
			c.members = append(c.members, make(bitmap, len(g.vertices)/64+1-len(c.members))...)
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
	g.queue, c.size = queue, len(queue)
	if g.closureBytes > maxClosureBytes || len(g.closures) >= maxClosures {
		clear(g.closures)
		g.closureBytes = 0
	}
	g.closures[first] = c
	g.closureBytes += 8 * len(c.members)
	return c
}

func (g *Graph) load(n int32) bool {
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
		l, from, ok := g.lists(v.ID)
		if !ok {
			return false
		}
		run := l.Find(kind.Tag)
		v.from, v.conditional = max(v.from, from), v.conditional || run.HasPayloads()
		for i := range run.Len() {
			v.below = append(v.below, g.number(Set{run.ID(i), kind.Userset}))
		}
	}
	g.vertices[n] = v
	return true
}

func (g *Graph) number(s Set) int32 {
	n, known := g.numbers[s]
	if !known {
		n = int32(len(g.vertices))
		g.numbers[s], g.vertices = n, append(g.vertices, vertex{Set: s})
	}
	return n
}
