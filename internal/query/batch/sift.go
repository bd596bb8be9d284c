package batch

import (
	"slices"

	"quillhouse.example/pemba/internal/platform/branchless"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// Nearly every link needs only to be queued for the next round, or dropped. The loops here do that with no call and no
// branch. They put aside the few links that are doubtful, on a stack.

// A link is doubtful if its action has one of these, or if the subject may be directly in its target.
const unusual = lacks | proves | undecidable

// fan is the plain edges of a visit, which wait to be sifted with the others of their round.
type fan struct {
	edges       skeleton.Edges
	check, goal int32
	union       uint32
	// single is room for an edge that lies in its entry.
	single [8]byte
}

// addFan returns a fan for the caller to give so many edges.
func (e *Evaluator) addFan(c *checking, v visit, links int) *fan {
	if len(e.fans) == cap(e.fans) {
		e.fans = slices.Grow(e.fans, 1)
	}
	f := extend(&e.fans)
	f.check, f.goal, f.union, e.fanLinks = int32(c.index), v.goal, v.action.index(), e.fanLinks+links
	return f
}

// followFans enters what the fans lead to. Only then may the memory of their edges be reused.
func (e *Evaluator) followFans() {
	e.makeRoom(e.fanLinks)
	e.sift()
	clear(e.fans)
	e.fans, e.fanLinks = e.fans[:0], 0
	e.brief.Reset()
	e.enterDoubtful(0)
}

// makeRoom lets a sifting of so many links go without growing a slice.
func (e *Evaluator) makeRoom(links int) {
	if links > e.room() {
		e.next, e.doubtful = slices.Grow(e.next, links), slices.Grow(e.doubtful, links)
	}
}

func (e *Evaluator) room() int { return min(cap(e.next)-len(e.next), cap(e.doubtful)-len(e.doubtful)) }

// extend adds an element to a slice that has room for it. Unlike append it has no call, which would cost its loop the registers.
func extend[T any](s *[]T) *T {
	*s = (*s)[:len(*s)+1]
	return branchless.At(*s, len(*s)-1)
}

// enterDoubtful enters the visits that have been put aside above a height.
func (e *Evaluator) enterDoubtful(height int) {
	for i := height; i < len(e.doubtful); i++ {
		e.enter(e.doubtful[i])
	}
	e.doubtful = e.doubtful[:height]
}

//go:noinline
func (e *Evaluator) sift() {
	split, next, queued := e.Graph.Splitter(), e.next[:cap(e.next)], len(e.next)
	for i := range e.fans {
		f := &e.fans[i]
		c, byLane := branchless.At(e.checks, f.check), branchless.At(e.table.unions, f.union).byLane
		c.queued -= queued
		for lane, target := range split.All(f.edges) {
			v := branchless.At(next, queued)
			*v = visit{vertex: target, goal: f.goal, action: byLane.get(lane)}
			if v.action&unusual != 0 || c.sets.MayHold(uint32(target)) {
				*extend(&e.doubtful) = *v
				continue
			}
			queued += int(branchless.Bit(v.action&c.queues != 0))
		}
		c.queued += queued
	}
	e.next = e.next[:queued]
}

// siftShort makes those of the frontier's visits that need no more than a sifting, as nearly all do. It returns the others.
//
//go:noinline
func (e *Evaluator) siftShort(indexes []int32, words *skeleton.SlabTable) (others []int32) {
	others = indexes[:0]
	split, room := e.Graph.Splitter(), e.room()
	var single [8]byte
	for _, i := range indexes {
		from, at := branchless.At(e.frontier.visits, i), *branchless.At(e.frontier.entries, i)
		c, u := branchless.At(e.goals, from.goal).check, branchless.At(e.table.unions, from.action.index())
		weight, nested := at.ShortLen(), at.ShortLen()&from.action.groupMask()
		isOrdinary := at.IsShort() && weight <= min(longRecord, room, c.budget) && nested <= c.effort && !c.hasProofs
		if !isOrdinary || (from.action&gated != 0 && (!u.isPlainExclusion || c.subject.MayBeAt(from.vertex, at))) {
			*extend(&others) = i
			continue
		}
		var edges skeleton.Edges
		if at.IsInline() {
			edges = at.InlineEdges(words, &single)
		} else {
			edges = at.StoredEdges(words)
		}
		queued, height, all := len(e.next), len(e.doubtful), action(0)
		for lane, target := range split.All(edges) {
			v := branchless.At(e.next[:cap(e.next)], queued)
			*v = visit{vertex: target, goal: from.goal, action: u.byLane.get(lane)}
			if all |= v.action; v.action&unusual != 0 || c.sets.MayHold(uint32(target)) {
				*extend(&e.doubtful) = *v
				continue
			}
			queued += int(branchless.Bit(v.action&c.queues != 0))
		}
		switch {
		case all&bars != 0:
			*extend(&others), e.doubtful = i, e.doubtful[:height]
		case c.remembers(u) && e.visited.add(e.visited.key(len(e.checks)+int(from.goal), *from)):
			e.doubtful = e.doubtful[:height]
		default:
			c.visits += 1 + from.action.groupMask()
			c.queued, c.budget, c.effort, room = c.queued+queued-len(e.next), c.budget-weight, c.effort-nested, room-weight
			e.next = e.next[:queued]
		}
	}
	return others
}

// siftNumbered goes through the links of a numbered list. Those that have any of some actions are doubtful.
func (e *Evaluator) siftNumbered(c *checking, goal int32, u *union, doubtful action) (height int) {
	l, subject := c.listed.numbered, e.subjectVertex(c)
	if height = len(e.doubtful); !c.spend(l.Len()) {
		return height
	}
	e.makeRoom(2 * l.Len())
	room, queued := e.next[len(e.next):cap(e.next)], 0
	for tag, number := range l.All {
		a := u.byTag.get(tag)
		if skeleton.Vertex(number) == subject && a&names != 0 {
			*extend(&e.doubtful) = visit{goal: goal, action: proves}
		}
		v := visit{vertex: skeleton.Vertex(number), goal: goal, action: a &^ names}
		if v.action&doubtful != 0 || (c.sets.MayHold(number) && v.action != 0) {
			*extend(&e.doubtful) = v
			continue
		}
		*branchless.At(room, queued) = v
		queued += int(branchless.Bit(a&c.queues != 0))
	}
	e.next, c.queued = e.next[:len(e.next)+queued], c.queued+queued
	return height
}
