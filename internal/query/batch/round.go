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
	burst := e.Graph.AppendEntries(e.burst, f.vertices[:len(f.sought)]).Start()
	words := e.LoadEntries(f.entries, f.vertices[:len(f.sought)])
	if !e.allNumbered {
		e.testByEntries()
	}
	f.dropEmpty()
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

// dropEmpty follows the loading of the entries. Most groups have no links, and it leaves in stored
// only the other visits.
//
//go:noinline
func (f *frontier) dropEmpty() {
	visits, entries, stored, kept := f.visits, f.entries, f.stored[:cap(f.stored)], uint64(0)
	for i, index := range f.sought {
		at := *branchless.At(entries, i)
		*branchless.At(stored, kept) = found{at, index}
		kept += branchless.Bit(at.WithoutID()|skeleton.Entry(branchless.At(visits, index).action&gated) != 0)
	}
	f.stored = f.stored[:kept]
}

//go:noinline
func (f *frontier) divide() {
	all, inline, inlines := f.stored, f.inline[:cap(f.inline)], 0
	for i, v := range all {
		*branchless.At(inline, inlines), *branchless.At(all, i-inlines) = v, v
		inlines += int(branchless.Bit(v.at.IsInline()))
	}
	f.inline, f.stored = inline[:inlines], all[:len(all)-inlines]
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
