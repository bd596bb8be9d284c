package replica

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
)

func TestFewLargeSchemasAreCached(t *testing.T) {
	for commentBytes, want := range map[int]int{100: 8, 1 << 20: 2} {
		var cache schemaCache
		for revision := range tuple.Revision(12) {
			must.Get(cache.compile(1+revision, "//"+strings.Repeat("a", commentBytes)+"\ndefinition user {}"))
		}
		if len(cache.recent) != want {
			t.Errorf("%d schemas of %d bytes are kept, not %d", len(cache.recent), commentBytes, want)
		}
	}
}

func TestCallersShareTheCompilingOfASchema(t *testing.T) {
	var cache schemaCache
	var callers sync.WaitGroup
	var plans [16]*plan.Plan
	text := strings.Repeat("// A comment takes a while to read.\n", 50_000) + "definition user {}"
	for i := range plans {
		callers.Go(func() { plans[i] = must.Get(cache.compile(1, text)) })
	}
	callers.Wait()
	if distinct := len(slices.Compact(plans[:])); distinct != 1 {
		t.Errorf("they got %d plans", distinct)
	}
}
