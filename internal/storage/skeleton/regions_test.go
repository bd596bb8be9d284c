package skeleton_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestOneEdgeBetweenTwoHierarchiesCostsASearchLittle(t *testing.T) {
	const depth, width, fewSteps = 16, 100, 150
	synctest.Test(t, func(t *testing.T) {
		w, random := newWorld(t, roomy), rand.New(rand.NewPCG(1, 2))
		w.setSchema("definition user {}\ndefinition group { relation member: user | group#member }")
		nesting := func(from string, level, parent int, to string, below int) string {
			return fmt.Sprintf("group:%s%d-%d#member@group:%s%d-%d#member", from, level, parent, to, below, random.IntN(width))
		}
		rows := []string{nesting("a", depth/2-1, 0, "b", 1)}
		for _, side := range []string{"a", "b"} {
			for i := range 3 * width * (depth - 1) {
				rows = append(rows, nesting(side, i/3/width, i/3%width, side, i/3/width+1))
			}
		}
		for i := range width {
			rows = append(rows, fmt.Sprintf("group:b%d-%d#member@user:%d", depth-1, i, i))
		}
		slices.Sort(rows)
		w.importRows(testcluster.Touch(slices.Compact(rows)...))
		settle()
		answers := map[string]int{}
		for level := range depth {
			q := query(fmt.Sprintf("group:a%d-%d#member@user:%d", level, random.IntN(width), random.IntN(width)))
			got := w.walk(&w.pass, w.View(w.head.Snapshot), source{w.head, &w.gets}, q, fewSteps)
			if answers[got]++; got != w.truth(w.head, q) {
				t.Errorf("within %d steps, %v is %s", fewSteps, q, got)
			}
		}
		if answers["yes"] == 0 || answers["no"] == 0 {
			t.Errorf("the answers were %v", answers)
		}

		// New edges lead to the bridge, or cross beside it, in both directions.
		for range 30 {
			from, to, level := []string{"a", "b"}[random.IntN(2)], []string{"a", "a", "b"}[random.IntN(3)], random.IntN(depth-1)
			w.write(testcluster.Touch(nesting(from, level, random.IntN(width), to, level+1)))
			synctest.Wait()
			if broken := w.BrokenNestings(); broken > 0 {
				t.Fatalf("%d edges break the labels' rule", broken)
			}
			w.compare(w.head, query(fmt.Sprintf("group:a%d-%d#member@user:%d", level, random.IntN(width), random.IntN(width))))
		}
	})
}
