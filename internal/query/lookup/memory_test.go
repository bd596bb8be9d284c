package lookup

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/storage/replica"
)

// manyLike returns a world of some numbered relationships.
func manyLike(format string, count int) *world {
	const text = "caveat noted(note string) { note != '' }\ndefinition user {}\ndefinition doc { relation viewer: user | user with noted }"
	step := randomcase.Step{Schema: must.Get(schema.Compile(text))}
	for i := range count {
		step.Updates = append(step.Updates, tuple.Update{Tuple: tuple.MustParse(fmt.Sprintf(format, i))})
	}
	return worldOf(&randomcase.Case{Steps: []randomcase.Step{step}}, 1)
}

var planViewers = tuple.Subject{Object: tuple.Object{Type: "doc", ID: "plan"}, Relation: "viewer"}

func TestATreeKeepsNoConditions(t *testing.T) {
	const viewers = 2000
	w := manyLike(`doc:plan#viewer@user:%d[noted:{"note":"`+strings.Repeat("x", 4000)+`"}]`, viewers)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	tree := must.Get(w.engine().Expand(t.Context(), w.snapshot, planViewers))
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / viewers; len(tree.Subjects) != viewers || each > 2000 {
		t.Errorf("%d subjects took %d bytes each", len(tree.Subjects), each)
	}
}

func TestARowKeepsLittleOfItsConditionAndStillTellsItFromOthers(t *testing.T) {
	l := new(list)
	for _, end := range []string{"a", "a", "b"} {
		l.add(new(tuple.MustParse(`doc:plan#viewer@user:ana[noted:{"note":"`+strings.Repeat("x", 20_000)+end+`"}]`)), nil)
	}
	if l.rowsBytes() > 1000 || l.rows[0] != l.rows[1] || l.rows[0] == l.rows[2] {
		t.Errorf("three rows take %d bytes: %.40q", l.rowsBytes(), l.rows)
	}
}

func TestATreeIsChargedAsItIsRead(t *testing.T) {
	w := manyLike("doc:plan#viewer@user:%d", 20_000)
	e := w.engine()
	e.sizes.memoryBytes = 5000 * treeItemBytes
	if _, err := e.Expand(t.Context(), w.snapshot, planViewers); err == nil || w.rows.Load() > 10_000 {
		t.Errorf("it read %d rows, and gave %v", w.rows.Load(), err)
	}
}

func TestAWalkIsKeptOnlyForPagesThatAssumeTheSame(t *testing.T) {
	w := manyLike("doc:%d#viewer@user:ana", 20_000)
	e, page := w.engine(), Page{Limit: 15_000}
	q := ResourcesQuery{Type: "doc", Permission: "viewer", Subject: tuple.Subject{Object: tuple.Object{Type: "user", ID: "ana"}}}
	rowsOf := func(e *Engine) (rows int64, last string) {
		before := w.rows.Load()
		must.Do(e.Resources(t.Context(), w.snapshot, q, page, func(f Found) error { last = string(f.Position); return nil }))
		return w.rows.Load() - before, last
	}
	_, last := rowsOf(e.Assuming("one", w, w))
	page = Page{After: last, Limit: 10}
	plain, _ := rowsOf(e)
	other, _ := rowsOf(e.Assuming("another", w, w))
	if same, _ := rowsOf(e.Assuming("one", w, w)); same > 5000 || min(plain, other) < 15_000 {
		t.Errorf("the next page read %d rows, one that assumes nothing %d, and one that assumes another %d", same, plain, other)
	}
}

type panicking struct{ *world }

func (panicking) Scan(context.Context, *replica.Snapshot, tuple.Filter, replica.Cursor, int) ([]tuple.Tuple, replica.Cursor, error) {
	panic("a bug")
}

func TestAPanicInAReadFailsOnlyItsCallUnlessInvariantsAreChecked(t *testing.T) {
	r := &read{lists: []*list{{}}, limit: 1}
	defer func() {
		if isFatal := recover() != nil; isFatal != invariants.Enabled || isFatal != (r.err == nil) {
			t.Errorf("it was fatal: %v, and the error is %v", isFatal, r.err)
		}
	}()
	(&call{Engine: New(panicking{}, nil, nil)}).scan(t.Context(), r)
}

func TestAParkedWalkGivesWayToALoneCallThatNeedsItsRoom(t *testing.T) {
	w, b := chain(touch(nil, 0)), budget.New(0, budget.LeastRoomFor(0))
	c := &call{Engine: w.engine(), snapshot: w.snapshot}
	a := c.newAscent(ResourcesQuery{Type: "doc", Permission: "p_0", Subject: query("doc:any#p_0@user:ana").Subject})
	a.steps, a.heldBytes = 100, 50<<20
	if c.park(budget.NewContext(t.Context(), b.Open("app", budget.Lookups)), walkKey{}, a); len(c.parking.parked) != 1 {
		t.Fatal("it was not parked")
	}
	if err := b.Open("app", budget.Writes).Take(150 << 20); err != nil || len(c.parking.parked) > 0 {
		t.Errorf("beside %d walks, got %v", len(c.parking.parked), err)
	}
}
