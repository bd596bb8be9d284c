package saved_test

import (
	"slices"
	"testing"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/saved"
)

func TestNodesThatHaveSavedTogetherTakeTurnsAndAreNeverLate(t *testing.T) {
	const nodes, periodChanges, start = 8, 4 << 20, 123_456_789
	for _, perRevision := range []float64{0.01, 0.69, 1.9, 900} {
		step := tuple.Revision(periodChanges / perRevision / 1000)
		var late []tuple.Revision // These are the saves after the first two periods.
		for node := range nodes {
			period, last := saved.Period{Changes: periodChanges, Phase: float64(node) / nodes}, tuple.Revision(start)
			for head := last; head < start+10_000*step; head += step {
				changes := int(float64(head-last) * perRevision)
				if !period.HasTurned(changes, last, head) {
					if changes >= periodChanges {
						t.Fatalf("with %v changes a revision, no save is due after %d", perRevision, changes)
					}
					continue
				}
				if last = head; head > start+2000*step {
					if late = append(late, head); changes < periodChanges*49/100 {
						t.Errorf("with %v changes a revision, a save is due after only %d", perRevision, changes)
					}
				}
			}
		}
		slices.Sort(late)
		for i := 1; i < len(late); i++ {
			if gap := late[i] - late[i-1]; gap < 450*step/nodes {
				t.Fatalf("with %v changes a revision, two nodes save %d thousandths of a period apart", perRevision, gap/step)
			}
		}
	}
}
