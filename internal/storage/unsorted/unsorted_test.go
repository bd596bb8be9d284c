package unsorted

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
)

var testCluster = &ident.Cluster{HashKey: [16]byte{7}}

// randomID returns ids of every packed form, many of which start alike or with each other.
func randomID(random *rand.Rand, variety int) string {
	forms := []string{"%d", "%x", "00000000%x", "00000000%dz", "document_%d", "00000000-0000-4000-8000-%012x", strings.Repeat("a", 200) + "%x"}
	return fmt.Sprintf(forms[random.IntN(len(forms))], random.IntN(variety))
}

func randomTuples(random *rand.Rand) []tuple.Tuple {
	pick := func(names ...string) string { return names[random.IntN(len(names))] }
	tuples, resources, subjects := make([]tuple.Tuple, random.IntN(3000)), 1<<random.IntN(12), 1<<random.IntN(24)
	var resource tuple.Object
	for i := range tuples {
		if i == 0 || random.IntN(2) == 0 {
			resource = tuple.Object{Type: pick("doc", "docs"), ID: randomID(random, resources)}
		}
		t := &tuples[i]
		t.Resource, t.Relation, t.Subject.Relation = resource, pick("own", "owner"), pick("", "own")
		t.Subject.Object = tuple.Object{Type: pick("doc", "user"), ID: randomID(random, subjects)}
		if random.IntN(3) == 0 {
			t.Caveat, t.Context, t.Expires = "near", fmt.Sprint(i, "\x00"), tuple.Time(random.IntN(2))
		}
	}
	return tuples
}

func TestRowsComeOutInOrderAndTheLastOfRepeatsCounts(t *testing.T) {
	withRepeats := map[bool]int{}
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		want, counts := map[string]string{}, map[tuple.Key]int{}
		var batches [][]byte
		var shapes [][]Shape
		for range 1 + random.IntN(3) {
			packer, packed := NewPacker(testCluster), []byte(nil)
			for _, added := range randomTuples(random) {
				if packer.Add(&added); random.IntN(500) == 0 {
					packed = packer.AppendBatch(packed)
				}
				for _, side := range row.Sides {
					anchor, _ := side.Ends(&added.Key)
					want[string(row.AppendPosition(nil, side, testCluster.Of(*anchor), &added.Key))] = string(row.AppendValue(nil, side, &added))
				}
				counts[added.Key]++
			}
			batches, shapes = append(batches, packer.AppendBatch(packed)), append(shapes, packer.Shapes())
		}
		sorter := NewSorter(must.Get(NewCatalog(shapes)), testCluster, 0, func() {})
		for part, packed := range batches {
			must.Do(EachBundle(packed, func(b Bundle) error { return sorter.Add(part, b) }))
		}
		positions := slices.Sorted(maps.Keys(want))
		repeated := must.Get(sorter.Drain(func(position row.Position, value []byte) error {
			if len(positions) == 0 || string(position) != positions[0] || string(value) != want[positions[0]] {
				t.Fatalf("seed %d: got %q and %q, with %d rows to come", seed, position, value, len(positions))
			}
			positions = positions[1:]
			return nil
		}))
		maps.DeleteFunc(counts, func(_ tuple.Key, count int) bool { return count == 1 })
		if len(positions) > 0 || (repeated == nil) != (len(counts) == 0) {
			t.Fatalf("seed %d: %d rows are missing, and %v was found of %d repeats", seed, len(positions), repeated, len(counts))
		}
		if withRepeats[repeated != nil]++; repeated != nil && counts[*repeated] == 0 {
			t.Fatalf("seed %d: %v is no repeat", seed, repeated)
		}
	}
	if len(withRepeats) != 2 {
		t.Errorf("the seeds were all alike: %v", withRepeats)
	}
}

// Bundles come from other nodes. Whatever they hold, the sorter refuses them or gives rows in order.
func FuzzSort(f *testing.F) {
	packer := NewPacker(testCluster)
	for _, text := range []string{"doc:1f#viewer@user:ana[near]", "doc:1f#viewer@user:*", "doc:plan#viewer@group:2#member"} {
		packer.Add(new(tuple.MustParse(text)))
	}
	f.Add(packer.AppendBatch(nil), string(packer.Shapes()[0]))
	f.Fuzz(func(t *testing.T, bundles []byte, first string) {
		catalog, err := NewCatalog([][]Shape{slices.Concat([]Shape{Shape(first)}, packer.Shapes()[1:])})
		if err != nil {
			return
		}
		sorter := NewSorter(catalog, testCluster, 0, func() {})
		if EachBundle(bundles, func(b Bundle) error { return sorter.Add(0, b) }) != nil {
			return
		}
		var last row.Position
		_, _ = sorter.Drain(func(position row.Position, _ []byte) error {
			if bytes.Compare(position, last) <= 0 || !row.IsWhole(position[row.AnchorLen(position):]) {
				t.Fatalf("%q follows %q", position, last)
			}
			last = bytes.Clone(position)
			return nil
		})
	})
}
