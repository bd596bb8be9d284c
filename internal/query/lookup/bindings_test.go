package lookup

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
)

const bindingsSchema = `
caveat ratio(n int, by int) { n / by > 0 }
definition user {}
definition group {
	relation member: user | user with ratio | group#member
}
definition role {
	relation read: user:* | user:* with ratio
}
definition grant {
	relation role: role | role with ratio
	relation holder: user | user:* | user with ratio | group#member
	relation only: user | group#member
	permission read = holder & role->read
	permission reversed = role->read & only
}
definition space {
	relation parent: space | space with ratio
	relation grant: grant
	relation banned: user | user:* | group#member
	permission read = grant->read + parent->read
	permission reversed = grant->reversed + parent->reversed
	permission guarded = (grant->read + parent->guarded) - banned
}
definition resource {
	relation space: space | space with ratio
	relation banned: user
	permission read = space->read
	permission reversed = space->reversed
	permission guarded = space->guarded - banned
	permission everywhere = space.all(read)
}`

func bindings(t *testing.T, steps ...randomcase.Step) *randomcase.Case {
	compiled, err := schema.Compile(bindingsSchema)
	if err != nil {
		t.Fatal(err)
	}
	return &randomcase.Case{Steps: append([]randomcase.Step{{Schema: compiled}}, steps...)}
}

func randomBindings(random *rand.Rand, n int, deletes float64) randomcase.Step {
	patterns := strings.Fields(`group:g?#member@user:u? group:g?#member@user:u?! group:g?#member@group:g?#member role:r?#read@user:* role:r?#read@user:*
		role:r?#read@user:*! grant:b?#role@role:r? grant:b?#role@role:r? grant:b?#role@role:r?! grant:b?#holder@user:u? grant:b?#holder@user:u? grant:b?#holder@user:u?!
		grant:b?#holder@group:g?#member grant:b?#only@user:u? grant:b0#holder@user:* space:s?#parent@space:s? space:s?#parent@space:s?!
		space:s?#grant@grant:b? space:s?#grant@grant:b? space:s?#banned@user:u? space:s?#banned@group:g?#member space:s0#banned@user:*
		resource:d?#space@space:s? resource:d?#space@space:s? resource:d?#space@space:s?! resource:d?#banned@user:u?`)
	return randomUpdates(random, patterns, n, deletes)
}

// randomUpdates draws relationships from a few objects of each type, so that they meet, and make cycles.
// In a pattern, ? stands for a digit and ! for a condition.
func randomUpdates(random *rand.Rand, patterns []string, n int, deletes float64) (step randomcase.Step) {
	conditions := []string{`[ratio:{"n":1,"by":1}]`, `[ratio:{"n":0,"by":1}]`, `[ratio:{"n":1}]`, `[ratio:{"n":1}]`, `[ratio:{"n":1,"by":0}]`}
	for range n {
		text := strings.Replace(patterns[random.IntN(len(patterns))], "!", conditions[random.IntN(len(conditions))], 1)
		for strings.Contains(text, "?") {
			text = strings.Replace(text, "?", fmt.Sprint(random.IntN(4)), 1)
		}
		update := tuple.Update{Tuple: tuple.MustParse(text), Delete: random.Float64() < deletes}
		if !slices.ContainsFunc(step.Updates, func(u tuple.Update) bool { return u.Key == update.Key }) {
			step.Updates = append(step.Updates, update)
		}
	}
	return step
}

func TestBindingsAgreeWithTheReferenceOnEveryPath(t *testing.T) {
	taken := map[string]bool{}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		c := bindings(t, randomBindings(random, 20+random.IntN(40), 0), randomBindings(random, 25, 0.7), randomBindings(random, 25, 0.7))
		worlds := timeline{worldOf(c, 2), worldOf(c, 3), worldOf(c, 4)}
		for i, permission := range []string{"read", "reversed", "guarded", "everywhere"} {
			q, w := query(fmt.Sprintf("resource:d%d#%s@user:u%d", i, permission, seed%4)), worlds[0]
			worlds[1].checked = func(r check.Request, o check.Outcome) {
				taken[fmt.Sprintf("retraced: %t", o.Answer == check.Yes)] = taken[fmt.Sprintf("retraced: %t", o.Answer == check.Yes)] || r.Permission == "space"
			}
			w.checked = func(r check.Request, o check.Outcome) {
				if r.Resource.Type == "grant" {
					taken[fmt.Sprint("a grant is checked: ", o.Answer, o.Err != nil)] = true
				}
			}
			err := w.verifyResources(t, w.tinyEngine(), q)
			w.checks.Store(0)
			err = errors.Join(err, w.verifySubjects(t, w.tinyEngine(), q))
			if checks := int(w.checks.Load()); permission != "everywhere" {
				found, _ := w.subjects(t, q).all(0, w.engine())
				taken[permission+" needs no check"] = taken[permission+" needs no check"] || len(found) > 0 && checks == 0
				taken[permission+" needs checks"] = taken[permission+" needs checks"] || checks > 0
			}
			for _, ofResources := range []bool{true, false} {
				_, paging := worlds.page(t, q, ofResources, tiny)
				err = errors.Join(err, paging)
			}
			if err != nil {
				t.Fatalf("seed %d, %v: %v\n%s", seed, q, err, c.Describe(len(c.Steps)))
			}
		}
	}
	for _, path := range []string{
		"retraced: true", "retraced: false", "read needs no check", "reversed needs no check", "guarded needs no check", "read needs checks", "guarded needs checks",
		fmt.Sprint("a grant is checked: ", check.No, false), fmt.Sprint("a grant is checked: ", check.Yes, false),
		fmt.Sprint("a grant is checked: ", check.Conditional, false), fmt.Sprint("a grant is checked: ", check.No, true),
	} {
		if !taken[path] {
			t.Errorf("never taken: %s", path)
		}
	}
}

func TestWorkOnBindingsFollowsTheAnswer(t *testing.T) {
	const n = 500
	c := bindings(t, touch([]string{
		"role:reader#read@user:*", "space:s#parent@space:top", "space:top#grant@grant:idle", "grant:idle#role@role:none",
		"grant:idle#holder@user:idle", "resource:d0#banned@user:u7",
	}, n, "space:top#grant@grant:b%d", "grant:b%d#role@role:reader", "grant:b%d#holder@user:u%[1]d", "grant:b%d#only@user:u%[1]d", "resource:d%d#space@space:s"), touch(nil, 0))
	w := worldOf(c, 2)
	for _, c := range []struct {
		name              string
		lookup            lister
		ids, rows, checks int
	}{
		{"a role that lacks the permission ends the walk", w.resources(t, query("resource:any#read@user:idle")), 0, 1, 1},
		{"one check of the grant covers all below it", w.resources(t, query("resource:any#read@user:u1")), n, n + 200, 1},
		{"the walk starts from the holder, not the role", w.resources(t, query("resource:any#reversed@user:u1")), n, n + 200, 1},
		{"holders of a role that has the permission take no checks", w.subjects(t, query("resource:d0#read@user:any")), n, 4*n + 200, 0},
		{"under an exclusion they are two classes", w.subjects(t, query("resource:d0#guarded@user:any")), n - 1, 4*n + 200, 2},
	} {
		w.rows.Store(0)
		w.checks.Store(0)
		found, err := c.lookup.all(0, w.engine())
		if err != nil || len(found) != c.ids || w.rows.Load() > int64(c.rows) || w.checks.Load() > int64(c.checks) {
			t.Errorf("%s: %d ids, %v, from %d rows and %d checks; want %d ids from at most %d and %d",
				c.name, len(found), err, w.rows.Load(), w.checks.Load(), c.ids, c.rows, c.checks)
		}
	}

	later, whole, results := worldOf(c, 3), 0, 0
	later.checked = func(r check.Request, _ check.Outcome) {
		if r.Permission == "read" {
			whole++
		}
	}
	err := later.resources(t, query("resource:any#read@user:u1"))(timeline{w, later}.engine(), Page{First: w.snapshot}, func(Found) error {
		results++
		return nil
	})
	if err != nil || results != n || whole > n/10 {
		t.Errorf("a later snapshot gave %d resources, %v, from %d checks of the permission", results, err, whole)
	}
}
