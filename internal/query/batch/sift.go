package batch

import (
	"slices"

	"quillhouse.example/pemba/internal/platform/branchless"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// Nearly every link needs only to be queued for the next round, or dropped. The loops here do that with no call and no
// branch. They put aside the few links that are doubtful, on a stack.

// A link is doubtful if its action has one of these, or if the subject may be directly in its target.
const unusual = lacks | proves | undecidable | bars

// makeRoom lets a sifting of so many links go without growing a slice.
func (e *Evaluator) makeRoom(links int) {
	if links > e.freeRoom() {
		e.next, e.doubtful = slices.Grow(e.next, links), slices.Grow(e.doubtful, links)
	}
}

func (e *Evaluator) freeRoom() int {
	return min(cap(e.next)-len(e.next), cap(e.doubtful)-len(e.doubtful))
}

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

// followEdges queues what some edges lead to, but leaves the doubtful visits on their stack.
func (e *Evaluator) followEdges(c *checking, goal int32, u *union, edges skeleton.Edges) {
	e.makeRoom(edges.Len())
	e.queue(c, e.sift(c, goal, u.byLane, edges))
}

// sift puts the visits that some edges lead to beyond the end of the queue, or on the doubtful stack.
// It returns the length that the queue has with them.
//
//go:noinline
func (e *Evaluator) sift(c *checking, goal int32, byLane *laneActions, edges skeleton.Edges) (queued int) {
	queued = len(e.next)
	for lane, target := range e.split.All(edges) {
		v, a := branchless.At(e.next[:cap(e.next)], queued), byLane.get(lane)
		*v = visit{vertex: target, goal: goal, action: a}
		if a&unusual != 0 || c.sets.MayHold(uint32(target)) {
			*extend(&e.doubtful) = *v
			continue
		}
		queued += int(branchless.Bit(a&c.queues != 0))
	}
	return queued
}

// queue follows sift.
func (e *Evaluator) queue(c *checking, queued int) {
	c.queued += queued - len(e.next)
	e.next = e.next[:queued]
}

// isBarred reports whether a visit above a height of the doubtful stack bars.
func (e *Evaluator) isBarred(height int) bool {
	return slices.ContainsFunc(e.doubtful[height:], func(v visit) bool { return v.action&bars != 0 })
}

// siftShort makes those of the frontier's visits that need no more than a sifting, as nearly all do. It returns the others.
func (e *Evaluator) siftShort(all []found, words *skeleton.SlabTable) (others []found) {
	others, e.room = all[:0], e.freeRoom()
	for i := range all {
		if !e.siftOne(&all[i], words) {
			*extend(&others) = all[i]
		}
	}
	return others
}

//go:noinline
func (e *Evaluator) siftOne(f *found, words *skeleton.SlabTable) bool {
	from := branchless.At(e.frontier.visits, f.index)
	c, u := branchless.At(e.goals, from.goal).check, branchless.At(e.table.unions, from.action.index())
	weight := f.at.PlainLen()
	if (longRecord-weight)|(e.room-weight)|(c.budget-weight)|(c.effort-weight&u.groupMask) < 0 || c.hasProofs {
		return false
	}
	if from.action&gated != 0 && (!u.isPlainExclusion || c.subject.MayBeAt(from.vertex, f.at)) {
		return false
	}
	var edges skeleton.Edges
	if f.at.IsInline() {
		edges = f.at.InlineEdges(words, &e.single)
	} else {
		edges = f.at.StoredEdges(words)
	}
	height := len(e.doubtful)
	queued := e.sift(c, from.goal, u.byLane, edges)
	if from.action&gated != 0 && e.isBarred(height) {
		e.doubtful = e.doubtful[:height]
		return false
	}
	if c.remembers(u) && e.visited.add(e.visited.key(len(e.checks)+int(from.goal), *from)) {
		e.doubtful = e.doubtful[:height]
		return true
	}
	e.room -= weight
	c.budget -= weight
	c.effort -= weight & u.groupMask
	c.visits += 1 + u.groupMask
	e.queue(c, queued)
	return true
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
