package batch

import (
	"slices"

	"quillhouse.example/pemba/internal/platform/branchless"
	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// A round makes room for usualLinks of each visit. Those that find none are followed one by one.
const usualLinks = 8

// frontier is the visits of one round. They pass through short loops that have no calls, and no
// branches which depend on the data. Go gives such a loop the registers only if it is a function by
// itself. journal/instructions.md has the counts.
type frontier struct {
	visits []visit
	// These are in step, for the visits whose goals are still sought.
	sought   []int32
	vertices []skeleton.Vertex
	entries  []skeleton.Entry
	// inline has the visits that need only their entries, and stored those that need records.
	inline, stored []found
	// edited has those entries of stored that have edits.
	edited []skeleton.Entry
}

// found is the index of one of a frontier's visits, with its object's entry.
type found struct {
	at    skeleton.Entry
	index int32
}

// advance takes every check one link further. It waits for memory twice: for entries, and for records.
func (e *Evaluator) advance() {
	for _, c := range e.bidirectional {
		e.burst = c.bidirectional.AppendNext(e.burst, e.Graph)
	}
	f := &e.frontier
	e.next = f.take(e.next, e.goals)
	burst := e.burst.Start()
	words := e.LoadEntries(f.entries, f.vertices[:len(f.sought)])
	if !e.allNumbered {
		e.testByEntries()
	}
	f.divide()
	burst = e.appendRecords(burst, words).Start()
	for _, c := range e.bidirectional {
		c.bidirectional.Choose(&e.Reading)
		burst = c.bidirectional.AppendChosen(burst)
	}
	e.burst = burst.Start()
	e.makeRoom(usualLinks * (len(f.inline) + len(f.stored)))
	inline := e.siftShort(f.inline, words) // The records are on their way meanwhile.
	for _, at := range f.edited {
		e.burst = e.memo.Prepare(e.burst, &e.chains, words, at, e.Revision)
	}
	e.burst = e.chains.Step(e.burst)
	stored := e.siftShort(f.stored, words)
	e.burst = e.chains.Step(e.burst)
	e.enterDoubtful(0)
	e.burst = e.chains.Finish(e.burst)
	e.followEach(inline, words)
	e.followEach(stored, words)
	e.enterDoubtful(0)
	if len(e.bidirectional) > 0 {
		e.bidirectional = slices.DeleteFunc(e.bidirectional, e.stepSearch)
	}
}

// take makes the frontier of the queued visits, and returns an empty queue.
func (f *frontier) take(queued []visit, goals []goal) []visit {
	if size := cap(queued); len(f.vertices) < size {
		f.sought, f.vertices, f.entries = make([]int32, size), make([]skeleton.Vertex, size), make([]skeleton.Entry, size)
		f.inline, f.stored = make([]found, size), make([]found, size)
	}
	f.visits, queued = queued, f.visits[:0]
	f.sought = f.sought[:f.findSought(goals)]
	return queued
}

//go:noinline
func (f *frontier) findSought(goals []goal) (count uint64) {
	visits, sought, vertices := f.visits, f.sought[:cap(f.sought)], f.vertices
	for i := range visits {
		g := branchless.At(goals, visits[i].goal)
		*branchless.At(sought, count), *branchless.At(vertices, count) = int32(i), visits[i].vertex
		count += branchless.Bit(g.open) &^ branchless.Bit(g.check.done)
	}
	return count
}

// testByEntries tests the subjects that are not numbered. It empties the entries of the visits that were only for that.
func (e *Evaluator) testByEntries() {
	f := &e.frontier
	for i, index := range f.sought {
		v := f.visits[index]
		c, at := e.goals[v.goal].check, &f.entries[i]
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
	visits, entries, inline, stored := f.visits, f.entries, f.inline[:cap(f.inline)], f.stored[:cap(f.stored)]
	var inlines, others uint64
	for i, index := range f.sought {
		v := found{*branchless.At(entries, i), index}
		*branchless.At(inline, inlines), *branchless.At(stored, others) = v, v
		weight := v.at.PlainLen()
		inlines += branchless.Bit(weight|int(branchless.At(visits, index).action/gated&1) == 1)
		others += branchless.Bit(weight > 1)
	}
	f.inline, f.stored = f.inline[:inlines], f.stored[:others]
}

// appendRecords adds to a burst what the frontier's stored visits begin with.
func (e *Evaluator) appendRecords(b prefetch.Burst, words *skeleton.SlabTable) prefetch.Burst {
	f := &e.frontier
	f.edited = f.edited[:0]
	for i := range f.stored {
		at := f.stored[i].at
		if b = words.AppendRecord(b, at); at.IsEdited() {
			b, f.edited = e.memo.AppendSlot(b, words, at), append(f.edited, at)
		}
	}
	return b
}

// followEach makes some of the frontier's visits.
func (e *Evaluator) followEach(some []found, words *skeleton.SlabTable) {
	for _, f := range some {
		v := branchless.At(e.frontier.visits, f.index)
		if c := e.sought(v.goal); c != nil {
			e.follow(c, *v, words, f.at)
			e.brief.Reset()
		}
	}
}
