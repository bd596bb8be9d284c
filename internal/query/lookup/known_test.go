package lookup

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/ident"
	compiled "quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/query/eval"
	stored "quillhouse.example/pemba/internal/storage/list"
)

var cluster = &ident.Cluster{HashKey: [16]byte{1}}

// lists is a world as the check engine reads it.
type lists struct {
	plan  *compiled.Plan
	byKey map[stored.Key]stored.List
}

func (l lists) Get(ref stored.Ref) (stored.List, bool)     { return l.byKey[ref.Key()], true }
func (l lists) Probe(name stored.Name) (stored.List, bool) { return l.byKey[name.Key()], true }

func listsOf(s *schema.Schema, tuples []tuple.Tuple) lists {
	l, edits := lists{compiled.Compile(s), map[stored.Key]stored.List{}}, map[stored.Key][]stored.Edit{}
	for _, t := range tuples {
		c, _ := stored.ChangeOf(&tuple.Update{Tuple: t}, l.plan, cluster)
		for _, side := range []stored.Side{stored.Resource, stored.Subject, stored.Probe} {
			if side.Holds(c.Kind) {
				key, e := c.Edit(side, stored.DefaultLimits)
				edits[key] = append(edits[key], e)
			}
		}
	}
	for key := range edits {
		l.byKey[key] = stored.Apply(nil, nil, edits[key])
	}
	return l
}

// shortcuts records what the check engine's evaluator makes of the checks that come with what a walk knows.
type shortcuts struct {
	lists func() lists
	pass  eval.Pass
	// wrong is the last that differed from the reference.
	wrong error
	// shortened, if set, is told the outcome of each that took fewer steps than it would have without the facts.
	shortened func(outcome string)
}

func (w *world) evaluate(r check.Request) (outcome string, steps int) {
	l := w.lists()
	subject := l.plan.Type(r.Subject.Type)
	out := w.pass.Run(&eval.Query{
		Resource: cluster.Of(r.Resource), Permission: l.plan.Type(r.Resource.Type).Relation(r.Permission), Context: r.Context, Known: r.Known,
		Subject: cluster.Of(r.Subject.Object), SubjectType: subject, SubjectRelation: subject.Relation(r.Subject.Relation), SubjectName: r.Subject.ID,
	}, eval.Graph{Lists: l, Schema: w.Schema, Time: now}, new(eval.Fetched), eval.Effort{Steps: math.MaxInt32})
	if len(out.Cycle) > 0 {
		out.Err = status.Error(codes.FailedPrecondition, "a cycle")
	}
	answer := [...]reference.Answer{eval.No: reference.No, eval.Yes: reference.Yes, eval.Open: reference.Conditional}[out.Verdict]
	return describe(reference.Result{Answer: answer, Missing: out.Missing}, out.Err), w.pass.Steps()
}

func describe(result reference.Result, err error) string {
	if err != nil {
		return status.Code(err).String()
	}
	return fmt.Sprint(result.Answer, result.Missing)
}

func (w *world) compare(r check.Request, result reference.Result, err error) {
	got, steps := w.evaluate(r)
	if want := describe(result, err); got != want {
		w.wrong = fmt.Errorf("with what the walk knows, %v#%s is %s; want %s", r.Resource, r.Permission, got, want)
	}
	if w.shortened != nil {
		r.Known = nil
		if _, whole := w.evaluate(r); steps < whole {
			w.shortened(got)
		}
	}
}

var chainSchema = must.Get(schema.Compile(`
caveat ratio(n int, by int) { n / by > 0 }
caveat open(door bool) { door }
definition user {}
definition group {
	relation member: user | user with open | group#member | group#member with ratio
}
definition folder {
	relation parent: folder | folder with ratio | folder with open
	relation second: folder
	relation viewer: user | user with ratio | user with open | group#member
	relation banned: user | user with open | folder#guarded
	permission view = viewer + parent->view
	permission every = viewer + parent.all(every)
	permission guarded = (viewer + parent->guarded) - banned
	permission both = viewer + (parent->both & second->both)
	permission unless = (viewer + parent->unless) - second->unless
}
definition doc {
	relation folder: folder | folder with open
	permission view = folder->view
	permission guarded = folder.all(guarded)
}`))

func TestALookupDownAChainWorksInProportionToItsLength(t *testing.T) {
	const n = 200
	const link, holds, lacks = "folder:f%[1]d#parent@folder:f%[2]d", `[ratio:{"n":1,"by":1}]`, `[ratio:{"n":1}]`
	for _, c := range []struct {
		name, asked string
		// level has the relationships of a level, given its number and those of the two above it.
		level string
		last  string
	}{
		{"conditions that hold", "folder:any#view", link + holds, "yes []"},
		{"conditions that lack context", "folder:any#view", link + lacks, "conditional [by]"},
		{"conditions that fail", "doc:any#view", link + `[ratio:{"n":1,"by":0}]`, "InvalidArgument"},
		{"conditions under a ban", "folder:any#guarded", link + holds, "yes []"},
		{"conditions beside a plain chain", "doc:any#view", link + ` doc:d%[1]d#folder@folder:f%[1]d[open:{"door":true}]`, "yes []"},
		{"nested groups", "group:any#member", "group:f%[1]d#member@group:f%[2]d#member" + lacks, "conditional [by]"},
		{"all of one parent", "folder:any#every", link, "yes []"},
		{"all of two parents", "folder:any#every", link + " folder:f%[1]d#parent@folder:f%[3]d", "yes []"},
		{"two arrows", "folder:any#both", link + " folder:f%[1]d#second@folder:f%[3]d", "yes []"},
	} {
		rows := []string{"folder:f0#viewer@user:ana", "folder:f1#viewer@user:ana", "group:f1#member@user:ana", fmt.Sprintf("doc:low#folder@folder:f%d", n)}
		for i := 2; i <= n; i++ {
			rows = append(rows, strings.Fields(fmt.Sprintf(c.level, i, i-1, i-2))...)
		}
		w := worldOf(&randomcase.Case{Steps: []randomcase.Step{{Schema: chainSchema}, touch(rows, 0)}}, 2)
		steps := 0
		w.checked = func(r check.Request, _ check.Outcome) {
			_, took := w.evaluate(r)
			steps += took
		}
		found, err := w.resources(t, query(c.asked+"@user:ana")).all(0, w.engine())
		var last reference.Result
		ids := n
		if strings.HasPrefix(c.asked, "folder") {
			ids++ // Only the folders have a level 0.
		}
		if len(found) == ids {
			last = reference.Result{Answer: reference.Answer(found[n-1].Answer), Missing: found[n-1].Missing}
		}
		if got := describe(last, err); got != c.last || w.wrong != nil || steps > 60*n {
			t.Errorf("%s: %d ids, down to %s, after %d steps: %v; want %s", c.name, len(found), got, steps, w.wrong, c.last)
		}
	}
}

func TestChecksThatEndAtWhatAWalkKnowsAgreeWithTheReference(t *testing.T) {
	patterns := strings.Fields(`group:g?#member@user:u0 group:g?#member@user:u0[open] group:g?#member@group:g?#member group:g?#member@group:g?#member!
		folder:f?#parent@folder:f? folder:f?#parent@folder:f?! folder:f?#parent@folder:f?[open] folder:e?#parent@folder:f? folder:e?#parent@folder:f?!
		folder:e?#parent@folder:e?! folder:e?#parent@folder:e? folder:f?#second@folder:f? folder:e?#second@folder:f? folder:f?#second@folder:e?
		folder:f?#viewer@user:u0 folder:f?#viewer@user:u0! folder:f?#viewer@user:u0[open] folder:f?#viewer@group:g?#member
		folder:f?#banned@user:u0 folder:f?#banned@user:u0[open] folder:f?#banned@folder:e?#guarded doc:d?#folder@folder:e? doc:d?#folder@folder:f?[open]`)
	shortened := map[string]bool{}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 3))
		c := &randomcase.Case{Steps: []randomcase.Step{
			{Schema: chainSchema}, randomUpdates(random, patterns, 10+random.IntN(30), 0), randomUpdates(random, patterns, 25, 0.7),
		}}
		worlds := timeline{worldOf(c, 2), worldOf(c, 3)}
		w := worlds[0]
		w.shortened = func(outcome string) { shortened[outcome] = true }
		for _, asked := range strings.Fields("folder:x#view folder:x#every folder:x#guarded folder:x#both folder:x#unless doc:x#view doc:x#guarded") {
			q := query(asked + []string{"@user:u0", "@user:u0", "@user:u0", "@group:g0#member", "@folder:e0#guarded"}[seed%5])
			q.Context = []map[string]any{nil, nil, {"door": true}, {"door": false, "by": 1.0}}[seed%4]
			_, paging := worlds.page(t, q, true, tiny)
			if err := errors.Join(paging, w.verifyResources(t, w.engine(), q)); err != nil {
				t.Fatalf("seed %d, %v: %v\n%s", seed, q, err, c.Describe(len(c.Steps)))
			}
		}
	}
	for _, outcome := range []string{"yes []", "no []", "conditional [by]", "conditional [by door]", "InvalidArgument", "FailedPrecondition"} {
		if !shortened[outcome] {
			t.Errorf("no check that was cut short gave %s, only %v", outcome, shortened)
		}
	}
}
