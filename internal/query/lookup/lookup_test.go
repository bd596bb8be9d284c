package lookup

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
)

var errInjected = errors.New("injected")

// lister is one of the two lookups, with its query.
type lister func(*Engine, Page, func(Found) error) error

func (w *world) resources(t *testing.T, q reference.Query) lister {
	return func(e *Engine, page Page, emit func(Found) error) error {
		return e.Resources(t.Context(), w.snapshot, ResourcesQuery{q.Resource.Type, q.Permission, q.Subject, q.Context}, page, emit)
	}
}

func (w *world) subjects(t *testing.T, q reference.Query) lister {
	return func(e *Engine, page Page, emit func(Found) error) error {
		query := SubjectsQuery{Resource: q.Resource, Permission: q.Permission, SubjectType: q.Subject.Type, SubjectRelation: q.Subject.Relation, Context: q.Context}
		return e.Subjects(t.Context(), w.snapshot, query, page, emit)
	}
}

// all returns the whole answer, in pages of limit ids from each engine in turn.
func (l lister) all(limit int, engines ...*Engine) (all []Found, err error) {
	for page, n := (Page{Limit: limit}), 0; ; n++ {
		concrete := 0
		err := l(engines[n%len(engines)], page, func(found Found) error {
			if page.After = string(found.Position); found.ID != tuple.Wildcard {
				concrete++
			}
			found.Position = nil
			all = append(all, found)
			return nil
		})
		if limit > 0 && concrete > limit {
			return nil, fmt.Errorf("a page of %d has %d ids", limit, concrete)
		}
		if err != nil || limit == 0 || concrete < limit {
			return all, err
		}
	}
}

func smallCases(seeds uint64) []*randomcase.Case {
	cases := randomcase.Shapes()
	for seed := range seeds {
		cases = append(cases, randomcase.Generate(seed, randomcase.Options{Now: now, FailingConditions: seed%5 == 0, Steps: 2}))
	}
	return cases
}

func TestLookupsAgreeWithTheReference(t *testing.T) {
	for _, c := range smallCases(150) {
		w := worldOf(c, len(c.Steps))
		for i, q := range c.Queries[:min(30, len(c.Queries))] {
			e := []*Engine{w.engine(), w.tinyEngine()}[i%2]
			if err := errors.Join(w.verifyResources(t, e, q), w.verifySubjects(t, e, q)); err != nil {
				t.Fatalf("%v: %v\n%s", q, err, c.Describe(len(c.Steps)))
			}
		}
	}
}

// verify compares an answer with the check of each id. A lookup may fail only if one of those does.
func (w *world) verify(found []Found, failure error, ids []string, query func(id string) reference.Query) error {
	if w.wrong != nil {
		return w.wrong
	}
	byID := map[string]Found{}
	for _, f := range found {
		if _, twice := byID[f.ID]; twice || f.ID != tuple.Wildcard && !slices.Contains(ids, f.ID) {
			return fmt.Errorf("%s is repeated or unknown", f.ID)
		}
		byID[f.ID] = f
	}
	for _, id := range ids {
		want, err := w.Check(query(id))
		if failure != nil {
			if err != nil {
				return nil
			}
			continue
		}
		got, listed := byID[id]
		if !listed {
			got.Answer = implied(byID[tuple.Wildcard], id)
		}
		if err != nil && !listed && got.Answer != check.No {
			continue // A wildcard does not answer for a failure in a relationship that could only add to it.
		}
		if err != nil || got.Answer != check.Answer(want.Answer) || listed && !slices.Equal(got.Missing, want.Missing) {
			return errors.Join(fmt.Errorf("%s is %v in %+v, but its check gives %v", id, got.Answer, found, want), err)
		}
	}
	return failure
}

// implied returns what a wildcard, which may be the zero value, says of an id that is not listed.
func implied(wildcard Found, id string) check.Answer {
	i := slices.IndexFunc(wildcard.Excluded, func(f Found) bool { return f.ID == id })
	switch {
	case i < 0:
		return wildcard.Answer
	case wildcard.Excluded[i].Answer == check.Yes:
		return check.No
	}
	return check.Conditional
}

func (w *world) ids(typeName string, more ...string) []string {
	for _, o := range w.objects {
		if o.Type == typeName {
			more = append(more, o.ID)
		}
	}
	return more
}

func (w *world) verifyResources(t *testing.T, e *Engine, q reference.Query) error {
	found, err := w.resources(t, q).all(0, e)
	return w.verify(found, err, w.ids(q.Resource.Type, q.Subject.ID), func(id string) reference.Query {
		q.Resource.ID = id
		return q
	})
}

func (w *world) verifySubjects(t *testing.T, e *Engine, q reference.Query) error {
	found, err := w.subjects(t, q).all(0, e)
	return w.verify(found, err, w.ids(q.Subject.Type, q.Resource.ID, "nobody"), func(id string) reference.Query {
		q.Subject.ID = id
		return q
	})
}

// Pages go to three nodes in turn, so some continue a parked walk, some catch one up and some replay.
func TestPagesJoinUpOnAnyNode(t *testing.T) {
	for _, c := range smallCases(60) {
		w := worldOf(c, len(c.Steps))
		for i, q := range c.Queries[:20] {
			for _, l := range []lister{w.resources(t, q), w.subjects(t, q)} {
				w.shortPages = 0
				want, err := l.all(0, w.tinyEngine())
				if err != nil {
					continue
				}
				w.shortPages = i % 2
				got, err := l.all(1+i%3, []*Engine{w.tinyEngine(), w.tinyEngine(), w.tinyEngine()}[i%3:]...)
				if err != nil || !reflect.DeepEqual(got, want) {
					t.Fatalf("%v: pages give %+v, %v; want %+v\n%s", q, got, err, want, c.Describe(len(c.Steps)))
				}
			}
		}
	}
}

// Each page is at the next snapshot of a case, and on the next of three nodes.
func TestPagesFollowChangingData(t *testing.T) {
	var dropped, lateWildcards int
	for seed := range uint64(100) {
		c := randomcase.Generate(seed, randomcase.Options{Now: now, Steps: 5})
		var worlds timeline
		for steps := 2; steps <= len(c.Steps); steps++ {
			worlds = append(worlds, worldOf(c, steps))
		}
		for _, q := range c.Queries[:20] {
			for _, ofResources := range []bool{true, false} {
				p, err := worlds.page(t, q, ofResources, tiny)
				if err != nil {
					t.Fatalf("%v: %v\n%s", q, err, c.Describe(len(c.Steps)))
				}
				dropped, lateWildcards = dropped+p.dropped, lateWildcards+p.lateWildcards
			}
		}
	}
	if dropped == 0 || lateWildcards == 0 {
		t.Errorf("%d ids were revoked between pages, and %d wildcards came after the first", dropped, lateWildcards)
	}
}

type paged struct{ dropped, lateWildcards int }

// page reads a lookup an id at a time. Each must be right at its own snapshot, and none be missed that is allowed at all.
func (worlds timeline) page(t *testing.T, q reference.Query, ofResources bool, sized func(*Engine) *Engine) (p paged, _ error) {
	varied, lookup := &q.Subject.Object, (*world).subjects
	if ofResources {
		varied, lookup = &q.Resource, (*world).resources
	}
	asked := q
	answer := func(w *world, id string) check.Answer {
		varied.ID = id
		result, _ := w.Check(q)
		return check.Answer(result.Answer)
	}
	engines := []*Engine{sized(worlds.engine()), sized(worlds.engine()), sized(worlds.engine())}
	listed := map[string]Found{}
	var wrong error
	for page, n, more := (Page{Limit: 1, First: worlds[0].snapshot}), 0, true; more; n++ {
		w := worlds[min(n, len(worlds)-1)]
		more = false
		err := lookup(w, t, asked)(engines[n%3], page, func(found Found) error {
			if _, twice := listed[found.ID]; twice || found.ID != tuple.Wildcard && found.Answer != answer(w, found.ID) {
				wrong = fmt.Errorf("page %d: %+v is repeated or wrong", n, found)
			}
			if more = found.ID != tuple.Wildcard; !more && n > 0 {
				p.lateWildcards++
			}
			listed[found.ID], page.After = found, string(found.Position)
			return wrong
		})
		if wrong = errors.Join(wrong, w.wrong); err != nil || wrong != nil {
			return p, wrong // A check failed, which other tests judge.
		}
	}
	for _, id := range worlds[0].ids(varied.Type) {
		if _, ok := listed[id]; ok || implied(listed[tuple.Wildcard], id) != check.No || answer(worlds[0], id) == check.No {
			continue
		}
		if p.dropped++; !slices.ContainsFunc(worlds, func(w *world) bool { return answer(w, id) == check.No }) {
			return p, fmt.Errorf("%s stayed allowed, and is not in %+v", id, listed)
		}
	}
	return p, nil
}

func TestAFailedReadOrCheckFailsTheLookup(t *testing.T) {
	for _, c := range randomcase.Shapes()[:4] {
		w := worldOf(c, 2)
		for _, q := range c.Queries {
			for _, l := range []lister{w.resources(t, q), w.subjects(t, q)} {
				for w.failAt = 1; ; w.failAt++ {
					w.uses.Store(0)
					_, err := l.all(0, w.tinyEngine())
					if w.uses.Load() < w.failAt {
						break
					}
					if !errors.Is(err, errInjected) {
						t.Fatalf("%s, %v: use %d failed, and the lookup returned %v", c.Name, q, w.failAt, err)
					}
				}
			}
		}
	}
}

func query(text string) reference.Query {
	t := tuple.MustParse(text)
	return reference.Query{Resource: t.Resource, Permission: t.Relation, Subject: t.Subject}
}

// generated returns a world of the shapes' schema with the fixed relationships, and n of each pattern.
func generated(fixed []string, n int, patterns ...string) *world {
	return worldOf(&randomcase.Case{Steps: []randomcase.Step{randomcase.Shapes()[0].Steps[0], touch(fixed, n, patterns...)}}, 2)
}

func touch(fixed []string, n int, patterns ...string) randomcase.Step {
	var step randomcase.Step
	for _, pattern := range patterns {
		for i := range n {
			fixed = append(fixed, fmt.Sprintf(pattern, i))
		}
	}
	for _, text := range fixed {
		step.Updates = append(step.Updates, tuple.Update{Tuple: tuple.MustParse(text)})
	}
	return step
}

func TestWorkFollowsTheAnswer(t *testing.T) {
	const n = 10_000
	w := generated([]string{
		"folder:f#viewer@group:all#member", "folder:f#banned@user:u7",
		"folder:g#viewer@user:ana", "folder:g#viewer@user:u9000", "folder:g#viewer@user:zoe", "folder:g#banned@group:all#member",
		"folder:h#viewer@user:ana", "folder:h#viewer@user:u9000", "folder:h#viewer@user:zoe", "folder:h#banned@group:all#member",
	}, n, "folder:h#viewer@user:v%d", "group:all#member@user:u%d", "doc:d%d#parent@folder:f")
	for _, c := range []struct {
		name                    string
		lookup                  lister
		limit, ids, rows, check int
	}{
		{"a huge group under an exclusion takes a check a class", w.subjects(t, query("folder:f#view@user:any")), 0, n - 1, n + 200, 2},
		{"a few ids are checked against a huge ban list", w.subjects(t, query("folder:g#view@user:any")), 0, 2, 300, 3},
		{"many are probed in it, and it is not read", w.subjects(t, query("folder:h#view@user:any")), 0, n + 2, n + 700, 2},
		{"unions take no checks, and the user's group#active one", w.resources(t, query("doc:any#reach@user:u1")), 0, n, n + 200, 1},
		{"pages on one node do not replay", w.resources(t, query("doc:any#reach@user:u1")), 500, n, n + 200, 1},
	} {
		w.rows.Store(0)
		w.checks.Store(0)
		found, err := c.lookup.all(c.limit, w.engine())
		if err != nil || len(found) != c.ids || w.rows.Load() > int64(c.rows) || w.checks.Load() > int64(c.check) {
			t.Errorf("%s: %d ids, %v, from %d rows and %d checks; want %d ids from at most %d and %d",
				c.name, len(found), err, w.rows.Load(), w.checks.Load(), c.ids, c.rows, c.check)
		}
	}
}

func TestMemoryIsBounded(t *testing.T) {
	const n = 3000
	w := generated([]string{"folder:top#viewer@user:ana", "folder:mine#viewer@user:bo"}, n,
		"doc:d%d#viewer@user:bo", "doc:d%d#parent@folder:mine", "folder:f%d#parent@folder:top")
	e := w.engine()
	e.sizes.distinct, e.sizes.laterRows, e.sizes.memoryBytes = 200, 128, 64<<10
	if found, err := w.resources(t, query("doc:any#reach@user:bo")).all(0, e); err != nil || len(found) != n {
		t.Errorf("an answer larger than memory gave %d ids, %v; want %d", len(found), err, n)
	}
	if _, err := w.resources(t, query("doc:any#reach@user:ana")).all(0, e); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("more folders than fit in memory gave %v; want RESOURCE_EXHAUSTED", err)
	}
}

func TestAPositionInAnotherOrderIsRefused(t *testing.T) {
	for kind, first := range map[orderKind]orderKind{fixedCut: 6, notedCut: 7} { // Clients hold these bytes through an upgrade.
		for given := range notedCut + 2 {
			for _, encoded := range [][]byte{{byte(given), 7}, appendPosition(nil, order{kind: given}, 7, 0)} {
				_, position, err := decodePosition(kind, string(encoded))
				if known := given == first; known != (err == nil) || known != (position == 7) {
					t.Errorf("in order %d, the position %v gave %d, %v", kind, encoded, position, err)
				}
			}
		}
	}
}
