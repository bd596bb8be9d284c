package lookup

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
)

// unswept is a world as one node has it, with expired relationships that others may have removed.
type unswept struct {
	*world
	byType map[string][]placed
	// passed counts the expired ones that scans have examined.
	expired, passed int
}

// withExpired gives so many expired relationships to a type's objects, some of which have no others.
func (w *world) withExpired(objectType string, count int) *unswept {
	u := &unswept{world: w, byType: map[string][]placed{}, expired: count}
	for _, d := range w.Schema.Definitions {
		u.byType[d.Name] = slices.Clone(w.byAnchor[tuple.Filter{ResourceType: d.Name}])
	}
	for i := range count {
		t := tuple.MustParse(fmt.Sprintf("%s:f%d#reader@user:guest%d", objectType, i%23, i))
		t.Expires = now
		u.byType[objectType] = append(u.byType[objectType], placed{w.CursorAfter(tuple.Filter{}, t.Key), t})
	}
	slices.SortFunc(u.byType[objectType], func(a, b placed) int { return cmp.Compare(a.position, b.position) })
	return u
}

func (u *unswept) engine() *Engine { return New(u, u, func() bool { return false }) }

func (u *unswept) Scan(ctx context.Context, at *replica.Snapshot, f tuple.Filter, after replica.Cursor, limit int) ([]tuple.Tuple, replica.Cursor, error) {
	if !isCensus(f) {
		return u.world.Scan(ctx, at, f, after, limit)
	}
	var page []tuple.Tuple
	for _, t := range u.byType[f.ResourceType] {
		if t.position <= after || !f.Matches(t.Key) {
			continue
		}
		if t.ExpiredAt(now) {
			u.passed++
		}
		if !t.ExpiredAt(at.Time) {
			page = append(page, t.Tuple)
		}
		if len(page) == limit {
			return page, t.position, nil
		}
	}
	return page, "", nil
}

func byID(a, b Found) int { return strings.Compare(a.ID, b.ID) }

// A chain of tables leads to one store after another, so a census overtakes the walk part of the way.
func TestPagesFromNodesThatKeepDifferentExpiredRowsListEachIDOnce(t *testing.T) {
	const stores, apart = 15, 6
	rows := []string{"store:f0#reader@user:ana", "table:0#store@store:f0", "store:f17#reader@user:bo"}
	for i := 1; i < stores*apart; i++ {
		if rows = append(rows, fmt.Sprintf("table:%d#parent@table:%d", i, i-1)); i%apart == 0 {
			rows = append(rows, fmt.Sprintf("store:f%d#table@table:%d", stores-i/apart, i))
		}
	}
	w := worldOf(&randomcase.Case{Steps: []randomcase.Step{{Schema: catalogueSchema}, touch(rows, 0)}}, 2)
	nodes := []*unswept{w.withExpired("store", 0), w.withExpired("store", 100), w.withExpired("store", 200), w.withExpired("store", 1000)}
	lookup := w.resources(t, query("store:any#see@user:ana"))
	want := slices.SortedFunc(slices.Values(must.Get(lookup.all(0, w.engine()))), byID)
	for level, wantOrders := range map[format.Level]func(int) bool{
		format.Level6: func(orders int) bool { return orders == 1 },
		format.Level7: func(orders int) bool { return orders > 2 },
	} {
		w.snapshot.Format = level
		orders := map[string]bool{}
		for seed := range uint64(30) {
			random, engines := rand.New(rand.NewPCG(seed, 3)), make([]*Engine, 1+seed%5)
			for i := range engines {
				engines[i] = hurried(nodes[random.IntN(len(nodes))].engine(), 24)
			}
			got, err := lookup.all(1+random.IntN(3), engines...)
			orders[fmt.Sprint(got)] = true
			if slices.SortFunc(got, byID); err != nil || len(got) != stores || !reflect.DeepEqual(got, want) {
				t.Fatalf("at format %d with seed %d, pages give %+v, %v; want %+v", level, seed, got, err, want)
			}
		}
		if !wantOrders(len(orders)) {
			t.Errorf("at format %d, the ids came in %d orders", level, len(orders))
		}
	}
}

func TestACensusOfSubjectsPaysForExpiredRows(t *testing.T) {
	w := catalogue(1093)
	u := w.withExpired("store", 20_000)
	e := u.engine()
	e.sizes.patience, e.sizes.firstRows, e.sizes.laterRows = 0, 8, 16
	found := must.Get(w.subjects(t, query("row:1000#use@user:any")).all(0, e))
	if len(found) != 1 || u.passed == 0 || u.passed > u.expired/4 {
		t.Errorf("found %v, past %d expired rows", found, u.passed)
	}
}

func TestACensusPaysForExpiredRowsAndStillEnds(t *testing.T) {
	const tables = 1093
	w := catalogue(tables)
	lookUp := func(u *unswept) {
		e := u.engine()
		e.sizes.patience, e.sizes.firstRows, e.sizes.laterRows, e.sizes.chunk = 256, 8, 16, 8
		w.rows.Store(0)
		if found := must.Get(w.resources(t, query("store:any#see@user:ana")).all(0, e)); len(found) != 2 {
			t.Errorf("found %v", found)
		}
	}
	few, many := w.withExpired("store", 50), w.withExpired("store", 50*tables)
	if lookUp(few); w.rows.Load() > tables/2 {
		t.Errorf("a few expired rows kept the census from ending a walk, which read %d", w.rows.Load())
	}
	if lookUp(many); many.passed > many.expired/4 {
		t.Errorf("the census passed over %d expired rows", many.passed)
	}
}
