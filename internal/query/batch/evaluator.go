// Package batch decides many checks together over a view of the skeleton, by a table that is compiled from the schema.
// It leaves to the exact walk whatever it cannot decide quickly.
package batch

import (
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/query/search"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

const (
	// Size is how many checks are worth taking together.
	Size = 64
	// MostSize is for a caller that need not give way between them. A batch waits for memory twice in
	// each round of its longest check, however many it has.
	MostSize = 256
)

const (
	// A check is left undecided at a record of over longRecord links that may matter to its subject, or after
	// descentLinks in all. The exact walk solves cycles through negations and can give way, so it does better with those.
	longRecord, descentLinks = 256, 4096
	// A pass takes several times as long for each link, so each check adds spareLinks for the few that need a little more.
	spareLinks = 128
	// A check remembers where it has been only after forgottenLinks and forgottenVisits, which few pass unless they go
	// round or through diamonds. A second visit to a chain of gates costs more, so it remembers those sooner.
	forgottenLinks, forgottenVisits, forgottenGatedLinks = 96, 12, 16
	// Other gates are seldom come to twice, so they are shared only after unsharedLinks.
	unsharedLinks = 512
	// A batch keeps the contexts that it passes, and is not charged for them. So they count as links: at most 128 KiB for a check.
	contextBytesPerLink = 32
	// All of a subject's links are read, so up to subjectBytes of them are prefetched.
	subjectBytes = 2048
	// maxSearches bounds one check's searches from both ends, since each climbs from the subject afresh.
	maxSearches = 6
)

// Verdict is the outcome of a check in a batch.
type Verdict uint8

// The verdicts.
const (
	Undecided Verdict = iota
	Denied
	Allowed
)

// Check is one check of a batch.
type Check struct {
	Resource, Subject ident.ID
	Permission        *plan.Relation
	SubjectType       *plan.Type
	// Walked leaves it undecided, as for a subject that is a userset.
	Walked bool

	Verdict Verdict
	// LacksResource and LacksSubject are set if it is undecided because those lists are not at hand.
	LacksResource, LacksSubject bool
	// Long is set if it is undecided because a search from both ends needs more links than it was allowed.
	Long bool
}

// Reset makes it undecided, for no known reason.
func (c *Check) Reset() {
	c.Verdict, c.LacksResource, c.LacksSubject, c.Long = Undecided, false, false, false
}

// Inputs is what a batch needs beside the skeleton. Checks are named by their indexes.
type Inputs interface {
	// Prefetch is told of the lists that are about to be asked for.
	Prefetch([]list.Ref)
	// List returns one as it is at the view's snapshot, if it is at hand. It must last until the batch ends.
	// A resource's may be numbered, by the view's Numbering.
	List(check int, ref list.Ref) (list.Stored, bool)
	// Condition evaluates that of a relationship, if that is quick and has all its context.
	Condition(check int, payload tuple.Payload) Verdict
}

// Evaluator decides many checks together. It is reused, by one goroutine at a time.
//
// One check is a chain of loads that each wait for the last. Here all checks advance by one link in each round, and
// whatever a round will read has been prefetched by the one before. No answer is a guess: a cycle through
// a negation, a long record, a missing list or a missing argument leaves it undecided, for the exact walk.
//
// A check is a tree of goals, each of which is a union that the subject is sought in. A goal is proven by any way
// to the subject, and fails once the check has nothing under way.
type Evaluator struct {
	skeleton.Reading
	inputs Inputs
	// solver is the inputs, or nil. far holds the sets that have been set aside for it, and solving those that it has.
	solver       Solver
	far, solving []FarSet
	table        table
	// searchLinks is the most that a check spends on searches from both ends.
	searchLinks int
	spareLinks  int

	checks  []checking
	goals   []goal
	shared  sharedGates
	visited visited
	// live holds the checks that have no verdict, and search those of them that are searching from both ends.
	live, bidirectional []*checking
	// blind holds those that lack their subjects' lists. Only the resource's own list can prove them, and nothing refute them.
	blind []*checking
	// spareSearches is a stack, so that the few which a batch needs are those that were used last.
	spareSearches []*search.Bidirectional
	// next holds the visits of the next round, and doubtful is a stack of those that need a closer look first.
	next, doubtful []visit
	frontier       frontier
	split          skeleton.Splitter
	// room is how many more links siftShort has room for.
	room int
	// single is room for an edge that lies in its entry.
	single [8]byte
	// allNumbered is set if no subject is read from its list.
	allNumbered bool

	refs []list.Ref
	// subjects holds the numbered ones, and named the other objects that the checks and their lists name.
	subjects, named []skeleton.Name
	// burst holds what the next stage will read.
	burst        prefetch.Burst
	chains       skeleton.Chains
	runs         []listedRun
	subjectEdits []skeleton.Edit
	filters      []uint64
	payloads     []tuple.Payload
	roots        []skeleton.Userset
	seeds        []search.Membership
	// kept holds the links that last until the batch ends, and brief those that last while one visit is made.
	kept, brief skeleton.Scratch
	// narrower climbs from a subject, for a check that has come to a long record or run. The last of those is narrowed.
	narrower search.Reader
	narrowed *checking
	memo     skeleton.Memo
	counts   Counts
}

// Counts tells how many checks were decided, and how many gates, searches from both ends and hubs they all took.
type Counts struct {
	Decided, Gates, Bidirectional, Hubs int
	// Shared counts the visits to a gate that was open already, and Recalled those to a union that had been proven.
	// ExcludedFirst counts the exclusions whose second operand was decided first.
	Shared, Recalled, ExcludedFirst int
	// NarrowedRuns counts the long runs of lists that were narrowed, and Pieces the reads of the others.
	NarrowedRuns, Pieces int
	// NestedConditions counts the links with conditions that lay between groups.
	NestedConditions int
}

// checking is the state of one check.
type checking struct {
	*Check
	index int
	done  bool
	// queued counts its visits for the next round.
	queued int
	// A link is queued if its action has one of queues. Before that it is tested, if sets may hold its target. But a
	// subject that is not numbered can be tested only by an object's entry, so its sets are empty and all its tests are queued.
	queues action
	sets   skeleton.Filter
	// budget is how many more links it may follow, and effort how many more of groups before it searches from both ends.
	budget, effort int
	// visits counts those that it has made to objects other than groups, and farSets those that it has left to the solver.
	visits, farSets int
	// onlyFar is set if its resource is a union that leads to no others than those.
	onlyFar bool
	// hasProofs is set once the evaluator's visited has a union that the subject is in.
	hasProofs bool
	start     start
	subject   skeleton.Subject
	// subjectName and resourceName are indexes of the evaluator's subjects and named, if it looks those up.
	subjectName, resourceName int32
	listed                    listed
	// unnumbered holds the objects that its list names and the graph lacks. Their indexes serve as their numbers.
	unnumbered []ident.ID
	unread     []unreadRun
	conditions conditions
	// negated is a stack of the goals whose failure is awaited. None lies inside a later one.
	negated []int32
	// deferred holds the groups that it has left for searches from both ends, and searchGoal is that of the present one.
	deferred              []visit
	bidirectional         *search.Bidirectional
	searchGoal            int32
	searches, searchLinks int
}

// Run gives each check its verdict. It spends about searchLinks on one check's searches from both ends.
func (e *Evaluator) Run(v skeleton.View, checks []Check, inputs Inputs, searchLinks int) Counts {
	for i := range checks {
		checks[i].Reset()
	}
	if v.Graph == nil {
		return Counts{}
	}
	e.Open(v)
	defer e.Close()
	defer e.narrower.Release()
	e.inputs, e.searchLinks, e.spareLinks, e.counts = inputs, searchLinks, spareLinks*len(checks), Counts{}
	e.solver, _ = inputs.(Solver)
	e.table.use(v.Layout)
	e.split = v.Graph.Splitter()
	e.begin(checks)
	e.findNames()
	e.readSubjects()
	e.Graph.Confirm(e.named)
	for _, c := range e.live {
		e.enterResource(c)
	}
	e.solveFar()
	for _, c := range e.blind {
		c.done = true
	}
	for e.settle(); len(e.live) > 0; e.settle() {
		e.advance()
		e.solveFar()
	}
	e.end()
	return e.counts
}

// begin finds where each check starts, and prefetches its lists and its names' cells.
func (e *Evaluator) begin(checks []Check) {
	e.visited.reset(len(e.checks) + len(e.goals))
	e.checks = slices.Grow(e.checks[:0], len(checks))[:len(checks)]
	e.goals, e.live, e.bidirectional, e.next, e.refs = e.goals[:0], e.live[:0], e.bidirectional[:0], e.next[:0], e.refs[:0]
	e.subjects, e.named, e.runs, e.allNumbered = e.subjects[:0], e.named[:0], e.runs[:0], true
	e.blind, e.far = e.blind[:0], e.far[:0]
	e.shared.waiters = append(e.shared.waiters[:0], waiter{})
	for i := range checks {
		c := &e.checks[i]
		c.Check, c.index, c.done, c.queued, c.budget = &checks[i], i, false, 0, descentLinks
		c.unnumbered, c.negated, c.deferred = c.unnumbered[:0], c.negated[:0], c.deferred[:0]
		c.unread, c.conditions.evaluator, c.conditions.check = c.unread[:0], e, i
		c.visits, c.farSets, c.searches, c.searchLinks, c.searchGoal, c.hasProofs = 0, 0, 0, 0, noGoal, false
		e.goals = append(e.goals, goal{check: c, scope: int32(i), open: true, role: wholeCheck})
		if c.Walked {
			continue
		}
		c.start = e.table.start(c.Permission, c.SubjectType)
		c.subject.Numbered, c.subject.List = e.HasMembers(c.SubjectType, c.start.lacksMembers), nil
		if c.subject.Numbered {
			c.subjectName, e.subjects = int32(len(e.subjects)), append(e.subjects, skeleton.Name{ID: c.Subject})
		} else {
			e.refs = append(e.refs, list.RefOf(list.Subject, c.SubjectType, c.Subject))
		}
		if c.start.listed {
			e.refs = append(e.refs, list.RefOf(list.Resource, c.Permission.Type, c.Resource))
		}
		if c.Permission.Type.Inner {
			c.resourceName, e.named = int32(len(e.named)), append(e.named, skeleton.Name{ID: c.Resource})
		}
		e.live = append(e.live, c)
	}
	e.burst = e.Graph.AppendCells(e.burst, e.subjects).Start()
	e.inputs.Prefetch(e.refs)
}

// findNames gets the checks' lists, and numbers the objects that they and those name.
func (e *Evaluator) findNames() {
	g := e.Graph
	e.burst = g.Guess(e.burst, e.subjects, skeleton.Member).Start()
	for _, c := range e.live {
		if !c.subject.Numbered {
			e.readSubjectList(c)
		}
		c.done = c.start.listed && !e.readList(c)
	}
	e.live = slices.DeleteFunc(e.live, func(c *checking) bool { return c.done })
	e.burst = g.AppendCells(e.burst, e.named).Start()
	g.Confirm(e.subjects)
	for _, c := range e.live {
		if s := &c.subject; s.Numbered {
			s.Words, s.At = e.Entry(e.subjects[c.subjectName].Vertex, skeleton.Member)
			e.burst = prefetch.AppendSlice(e.burst, s.At.FirstWords(s.Words), subjectBytes)
			e.chains.Add(s.Words, s.At)
		}
	}
	e.burst = e.chains.Finish(g.Guess(e.burst.Start(), e.named, skeleton.Down).Start())
}

func (e *Evaluator) readSubjectList(c *checking) {
	l, ok := e.inputs.List(c.index, list.RefOf(list.Subject, c.SubjectType, c.Subject))
	c.subject.Numbered, c.subject.List, c.LacksSubject = false, list.List(l), !ok
	if !ok {
		c.subject.List, e.blind = nil, append(e.blind, c)
	}
	e.allNumbered = false
}

var noSets = skeleton.Filter{0}

func (e *Evaluator) readSubjects() {
	e.filters, e.subjectEdits = e.filters[:0], e.subjectEdits[:0]
	for _, c := range e.live {
		s := &c.subject
		if s.Numbered && !e.readSubjectLinks(s) {
			e.readSubjectList(c)
		}
		s.FillFilter(e.Graph, &e.filters)
		if c.queues, c.sets = descends, s.Filter; !s.Numbered {
			c.queues, c.sets = descends|tests, noSets
		}
		c.done, c.effort = s.Overflowed != 0, min(search.EffortGrowth*s.Count, descentLinks/4)
	}
}

// readSubjectLinks reports false if they would take too long to put together.
func (e *Evaluator) readSubjectLinks(s *skeleton.Subject) bool {
	if s.At.IsShort() && !s.At.IsInline() {
		s.Links.Plain = s.At.StoredEdges(s.Words)
		return true
	}
	if s.At.Cost(s.Words) > skeleton.MaxSubjectCost {
		return false
	}
	record, edits := e.kept.GatherEdits(s.Words, s.At, e.Revision)
	start := len(e.subjectEdits)
	e.subjectEdits = append(e.subjectEdits, edits...)
	clear(edits)
	s.Links, s.Edits = e.kept.Read(s.Words, record, e.Revision), e.subjectEdits[start:]
	return true
}

func (e *Evaluator) enterResource(c *checking) {
	var resource skeleton.Vertex
	if c.Permission.Type.Inner {
		resource = e.named[c.resourceName].Vertex
	}
	v := visit{vertex: c.number(resource, c.Resource), goal: int32(c.index), action: c.start.action, listed: c.start.listed}
	if u := &e.table.unions[v.action.index()]; v.listed && u.isGate && u.gates[0].role == excluded && e.isEmptyInList(c, u.gates[0].second) {
		v.action = u.gates[0].first
	}
	e.enter(v)
	c.onlyFar = !v.action.isGated() && c.queued == c.farSets && len(c.unread) == 0
}

// number gives an object that the graph lacks one of the first block's numbers, which have no links.
func (c *checking) number(v skeleton.Vertex, id ident.ID) skeleton.Vertex {
	if v != 0 || c.subject.Numbered { // Such a subject is in nothing that the graph lacks.
		return v
	}
	i := slices.Index(c.unnumbered, id)
	if i < 0 {
		i, c.unnumbered = len(c.unnumbered), append(c.unnumbered, id)
		c.done = c.done || i > longRecord
	}
	return skeleton.Vertex(i)
}

// idOf returns an object's ID if the subject needs it, since that costs a load.
func (e *Evaluator) idOf(c *checking, v skeleton.Vertex) ident.ID {
	if c.subject.Numbered {
		return ident.ID{}
	}
	if v < skeleton.BlockSize {
		return c.unnumbered[v]
	}
	return e.Graph.ID(v)
}

// end withdraws the verdicts if the graph has moved on meanwhile, and lets go of it.
func (e *Evaluator) end() {
	exact := e.Exact()
	for i := range e.checks {
		c := &e.checks[i]
		if !exact {
			c.Verdict = Undecided
		}
		if c.Verdict != Undecided {
			e.counts.Decided++
		}
		c.conditions.forget()
		c.Check, c.subject, c.listed = nil, skeleton.Subject{}, listed{}
	}
	clear(e.runs)
	clear(e.payloads)
	clear(e.subjectEdits)
	e.kept.Reset()
	e.inputs, e.solver, e.payloads = nil, nil, e.payloads[:0]
	e.narrowed = nil
}
