package skeleton

import (
	"math"
	"runtime"
	"sync/atomic"

	"quillhouse.example/pemba/internal/platform/branchless"
	"quillhouse.example/pemba/internal/platform/hugepage"
)

const (
	// A way up of over mostAcyclicDepth groups that have no levels yet is taken for a cycle.
	mostAcyclicDepth = 64
	// unsettled is the low of a vertex that settleAcyclic has left to Tarjan's algorithm.
	unsettled = 1
)

// settleAcyclic precedes compute, and does nearly all of its work on many cores. It settles the groups that have no cycle
// or very long chain above them, and joins their connected parts.
func (r *relabeller) settleAcyclic(c crew) {
	r.crew = c
	isNested := make([]bool, len(r.nodes))
	for block := range isNested {
		isNested[block] = r.entryPage(Vertex(block*BlockSize), Up).Load() != nil
		r.pages += int(branchless.Bit(isNested[block]))
	}
	if r.chargeFor(new(climb)); r.isFull {
		return
	}
	// Cores would queue to allocate pages one by one. A lone goroutine works beside checks, where a large block would stall those.
	cutBytes := 0
	if c.size > 1 {
		cutBytes = r.blockBytes
	}
	_ = c.each(len(r.nodes), func(pace func()) func(int) error {
		var pages hugepage.Cutter[relabelled]
		return func(block int) error {
			if isNested[block] {
				r.nodes[block] = (*[BlockSize]relabelled)(pages.Cut(nil, BlockSize, cutBytes))
				pace()
			}
			return nil
		}
	})
	var count atomic.Uint32
	_ = c.each(len(r.nodes), func(pace func()) func(int) error {
		a := &acyclicClimb{relabeller: r}
		return func(block int) error {
			if r.nodes[block] == nil {
				return nil
			}
			pin := r.readers.Pin()
			for v := Vertex(block * BlockSize); int(v/BlockSize) == block; v++ {
				if r.hasParents(v) {
					a.level(v, 0)
				}
			}
			pin.Release()
			count.Add(a.settled)
			a.settled = 0
			pace()
			return nil
		}
	})
	r.count += count.Load()
}

// acyclicClimb is one goroutine's. Several may climb from the same group, and the one that sets its order settles it.
type acyclicClimb struct {
	*relabeller
	// parents is a stack.
	parents []Vertex
	settled uint32
}

// level settles a group and all above it, or else reports false. The caller holds a pin.
func (a *acyclicClimb) level(v Vertex, depth int) (level uint16, ok bool) {
	if a.nodes[v/BlockSize] == nil {
		return 0, false
	}
	n := a.node(v)
	switch low := atomic.LoadUint32(&n.low); {
	case low == settled:
		return n.level, true
	case low == unsettled || depth == mostAcyclicDepth:
		return 0, false
	}
	start := len(a.parents)
	defer func() { a.parents = a.parents[:start] }()
	addParent := func(parent Vertex) {
		if a.hasNode(parent) {
			a.parents = append(a.parents, parent)
		}
	}
	a.eachEverPinned(v, Up, addParent)
	a.coming.eachTarget(a.Graph, v, Up, addParent)
	for _, parent := range a.parents[start:] {
		above, ok := a.level(parent, depth+1)
		if !ok {
			atomic.CompareAndSwapUint32(&n.low, 0, unsettled)
			return 0, false
		}
		level = max(level, min(above, math.MaxUint16-1)+1)
	}
	if !atomic.CompareAndSwapUint32(&n.order, 0, 1) {
		return a.awaitLevel(n), true
	}
	n.level, n.parents = level, uint16(min(len(a.parents)-start, math.MaxUint16))
	atomic.StoreUint32(&n.low, settled)
	a.settled++
	for _, parent := range a.parents[start:] {
		a.join(parent, v)
	}
	return level, true
}

// awaitLevel returns what another goroutine is about to store. That one may have seen a link that this one has not.
func (a *acyclicClimb) awaitLevel(n *relabelled) uint16 {
	for atomic.LoadUint32(&n.low) != settled {
		runtime.Gosched()
	}
	return n.level
}

func (r *relabeller) partOf(v Vertex) *uint32 { return (*uint32)(&r.node(v).part) }

// root returns the vertex that stands for the connected part of one. Several goroutines may call it.
func (r *relabeller) root(v Vertex) Vertex {
	for {
		next := Vertex(atomic.LoadUint32(r.partOf(v)))
		if next == 0 {
			return v
		}
		if further := atomic.LoadUint32(r.partOf(next)); further != 0 {
			atomic.StoreUint32(r.partOf(v), further)
		}
		v = next
	}
}

// join has the higher of two parts' vertices lead to the lower, so that no goroutines can make a loop between them.
func (r *relabeller) join(v, other Vertex) {
	for {
		v, other = r.root(v), r.root(other)
		if v == other || atomic.CompareAndSwapUint32(r.partOf(max(v, other)), 0, uint32(min(v, other))) {
			return
		}
	}
}
