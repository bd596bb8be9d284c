package lookup

import (
	"cmp"
	"context"
	"slices"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/storage/replica"
)

// origin says how a walk came to an object: by a relationship that makes one of its operands hold.
type origin struct {
	// premise is the userset that the walk came from, such as the view of the object's folder. It has no relation if
	// the relationship names the subject itself, or a wildcard.
	premise tuple.Subject
	held    operand
	// depth counts the relationships on the path from the subject, this one included.
	depth int
}

const originBytes, stepOfPathBytes = 96, 256

// originOf returns nil for an arrow whose relationship no check can show to exist.
func (a *ascent) originOf(l *list) *origin {
	if isTestable := l.from != "" || l.filter.HasSubjectRelation; !isTestable {
		return nil
	}
	premise := tuple.Subject{Object: tuple.Object{Type: l.filter.SubjectType, ID: l.filter.SubjectID}, Relation: cmp.Or(l.from, l.filter.SubjectRelation)}
	o := &origin{premise: premise, held: operand{l.filter.Relation, l.from}, depth: 1}
	if previous := a.seen[premise]; previous != nil {
		o.depth += previous.depth
	}
	return o
}

// retrace decides a page's candidates at a later snapshot than the walk's.
//
// A whole check of each could pass through all the others. But the walk found a path from the subject to each, and most
// paths are still there. So it tests each step of those once: does the relationship still exist, and does the remainder still allow?
// Only a userset whose path is broken takes a whole check.
type retrace struct {
	judge
	walk *ascent
	// first is at the walk's snapshot, and is charged for all memory. later is at the page's.
	first, later *call
	// steps holds those of the usersets that the walk has gone on from.
	steps       map[tuple.Subject]*stepOfPath
	mayTurnBack bool
}

// stepOfPath is one userset on a path from the subject.
type stepOfPath struct {
	set tuple.Subject
	// origin is nil if it cannot be tested. previous is the step of its premise, or nil.
	origin   *origin
	previous *stepOfPath
	// truth is what the step's own test found. After an arrow, that counts only if the previous step holds.
	truth   Truth
	decided bool
	outcome check.Outcome
}

func (s *stepOfPath) followsArrow() bool { return s.origin != nil && s.origin.held.target != "" }

func newRetrace(c *call, a *ascent, at *replica.Snapshot) *retrace {
	return &retrace{
		judge: newJudge(a.plan, a.query, a.cluster), walk: a, mayTurnBack: a.plan.mayTurnBack(),
		first: c, later: &call{Engine: c.Engine, snapshot: at}, steps: map[tuple.Subject]*stepOfPath{},
	}
}

// confirm returns the candidates' results at the later snapshot.
func (r *retrace) confirm(ctx context.Context, candidates []candidate) ([]check.Result, error) {
	ends := make([]*stepOfPath, len(candidates))
	var inner, leaves []*stepOfPath
	for i, candidate := range candidates {
		set := r.query.setOf(candidate.id)
		if _, goesOn := r.walk.seen[set]; goesOn {
			inner, ends[i] = r.appendPath(inner, set)
			continue
		}
		if r.isCheapToCheck(candidate) {
			candidate.origin = nil
		}
		ends[i] = r.newStep(set, candidate.origin)
		if leaves = append(leaves, ends[i]); ends[i].origin != nil {
			inner, ends[i].previous = r.appendPath(inner, ends[i].origin.premise)
		}
	}
	for _, steps := range append(slices.Collect(slices.Chunk(inner, r.later.sizes.chunk)), leaves) {
		if err := r.first.charge(ctx, r.walk.sizeBytes()+len(r.steps)*stepOfPathBytes+r.known.SizeBytes()); err != nil {
			return nil, err
		}
		if err := r.decide(ctx, steps); err != nil {
			return nil, err
		}
	}
	results := make([]check.Result, len(ends))
	for i, s := range ends {
		if results[i] = s.outcome.Result; s.outcome.Err != nil {
			return nil, s.outcome.Err
		}
	}
	return results, nil
}

// isCheapToCheck reports whether a whole check of a candidate goes straight up a short path. That costs less
// than the tests of its relationship and its remainder.
func (r *retrace) isCheapToCheck(c candidate) bool {
	return c.role&sufficient == 0 && c.origin != nil && c.origin.depth <= r.later.sizes.shortPath && !r.mayTurnBack
}

func (r *retrace) newStep(set tuple.Subject, o *origin) *stepOfPath {
	if r.later.snapshot.SchemaRevision != r.first.snapshot.SchemaRevision { // The remainders are of the walk's schema.
		o = nil
	}
	return &stepOfPath{set: set, origin: o}
}

// appendPath appends the new steps of the path to a userset, each after its previous one. It also returns the userset's own step.
func (r *retrace) appendPath(path []*stepOfPath, end tuple.Subject) ([]*stepOfPath, *stepOfPath) {
	start := len(path)
	for set := end; set.Relation != "" && r.steps[set] == nil; {
		s := r.newStep(set, r.walk.seen[set])
		if r.steps[set], path = s, append(path, s); s.origin != nil {
			set = s.origin.premise
		}
	}
	for _, s := range path[start:] {
		if s.origin != nil {
			s.previous = r.steps[s.origin.premise]
		}
	}
	slices.Reverse(path[start:])
	return path, r.steps[end]
}

// decide gives each step its outcome. One whose previous step needs a whole check waits for that, which may spare it its own.
func (r *retrace) decide(ctx context.Context, steps []*stepOfPath) error {
	err := r.test(ctx, steps)
	for err == nil && len(steps) > 0 {
		pace.Step(ctx)
		var waiting, broken []*stepOfPath
		for _, s := range steps {
			switch {
			case s.previous != nil && !s.previous.decided:
				waiting = append(waiting, s)
			case s.truth == Unknown, s.followsArrow() && !isAnswer(s.previous.outcome, check.Yes):
				broken = append(broken, s)
			default:
				r.record(s, outcomeOf(s.truth))
			}
		}
		steps, err = waiting, r.checkWhole(ctx, broken)
	}
	return err
}

// test finds the truth of each step, all at once: it does not wait to learn whether the previous ones hold.
func (r *retrace) test(ctx context.Context, steps []*stepOfPath) error {
	steps = slices.DeleteFunc(slices.Clone(steps), func(s *stepOfPath) bool { return s.origin == nil })
	links := make([]check.Request, len(steps))
	for i, s := range steps {
		links[i] = r.linkOf(s)
	}
	outcomes, err := r.later.outcomesOf(ctx, links)
	if err != nil {
		return err
	}
	questions := make([]question, len(steps))
	for i, s := range steps {
		if questions[i].set = s.set; isAnswer(outcomes[i], check.Yes) {
			questions[i].held = s.origin.held
		}
	}
	truths, err := r.checkRemainders(ctx, r.later, questions)
	for i, truth := range truths {
		steps[i].truth = truth
	}
	return err
}

// linkOf returns the check that a step's relation still has the subject or, for an arrow, the object that the walk came from.
func (r *retrace) linkOf(s *stepOfPath) check.Request {
	link := r.request(tuple.Subject{Object: s.set.Object, Relation: s.origin.held.name})
	if s.followsArrow() {
		link.Subject, link.Known = tuple.Subject{Object: s.origin.premise.Object}, nil
	}
	return link
}

func (r *retrace) checkWhole(ctx context.Context, steps []*stepOfPath) error {
	requests := make([]check.Request, len(steps))
	for i, s := range steps {
		requests[i] = r.request(s.set)
	}
	outcomes, err := r.later.outcomesOf(ctx, requests)
	for i := 0; err == nil && i < len(outcomes); i++ {
		r.record(steps[i], outcomes[i])
		_, err = TruthOf(outcomes[i])
	}
	return err
}

func (r *retrace) record(s *stepOfPath, o check.Outcome) {
	if s.outcome, s.decided = o, true; r.steps[s.set] != nil {
		r.learn(s.set, o)
	}
}
