package check

import (
	"quillhouse.example/pemba/internal/query/batch"
	"quillhouse.example/pemba/internal/query/eval"
	"quillhouse.example/pemba/internal/query/subproblem"
	"quillhouse.example/pemba/internal/storage/list"
)

// A check goes from its batch straight to a round only for its first batchedRounds.
const batchedRounds = 2

// farSets is what a batch has learned of the sets whose links the skeleton lacks.
type farSets struct {
	questions []subproblem.Question
	findings  []finding
	// unions holds those of the findings.
	unions list.List
	wants  []eval.Want
}

type finding struct {
	subproblem.Set
	subproblem.Finding
	check int
	// isAll is the FarSet's.
	isAll bool
	union list.List
}

// Solve implements batch.Solver, from the halo, the cache of results, and all that the checks have fetched.
func (d *decider) Solve(sets []batch.FarSet) {
	first := len(d.findings)
	for _, s := range sets {
		q := subproblem.Question{Set: subproblem.Set{ID: s.ID, Relation: s.Relation}, Subject: s.Subject, Group: s.Goal}
		if len(d.tasks) > 0 {
			q.Fetched = &d.tasks[s.Check].fetched
		}
		d.questions, d.findings = append(d.questions, q), append(d.findings, finding{Set: q.Set, check: s.Check, isAll: s.IsAll})
	}
	d.engine.solver.Decide(d.questions, &d.view, func(i int, found subproblem.Finding, union subproblem.Union) {
		f, start := &d.findings[first+i], len(d.unions)
		d.unions = append(d.unions, union...)
		switch f.Finding, f.union = found, d.unions[start:]; found {
		case subproblem.Proven:
			sets[i].Verdict = batch.Allowed
		case subproblem.Refuted:
			sets[i].Verdict = batch.Denied
		default:
		}
	})
	clear(d.questions)
	d.questions = d.questions[:0]
}

// goOn takes on the task of a check that the batch has ended, decided or not.
func (d *decider) goOn(t *task, check int) {
	c := &d.checks[check]
	if c.Verdict == batch.Undecided && len(d.findings) > 0 {
		if wants := d.handOver(t, check); len(wants) > 0 && t.fetches < batchedRounds {
			t.awaitsLists = true
			t.fetchForBatch(wants, &d.turn)
			return
		}
	}
	t.goOn(c, &d.turn)
}

// handOver gives a task the unions that its batch has found. It returns what the check lacks, unless it takes a pass to tell.
func (d *decider) handOver(t *task, check int) []eval.Want {
	if d.wants = d.wants[:0]; d.checks[check].LacksSubject {
		d.wants = append(d.wants, t.subjectWant())
	}
	count, isPlain := 0, true
	for i := range d.findings {
		f := &d.findings[i]
		if f.check != check {
			continue
		}
		switch count++; f.Finding {
		case subproblem.Absent:
			d.wants = append(d.wants, t.wantOf(f.Set))
		case subproblem.Partial, subproblem.Proven, subproblem.Refuted:
			t.addUnion(f.Set, f.union)
		default:
		}
		isPlain = isPlain && f.isAll && f.Finding != subproblem.Unknown && f.Finding != subproblem.Partial
	}
	if count == 0 || !isPlain {
		return nil
	}
	return d.wants
}

// wantOf asks for a set's result, or for its object's list if that is as good.
func (t *task) wantOf(set subproblem.Set) eval.Want {
	want := eval.Want{Name: set.List()}
	if subproblem.GoesOn(set.Relation, &t.skeleton) {
		want.Relation = set.Relation
	}
	return want
}

// addUnion charges a task for the union at once if it has had to wait, and otherwise when it does.
func (t *task) addUnion(set subproblem.Set, union list.List) {
	if t.lane == nil {
		t.unchargedBytes += len(union)
	} else if !t.afford(union) {
		return
	}
	t.fetched.AddUnion(set, union)
}
