package lookup

import (
	"slices"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/knownbug"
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
	knownbug.Expect(t, "lookup-not-nearest-first", "the levels came as", func(t *testing.T) { expectNearestFirst(t, 10) })
}
