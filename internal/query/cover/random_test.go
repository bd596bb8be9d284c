package cover

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/lookup"
)

var seeds = flag.Uint64("seeds", 60, "how many random cases each property test takes")

// tally counts the sorts of cover that a property test has seen, so that it cannot pass by seeing none.
type tally struct{ exactByParents, exactWithExceptions, inexact int }

func (seen *tally) compareWithChecks(t *testing.T, c *randomcase.Case, random *rand.Rand) {
	w, rows := worldOf(c), c.History().Tuples(tuple.Revision(len(c.Steps)), 0)
	for _, asked := range c.Queries[:min(30, len(c.Queries))] {
		q := Query{ResourcesQuery: lookup.ResourcesQuery{Type: asked.Resource.Type, Permission: asked.Permission, Subject: asked.Subject, Context: asked.Context}}
		for _, r := range w.Schema.Definition(q.Type).Relations {
			if r.Expr == nil && random.IntN(2) == 0 {
				q.Through = append(q.Through, r.Name)
			}
		}
		for i, e := range w.engines() {
			cover, err := e.Cover(t.Context(), w.snapshot, q)
			if err == nil {
				err = w.verify(cover, q, rows)
			}
			switch {
			case err != nil:
				t.Fatalf("engine %d gives %+v for %+v: %v\n%s", i, cover, q, err, c.Describe(len(c.Steps)))
			case !cover.Exact:
				seen.inexact++
			case len(cover.ExceptIDs) > 0:
				seen.exactWithExceptions++
			case len(selected(cover, q.Type, rows)) > len(cover.IDs):
				seen.exactByParents++
			}
		}
	}
}

func (seen *tally) wantEachSort(t *testing.T) {
	if t.Logf("%+v", *seen); min(seen.exactByParents, seen.exactWithExceptions, seen.inexact) < 20 {
		t.Error("too few covers of some sort were seen")
	}
}

func TestCoversAgreeWithChecksOnRandomSchemas(t *testing.T) {
	var seen tally
	random := rand.New(rand.NewPCG(1, 1))
	for _, c := range randomcase.Shapes() {
		seen.compareWithChecks(t, c, random)
	}
	for seed := range *seeds {
		options := randomcase.Options{Now: now, FailingConditions: seed%5 == 0, Steps: 2}
		if seed%2 == 1 { // Either makes most covers inexact.
			options = randomcase.Options{NoConditions: true, Steps: 2}
		}
		seen.compareWithChecks(t, randomcase.Generate(seed, options), random)
	}
	seen.wantEachSort(t)
}

// Random schemas seldom have an arrow that holds, so these cases are all of folders and documents.
func TestCoversAgreeWithChecksOnRandomFolders(t *testing.T) {
	var seen tally
	for seed := range *seeds {
		random := rand.New(rand.NewPCG(seed, 2))
		seen.compareWithChecks(t, randomFolders(random), random)
	}
	seen.wantEachSort(t)
}

func pick(random *rand.Rand, texts ...string) string { return texts[random.IntN(len(texts))] }

func randomExpression(random *rand.Rand, depth int) string {
	if depth == 0 || random.IntN(5) == 0 {
		return pick(random, "viewer", "viewer", "banned", "owner", "inner", "view", "nil",
			"parent->view", "parent->view", "parent->viewer", "parent->inner", "parent->banned", "parent.all(view)", "link->view", "link->viewer")
	}
	return "(" + randomExpression(random, depth-1) + pick(random, " + ", " + ", " - ", " & ") + randomExpression(random, depth-1) + ")"
}

func randomFolders(random *rand.Rand) *randomcase.Case {
	permissions := func() string {
		return fmt.Sprintf("permission inner = nil + %s\npermission view = nil + %s", randomExpression(random, 2), randomExpression(random, 3))
	}
	one := func(kind string, count int) string { return fmt.Sprintf("%s:%c%d", kind, kind[0], random.IntN(count)) }
	payload := func() string {
		return pick(random, "", `[open:{"door":true}]`, `[open:{"door":false}]`, "[open]", "[expiration:2001-01-01T00:00:00Z]", "[expiration:2101-01-01T00:00:00Z]")
	}
	subject := func() string {
		return pick(random, one("user", 2), one("user", 2), one("user", 2)+payload(), "user:*", one("group", 3)+"#member", one("group", 3)+"#admin")
	}
	var rows []string
	for range 3 {
		rows = append(rows, one("group", 3)+pick(random, "#member@", "#admin@")+one("user", 2), one("group", 3)+"#member@"+one("group", 3)+"#member")
	}
	for range 50 {
		rows = append(rows, pick(random, one("folder", 6), one("doc", 8))+pick(random, "#parent@"+one("folder", 6), "#parent@"+one("folder", 6),
			"#link@"+one("folder", 6)+payload(), "#viewer@"+subject(), "#viewer@"+subject(), "#banned@"+subject(), "#owner@"+one("user", 2)))
	}
	c := caseOf(foldersWith(permissions(), permissions()), rows)
	for range 20 {
		asker := pick(random, "user:u0", "user:u0", "user:u1", "user:u1", "group:g0#member", "folder:f0#view", "doc:d0#inner")
		k := tuple.MustParse(pick(random, "doc", "doc", "folder") + ":any#" + pick(random, "view", "view", "inner", "viewer") + "@" + asker)
		context := []map[string]any{nil, {"door": true}, {"door": false}}[random.IntN(3)]
		c.Queries = append(c.Queries, reference.Query{Resource: k.Resource, Permission: k.Relation, Subject: k.Subject, Context: context})
	}
	return c
}
