package subproblem

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/halo"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

const groups, groupSchema = 400, `use expiration
definition user {}
definition org { relation member: user }
definition group {
	relation owner: user
	relation member: user | user with expiration | group#member | group#member with expiration | group#staff | group#active | org#member
	permission staff = owner + member
	permission active = member - owner
}`

// forest is random groups that never change. It is the Source of a halo that has most of them, and the Lists of the others.
type forest struct {
	halo.Source
	plan  *plan.Plan
	ids   []ident.ID
	lists map[ident.ID]list.List
}

func newForest(random *rand.Rand) *forest {
	f := &forest{plan: plan.Compile(must.Get(schema.Compile(groupSchema))), lists: map[ident.ID]list.List{}}
	for range groups {
		f.ids = append(f.ids, ident.ID{Hi: random.Uint64(), Lo: random.Uint64()})
	}
	kinds := f.plan.Type("group").Relation("member").Usersets
	for i, id := range f.ids {
		var edits []list.Edit
		for range random.IntN(7) {
			kind, to := kinds[random.IntN(len(kinds))*random.IntN(2)], f.ids[max(0, i+2-random.IntN(40))%groups]
			edit := list.Edit{Entry: list.Entry{Tag: kind.Tag, ID: to, Limit: math.MaxInt}}
			if kind.Subject.Name == "org" {
				edit.ID.Hi++
			} else if kind == kinds[0] && random.IntN(30) == 0 {
				edit.Payload.Expires = 1
			}
			edits = append(edits, edit)
		}
		f.lists[id] = list.Apply(nil, nil, edits)
	}
	return f
}

func (*forest) Holds(*plan.Kind) bool   { return false }
func (*forest) Allows(int) bool         { return true }
func (*forest) Reserve(int)             {}
func (*forest) Prefetch([]Set)          {}
func (*forest) Union(Set) (Union, bool) { return nil, false }

func (f *forest) List(set Set) (list.List, tuple.Revision, bool) { return f.lists[set.ID], 0, true }

func (f *forest) Get(key list.Key) (list.List, bool) {
	l, ok := f.lists[key]
	return l, ok
}

func (*forest) Scope() (halo.Scope, bool) {
	return halo.Scope{Types: []string{"group"}, Slots: ident.AllSlots(), MaxBytes: 1 << 20}, true
}

func (f *forest) EachOwnEdge(_ context.Context, q replica.EdgeQuery, _ ident.SlotSet, visit func([]list.Edge) error) error {
	var edges []list.Edge
	for i := 0; i < groups; i += 8 {
		edges = append(edges, list.Edge{Kind: q.Kinds[0], Subject: f.ids[i]})
	}
	return visit(edges)
}

func (f *forest) Read(_ context.Context, _ *replica.Snapshot, readings []halo.Reading, _ int) {
	for i := range readings {
		readings[i].Outcome, readings[i].List = halo.Given, f.lists[readings[i].ID]
	}
}

// closure is what a walk must find, by plain recursion. A walk for a subject also tests the sets that have no links.
func (f *forest) closure(q Question, set Set, found map[Set]Role) map[Set]Role {
	if _, seen := found[set]; seen {
		return found
	}
	l := f.lists[set.ID]
	if found[set] = Beyond; (needsList(set.Relation, f) || q.Subject != nil) && isUnionOn(set.Relation, l) {
		found[set] = Within
		for _, step := range set.Relation.Shape.Steps {
			for run, i := l.Find(step.Kind.Tag), 0; i < run.Len(); i++ {
				f.closure(q, Set{run.ID(i), step.Target}, found)
			}
		}
	}
	return found
}

func (f *forest) setsOf(u Union) map[Set]Role {
	sets := map[Set]Role{}
	for len(u) > 0 {
		var term Term
		term, u = u.Next(f.plan)
		for i := range term.Objects.Len() {
			sets[Set{term.Objects.ID(i), term.Relation}] = term.Role
		}
	}
	return sets
}

// judge compares a union with a question's closure, and returns the finding that goes with it.
func (f *forest) judge(t *testing.T, q Question, u Union) Finding {
	want, got, isProven := f.closure(q, q.Set, map[Set]Role{}), f.setsOf(u), false
	maps.DeleteFunc(want, func(set Set, role Role) bool {
		if q.Subject == nil || role == Beyond {
			return false
		}
		isNamed := false
		for _, kind := range set.Relation.Shape.Held {
			run := q.Subject.List.Find(kind.Tag)
			i, found := run.Search(set.ID)
			_, isGiven := got[set]
			isNamed, isProven = isNamed || found, isProven || (found && isGiven && run.Payload(i) == tuple.Payload{})
		}
		return !isNamed
	})
	switch {
	case isProven:
		return Proven
	case !maps.Equal(got, want):
		t.Fatalf("a union has %d sets and no proof, but should have %d", len(got), len(want))
	case len(got) == 0:
		return Refuted
	}
	return Partial
}

func (f *forest) question(random *rand.Rand) Question {
	group, org := f.plan.Type("group"), f.plan.Type("org")
	q := Question{Set: Set{f.ids[random.IntN(groups)], group.Relation([]string{"member", "staff"}[random.IntN(2)])}, Group: random.Int()}
	edits := make([]list.Edit, 24)
	for i := range edits {
		r, id := []*plan.Relation{group.Relation("member"), group.Relation("owner"), org.Relation("member")}[i%3], f.ids[random.IntN(groups)]
		if r.Type == org {
			id.Hi++
		}
		edits[i].Entry = list.Entry{Tag: r.Direct[0].Tag, ID: id, Limit: math.MaxInt}
		edits[i].Payload.Expires = tuple.Time(random.IntN(2))
	}
	q.Subject = &skeleton.Subject{List: list.Apply(nil, nil, edits)}
	q.Subject.FillFilter(nil, new([]uint64))
	return q
}

func TestWalksAgreeWithRecursionTogetherAloneAndInASubgraph(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 5))
		f := newForest(random)
		h := halo.New(halo.Config{Source: f, MemoryBytes: 16 << 20, Pacer: func() func() { return func() {} }, Logger: slog.New(slog.DiscardHandler)})
		h.Reset(&replica.Snapshot{Revision: 1, Plan: f.plan})
		go h.Run(t.Context())
		time.Sleep(time.Minute)
		reader, _ := h.Reader(1)
		g, cases := Graph{f.plan, f, reader, f}, map[string]int{}
		questions, sets := make([]Question, mostWalks+20), make([]Set, 20)
		for i := range questions {
			questions[i] = f.question(random)
			sets[i%len(sets)] = questions[i].Set
		}
		new(Deriver).Derive(g, sets, 1<<16, func(i int, r Result) {
			if part, _, _ := r.nextPart(f.plan, r.Body); part.Relation != nil {
				cases[fmt.Sprint("derived ", f.judge(t, Question{Set: sets[i]}, Union(part.List)))]++
			}
		})
		new(Decider).Decide(g, questions, 1<<16, func(i int, got Finding, u Union) {
			if cases[fmt.Sprint("decided ", got)]++; got != f.judge(t, questions[i], u) {
				t.Fatalf("question %d has the finding %d", i, got)
			}
		})
		var searcher Searcher
		for i, q := range questions {
			if i == len(questions)/2 {
				h.NoteLongSearch(math.MaxInt32, f.ids[:groups/2])
				time.Sleep(time.Minute)
			}
			searcher.Begin(Search{Halo: h, Revision: 1, Plan: f.plan, Skeleton: f, Held: q.Subject.List, Fetched: f, Budget: f})
			searcher.From(q.Set)
			u, _ := searcher.Finish()
			cases[fmt.Sprint("searched ", reader.Subgraph() != nil, f.judge(t, q, u))]++
		}
		if len(cases) != 10 {
			t.Errorf("these cases came up: %v", cases)
		}
	})
}
