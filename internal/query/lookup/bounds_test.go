package lookup

import (
	"fmt"
	"slices"
	"testing"
)

func TestAMemberThatNoBanNamesIsNotFollowedThroughEachLevel(t *testing.T) {
	const depth = 100
	var rows []string
	for i := range depth {
		rows = append(rows, fmt.Sprintf("group:g%d#direct@group:g%d#member", i, i+1))
	}
	w := tangled(touch(rows, depth, "group:g%[1]d#direct@user:u%[1]d", "group:g%[1]d#banned@user:v%[1]d"))
	q := query("group:g0#member@user:any")
	c := &call{Engine: w.engine(), snapshot: w.snapshot}
	leaves, circuit, err := c.descend(t.Context(), SubjectsQuery{Resource: q.Resource, Permission: q.Permission, SubjectType: "user"})
	leaves = slices.DeleteFunc(leaves, func(l *list) bool { return l.role&helps == 0 })
	if err != nil || len(leaves) != depth {
		t.Fatal(len(leaves), err)
	}
	b := newBounds(circuit)
	for _, l := range leaves {
		if got := b.decide([]leafHit{{gate: l.gate}}); got != True || slices.Max(b.marks[surely]) != 0 {
			t.Fatalf("%v gave %v, and was followed up: %v", l.filter, got, slices.Max(b.marks[surely]) != 0)
		}
	}
}
