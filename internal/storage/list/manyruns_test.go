package list

import (
	"bytes"
	"math"
	"testing"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
)

// A search of the list for each edited run would take 10^11 steps, which outlasts any test's deadline.
func TestAListOfVeryManyRunsIsEditedInOnePass(t *testing.T) {
	const runs, edited, shared = 1 << 21, 1 << 17, 100
	old, added := ident.ID{Hi: 1}, ident.ID{Hi: 2}
	var l, other List
	var edits []Edit
	for tag := range plan.Tag(runs) {
		l = l.AppendPlainHeader(tag, 1).AppendID(old)
	}
	for tag := plan.Tag(runs - shared + edited - 1); tag >= runs-shared; tag-- {
		edits = append(edits, Edit{Entry: Entry{Tag: tag, ID: added, Limit: math.MaxInt}})
	}
	for i := range edits {
		other = other.AppendPlainHeader(edits[edited-1-i].Tag, 1).AppendID(added)
	}
	applied := Apply(nil, l, edits)
	if both := applied.Find(runs - 1); applied.Count() != runs+edited || both.Len() != 2 {
		t.Errorf("the list has %d entries, and %d in a run that had one", applied.Count(), both.Len())
	}
	if joined, ok := Union(l, other, func(plan.Tag) int { return math.MaxInt }, 0); !ok || !bytes.Equal(joined, applied) {
		t.Error("the union differs from the edited list")
	}
}
