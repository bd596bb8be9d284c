package skeleton

import (
	"math/rand/v2"
	"slices"
	"testing"

	"quillhouse.example/pemba/internal/model/tuple"
)

// randomChains returns a table, and every entry that its few vertices have had. Two tables have the same entries for other links.
func randomChains(random *rand.Rand, revisions int) (words *SlabTable, entries []Entry) {
	const editWords = editHeader + linkHeader
	words = newSlabTable([][]uint32{make([]uint32, revisions*editWords)}, leastWidth+width(random.IntN(4)))
	heads := []Entry{1 << hashShift, (1 + memoSlots) << hashShift, 2 << hashShift} // The first two share a slot.
	for i := range revisions {
		head, e := &heads[i%len(heads)], Edit{Link: Link{Edge: Edge(random.IntN(8)) << (min(8*words.width, edgeBits) - 3)}, remove: random.IntN(3) == 0}
		if random.IntN(12) == 0 {
			e.Expires = 1
		}
		appendLink(putEditHeader(words.slabs[0][i*editWords:], words, *head, tuple.Revision(i+random.IntN(6))), &e)
		*head = *head&hashMask | editedFlag | Entry(i*editWords)
		entries = append(entries, *head)
	}
	return words, entries
}

func TestAMemoGivesWhatTheEditsDo(t *testing.T) {
	const revisions = 24
	random := rand.New(rand.NewPCG(1, 2))
	var m Memo
	for range 200 {
		words, entries := randomChains(random, revisions)
		var s Scratch
		var got, want []Links
		for range 100 {
			at, revision := entries[len(entries)-1-random.IntN(6)], tuple.Revision(revisions-6+random.IntN(12))
			got, want = append(got, m.Read(&s, words, at, revision)), append(want, new(Scratch).Read(words, at, revision))
		}
		for i := range got {
			if !slices.Equal(got[i].Plain.packed(), want[i].Plain.packed()) || !slices.Equal(got[i].Guarded, want[i].Guarded) {
				t.Fatalf("read %d gave %v, want %v", i, got[i], want[i])
			}
		}
	}
}
