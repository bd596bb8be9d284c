package write

import (
	"fmt"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
)

func TestARoundWithoutACursorGoesOnFromTheLastAndEndsWithNoMatchLeft(t *testing.T) {
	w := newWorld(t, testSchema, "doc:b#viewer@user:ana", "doc:c#viewer@user:ana", "doc:d#viewer@user:ana")
	n := w.node()
	var removed []string
	for partial := true; partial; {
		n.stale = w.latest()
		partial = must.Get(n.writer.Delete(t.Context(), Deletion{Filter: viewers, Limit: 1, AllowPartial: true})).Partial
		if removed = append(removed, w.records[len(w.records)-1].Updates[0].Resource.ID); len(removed) == 1 {
			w.write("doc:a#viewer@user:ana")
		}
	}
	if got := fmt.Sprint(removed); got != "[b c a d]" {
		t.Errorf("the rounds removed %s", got)
	}
}
