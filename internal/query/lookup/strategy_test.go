package lookup

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"sync/atomic"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/query/check"
)

// hurried makes an engine tiny, and has its walks hurry after so much work.
func hurried(e *Engine, patience int) *Engine {
	tiny(e).sizes.patience, e.sizes.candidateWork = patience, patience/8
	e.sizes.distinct += patience // A census is checked only if one pass can hold it.
	return e
}

// Each lookup is read as one stream, and then in pages from three nodes in turn.
func TestHurriedLookupsAgreeWithTheReference(t *testing.T) {
	cases, reordered, counted := smallCases(2**skewSeeds), 0, 0
	for seed := range 3 * *skewSeeds {
		random := rand.New(rand.NewPCG(seed, 3))
		c := &randomcase.Case{Name: fmt.Sprint("tangled ", seed), Steps: []randomcase.Step{{Schema: tangledSchema}, randomUpdates(random, tangledPatterns, 60, 0)}}
		for _, text := range []string{"folder:f1#view", "folder:f1#enter", "group:g1#member"} {
			c.Queries = append(c.Queries, query(fmt.Sprintf("%s@user:u%d", text, seed%4)))
		}
		cases = append(cases, c)
	}
	for _, c := range cases {
		w := worldOf(c, len(c.Steps))
		var costs atomic.Int64 // They differ from one node to the next.
		w.stepsOf = func(check.Request) int { return []int{0, 0, 0, 2 * firstSteps, 0, 0, check.MaxSteps}[costs.Add(1)%7] }
		for i, q := range c.Queries[:min(12, len(c.Queries))] {
			engine := func() *Engine { return hurried(w.engine(), i%3*24) }
			if err := errors.Join(w.verifyResources(t, engine(), q), w.verifySubjects(t, engine(), q)); err != nil {
				t.Fatalf("%v: %v\n%s", q, err, c.Describe(len(c.Steps)))
			}
			for j, l := range []lister{w.resources(t, q), w.subjects(t, q)} {
				want, err := l.all(0, engine())
				if err != nil {
					continue
				}
				if got, err := l.all(1+i%2, engine(), engine(), engine()); err != nil || !reflect.DeepEqual(got, want) {
					t.Fatalf("%v: pages give %+v, %v; want %+v\n%s", q, got, err, want, c.Describe(len(c.Steps)))
				}
				patient, err := l.all(0, w.tinyEngine())
				if err == nil && !reflect.DeepEqual(patient, want) {
					if reordered++; j == 1 {
						t.Fatalf("%v: the subjects are %+v, and after a whole walk %+v\n%s", q, want, patient, c.Describe(len(c.Steps)))
					}
				}
			}
		}
		counted += int(w.censuses.Load())
	}
	if reordered < 10 || counted < 500 {
		t.Errorf("only %d lookups came in another order, after %d reads of a census", reordered, counted)
	}
}

func TestHurriedPagesFollowChangingData(t *testing.T) {
	for seed := range uint64(20) {
		c := randomcase.Generate(seed, randomcase.Options{Now: now, Steps: 5})
		var worlds timeline
		for steps := 2; steps <= len(c.Steps); steps++ {
			worlds = append(worlds, worldOf(c, steps))
		}
		for _, q := range c.Queries[:20] {
			if _, err := worlds.page(t, q, true, func(e *Engine) *Engine { return hurried(e, 16) }); err != nil {
				t.Fatalf("%v: %v\n%s", q, err, c.Describe(len(c.Steps)))
			}
		}
	}
}

var catalogueSchema = must.Get(schema.Compile(`definition user {}
definition store {
	relation reader: user
	relation table: table
	permission see = reader + table->read
}
definition table {
	relation store: store
	relation parent: table
	permission read = store->reader + parent->read
	permission write = store->reader + parent->write
	permission erase = store->reader + parent->erase
}
definition row {
	relation table: table
	permission use = table->read + table->write + table->erase
}`))

// Tables form a tree with three children to each, and only the leaves have rows.
func catalogue(tables int) *world {
	rows := []string{"store:mine#reader@user:ana", "table:0#store@store:mine", "store:shared#table@table:7", "store:other#reader@user:bo"}
	for i := 1; i < tables; i++ {
		if rows = append(rows, fmt.Sprintf("table:%d#parent@table:%d", i, (i-1)/3)); 3*i >= tables {
			rows = append(rows, fmt.Sprintf("row:%d#table@table:%[1]d", i))
		}
	}
	return worldOf(&randomcase.Case{Steps: []randomcase.Step{{Schema: catalogueSchema}, touch(rows, 0)}}, 2)
}

func TestALookupCostsLittleMoreThanItsPage(t *testing.T) {
	const tables, mostRows = 9841, 1500
	w := catalogue(tables)
	for _, c := range []struct {
		query      string
		limit, ids int
	}{{"store:any#see@user:ana", 0, 2}, {"row:any#use@user:ana", 10, 10}} {
		e, ids := w.engine(), 0
		e.sizes.patience, e.sizes.firstRows, e.sizes.laterRows, e.sizes.chunk = 256, 8, 16, 8
		w.rows.Store(0)
		err := w.resources(t, query(c.query))(e, Page{Limit: c.limit}, func(Found) error { ids++; return nil })
		if err != nil || ids != c.ids || w.rows.Load() > mostRows {
			t.Errorf("%s: %d ids, %v, from %d rows; want %d ids from at most %d", c.query, ids, err, w.rows.Load(), c.ids, mostRows)
		}
	}
}

func TestACensusWhoseChecksAreCostlyLeavesTheAnswerToTheWalk(t *testing.T) {
	w := catalogue(1093)
	w.stepsOf = func(check.Request) int { return check.MaxSteps }
	for name, l := range map[string]lister{"resources": w.resources(t, query("store:any#see@user:ana")), "subjects": w.subjects(t, query("row:1000#use@user:any"))} {
		want, costly := must.Get(l.all(0, w.engine())), 0
		w.checked = func(r check.Request, _ check.Outcome) { costly += int(cmp.Or(r.MaxSteps, check.MaxSteps)) }
		if got := must.Get(l.all(0, hurried(w.engine(), 8))); !reflect.DeepEqual(got, want) || costly == 0 || costly >= check.MaxSteps {
			t.Errorf("the %s are %v after checks of %d steps, want %v", name, got, costly, want)
		}
		w.checked = nil
	}
}
