package lookup

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/query/check"
)

// In this schema a check of one folder or group can pass through all the others.
var tangledSchema = must.Get(schema.Compile(`
caveat ratio(n int, by int) { n / by > 0 }
definition user {}
definition org {
	relation staff: user | user with ratio
}
definition group {
	relation direct: user | user with ratio | group#member | group#member with ratio
	relation banned: user | user:* | user with ratio | group#direct
	relation pardoned: user
	permission member = direct - (banned - pardoned)
}
definition folder {
	relation parent: folder | folder with ratio
	relation child: folder
	relation org: org | org with ratio
	relation viewer: user | group#member
	relation banned: user | user with ratio | folder#view
	permission view = (viewer + parent->view + child->view) - banned
	permission inside = (viewer + parent->inside) & org->staff
	permission reach = viewer + parent->enter + child->enter
	permission enter = (reach & org->staff) + (viewer - parent->banned)
}`))

func tangled(step randomcase.Step) *world {
	return worldOf(&randomcase.Case{Steps: []randomcase.Step{{Schema: tangledSchema}, step}}, 2)
}

// wholeChecks gathers, from now on, the ids at both ends of each check of a permission.
func (w *world) wholeChecks() map[string]bool {
	ids := map[string]bool{}
	w.checked = func(r check.Request, _ check.Outcome) {
		if w.Schema.Member(schema.Member{Type: r.Resource.Type, Name: r.Permission}).Expr != nil {
			ids[r.Resource.ID], ids[r.Subject.ID] = true, true
		}
	}
	return ids
}

func TestTangledLookupsTakeNoCheckForEachResult(t *testing.T) {
	const n = 1000
	rows := []string{"folder:f0#viewer@user:ana", "org:o#staff@user:ana", "folder:f999#banned@user:ana", "group:g0#direct@user:u0"}
	for i := range n {
		rows = append(rows, fmt.Sprintf("folder:f%d#org@org:o", i))
		if i > 0 {
			rows = append(rows, strings.Fields(fmt.Sprintf(`folder:f%[1]d#parent@folder:f%[2]d folder:f%[2]d#child@folder:f%[1]d group:g%[2]d#direct@group:g%[1]d#member
				group:g%[1]d#direct@user:u%[1]d group:g%[1]d#direct@user:v%[1]d group:g%[1]d#banned@user:v%[1]d`, i, (i-1)/4))...)
		}
	}
	w := tangled(touch(rows, 0))
	for name, c := range map[string]struct {
		lookup lister
		ids    int
	}{
		"folders under an exclusion":    {w.resources(t, query("folder:any#view@user:ana")), n - 1},
		"folders under an intersection": {w.resources(t, query("folder:any#enter@user:ana")), n},
		"groups that each have a ban":   {w.subjects(t, query("group:g0#member@user:any")), n},
	} {
		whole := w.wholeChecks()
		if found, err := c.lookup.all(0, w.engine()); err != nil || len(found) != c.ids || len(whole) > 2 {
			t.Errorf("%s: %d ids, %v, with %d in checks of the permission; want %d ids", name, len(found), err, len(whole), c.ids)
		}
	}
}

var tangledPatterns = strings.Fields(`org:o?#staff@user:u? org:o?#staff@user:u?! group:g?#direct@user:u? group:g?#direct@user:u? group:g?#direct@user:u?!
	group:g?#direct@group:g?#member group:g?#direct@group:g?#member! group:g?#banned@user:u? group:g?#banned@user:u?! group:g0#banned@user:*
	group:g?#banned@group:g?#direct group:g?#pardoned@user:u? folder:f?#parent@folder:f? folder:f?#parent@folder:f?! folder:f?#child@folder:f?
	folder:f?#org@org:o? folder:f?#org@org:o? folder:f?#org@org:o?! folder:f?#viewer@user:u? folder:f?#viewer@group:g?#member
	folder:f?#banned@user:u? folder:f?#banned@user:u?! folder:f0#banned@folder:f?#view`)

func TestTangledLookupsAgreeWithTheReference(t *testing.T) {
	// paths holds, for each kind of lookup, whether it has had a result without a check of the permission, and one with.
	paths := map[string]bool{}
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 2))
		step := randomUpdates(random, tangledPatterns, 15+random.IntN(40), 0)
		w := tangled(step)
		for _, text := range []string{"folder:f1#view", "folder:f1#enter", "group:g1#member"} {
			q := query(fmt.Sprintf("%s@user:u%d", text, seed%4))
			if err := errors.Join(w.verifyResources(t, w.tinyEngine(), q), w.verifySubjects(t, w.engine(), q)); err != nil {
				t.Fatalf("seed %d, %v: %v\n%v", seed, q, err, step.Updates)
			}
			for kind, lookup := range map[string]lister{"resources": w.resources(t, q), "subjects": w.subjects(t, q)} {
				whole := w.wholeChecks()
				found, _ := lookup.all(0, w.engine())
				for _, f := range found {
					paths[fmt.Sprint(text, kind, whole[f.ID])] = true
				}
			}
		}
	}
	if len(paths) != 3*2*2 {
		t.Errorf("only these paths were taken: %v", paths)
	}
}

func TestAnArrowThatIsTooLongToReadIsLeftToTheCheck(t *testing.T) {
	w := tangled(touch([]string{"folder:top#viewer@user:ana", "folder:sub#parent@folder:top", "org:z#staff@user:ana", "folder:top#org@org:z", "folder:sub#org@org:z"},
		arrowRows, "folder:sub#org@org:o%d"))
	if found, err := w.resources(t, query("folder:any#inside@user:ana")).all(0, w.engine()); err != nil || len(found) != 2 {
		t.Errorf("found %v, %v", found, err)
	}
}

func TestALaterPageOfATangledLookupTakesNoCheckForEachResult(t *testing.T) {
	const n = 50
	c := &randomcase.Case{Steps: []randomcase.Step{
		{Schema: tangledSchema}, touch([]string{"folder:top#viewer@user:ana"}, n, "folder:f%d#parent@folder:top", "folder:top#child@folder:f%d"),
		touch([]string{"org:o#staff@user:bo"}, 0),
	}}
	first, later := worldOf(c, 2), worldOf(c, 3)
	whole, lookup := later.wholeChecks(), later.resources(t, query("folder:any#view@user:ana"))
	if err := lookup(timeline{first, later}.engine(), Page{First: first.snapshot}, func(Found) error { return nil }); err != nil {
		t.Fatal(err)
	}
	if len(whole) > n/10 {
		t.Errorf("%d ids were in checks of the permission", len(whole))
	}
}

func TestAUsersetIsInItselfWhateverItsPermissionSays(t *testing.T) {
	own := must.Get(schema.Compile(`definition doc {
		relation viewer: doc#edit
		relation approved: doc#edit
		permission edit = viewer & approved
		permission only_view = viewer - edit
		permission both = viewer & edit
	}`))
	rows := touch([]string{"doc:a#viewer@doc:a#edit", "doc:b#viewer@doc:a#edit"}, 0)
	w := worldOf(&randomcase.Case{Steps: []randomcase.Step{{Schema: own}, rows}}, 2)
	for _, permission := range []string{"only_view", "both"} {
		if err := w.verifyResources(t, w.engine(), query("doc:any#"+permission+"@doc:a#edit")); err != nil {
			t.Errorf("%s: %v", permission, err)
		}
	}
}

func TestSubjectsBehindDecidedConditionsTakeNoChecks(t *testing.T) {
	const n = 200
	var rows []string
	for i := range n {
		condition := fmt.Sprintf(`[ratio:{"n":%d}]`, i%2*(i+1))
		rows = append(rows, fmt.Sprintf("group:all#direct@group:g%d#member%s", i, condition), fmt.Sprintf("group:g%d#direct@user:u%[1]d", i),
			fmt.Sprintf("group:all#direct@user:v%d%s", i, condition))
	}
	w, q := tangled(touch(rows, 0)), query("group:all#member@user:any")
	q.Context = map[string]any{"by": 1.0}
	if found, err := w.subjects(t, q).all(0, w.engine()); err != nil || len(found) != n || w.checks.Load() > 0 {
		t.Errorf("%d ids, %v, after %d checks; want %d ids", len(found), err, w.checks.Load(), n)
	}
}
