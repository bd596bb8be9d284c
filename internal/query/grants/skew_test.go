package grants

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
)

// countedGraph counts its reads and their rows.
type countedGraph struct {
	Graph
	steps atomic.Int64
}

func (g *countedGraph) Scan(ctx context.Context, at *replica.Snapshot, f tuple.Filter, after replica.Cursor, limit int) ([]tuple.Tuple, replica.Cursor, error) {
	rows, next, err := g.Graph.Scan(ctx, at, f, after, limit)
	g.steps.Add(int64(1 + len(rows)))
	return rows, next, err
}

// A list of grants may read all that lies below its resource, if other resources have many grants too. This finds what grows faster still.
func TestGrantsCostNoMoreThanTheData(t *testing.T) {
	const few, floor, queries = 60, 500, 8
	for seed := range *seeds / 6 {
		err := randomcase.GenerateSkewed(seed, randomcase.Options{Now: now}).Cliff(few, floor, func(c *randomcase.Case) (costs []randomcase.Cost) {
			w := worldOf(c.Steps[0].Schema, c.History().Tuples(tuple.Revision(len(c.Steps)), now), now)
			for _, q := range c.Queries[:queries] {
				graph := &countedGraph{Graph: w}
				_, _, err := List(t.Context(), graph, w.at, Query{tuple.Subject{Object: q.Resource, Relation: q.Permission}, false, everyType, 10_000})
				if err != nil {
					t.Fatal(err)
				}
				costs = append(costs, randomcase.Cost{Steps: int(graph.steps.Load()), Followed: len(w.rows)})
			}
			return costs
		})
		if err != nil {
			t.Error(err)
		}
	}
}

func TestGrantsDoNotReadEveryDescendant(t *testing.T) {
	const spaces = 20_000
	s := must.Get(schema.Compile(`definition user {}
		definition space {
			relation child: space
			relation reader: user
			permission see = reader + child->see
		}`))
	for _, width := range []int{10, spaces} {
		rows := []tuple.Tuple{tuple.MustParse(fmt.Sprintf("space:%d#reader@user:ana", spaces))}
		for i := range spaces {
			rows = append(rows, tuple.MustParse(fmt.Sprintf("space:%d#child@space:%d", i/width, i+1)))
		}
		w := &world{at: &replica.Snapshot{Schema: s, Time: now}, rows: rows}
		graph := &countedGraph{Graph: w}
		all, more, err := List(t.Context(), graph, w.at, Query{tuple.Subject{Object: rows[1].Resource, Relation: "see"}, false, everyType, 100})
		if len(all) != 1 || more || err != nil {
			t.Fatalf("with %d children each, the grants are %v, %v, %v", width, all, more, err)
		}
		if steps := graph.steps.Load(); steps > spaces/10 {
			t.Errorf("with %d children each, it took %d steps for one grant", width, steps)
		}
	}
}

func TestASurveyFindsTheSameGrantsAsAWalk(t *testing.T) {
	describe := func(l *listing) (lines []string) {
		must.Do(l.walk(t.Context(), maxSteps))
		all, more := l.grants()
		for _, g := range all {
			lines = append(lines, fmt.Sprint(g.Tuple, g.role, g.Unopened, g.Terms(), g.Through(), more))
		}
		return lines
	}
	compared := 0
	for seed := range *seeds {
		w, queries := randomWorld(seed)
		slices.SortStableFunc(w.rows, compareSubjects)
		for i, asked := range queries {
			closed := w.rows[i%len(w.rows)].Subject.Type
			q := Query{tuple.Subject{Object: asked.Resource, Relation: asked.Permission}, i%2 == 0, func(name string) bool { return i%3 > 0 || name != closed }, 10_000}
			s := survey{reader: newReader(t.Context(), w, w.at), maxSteps: maxSteps}
			surveyed := newListing(s.reader, q)
			if surveyed.rows, surveyed.hasAllRows = must.Get(s.run(t.Context(), q)), true; surveyed.rows == nil {
				continue
			}
			got, want := describe(surveyed), describe(newListing(newReader(t.Context(), w, w.at), q))
			if compared += len(want); !slices.Equal(got, want) {
				t.Fatalf("seed %d: a survey of %v finds %q, and a walk %q", seed, q.Set, got, want)
			}
		}
	}
	if compared < 100 {
		t.Errorf("only %d grants were compared", compared)
	}
}
