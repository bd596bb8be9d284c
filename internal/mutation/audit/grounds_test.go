package audit

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
)

// The selection left these replacements standing, but an earlier part of the undo may have removed them.
func TestAPartIsOverruledByADeletionOfAnyReplacement(t *testing.T) {
	s := must.Get(schema.Load("definition user {}\ndefinition archive { relation viewer: user }\ndefinition doc { relation viewer: user }"))
	for _, count := range []int{10, 2 * maxGroundsBytes / 1000} {
		u, back := &Undo{index: newIndex()}, &row{Key: tuple.MustParse("doc:plan#viewer@user:ana").Key}
		u.add(back)
		for i := range count {
			moved := &row{Key: tuple.MustParse(fmt.Sprintf("archive:%s%d#viewer@user:ana", strings.Repeat("x", 1000), i)).Key, left: replica.Found{Exists: true}}
			u.add(moved)
			u.replacements = append(u.replacements, moved)
		}
		grounds := u.groundsOf([]*row{back}, []tuple.Update{{Tuple: tuple.Tuple{Key: back.Key}}}, s)
		allNamed := !slices.ContainsFunc(u.replacements, func(r *row) bool { return !slices.Contains(grounds, r.Filter()) })
		if dreadsAny := slices.Contains(grounds, change.NoDeletion()); allNamed != (count == 10) || dreadsAny == allNamed {
			t.Errorf("of %d replacements, all are named: %v; any deletion overrules the part: %v", count, allNamed, dreadsAny)
		}
	}
}
