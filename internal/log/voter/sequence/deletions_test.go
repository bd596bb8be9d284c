package sequence

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

func deletionOf(f tuple.Filter) *Prepared {
	return Prepare(&change.Proposal{Body: change.Body{Kind: change.Write, Filter: &f}})
}

func TestDeletionsOverruleOnlyTheReadsThatTheyMatch(t *testing.T) {
	g := generator{rand.New(rand.NewPCG(1, 2))}
	for range 5000 {
		var r resolver
		keys, readAt, want := []tuple.Key{g.key(), g.key()}, tuple.Revision(g.IntN(6)), false
		reader := Prepare(&change.Proposal{ReadAt: readAt, Reads: []tuple.Filter{keys[0].Filter(), keys[1].Filter()}, Body: change.Body{Kind: change.Write}})
		guarded := guardReads(reader)
		for revision := tuple.Revision(1); revision <= 6; revision++ {
			f := g.filter()
			r.add(revision, deletionOf(f))
			matches := slices.ContainsFunc(keys, f.Matches)
			want = want || matches && revision > readAt
			if r.conflicts(reader) != want || guarded.overruledBy(deletionOf(f)) != matches {
				t.Fatalf("%v at %d, against a read of %v at %d", f, revision, keys, readAt)
			}
		}
	}
}

func TestManyUnrelatedDeletionsSpoilNoLargeRead(t *testing.T) {
	reader := &change.Proposal{Body: change.Body{Kind: change.Write}}
	for i := range 20_000 {
		reader.Reads = append(reader.Reads, tuple.MustParse(fmt.Sprintf("doc:d%d#viewer@user:u%d", i, i)).Filter())
	}
	var r resolver
	const deletions = 5000
	for i := range tuple.Revision(deletions) {
		r.add(i+1, deletionOf(tuple.Filter{SubjectType: "user", SubjectID: fmt.Sprint("gone", i)}))
	}
	if r.conflicts(Prepare(reader)) {
		t.Error("deletions that match none of its keys spoilt a read")
	}
	r.add(deletions+1, deletionOf(tuple.Filter{SubjectType: "user", SubjectID: "u19999"}))
	if !r.conflicts(Prepare(reader)) {
		t.Error("a deletion that matches one of its keys did not")
	}
}

func TestEachFilterThatAChangeClearsOverrulesARead(t *testing.T) {
	clearing := Prepare(&change.Proposal{Body: change.Body{Kind: change.Write, Cleared: []tuple.Filter{{ResourceID: "a"}, {SubjectID: "a"}}}})
	var r resolver
	r.add(1, clearing)
	for row, want := range map[string]bool{"doc:a#parent@doc:b": true, "doc:b#parent@doc:a": true, "doc:b#parent@doc:c": false} {
		reader := Prepare(&change.Proposal{Reads: []tuple.Filter{tuple.MustParse(row).Filter()}, Body: change.Body{Kind: change.Write}})
		if guarded := guardReads(reader); r.conflicts(reader) != want || guarded.overruledBy(clearing) != want {
			t.Errorf("a read of %s should be overruled: %v", row, want)
		}
	}
}
