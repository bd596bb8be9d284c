package batch

import (
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// mostFarSets bounds those of one check. The exact walk searches many together.
const mostFarSets = 16

// Solver is Inputs that can go on from the sets whose links the graph lacks.
type Solver interface {
	// Solve gives verdicts to as many of some sets as it can. One that is Allowed makes the others of its Goal needless.
	Solve([]FarSet)
}

// FarSet is a set that a check has come to, and whose links the graph lacks.
type FarSet struct {
	Check    int
	ID       ident.ID
	Relation *plan.Relation
	// Subject is nil if the check lacks its subject's list. The set then needs no verdict, but will once that list has come.
	Subject *skeleton.Subject
	// Goal is the same for the sets of one union.
	Goal int
	// IsAll is set if the check has nothing to go on from but the sets of this Goal, whatever their verdicts.
	IsAll   bool
	Verdict Verdict
}

// leave sets a visit aside for the solver. If there is none that could take it, the check is undecided.
func (e *Evaluator) leave(c *checking, v visit) {
	r := e.table.unions[v.action.index()].relation
	if c.farSets++; e.solver == nil || r == nil || c.subject.Numbered || c.farSets > mostFarSets {
		c.done = true
		return
	}
	set := FarSet{Check: c.index, ID: e.idOf(c, v.vertex), Relation: r, Goal: int(v.goal)}
	if !c.LacksSubject {
		set.Subject = &c.subject
	}
	e.far = append(e.far, set)
	c.queued++
}

// solveFar has the solver decide the sets that have been set aside, and any to which their proofs lead.
func (e *Evaluator) solveFar() {
	for len(e.far) > 0 {
		sets := e.solving[:0]
		for _, set := range e.far {
			if c := e.sought(int32(set.Goal)); c != nil {
				set.IsAll = set.Goal == c.index && c.onlyFar
				sets = append(sets, set)
			}
		}
		e.far, e.solving = e.far[:0], sets
		e.solver.Solve(sets)
		for _, set := range sets {
			if set.Verdict == Allowed {
				e.prove(int32(set.Goal))
			}
		}
		for _, set := range sets {
			if c := e.sought(int32(set.Goal)); c != nil && set.Verdict == Undecided {
				c.done = true
			}
		}
	}
}
