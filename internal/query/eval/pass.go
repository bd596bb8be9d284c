// Package eval evaluates a check over the skeleton and the lists that are at hand. It never waits.
//
// What a pass cannot decide (a list that is not in memory, a condition that lacks context, a cycle)
// becomes a gate of a small circuit, so it can never be mistaken for "no". Most passes make no gate.
// If the answer is open for want of lists or the results of subproblems, the pass names them all, and the
// caller gets them in one round and runs another pass.
package eval

import (
	"errors"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/halo"
	"quillhouse.example/pemba/internal/query/search"
	"quillhouse.example/pemba/internal/query/subproblem"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// maxNesting bounds the stack. A visit below it is postponed until the stack has unwound, so a chain may have any length.
const maxNesting = 256

// Lists is all that a pass knows of storage. What it gives must stay valid until the pass's outcome has been used.
type Lists interface {
	// Get and Probe return a list as it is at the pass's snapshot, if it is at hand.
	Get(list.Ref) (list.List, bool)
	Probe(list.Name) (list.List, bool)
}

// Graph is the relationships at one snapshot.
type Graph struct {
	Lists
	Skeleton skeleton.View
	Schema   *schema.Schema
	Time     tuple.Time
	// A pass that lacks more than MaxProbes wants its subject's list widened instead. At zero it never does.
	MaxProbes int
	// Plan is nil if the pass may want no subproblems.
	Plan *plan.Plan
	// Halo, unless it is nil, is searched at Revision.
	Halo     *halo.Halo
	Revision tuple.Revision
}

// Query is a check, with its names resolved.
type Query struct {
	Resource   ident.ID
	Permission *plan.Relation

	Subject     ident.ID
	SubjectType *plan.Type
	// SubjectRelation is nil for a plain subject.
	SubjectRelation *plan.Relation
	SubjectName     string

	Context map[string]any
	// Lenient passes over exclusions and conditions.
	Lenient bool
	// Known and Assumed may be nil.
	Known   *Known
	Assumed *Assumed
}

// Verdict is what is known of whether the subject is in a set.
type Verdict uint8

// The verdicts.
const (
	No Verdict = iota
	Yes
	Open
)

// Outcome is the result of a pass. Its slices are valid until the next.
type Outcome struct {
	Verdict Verdict
	// An Open verdict has one of these causes, which are given in order of precedence.
	Wants []Want
	Err   error
	// Missing names the context that conditions lacked.
	Missing []string
	// Cycle indexes the Visits that depend on their own negation.
	Cycle []int32

	// Visits is set if there is a Cycle. The first is the query's own.
	Visits []Visit
}

// Want is a list that a pass lacks. If it has a Relation, the result of that subproblem will do instead.
type Want struct {
	list.Name
	Relation *plan.Relation
}

// Visit is the evaluation of one relation of one object.
type Visit struct {
	ID       ident.ID
	Relation *plan.Relation
	// Parent indexes the visit that led here, which comes earlier.
	Parent int32

	// loop is the gate that stood in for value while the visit was busy, if any did.
	value, loop   value
	busy, stalled bool
}

// Pass holds the working memory of evaluation. It is reused, by one goroutine at a time.
type Pass struct {
	query   *Query
	view    Graph
	fetched *Fetched

	circuit
	spending
	memo  memo
	wants []Want
	// lackedProbes counts the probes that were not at hand, and that a wider list of the subject would answer.
	lackedProbes int
	// held is the subject's list. It is not needed if the subject is numbered, which is to say that the skeleton has its links.
	held            lazyList
	subjectNumbered bool

	// Both index visits. Those that stalled lacked a list.
	postponed, stalled []int32
	searching
	haloSearching

	// walksAll is set if the pass must do without searches and unions.
	walksAll bool

	current int32 // The visit in progress.
	nesting int
}

// Run evaluates the query.
func (p *Pass) Run(q *Query, view Graph, fetched *Fetched, effort Effort) Outcome {
	defer p.reader.Release()
	for {
		view.Skeleton, p.walksAll = view.Skeleton.Remaining(), q.Assumed.barsSearches() || q.Permission.DeadBan != nil
		searches := p.reader.Counts.Searches
		out := p.run(q, view, fetched, effort, q.SubjectRelation == nil && !p.walksAll)
		// A search is forgotten, and may have been repeated at each level. Only a walk, which visits a set once, may refuse a check.
		if effort.Pause != nil && errors.Is(out.Err, ErrTooLong) && (p.searchedHalo || p.reader.Counts.Searches > searches) {
			fetched.searchesRanOut = true
			continue
		}
		if len(out.Cycle) > 0 && (p.sought || p.searchedHalo || fetched.unions > 0) { // Those keep no record of the steps that they pass.
			p.walksAll = true
			out = p.run(q, view, fetched, effort, false)
		}
		if view.Skeleton.Exact() { // Otherwise the check has taken so long that the skeleton has moved on.
			return out
		}
	}
}

// Release lets go of the last pass's graph.
func (p *Pass) Release() {
	p.view, p.skeleton = Graph{}, skeleton.View{}
}

// SizeBytes estimates the memory that the run in progress has filled, with the slack of slices that double.
func (p *Pass) SizeBytes() int {
	const visitBytes, gateBytes, otherBytes = 48, 12, 80
	others := len(p.wants) + len(p.doubts) + len(p.ways)
	return 2*(len(p.memo.visits)*visitBytes+len(p.gates)*gateBytes+others*otherBytes) + p.reader.SizeBytes() + p.searcher.SizeBytes()
}

// Searches counts what the skeleton has done for the passes so far.
func (p *Pass) Searches() search.Counts { return p.reader.Counts }

// prepare forgets all but the visits and their gates.
func (p *Pass) prepare(view Graph, effort Effort, maySearch bool) {
	if p.view = view; p.walksAll {
		p.view.Plan = nil
	}
	p.begin(effort, view.Skeleton)
	q := p.query
	if p.held = (lazyList{}); p.fetched.widening > 0 {
		p.held = lazyList{list: q.Assumed.SubjectList(q.Subject, p.fetched.subject), looked: true, found: true}
	}
	p.current, p.lackedProbes = -1, 0
	p.wants, p.postponed = p.wants[:0], p.postponed[:0]
	p.reader.Reset(view.Skeleton, &p.spending)
	isStored := q.SubjectRelation == nil && !q.Assumed.hasMemberships(q.Subject)
	p.subjectNumbered = isStored && view.Skeleton.HasSubjects(q.SubjectType, q.Permission) && p.reader.SeekNumbered(q.SubjectType, q.Subject)
	p.usable, p.sought, p.guided, p.trail = maySearch, false, false, p.trail[:0]
	p.undecidedSteps.groups, p.undecidedSteps.others = 0, 0
	p.searchedHalo, p.openSteps, p.census = false, 0, subproblem.Census{}
}

func (p *Pass) visitPostponed() {
	for i := 0; i < len(p.postponed) && !p.exhausted(); i++ {
		index := p.postponed[i]
		p.visit(&object{id: p.memo.visits[index].ID}, index)
	}
}

func (p *Pass) run(q *Query, view Graph, fetched *Fetched, effort Effort, maySearch bool) Outcome {
	p.query, p.fetched, p.stalled = q, fetched, p.stalled[:0]
	p.prepare(view, effort, maySearch)
	p.reset()
	p.memo.reset()

	root := p.relation(&object{id: q.Resource}, q.Permission)
	if root > yes {
		p.visitPostponed()
	}
	switch {
	case p.exhausted():
		return Outcome{Verdict: Open, Err: p.ended}
	case root <= yes:
		return Outcome{Verdict: Verdict(root)}
	case p.putOff:
		return Outcome{Verdict: Open, Err: ErrTooLong}
	case len(p.wants) > 0:
		return p.wanting()
	}
	return p.settle(root)
}

// wanting also asks for the subject's list if it may be needed, which saves a round later.
func (p *Pass) wanting() Outcome {
	if p.query.SubjectType.Holds && p.query.SubjectRelation == nil && !p.subjectNumbered {
		p.subjectList()
	}
	return Outcome{Verdict: Open, Wants: p.wants}
}

func (p *Pass) settle(root value) Outcome {
	verdicts, ok := p.solve(p.allows)
	if !ok {
		return Outcome{Verdict: Open, Err: p.ended}
	}
	out := Outcome{Verdict: verdicts[root]}
	if out.Verdict != Open {
		return out
	}
	open := p.openBelow(root, verdicts)
	for _, d := range p.doubts {
		if open[d.gate] && d.err != nil {
			return Outcome{Verdict: Open, Err: d.err}
		}
		if open[d.gate] {
			out.Missing = append(out.Missing, d.missing...)
		}
	}
	slices.Sort(out.Missing)
	if out.Missing = slices.Compact(out.Missing); len(out.Missing) == 0 {
		out.Visits = p.memo.visits
		onCycle := p.negativeCycle(root, verdicts)
		// Visits on the way to the cycle may share a gate with it, but it does not lead back to them.
		first := slices.IndexFunc(out.Visits, func(v Visit) bool { return onCycle[v.loop] })
		for i, v := range out.Visits {
			if i >= first && onCycle[v.value] {
				out.Cycle = append(out.Cycle, int32(i))
			}
		}
	}
	return out
}
