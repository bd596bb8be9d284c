package replica

import (
	"slices"
	"testing"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

func TestSlotsThatLackTheSameImportsAreMendedTogether(t *testing.T) {
	missedBy := func(slots []ident.Slot, revisions ...tuple.Revision) missed {
		m := missed{Revisions: revisions}
		for _, slot := range slots {
			m.Slots.Add(slot)
		}
		return m
	}
	type slots = []ident.Slot
	// Each slot came in a transfer of its own, and then all missed two more imports.
	held := holdings{Missed: []missed{
		missedBy(slots{3}, 30), missedBy(slots{1}, 10, 20, 30), missedBy(slots{2}, 10, 20), missedBy(slots{2}, 30),
		missedBy(slots{4}, 5, 15), missedBy(slots{5}, 50), missedBy(slots{1, 2, 3, 4, 6}, 40, 50),
	}}
	skipped := missedBy(slots{4}).Slots
	for _, want := range []missed{missedBy(slots{1, 2}, 10, 20, 30, 40, 50), missedBy(slots{3}, 30, 40, 50), missedBy(slots{6}, 40, 50), missedBy(slots{5}, 50), {}} {
		got := held.firstMissed(skipped)
		if got.Slots != want.Slots || !slices.Equal(got.Revisions, want.Revisions) {
			t.Fatalf("slots %v are to fetch imports %v, and not %v imports %v",
				slices.Collect(got.Slots.All()), got.Revisions, slices.Collect(want.Slots.All()), want.Revisions)
		}
		held.forget(got.Slots, func(revision tuple.Revision) bool { return slices.Contains(got.Revisions, revision) })
	}
}
