package replica

import (
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/tuple"
)

func TestFewLargeSchemasAreCached(t *testing.T) {
	for commentBytes, want := range map[int]int{100: cachedSchemas, cachedSchemaBytes: 2} {
		var cache schemaCache
		for revision := range tuple.Revision(12) {
			must.Get(cache.compile(1+revision, "//"+strings.Repeat("a", commentBytes)+"\ndefinition user {}"))
		}
		if len(cache.recent) != want {
			t.Errorf("%d schemas of %d bytes are kept, not %d", len(cache.recent), commentBytes, want)
		}
	}
}
