package skeleton_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
)

var batchSeeds = flag.Uint64("batch-seeds", 4, "seeds for the tests of shared gates, long runs and conditions on nesting")

// compareRandomBatches writes rows, and holds batches to the reference before and after one is deleted.
func (m *mesh) compareRandomBatches(rows []tuple.Update, check func() string, paths map[string]int) {
	rows = distinct(rows)
	m.write(rows)
	for range 2 {
		time.Sleep(time.Duration(m.random.IntN(10)) * time.Second) // Edits are folded and links expire, or not.
		before, cut := m.head, rows[m.random.IntN(len(rows))]
		m.write([]tuple.Update{{Tuple: tuple.Tuple{Key: cut.Key}, Delete: true}})
		synctest.Wait()
		queries := make([]reference.Query, 32)
		for i := range queries {
			if queries[i] = query(check()); i%8 != 0 {
				queries[i].Context = map[string]any{"level": float64(m.random.IntN(8))}
			}
		}
		m.compareBatch(before, queries, paths)
		m.compareBatch(m.head, queries, paths)
	}
}

const gatedPages = `use expiration
caveat senior(level int) { level > 3 }
definition user {}
definition group { relation member: user | user with senior | user with expiration | group#member }
definition page {
	relation parent: page | page with senior | page with expiration
	relation author: user | user with senior | user with expiration
	relation reader: group#member
	relation hidden: user | user with senior | user with expiration | user:* | group#member | group#member with senior | group#member with expiration
	permission view = (author + reader + parent->view) - hidden
	permission edit = (author + parent->edit) & view
	permission curate = (author + reader + parent->curate) & read
	permission publish = (author + parent->publish) & shown
	permission shown = reader + parent->shown
	permission steer = view & (author + parent->inherited)
	permission barred = hidden + parent->barred
	permission read = (author + reader + parent->read) - barred
	permission everywhere = reader + author + parent.all(everywhere)
	permission inherited = author + parent->inherited
	permission either = (inherited & view) + (inherited - view)
	permission only_view = (view + parent->only_view) - edit
	permission alternate = (author + reader + parent->view) - parent->alternate
}`

func TestGatesInDiamondsAndCyclesMatchTheReference(t *testing.T) {
	permissions := []string{"view", "view", "edit", "edit", "read", "everywhere", "either", "only_view", "alternate", "curate", "publish", "publish", "steer"}
	paths := map[string]int{}
	for seed := range 2 * *batchSeeds {
		synctest.Test(t, func(t *testing.T) {
			const count, people, groups = 36, 12, 6
			m := &mesh{world: newWorld(t, roomy), random: rand.New(rand.NewPCG(seed, 5)), oddity: float64(seed%2) / 6}
			m.setSchema(gatedPages)
			some := m.random.IntN
			rows := testcluster.Touch(fmt.Sprintf("page:%d#hidden@user:*", some(3*count)), "group:0#member@group:1#member")
			for i := range count {
				for range 1 + some(2) {
					rows = append(rows, m.odd(fmt.Sprintf("page:%d#parent@page:%d", i, i+1+some(4))))
				}
				rows = append(rows, m.odd(fmt.Sprintf("page:%d#author@user:%d", i, some(2*people))))
			}
			for i := range groups {
				rows = append(rows, testcluster.Touch(fmt.Sprintf("page:%d#reader@group:%d#member", some(count), i))[0],
					m.odd(fmt.Sprintf("group:%d#member@user:%d", i, some(people))), m.odd(fmt.Sprintf("group:%d#member@user:%d", i, some(people))),
					m.odd(fmt.Sprintf("page:%d#hidden@group:%d#member", some(count), i)), m.odd(fmt.Sprintf("page:%d#hidden@user:%d", some(count), some(people))))
			}
			for range seed / 2 % 3 {
				rows = append(rows, m.odd(fmt.Sprintf("page:%d#parent@page:%d", count/2+some(count/2), some(count))))
			}
			m.compareRandomBatches(rows, func() string {
				return fmt.Sprintf("page:%d#%s@user:%d", some(count), permissions[some(len(permissions))], some(people))
			}, paths)
		})
	}
	requirePaths(t, paths, "answer yes", "answer no", "shared gates", "recalled proofs", "exclusions first", "conditions")
}

func TestABatchDecidesDiamondsOfGates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, paths := newWorld(t, roomy), map[string]int{}
		w.setSchema(gatedPages)
		rows := []string{"page:30a#author@user:ana", "group:out#member@user:eve"}
		for level := range 30 {
			for _, pair := range []string{"a#parent@page:%da", "a#parent@page:%db", "b#parent@page:%da", "b#parent@page:%db"} {
				rows = append(rows, fmt.Sprintf("page:%d"+pair, level, level+1))
			}
			rows = append(rows, fmt.Sprintf("page:%da#hidden@group:out#member", level))
		}
		w.write(testcluster.Touch(rows...))
		for _, check := range []string{"view@user:ana", "view@user:bob", "edit@user:ana", "edit@user:bob", "publish@user:ana", "publish@user:bob"} {
			if w.compareBatch(w.head, []reference.Query{query("page:0a#" + check)}, paths); paths["numbered true, answer "] > 0 {
				t.Fatalf("%s was left undecided", check)
			}
		}
	})
}

func TestConditionsOnNestingMatchTheReferenceInABatch(t *testing.T) {
	paths := map[string]int{}
	for seed := range *batchSeeds {
		synctest.Test(t, func(t *testing.T) {
			m := &mesh{world: newWorld(t, roomy), random: rand.New(rand.NewPCG(seed, 6)), count: 1, levels: 6, width: 12, oddity: 0.7}
			m.setSchema(hierarchies)
			m.nestAll()
			// A stored level wins over the request's. On odd seeds there are more of those than a check remembers.
			for i := range m.edges {
				if edge := &m.edges[i]; edge.Caveat != "" && m.random.IntN(2) == 0 {
					edge.Context = storedLevel(3 + m.random.IntN(2) - int(seed%2)*m.random.IntN(10))
				}
			}
			rows := m.edges
			for i := range users {
				rows = append(rows, m.odd(fmt.Sprintf("%s#direct@user:%d", m.group(0, 3+i%3), i)))
			}
			m.compareRandomBatches(rows, func() string {
				return fmt.Sprintf("%s#member@user:%d", m.group(0, m.random.IntN(3)), m.random.IntN(users))
			}, paths)
		})
	}
	requirePaths(t, paths, "answer yes", "answer no", "bidirectional searches", "conditions on nesting")
}

func storedLevel(level int) string {
	return must.Get(tuple.EncodeContext(must.Get(structpb.NewStruct(map[string]any{"level": level}))))
}
