package lookup

import (
	"context"
	"errors"
	"slices"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/query/eval"
)

const (
	// A census gets a row for each censusShare of the walk's work, and gives up past maxCensus objects.
	censusShare, maxCensus = 4, 1 << 16
	// Its checks may take firstSteps each, and stepsGrowth times as many whenever that is too few. A row costs as much as stepsPerRow.
	firstSteps, stepsGrowth, stepsPerRow = 2048, 4, 4
)

// census lists every object that could be in a lookup's answer, whatever its subject or resource. If those are few,
// checking each costs less than the rest of a long walk. But one check can cost as much as the whole walk, so the
// checks have limits, and the walk goes on beside them until either has ended.
type census struct {
	// unread holds the lists that have more rows.
	unread []*list
	// ids may have repeats.
	ids             []string
	work, sizeBytes int
	// countsExpired makes expired relationships fill its pages, so that it pays for passing over them.
	// Nodes remove those at different times, so its progress then differs between nodes.
	countsExpired bool
	// Once its checks have begun, truths has the answers so far, and unchecked the other ids. Each may take so many steps.
	truths    map[string]Truth
	unchecked []string
	steps     int32
}

// censusOfResources lists the objects of a type that have relationships. No others can have a permission, but the subject itself.
func censusOfResources(typeName string) census {
	return census{unread: []*list{{filter: tuple.Filter{ResourceType: typeName}, bare: true}}}
}

// censusOfSubjects lists the subjects that any relation behind a permission names. It reports false if others may be in it.
func censusOfSubjects(s *schema.Schema, q SubjectsQuery) (all census, ok bool) {
	all.countsExpired, ok = true, q.SubjectRelation == ""
	for _, m := range s.Sources(schema.Member{Type: q.Resource.Type, Name: q.Permission}) {
		relation := s.Member(m)
		if relation.Expr != nil && m.Type == q.SubjectType {
			relation.Expr.Walk(func(e *schema.Expr) { ok = ok && e.Op != schema.OpSelf })
		}
		if slices.ContainsFunc(relation.Allowed, func(a schema.Allowed) bool { return a.Type == q.SubjectType && a.Relation == "" && !a.Wildcard }) {
			filter := tuple.Filter{ResourceType: m.Type, Relation: m.Name, SubjectType: q.SubjectType, HasSubjectRelation: true}
			all.unread = append(all.unread, &list{filter: filter, bare: true, ofSubjects: true})
		}
	}
	return all, ok
}

// isDue reports whether the census has fallen behind its share of a walk's work.
func (s *census) isDue(work int) bool {
	return len(s.unread) > 0 && len(s.ids) <= maxCensus && s.work*censusShare < work
}

// isWorthChecking reports whether it is complete, and a walk has cost as much as checking its objects will.
func (s *census) isWorthChecking(work int) bool {
	return len(s.unread) == 0 && !s.hasBegunChecks() && len(s.ids)*readWork <= work
}

// beginChecks follows isWorthChecking. It leaves out the ids that need none.
func (s *census) beginChecks(isKnown func(id string) bool) {
	slices.Sort(s.ids)
	s.ids = slices.DeleteFunc(slices.Compact(s.ids), isKnown)
	s.truths, s.unchecked, s.steps, s.work = map[string]Truth{}, slices.Clone(s.ids), firstSteps, 0
	s.sizeBytes += len(s.ids) * seenBytes
}

func (s *census) hasBegunChecks() bool { return s.truths != nil }
func (s *census) isChecked() bool      { return s.hasBegunChecks() && len(s.unchecked) == 0 }

// mayCheck reports whether its checks have cost no more than a walk's work.
func (s *census) mayCheck(work int) bool {
	return len(s.unchecked) > 0 && s.work <= work && s.steps <= check.MaxSteps
}

// check makes some more checks. Those that run out of steps are left for later, when they may take more.
func (s *census) check(ctx context.Context, c *call, request func(id string) check.Request) error {
	some := s.unchecked[:min(len(s.unchecked), max(1, c.sizes.chunk*firstSteps/int(s.steps)))]
	requests := make([]check.Request, len(some))
	for i, id := range some {
		requests[i] = request(id)
		requests[i].MaxSteps = s.steps
	}
	outcomes, err := c.outcomesOf(ctx, requests)
	if err != nil {
		return err
	}
	var costly []string
	for i, id := range some {
		if s.work += readWork + int(outcomes[i].Steps)/stepsPerRow; errors.Is(outcomes[i].Err, eval.ErrTooLong) {
			costly = append(costly, id)
		} else if s.truths[id], err = TruthOf(outcomes[i]); err != nil {
			return err
		}
	}
	if s.unchecked = append(s.unchecked[len(some):], costly...); len(costly) > 0 {
		s.steps *= stepsGrowth
	}
	return nil
}

// read takes one more page. A census of resources then passes over the rest of the last object's
// relationships, if it has listed that object.
func (s *census) read(ctx context.Context, c *call) error {
	l, reader := s.unread[0], *c
	if s.countsExpired {
		reader.snapshot = new(*c.snapshot)
		reader.snapshot.Time, l.now = 0, c.snapshot.Time // Nothing has expired at time zero.
	}
	if err := reader.fill(ctx, s.unread[:1], c.pageRows); err != nil {
		return err
	}
	s.work += c.sizes.laterRows // Every node of the cell is asked, however few the rows.
	var lastRead, lastListed string
	for _, r := range l.rows {
		if lastRead = r.id; r.condition != unmet && r.id != lastListed {
			s.ids, s.sizeBytes, lastListed = append(s.ids, r.id), s.sizeBytes+rowBytes+len(r.id), r.id
		}
	}
	switch l.rows = nil; {
	case l.more == "":
		s.unread = s.unread[1:]
	case !l.ofSubjects && lastRead == lastListed:
		const afterEveryName = "~"
		last := tuple.Object{Type: l.filter.ResourceType, ID: lastListed}
		l.more = c.graph.CursorAfter(l.filter, tuple.Key{Resource: last, Relation: afterEveryName})
	}
	return nil
}
