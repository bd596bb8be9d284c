package halo

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/storage/list"
)

func TestATableAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	table, want := newTable(2*bucketBytes), map[ident.ID]list.List{}
	emptyBytes := table.sizeBytes.Load()
	// Few bits, so that fingerprints are often alike.
	anyID := func() ident.ID { return ident.ID{Hi: random.Uint64N(8), Lo: random.Uint64N(32)} }
	for range 5000 {
		var builder list.Builder
		for range []int{0, 1, 3, 3, 3, 3, 3, maxListBytes / idBytes}[random.IntN(8)] {
			builder.Add(list.Entry{Tag: 1, ID: ident.ID{Hi: random.Uint64()}, Limit: math.MaxInt})
		}
		id, l := anyID(), builder.Finish()
		table.set(id, l)
		if want[id] = l; len(l) > maxListBytes {
			delete(want, id)
		}
		id = anyID()
		got, kept := table.get(id)
		if l, wanted := want[id]; kept != wanted || !bytes.Equal(got, l) {
			t.Fatalf("%v has %x, %v; want %x, %v", id, got, kept, l, wanted)
		}
	}
	for i := range table.buckets {
		table.rewrite(i, func(ident.ID) bool { return true })
	}
	if table.sizeBytes.Load() != emptyBytes || table.weight.Load() != 0 {
		t.Errorf("an emptied table has %d bytes and %d relationships", table.sizeBytes.Load(), table.weight.Load())
	}
}
