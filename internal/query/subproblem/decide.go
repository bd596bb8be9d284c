package subproblem

import (
	"slices"

	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// Question asks whether a subject is in a set.
type Question struct {
	Set
	// Subject has a list with no run that has overflowed, and its filter. If it is nil, the question is only whether the set is Absent or AtHand.
	Subject *skeleton.Subject
	// Fetched may be nil.
	Fetched Fetched
	// Questions that follow each other and have the same Group end at the first that is Proven.
	Group int
}

// Finding is the answer to a Question.
type Finding uint8

const (
	// Unknown says nothing, as for a set that is no union, or that leads to very many others.
	Unknown Finding = iota
	// Absent means that neither the list of the set's object nor a result is at hand.
	Absent
	// AtHand means that the set will probably need no round, once there is a subject.
	AtHand
	// Partial comes with a Union that equals the set for the subject, and has conditions or sets to go on from.
	Partial
	// Proven means that the subject is in the set. Its Union says so too.
	Proven
	// Refuted means that the subject is not in the set, so its Union is empty.
	Refuted
)

// Decider holds the working memory of Decide. It is reused, by one goroutine at a time. The zero value is ready.
type Decider struct {
	walker     walker
	allowances [mostWalks]allowance
	union      list.List
}

// Decide answers some questions together, each group from lists of up to maxBytes. It tells found of each that is not
// Unknown, by its index. The union lasts until found returns.
func (d *Decider) Decide(g Graph, questions []Question, maxBytes int, found func(int, Finding, Union)) {
	w, first := &d.walker, 0
	defer w.release()
	for some := range slices.Chunk(questions, mostWalks) {
		w.begin(g, len(some))
		w.subgraph = g.Halo.Subgraph() // Only the questions' own sets are looked for there, since nearly all others are not.
		var shared *allowance
		for i, q := range some {
			if i == 0 || q.Group != some[i-1].Group {
				shared = &d.allowances[i]
				if *shared = (allowance{givesUp: true}); q.Subject != nil {
					shared.spareBytes = maxBytes
				}
			}
			w.from(w.add(shared, q.Subject, q.Fetched), q.Set)
		}
		for w.subgraph = nil; w.advance(); {
		}
		for i := 0; i < len(some) && g.Halo.IsExact(); i++ {
			d.report(&w.walks[i], first+i, found)
		}
		first += len(some)
	}
}

func (d *Decider) report(k *walk, index int, found func(int, Finding, Union)) {
	finding := Partial
	switch {
	case k.state == givenUp:
		if k.subject == nil && d.walker.Halo.IsClosed() {
			found(index, AtHand, nil)
		}
		return
	case k.passed == 0:
		if k.lacksList {
			found(index, Absent, nil)
		}
		return
	case k.state == proven:
		finding = Proven
	case len(k.terms) == 0:
		finding = Refuted
	}
	d.union = k.terms.appendUnion(d.union[:0])
	found(index, finding, Union(d.union))
}
