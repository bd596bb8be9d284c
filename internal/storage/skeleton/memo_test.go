package skeleton

import (
	"math/rand/v2"
	"slices"
	"testing"

	"quillhouse.example/pemba/internal/model/tuple"
)

// randomChains returns a table, and every entry that its few vertices have had. Two tables have the same entries for other links.
func randomChains(random *rand.Rand, revisions int) (words *slabTable, entries []entry) {
	const editWords = editHeader + linkHeader
	words = newSlabTable([][]uint32{make([]uint32, revisions*editWords)}, random.IntN(2) == 0)
	heads := []entry{1 << 48, (1 + memoSlots) << 48, 2 << 48} // The first two share a slot.
	for i := range revisions {
		head, e := &heads[i%len(heads)], edit{Link: Link{Edge: Edge(random.IntN(8)) << (bit(words.wide) * (wordBits - 1))}, remove: random.IntN(3) == 0}
		if random.IntN(12) == 0 {
			e.Expires = 1
		}
		appendEdit(words.slabs[0][i*editWords:][:0], words, *head, &e, tuple.Revision(i+random.IntN(6)))
		*head = *head&hashMask | editedFlag | entry(i*editWords)
		entries = append(entries, *head)
	}
	return words, entries
}

func TestAMemoGivesWhatTheEditsDo(t *testing.T) {
	const revisions = 24
	random := rand.New(rand.NewPCG(1, 2))
	var m memo
	for range 200 {
		words, entries := randomChains(random, revisions)
		var s scratch
		var got, want []Links
		for range 100 {
			at, revision := entries[len(entries)-1-random.IntN(6)], tuple.Revision(revisions-6+random.IntN(12))
			got, want = append(got, m.read(&s, words, at, revision)), append(want, new(scratch).read(words, at, revision))
		}
		for i := range got {
			if !slices.Equal(got[i].Plain.words, want[i].Plain.words) || !slices.Equal(got[i].Guarded, want[i].Guarded) {
				t.Fatalf("read %d gave %v, want %v", i, got[i], want[i])
			}
		}
	}
}
