package lookup

import (
	"context"

	"quillhouse.example/pemba/internal/query/check"
)

// Work is counted in rows, so that every node makes the same choices. A read or a check costs as much as readWork rows.
// Changing that, or the constants of a census, takes a new order.
const readWork = 16

// strategy chooses an ascent's next step, by the work done so far.
//
// An ascent goes in breadth, so that the nearest resources come first. But the nearer levels may be huge and hold no
// resource, and all that the subject reaches may lead only to the same few. So once an ascent has done much more work
// than its candidates pay for, it hurries. Three ways then take turns, and none falls far behind the others:
//
//   - The walk in breadth goes on.
//   - A walk in depth goes on from what was reached last. It comes to some resources after one step for each level.
//   - A census lists all objects of the type. If those are few, they become the remaining candidates, in order of id.
//
// That is the cut, and the order is fixed from then on. What the checks of the census cost differs between nodes, but decides only whether
// those or the walks have the last word on each candidate.
type strategy struct {
	// turn counts the steps of this pass, and deepWork is the part of their work that was done in depth.
	turn, deepWork int
	// hurriedAt is the turn at which the ascent began to hurry, or zero, and patientWork its work until then. Both outlast a pass.
	hurriedAt, patientWork int
	census                 census
	// withheld has the candidates that the walks have found since the checks of the census began.
	withheld map[string]candidate
}

func (s *strategy) restart(resourceType string, kind orderKind) {
	s.turn, s.deepWork = 0, 0
	s.census = censusOfResources(resourceType)
	s.census.countsExpired = kind != fixedCut
}

// takeTurn makes the ascent's next step.
func (a *ascent) takeTurn(ctx context.Context, c *call) error {
	a.turn++
	// A later pass has found no fewer candidates, so it takes each turn as the earlier ones did.
	found := int(a.position) + len(a.pending)
	if a.hurriedAt == 0 && a.work > c.sizes.patience+found*c.sizes.candidateWork {
		a.hurriedAt, a.patientWork = a.turn, a.work
	}
	hurries := a.hurriedAt != 0 && a.turn >= a.hurriedAt
	switch {
	case a.census.isChecked():
		a.endCensus()
		return nil
	case a.census.mayCheck(a.work):
		return a.census.check(ctx, c, func(id string) check.Request { return a.query.request(a.query.setOf(id)) })
	case a.order.isCut:
		if !a.census.hasBegunChecks() && a.position >= a.order.cutAt {
			return a.cut(ctx, c)
		}
	case hurries && a.mayCut():
		return a.cut(ctx, c)
	case hurries && a.census.isDue(a.work):
		return a.census.read(ctx, c)
	}
	return a.walk(ctx, c, hurries)
}

// mayCut reports whether the census should give the remaining candidates. An earlier page may have
// had a slower census, and the walk's order holds for as far as that went.
func (a *ascent) mayCut() bool {
	return a.census.isWorthChecking(a.work) && a.distinct.canHold(len(a.census.ids)+1) && (a.order.kind == fixedCut || a.position >= a.resumesAt)
}

// cut begins the checks of the census. If an earlier page has fixed the cut, that may first need more reads.
func (a *ascent) cut(ctx context.Context, c *call) error {
	if len(a.census.unread) > 0 {
		return a.census.read(ctx, c)
	}
	a.census.beginChecks(a.distinct.has)
	a.withheld = map[string]candidate{}
	if a.order.kind == notedCut {
		a.order.isCut, a.order.cutAt = true, a.position
	}
	return nil
}

// walk makes a step in breadth or, if the ascent hurries, perhaps in depth.
func (a *ascent) walk(ctx context.Context, c *call, hurries bool) error {
	if len(a.doubtful) > 0 {
		return a.settle(ctx, c)
	}
	isDeepDue := len(a.deep)+len(a.waiting) > 0 && 2*a.deepWork <= a.work-a.patientWork
	if a.dives = hurries && (isDeepDue || len(a.queue)+len(a.waiting) == 0); a.dives {
		before := a.work
		err := a.readGroups(ctx, c, a.deepest(c), a.read)
		a.deepWork += a.work - before
		return err
	}
	for width := range c.sizes.chunk {
		a.refill(width + 1)
		if err := c.keepUp(ctx, a.sizeBytes()); err != nil {
			return err
		}
	}
	return a.step(ctx, c, a.read)
}

// offer takes a candidate that a walk has found.
func (a *ascent) offer(found candidate) {
	switch {
	case !a.distinct.first(found.id):
	case a.withheld != nil:
		a.withheld[found.id] = found
	default:
		a.pending = append(a.pending, found)
	}
}

// endCensus follows the last of its checks, or else the end of the walks. It makes a candidate of each of its objects.
func (a *ascent) endCensus() {
	for _, id := range a.census.ids {
		next, isFound := a.withheld[id]
		truth, isChecked := a.census.truths[id]
		switch {
		case isChecked && truth == True:
			next = candidate{id: id, role: wholeAnswer}
		case isChecked && truth == Unknown:
			next = candidate{id: id, role: wholeAnswer &^ sufficient}
		case isChecked || !isFound:
			next = candidate{id: id, denied: true}
		}
		a.pending = append(a.pending, next)
	}
	a.queue, a.levels, a.doubtful, a.census, a.withheld = nil, levels{}, nil, census{}, nil
}
