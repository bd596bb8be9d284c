package batch

import (
	"slices"

	"quillhouse.example/pemba/internal/platform/branchless"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// A round makes room for usualLinks of each visit. Those that find none are followed one by one.
const usualLinks = 8

// frontier is the visits of one round. They pass through short loops that have no calls, and no branches which depend on
// the data. Go gives such a loop the registers only if it is a function by itself. journal/instructions.md has the counts.
type frontier struct {
	// These are in step.
	visits   []visit
	vertices []skeleton.Vertex
	entries  []skeleton.Entry
	// inline has the indexes of the visits that need only their entries, and stored those of the others, whose entries are in records.
	inline, stored []int32
	records        []skeleton.Entry
}

// advance takes every check one link further. It waits for memory twice: for entries, and for records.
func (e *Evaluator) advance() {
	for _, c := range e.bidirectional {
		e.burst = c.bidirectional.AppendNext(e.burst, e.Graph)
	}
	f, burst := &e.frontier, e.burst.Start()
	e.next = f.take(e.next, e.goals)
	words := e.LoadEntries(f.entries, f.vertices[:len(f.visits)])
	if !e.allNumbered {
		e.testByEntries()
	}
	f.divide()
	burst = words.AppendRecords(burst, f.records[:len(f.stored)]).Start()
	for _, c := range e.bidirectional {
		c.bidirectional.Choose(&e.Reading)
		burst = c.bidirectional.AppendChosen(burst)
	}
	e.burst = burst.Start()
	e.makeRoom(usualLinks * len(f.visits))
	inline := e.siftShort(f.inline, words) // The records are on their way meanwhile.
	stored := e.siftShort(f.stored, words)
	e.followEach(inline, words)
	e.followEach(stored, words)
	e.followFans()
	if len(e.bidirectional) > 0 {
		e.bidirectional = slices.DeleteFunc(e.bidirectional, e.stepSearch)
	}
}

// take makes the frontier of the queued visits whose goals are still sought, and returns an empty queue.
//
//go:noinline
func (f *frontier) take(queued []visit, goals []goal) []visit {
	if size := cap(queued); len(f.vertices) < size {
		f.vertices, f.entries, f.records = make([]skeleton.Vertex, size), make([]skeleton.Entry, size), make([]skeleton.Entry, size)
		f.inline, f.stored = make([]int32, size), make([]int32, size)
	}
	vertices, kept := f.vertices, uint64(0)
	for i := range queued {
		v := &queued[i]
		g := branchless.At(goals, v.goal)
		*branchless.At(vertices, kept) = v.vertex
		*branchless.At(queued, kept) = *v
		kept += branchless.Bit(g.open) &^ branchless.Bit(g.check.done)
	}
	f.visits, queued = queued[:kept], f.visits[:0]
	return queued
}

// testByEntries tests the subjects that are not numbered. It empties the entries of the visits that were only for that.
func (e *Evaluator) testByEntries() {
	for i, v := range e.frontier.visits {
		c, at := e.goals[v.goal].check, &e.frontier.entries[i]
		if !c.subject.Numbered && c.subject.MayBeAt(v.vertex, *at) && v.action&tests != 0 && !c.done {
			e.test(c, v)
		}
		*at &= -skeleton.Entry(v.action / descends & 1)
	}
}

// divide follows the loading of the entries. Most groups have no links, and it drops their visits.
//
//go:noinline
func (f *frontier) divide() {
	visits, inline, stored, records := f.visits, f.inline[:cap(f.inline)], f.stored[:cap(f.stored)], f.records
	var inlines, others uint64
	for i, at := range f.entries[:len(visits)] {
		*branchless.At(inline, inlines), *branchless.At(stored, others), *branchless.At(records, others) = int32(i), int32(i), at
		isStored := branchless.Bit(!at.IsInline())
		inlines += branchless.Bit(!at.IsEmpty()) | uint64(visits[i].action/gated&1) - isStored
		others += isStored
	}
	f.inline, f.stored = f.inline[:inlines], f.stored[:others]
}

// followEach makes some of the frontier's visits.
func (e *Evaluator) followEach(indexes []int32, words *skeleton.SlabTable) {
	for _, i := range indexes {
		v, at := branchless.At(e.frontier.visits, i), *branchless.At(e.frontier.entries, i)
		if c := e.sought(v.goal); c != nil && e.follow(c, *v, words, at) {
			e.followFans()
		}
	}
}
