package list

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
)

func TestAUnionIsWhatItsEditsWouldMake(t *testing.T) {
	const tags, ids, limit = 3, 12, 5
	limitOf := func(plan.Tag) int { return limit }
	var merged, overflowed, declined int
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		someEdits := func(most, limit int) (edits []Edit) {
			for range random.IntN(most) {
				n := 1 + random.Uint64N(ids) // AppendEdits marks an overflow with the zero ID.
				e := Entry{Tag: plan.Tag(random.IntN(tags)), ID: ident.ID{Hi: n % 3 << 62, Lo: n}, Limit: limit}
				if random.IntN(80) == 0 {
					e.Payload.Expires = 7
				}
				edits = append(edits, Edit{e, random.IntN(4) == 0})
			}
			return edits
		}
		// With the higher limit, a run may look widened.
		l, added, later := Apply(nil, nil, someEdits(30, limit+random.IntN(2))), Apply(nil, nil, someEdits(30, limit)), someEdits(4, limit)
		union, ok := Union(l, added, limitOf, len(later))
		if !ok {
			declined++
			continue
		}
		if merged++; union.HasOverflowed() && !l.HasOverflowed() && !added.HasOverflowed() {
			overflowed++
		}
		want := Apply(nil, l, append(added.AppendEdits(nil, limitOf), later...))
		got := Apply(nil, union, later)
		for tag := range plan.Tag(tags) {
			if !union.WellFormed() || len(got) != len(want) || !reflect.DeepEqual(got.Find(tag), want.Find(tag)) {
				t.Fatalf("seed %d: got %x, want %x", seed, got, want)
			}
		}
	}
	if min(merged-overflowed, overflowed, declined) < 100 {
		t.Errorf("%d were merged, of which %d overflowed, and %d were declined", merged, overflowed, declined)
	}
}
