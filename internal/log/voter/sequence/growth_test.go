package sequence

import (
	"testing"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

func TestOnlySoManyImportsThatGrowObjectsCommitUnseenByEachOther(t *testing.T) {
	var r resolver
	revision := tuple.Revision(1)
	commits := func(claims ...change.Absent) bool {
		revision++
		p := Prepare(&change.Proposal{ReadAt: 1, Absent: claims, Creates: []uint64{uint64(revision)}, Body: change.Body{Kind: change.Import}})
		if r.conflicts(p) {
			return false
		}
		r.add(revision, p)
		return true
	}
	for rivals := range 40 {
		if !commits() {
			t.Fatal("an import that grows nothing had a conflict")
		}
		if got := commits(change.Grows()); got != (rivals <= change.GrowingRivals) {
			t.Fatalf("after %d others, one that grows an object committed: %v", rivals, got)
		}
	}
}
