package skeleton

import (
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/storage/list"
)

// BatchSize is how many checks are worth taking together.
const BatchSize = 64

const (
	// A check is left undecided at a record of over longRecord links that may matter to its subject, or after
	// descentLinks in all. The exact walk solves cycles through negations and can give way, so it does better with those.
	longRecord, descentLinks = 256, 4096
	// A check remembers where it has been only after forgottenLinks, which few pass unless they go round or through diamonds.
	// A second visit to a chain of gates costs more, so it remembers those sooner.
	forgottenLinks, forgottenGatedLinks = 96, 16
	// Other gates are seldom come to twice, so they are shared only after unsharedLinks.
	unsharedLinks = 512
	// A batch keeps the contexts that it passes, and is not charged for them. So they count as links: at most 128 KiB for a check.
	contextBytesPerLink = 32
	// maxMeetings bounds one check's searches from both ends, since each climbs from the subject afresh.
	maxMeetings = 6
	// recordBytes is the most of a record that is prefetched. The processor finds the rest by itself.
	recordBytes = 512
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
	View
	inputs Inputs
	table  table
	// meetingLinks is the most that a check spends on searches from both ends.
	meetingLinks int

	checks  []checking
	goals   []goal
	shared  sharedGates
	visited visited
	// live holds the checks that have no verdict, and meeting those of them that are searching from both ends.
	live, meeting []*checking
	// spareMeetings is a stack, so that the few which a batch needs are those that were used last.
	spareMeetings []*meeting
	// next holds the visits of the next round, and frontier those of this one, with their vertices and entries.
	next, frontier []visit
	vertices       []Vertex
	entries        []entry
	// allNumbered is set if no subject is read from its list.
	allNumbered bool
	round       int32
	// overlays is loaded before the subjects' entries, so those have the links of any overlay that has gone.
	overlays *overlays

	refs []list.Ref
	// subjects holds the numbered ones, and named the other objects that the checks and their lists name.
	subjects, named []name
	// burst holds what the next stage will read.
	burst         prefetch.Burst
	runs          []listedRun
	subjectEdits  []edit
	filters       []uint64
	payloads      []tuple.Payload
	listedPayload tuple.Payload
	roots         []state
	seeds         []membership
	// kept holds the links that last until the batch ends, and brief those of one visit.
	kept, brief scratch
	// narrower climbs from a subject, for a check that has come to a long record or run. The last of those is narrowed.
	narrower Reader
	narrowed *checking
	memo     memo
	counts   BatchCounts
}

// BatchCounts tells how many checks were decided, and how many gates, searches from both ends and hubs they all took.
type BatchCounts struct {
	Decided, Gates, Meetings, Hubs int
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
	// busy is the last round in which it has queued a visit.
	busy int32
	// budget is how many more links it may follow, and effort how many more of groups before it searches from both ends.
	budget, effort int
	// hasProofs is set once the evaluator's visited has a union that the subject is in.
	hasProofs bool
	start     start
	subject   subject
	// subjectName and resourceName are indexes of the evaluator's subjects and named, if it looks those up.
	subjectName, resourceName int32
	listed                    listed
	// unnumbered holds the objects that its list names and the graph lacks. Their indexes serve as their numbers.
	unnumbered []ident.ID
	unread     []unreadRun
	conditions conditions
	// negated is a stack of the goals whose failure is awaited. None lies inside a later one.
	negated []int32
	// deferred holds the groups that it has left for searches from both ends, and meetingGoal is that of the present one.
	deferred               []visit
	meeting                *meeting
	meetingGoal            int32
	meetings, meetingLinks int
}

// Run gives each check its verdict. It spends about meetingLinks on one check's searches from both ends.
func (e *Evaluator) Run(v View, checks []Check, inputs Inputs, meetingLinks int) BatchCounts {
	for i := range checks {
		checks[i].Reset()
	}
	if v.graph == nil {
		return BatchCounts{}
	}
	e.View, e.inputs, e.meetingLinks, e.counts = v, inputs, meetingLinks, BatchCounts{}
	e.table.use(v.layout)
	e.begin(checks)
	e.findNames()
	e.readSubjects()
	e.graph.confirm(e.named)
	for _, c := range e.live {
		e.enterResource(c)
	}
	for e.settle(); len(e.live) > 0; e.settle() {
		e.advance()
	}
	e.end()
	return e.counts
}

// begin finds where each check starts, and prefetches its lists and its names' cells.
func (e *Evaluator) begin(checks []Check) {
	e.checks = slices.Grow(e.checks[:0], len(checks))[:len(checks)]
	e.goals, e.live, e.meeting, e.next, e.refs = e.goals[:0], e.live[:0], e.meeting[:0], e.next[:0], e.refs[:0]
	e.subjects, e.named, e.runs, e.round = e.subjects[:0], e.named[:0], e.runs[:0], 1
	e.allNumbered = true
	e.visited.reset()
	e.shared.reset()
	for i := range checks {
		c := &e.checks[i]
		c.Check, c.index, c.done, c.busy, c.budget = &checks[i], i, false, 0, descentLinks
		c.unnumbered, c.negated, c.deferred = c.unnumbered[:0], c.negated[:0], c.deferred[:0]
		c.unread, c.conditions.evaluator, c.conditions.check = c.unread[:0], e, i
		c.meetings, c.meetingLinks, c.meetingGoal, c.hasProofs = 0, 0, noGoal, false
		e.goals = append(e.goals, goal{check: c, scope: int32(i), open: true, role: wholeCheck})
		if c.Walked {
			continue
		}
		c.start = e.table.start(c.Permission, c.SubjectType)
		c.subject.numbered, c.subject.list = e.hasMembers(c.SubjectType, c.start.lacksMembers), nil
		if c.subject.numbered {
			c.subjectName, e.subjects = int32(len(e.subjects)), append(e.subjects, name{id: c.Subject})
		} else {
			e.refs = append(e.refs, list.RefOf(list.Subject, c.SubjectType, c.Subject))
		}
		if c.start.listed {
			e.refs = append(e.refs, list.RefOf(list.Resource, c.Permission.Type, c.Resource))
		}
		if c.Permission.Type.Inner {
			c.resourceName, e.named = int32(len(e.named)), append(e.named, name{id: c.Resource})
		}
		e.live = append(e.live, c)
	}
	e.burst = e.graph.appendCells(e.burst, e.subjects).Start()
	e.inputs.Prefetch(e.refs)
}

// findNames gets the checks' lists, and numbers the objects that they and those name.
func (e *Evaluator) findNames() {
	g := e.graph
	e.burst = g.guess(e.burst, e.subjects, member).Start()
	for _, c := range e.live {
		if !c.subject.numbered {
			e.readSubjectList(c)
		}
		lacksList := c.start.listed && !e.readList(c)
		c.done = lacksList || c.LacksSubject
	}
	e.live = slices.DeleteFunc(e.live, func(c *checking) bool { return c.done })
	e.burst = g.appendCells(e.burst, e.named).Start()
	g.confirm(e.subjects)
	e.overlays = g.overlays.Load()
	for _, c := range e.live {
		if s := &c.subject; s.numbered {
			s.words, s.at = g.entry(e.subjects[c.subjectName].vertex, member)
			e.burst = prefetch.AppendSlice(e.burst, s.at.firstWords(s.words), recordBytes)
		}
	}
	e.burst = g.guess(e.burst.Start(), e.named, down).Start()
}

func (e *Evaluator) readSubjectList(c *checking) {
	l, ok := e.inputs.List(c.index, list.RefOf(list.Subject, c.SubjectType, c.Subject))
	c.subject.numbered, c.subject.list, c.LacksSubject = false, list.List(l), !ok
	e.allNumbered = false
}

func (e *Evaluator) readSubjects() {
	e.filters, e.subjectEdits = e.filters[:0], e.subjectEdits[:0]
	for _, c := range e.live {
		s := &c.subject
		if s.numbered && !e.readSubjectLinks(s, e.subjects[c.subjectName].vertex) {
			e.readSubjectList(c)
		}
		s.fillFilter(e.graph, &e.filters)
		c.done, c.effort = s.overflowed != 0 || c.LacksSubject, min(effortGrowth*s.count, descentLinks/4)
	}
}

// readSubjectLinks reports false if they would take too long to put together.
func (e *Evaluator) readSubjectLinks(s *subject, v Vertex) (ok bool) {
	if e.overlays != nil && e.overlays.count(v) > 0 {
		s.links, ok = e.memberLinks(&e.kept, v)
		return ok
	}
	if s.at.cost(s.words) > maxSubjectCost {
		return false
	}
	record, edits := e.kept.gatherEdits(s.words, s.at, e.revision, anyEdge)
	start := len(e.subjectEdits)
	e.subjectEdits = append(e.subjectEdits, edits...)
	clear(edits)
	s.links, s.edits = e.kept.read(s.words, record, e.revision), e.subjectEdits[start:]
	return true
}

func (e *Evaluator) enterResource(c *checking) {
	var resource Vertex
	if c.Permission.Type.Inner {
		resource = e.named[c.resourceName].vertex
	}
	e.enter(visit{vertex: c.number(resource, c.Resource), goal: int32(c.index), action: c.start.action, listed: c.start.listed})
}

// number gives an object that the graph lacks one of the first block's numbers, which have no links.
func (c *checking) number(v Vertex, id ident.ID) Vertex {
	if v != 0 || c.subject.numbered { // Such a subject is in nothing that the graph lacks.
		return v
	}
	i := slices.Index(c.unnumbered, id)
	if i < 0 {
		i, c.unnumbered = len(c.unnumbered), append(c.unnumbered, id)
		c.done = c.done || i > longRecord
	}
	return Vertex(i)
}

// idOf returns an object's ID if the subject needs it, since that costs a load.
func (e *Evaluator) idOf(c *checking, v Vertex) ident.ID {
	if c.subject.numbered {
		return ident.ID{}
	}
	if v < blockSize {
		return c.unnumbered[v]
	}
	return e.graph.id(v)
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
		c.Check, c.subject, c.listed = nil, subject{}, listed{}
	}
	clear(e.runs)
	clear(e.payloads)
	clear(e.subjectEdits)
	e.kept.reset()
	e.narrower.Release()
	e.View, e.inputs, e.overlays, e.payloads = View{}, nil, nil, e.payloads[:0]
	e.narrowed = nil
}
