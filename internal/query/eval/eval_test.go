package eval_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/condition"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/eval"
	"quillhouse.example/pemba/internal/query/subproblem"
	"quillhouse.example/pemba/internal/storage/list"
)

const now tuple.Time = 1 << 50

var (
	cluster   = &ident.Cluster{HashKey: [16]byte{1}}
	unbounded = eval.Effort{Steps: math.MaxInt32}
)

// graph holds lists in a map.
type graph struct {
	plan  *plan.Plan
	lists map[list.Key]list.List
	// atHand selects the lists that need no fetching. Nil means all.
	atHand func(list.Key) bool
	gets   int
	pass   eval.Pass
	// If solvedUnder is set, owners answer subproblems from the lists that they hold, up to resultBytes.
	solvedUnder *plan.Plan
	ownersHold  func(list.Key) bool
	resultBytes int
}

func newGraph(s *schema.Schema, tuples []tuple.Tuple, limits list.Limits) *graph {
	g := &graph{plan: plan.Compile(s), lists: map[list.Key]list.List{}}
	edits := map[list.Key][]list.Edit{}
	for _, t := range tuples {
		c, _ := list.ChangeOf(&tuple.Update{Tuple: t}, g.plan, cluster)
		for _, side := range []list.Side{list.Resource, list.Subject, list.Probe} {
			if side.Holds(c.Kind) {
				key, e := c.Edit(side, limits)
				edits[key] = append(edits[key], e)
			}
		}
	}
	for key := range edits {
		g.lists[key] = list.Apply(nil, nil, edits[key])
	}
	return g
}

func parseGraph(t *testing.T, text string, relationships ...string) *graph {
	s, err := schema.Compile(text)
	if err != nil {
		t.Fatal(err)
	}
	var tuples []tuple.Tuple
	for _, r := range relationships {
		tuples = append(tuples, tuple.MustParse(r))
	}
	return newGraph(s, tuples, list.DefaultLimits)
}

func (g *graph) get(key list.Key) (list.List, bool) {
	if g.gets++; g.atHand != nil && !g.atHand(key) {
		return nil, false
	}
	return g.lists[key], true
}

func (g *graph) Get(ref list.Ref) (list.List, bool)     { return g.get(ref.Key()) }
func (g *graph) Probe(name list.Name) (list.List, bool) { return g.get(name.Key()) }

func (g *graph) resolve(q reference.Query) *eval.Query {
	subject := g.plan.Type(q.Subject.Type)
	return &eval.Query{
		Resource: cluster.Of(q.Resource), Permission: g.plan.Type(q.Resource.Type).Relation(q.Permission), Context: q.Context,
		Subject: cluster.Of(q.Subject.Object), SubjectType: subject, SubjectRelation: subject.Relation(q.Subject.Relation), SubjectName: q.Subject.ID,
	}
}

func (g *graph) parse(text string) *eval.Query {
	k := tuple.MustParse(text).Key
	return g.resolve(reference.Query{Resource: k.Resource, Permission: k.Relation, Subject: k.Subject})
}

func (g *graph) run(q *eval.Query, fetched *eval.Fetched, effort eval.Effort) eval.Outcome {
	return g.pass.Run(q, eval.Graph{Lists: g, Schema: g.plan.Schema, Time: now, Plan: g.solvedUnder}, fetched, effort)
}

// decide gives each pass what the one before it wanted.
func (g *graph) decide(t *testing.T, q *eval.Query, paths map[string]int) (out eval.Outcome, rounds int) {
	var fetched eval.Fetched
	for ; ; rounds++ {
		if out = g.run(q, &fetched, unbounded); len(out.Wants) == 0 {
			return out, rounds
		}
		if rounds > len(g.lists)*(1+len(g.plan.Relations)) {
			t.Fatalf("it goes on wanting %v", out.Wants)
		}
		for _, want := range out.Wants {
			if want.Relation != nil && g.solve(t, subproblem.Set{ID: want.ID, Relation: want.Relation}, &fetched, paths) {
				continue
			}
			paths[[...]string{list.Resource: "resource", list.Subject: "subject", list.Probe: "probe"}[want.Side]]++
			fetched.Add(want.Key(), g.lists[want.Key()])
		}
	}
}

func (*graph) Holds(*plan.Kind) bool { return false }

func (*graph) Prefetch([]subproblem.Set) {}

func (*graph) Union(subproblem.Set) (subproblem.Union, bool) { return nil, false }

func (g *graph) List(set subproblem.Set) (list.List, tuple.Revision, bool) {
	return g.lists[set.ID], 0, g.ownersHold(set.ID)
}

// solve plays the owner of a subproblem, and reports whether it has a result.
func (g *graph) solve(t *testing.T, set subproblem.Set, into *eval.Fetched, paths map[string]int) bool {
	r, ok := subproblem.Result{Set: set}, false
	at := subproblem.Graph{Plan: g.solvedUnder, Skeleton: g, Lists: g}
	new(subproblem.Deriver).Derive(at, []subproblem.Set{set}, g.resultBytes, func(_ int, got subproblem.Result) { r, ok = got, true })
	if ok != r.WellFormed(g.plan) {
		t.Fatalf("a result was derived: %v, and is %x", ok, r.Body)
	}
	for part := range r.Parts(g.plan) {
		paths[map[bool]string{true: "attached list", false: "union"}[part.Relation == nil]]++
		for u := subproblem.Union(part.List); part.Relation != nil && len(u) > 0; {
			var term subproblem.Term
			if term, u = u.Next(g.plan); term.Role == subproblem.Beyond {
				paths["beyond"]++
			} else if term.Objects.Len() > 1 {
				paths["within"]++
			}
		}
	}
	into.AddResult(&r, g.plan)
	return ok
}

// describe gives an outcome and the reference's result one form.
func describe(out eval.Outcome) string {
	switch {
	case out.Verdict != eval.Open:
		return [...]string{eval.No: "no", eval.Yes: "yes"}[out.Verdict]
	case len(out.Missing) > 0:
		return fmt.Sprint("conditional", out.Missing)
	case out.Err != nil || len(out.Cycle) > 0:
		return "error"
	}
	return fmt.Sprintf("open for no reason: %+v", out)
}

func describeReference(result reference.Result, err error) string {
	switch {
	case err != nil:
		return "error"
	case result.Answer == reference.Conditional:
		return fmt.Sprint("conditional", result.Missing)
	}
	return result.Answer.String()
}

func TestAPassEqualsTheReferenceWhateverIsAtHand(t *testing.T) {
	paths := map[string]int{}
	for seed := range uint64(120) {
		c := randomcase.Generate(seed, randomcase.Options{Now: now, FailingConditions: seed%3 == 0, Acyclic: seed%4 == 1})
		history, at := c.History(), tuple.Revision(len(c.Steps))
		truth := history.At(at, now)
		g := newGraph(truth.Schema, history.Tuples(at, 0), []list.Limits{list.DefaultLimits, {Resource: 1, Subject: 1}}[seed/2%2])
		for _, asked := range c.Queries {
			if truth.Schema.CheckQuery(asked.Resource.Type, asked.Permission, asked.Subject.Type, asked.Subject.Relation) != nil {
				continue
			}
			q, want := g.resolve(asked), describeReference(truth.Check(asked))
			paths[want[:min(len(want), len("conditional"))]]++
			expect := func(how string, out eval.Outcome) {
				if got := describe(out); got != want {
					t.Fatalf("%v, %s: got %s, want %s\n%s", asked, how, got, want, c.Describe(len(c.Steps)))
				}
			}
			for _, g.atHand = range []func(list.Key) bool{func(list.Key) bool { return false }, func(k list.Key) bool { return k.Hi>>63 == 0 }, nil} {
				out, _ := g.decide(t, q, paths)
				expect("in rounds", out)
			}
			g.solvedUnder, g.atHand = g.plan, func(k list.Key) bool { return k.Hi>>61 == 0 }
			for _, g.ownersHold = range []func(list.Key) bool{func(list.Key) bool { return true }, func(k list.Key) bool { return k.Lo%4 > 0 }} {
				g.resultBytes = []int{subproblem.DefaultMaxBytes, 150}[seed/4%2]
				out, _ := g.decide(t, q, paths)
				expect("by subproblems", out)
			}
			g.solvedUnder, g.atHand = nil, nil
			// A pass that is held back may leave the answer open, but never gives another.
			if out := g.run(q, new(eval.Fetched), eval.Effort{Steps: 4, Spare: new(condition.Work)}); out.Verdict != eval.Open {
				expect("short", out)
			} else if want == "yes" || want == "no" {
				paths["short"]++
			}
		}
	}
	for _, path := range []string{"yes", "no", "conditional", "error", "resource", "subject", "probe", "short", "union", "attached list", "within", "beyond"} {
		if paths[path] == 0 {
			t.Errorf("%q never came up in %v", path, paths)
		}
	}
}

const folders = `definition user {}
definition folder {
	relation parent: folder
	relation viewer: user
	relation banned: user
	permission view = (viewer + parent->view) - banned
}`

func chain(t *testing.T, length int) *graph {
	relationships := []string{fmt.Sprintf("folder:%d#viewer@user:ana", length)}
	for i := range length {
		relationships = append(relationships, fmt.Sprintf("folder:%d#parent@folder:%d", i, i+1))
	}
	return parseGraph(t, folders, relationships...)
}

func TestAChainOfAnyLengthIsFollowed(t *testing.T) {
	const length = 20_000
	g := chain(t, length)
	for user, want := range map[string]string{"ana": "yes", "bo": "no"} {
		g.gets = 0
		out := g.run(g.parse("folder:0#view@user:"+user), new(eval.Fetched), unbounded)
		if describe(out) != want || g.gets > 3*length {
			t.Errorf("%s, under %d folders: %s after %d lists", user, length, describe(out), g.gets)
		}
	}
}

func TestAChainOfBansInsideBansIsSolvedInProportionToItsLength(t *testing.T) {
	const length = 4500
	relationships := []string{fmt.Sprintf("folder:%d#viewer@user:ana", length)}
	for i := range length {
		relationships = append(relationships, strings.Fields(fmt.Sprintf(
			"folder:%[1]d#parent@folder:%[2]d folder:%[1]d#viewer@user:ana folder:%[1]d#banned@user:ana", i, i+1))...)
	}
	g := parseGraph(t, strings.Replace(folders, "(viewer + parent->view) - banned", "viewer - (banned - parent->view)", 1), relationships...)
	if out := g.run(g.parse("folder:0#view@user:ana"), new(eval.Fetched), eval.Effort{Steps: 10 * length}); out.Verdict != eval.Yes {
		t.Errorf("got %+v", out)
	}
}

func TestAChainOfBansInsideBansWithACycleAtEachLevelIsAnswered(t *testing.T) {
	const length = 4500
	var relationships []string
	for i := range length {
		relationships = append(relationships, strings.Fields(fmt.Sprintf(
			"folder:%[1]d#parent@folder:%[2]d folder:%[1]d#twin@folder:%[1]d folder:%[1]d#viewer@user:ana folder:%[1]d#banned@user:ana", i, i+1))...)
	}
	schema := strings.Replace(folders, "(viewer + parent->view) - banned", "(viewer - (banned - parent->view)) + twin->view\nrelation twin: folder", 1)
	g := parseGraph(t, schema, relationships...)
	if out := g.run(g.parse("folder:0#view@user:ana"), new(eval.Fetched), eval.Effort{Steps: 20 * length}); out.Verdict != eval.No {
		t.Errorf("got %+v", out)
	}
}

func TestABanListThatIsNotAtHandAllowsNothing(t *testing.T) {
	g := parseGraph(t, `definition user {}
		definition folder {
			relation parent: folder
			relation viewer: user
			relation banned: user
			permission barred = banned + parent->barred
			permission view = viewer - barred
		}`, "folder:a#viewer@user:ana", "folder:a#parent@folder:b", "folder:a#parent@folder:c")
	q := g.parse("folder:a#view@user:ana")
	g.atHand = func(key list.Key) bool { return key == q.Resource || key == list.SubjectKey(q.Subject) }
	out := g.run(q, new(eval.Fetched), unbounded)
	for _, id := range []string{"b", "c"} {
		wanted := func(name eval.Want) bool { return name.ID == cluster.Of(tuple.Object{Type: "folder", ID: id}) }
		if out.Verdict != eval.Open || !slices.ContainsFunc(out.Wants, wanted) {
			t.Fatalf("one pass should want both parents, and gave %+v", out)
		}
	}
	if out, rounds := g.decide(t, q, map[string]int{}); out.Verdict != eval.Yes || rounds != 1 {
		t.Fatalf("after %d rounds: %+v", rounds, out)
	}
}

func TestALongPassEndsWhenItIsToldTo(t *testing.T) {
	g, stop := chain(t, 5000), errors.New("stop")
	q := g.parse("folder:0#view@user:ana")
	for want, effort := range map[error]eval.Effort{eval.ErrTooLong: {Steps: 100}, stop: {Steps: unbounded.Steps, Pause: func() error { return stop }}} {
		g.gets = 0
		if out := g.run(q, new(eval.Fetched), effort); out.Verdict != eval.Open || !errors.Is(out.Err, want) || g.gets > 2500 {
			t.Errorf("want %v, and got %+v after %d lists", want, out, g.gets)
		}
	}
	if out := g.run(q, new(eval.Fetched), unbounded); out.Verdict != eval.Yes {
		t.Errorf("the next pass gave %+v", out)
	}
}
