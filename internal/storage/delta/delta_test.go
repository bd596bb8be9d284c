package delta

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
)

// keyOf gives each four keys one hash, and a few of them the hash zero.
func keyOf(n int) list.Key { return list.Key{Hi: uint64(n), Lo: uint64(n/4) * 0x9e3779b97f4a7c15} }

// history returns edits, and for each list the indexes of its own.
func history(seed uint64, count, keys int) (edits []Edit, byKey map[list.Key][]int) {
	random, byKey := rand.New(rand.NewPCG(seed, 0)), map[list.Key][]int{}
	for i := range count {
		e := Edit{Key: keyOf(random.IntN(1 + random.IntN(keys))), Revision: 1<<47 + tuple.Revision(i/3)}
		e.Tag, e.ID = plan.Tag(random.Uint32()), ident.ID{Hi: random.Uint64(), Lo: random.Uint64()}
		switch random.IntN(6) {
		case 0:
			e.Remove = true
		case 1:
			e.Payload = tuple.Payload{Caveat: fmt.Sprint("c", i), Context: fmt.Sprint("\x00", i)}
		case 2:
			e.Payload = tuple.Payload{Expires: tuple.Time(1 + i)}
		}
		edits, byKey[e.Key] = append(edits, e), append(byKey[e.Key], i)
	}
	return edits, byKey
}

// chainOf returns a list's edits, oldest first.
func chainOf(t *Table, key list.Key) (edits []Edit) {
	var e Edit
	for chain := t.Newest(key); !chain.Empty(); edits = append(edits, e) {
		chain.Next(&e)
	}
	slices.Reverse(edits)
	return edits
}

func TestATableEqualsAMap(t *testing.T) {
	for seed, count := range []int{0, 1, chunkEdits - 1, chunkEdits, chunkEdits + 1, 20_000} {
		const keys = 3000
		edits, byKey := history(uint64(seed), count, keys)
		var table Table
		for i := range edits {
			table.Add(&edits[i])
		}
		for n := range keys + 10 {
			got := chainOf(&table, keyOf(n))
			if !slices.EqualFunc(got, byKey[keyOf(n)], func(e Edit, i int) bool { return e == edits[i] }) {
				t.Fatalf("of %d edits, list %d has %v", count, n, got)
			}
		}
		next := count / 3
		for e := range table.From(next) {
			if *e != edits[next] {
				t.Fatalf("of %d edits, number %d is %v", count, next, e)
			}
			next++
		}
		if next != count || table.Len() != count || table.SizeBytes() < 48*count || table.SizeBytes() > 200*count+(16<<10) {
			t.Errorf("%d edits: From ended at %d, and the table has %d in %d bytes", count, next, table.Len(), table.SizeBytes())
		}
	}
}

func TestReadersSeeEveryEarlierEditWhileTheTableGrows(t *testing.T) {
	edits, byKey := history(1, 30_000, 10_000)
	var table Table
	var readers sync.WaitGroup
	added := make(chan int, 64)
	for range 3 {
		readers.Go(func() {
			for last := range added {
				key := edits[last].Key
				_ = table.FilterWord(key).Load() + table.Cell(key).Load()
				if !table.MayHave(key) {
					t.Errorf("after edit %d its list is said to have none", last)
				}
				got := chainOf(&table, key)
				if len(got) <= slices.Index(byKey[key], last) || !slices.EqualFunc(got, byKey[key][:len(got)], func(e Edit, i int) bool { return e == edits[i] }) {
					t.Errorf("after edit %d its list has %v", last, got)
				}
				for e := range table.From(last) {
					if *e != edits[last] {
						t.Errorf("edit %d is %v", last, e)
					}
					last++
				}
			}
		})
	}
	for i := range edits {
		table.Add(&edits[i])
		added <- i
	}
	close(added)
	readers.Wait()
}

func TestAnIndexGrowsAFewCellsAtATime(t *testing.T) {
	random := rand.New(rand.NewPCG(71, 2))
	var table Table
	var keys []list.Key
	newest, growing := map[list.Key]tuple.Revision{}, 0
	for revision := range tuple.Revision(20_000) {
		if revision == 0 || random.IntN(2) == 0 {
			keys = append(keys, list.Key{Hi: random.Uint64(), Lo: random.Uint64()})
		}
		// Half of the edits are of old lists, whose cells may have been copied already.
		e := Edit{Key: keys[len(keys)-1], Revision: revision}
		if _, known := newest[e.Key]; known {
			e.Key = keys[random.IntN(len(keys))]
		}
		copied := table.copied
		table.Add(&e)
		newest[e.Key] = revision
		if table.larger != nil {
			growing++
		}
		if cells := len(table.index.Load().cells); table.copied > copied+cellsPerAdd || 4*len(keys) > 3*cells {
			t.Fatalf("an edit copied cells %d to %d, and left %d lists in %d", copied, table.copied, len(keys), cells)
		}
	}
	for key, revision := range newest {
		if edits := chainOf(&table, key); len(edits) == 0 || edits[len(edits)-1].Revision != revision {
			t.Fatalf("a list has %v, and its newest edit was at %d", edits, revision)
		}
	}
	if growing < 100 {
		t.Errorf("only %d edits came while the index grew", growing)
	}
}
