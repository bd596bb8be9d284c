package lookup

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
)

// expectNearestFirst looks up long lists with an engine that remembers so many ids. The ids of each level begin with a later letter.
func expectNearestFirst(t *testing.T, distinct int) {
	w := tangled(touch([]string{"folder:c#parent@folder:b0", "folder:d#parent@folder:c"}, 40, "folder:a%d#viewer@user:ana", "folder:b%d#parent@folder:a0"))
	engine := w.tinyEngine()
	engine.sizes.distinct = distinct
	var levels []string
	for _, found := range must.Get(w.resources(t, query("folder:any#view@user:ana")).all(0, engine)) {
		levels = append(levels, found.ID[:1])
	}
	if len(levels) != 82 {
		t.Fatalf("found %d ids", len(levels))
	}
	if !slices.IsSorted(levels) {
		t.Errorf("the levels came as %s", strings.Join(levels, ""))
	}
}

func TestResourcesComeNearestFirstHoweverLongTheirLists(t *testing.T) { expectNearestFirst(t, 100) }

func TestResourcesComeNearestFirstPastTheIDsThatAreRemembered(t *testing.T) {
	for _, remembered := range []int{1, 10, 41, 81, 82} {
		expectNearestFirst(t, remembered)
	}
}

func TestStretchesGiveEachFirstOccurrenceInOrder(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		var sequence, want, got []string
		for ids := 1 + r.IntN(40); r.IntN(50) > 0; {
			id := fmt.Sprint(r.IntN(ids))
			if sequence = append(sequence, id); !slices.Contains(want, id) {
				want = append(want, id)
			}
		}
		s := newStretches(1 + r.IntN(12))
		for again := true; again; again = s.nextPass() {
			for i := 0; i < len(sequence) && (!s.isDone() || r.IntN(2) == 0); i++ { // A walk ends some way past.
				if s.first(sequence[i]) {
					got = append(got, sequence[i])
				}
				if len(s.ids) > s.capacity {
					t.Fatalf("it holds %d of %d", len(s.ids), s.capacity)
				}
			}
		}
		if !slices.Equal(got, want) {
			t.Fatalf("%v gave %v", sequence, got)
		}
	}
}
