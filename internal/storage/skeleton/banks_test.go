package skeleton

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/branchless"
)

func idOf(n int) ident.ID {
	random := rand.NewPCG(uint64(n), 1)
	return ident.ID{Hi: random.Uint64(), Lo: random.Uint64() &^ (0x3f << 55)} // Few shards, so that each grows often.
}

var nested = &plan.Type{Name: "group", Relations: []*plan.Relation{{}}}

func TestGoroutinesThatNumberTheSameObjectsAgreeWhileShardsGrow(t *testing.T) {
	const objects, goroutines = 60_000, 4
	for _, bankBits := range []int{0, 3} {
		g, types := newGraph(0, shape{29, 3, bankBits}, 1<<30, 0), []*plan.Type{nested, {Name: "user"}}
		var writer sync.Mutex
		var all sync.WaitGroup
		var numbers [goroutines][objects]Vertex
		var added [goroutines]Usage
		for i := range goroutines {
			all.Go(func() {
				for _, n := range rand.New(rand.NewPCG(uint64(i/2), 1)).Perm(objects) {
					v := g.tryIntern(types[n%2], idOf(n), &added[i])
					if v == 0 {
						writer.Lock()
						v = must.Get(g.intern(types[n%2], idOf(n)))
						writer.Unlock()
					}
					added[i].Bytes += g.relieve(shardOf(idOf(n)), growSlowly)
					if numbers[i][n] = v; g.Find(idOf(n)) != v {
						t.Errorf("object %d has number %d, and is then found as %d", n, v, g.Find(idOf(n)))
					}
				}
			})
		}
		all.Wait()
		counted := g.Objects
		for i := range goroutines {
			if counted += added[i].Objects; numbers[i] != numbers[0] {
				t.Errorf("goroutine %d got other numbers", i)
			}
		}
		for n, v := range numbers[0] {
			if _, at := g.entry(v, Down); g.Find(idOf(n)) != v || g.ID(v) != idOf(n) || (n%2 == 0 && at != entryOf(idOf(n))) {
				t.Fatalf("object %d has number %d, and is found as %d, with entry %x", n, v, g.Find(idOf(n)), at)
			}
		}
		if counted != objects {
			t.Errorf("%d objects were counted", counted)
		}
	}
}

// The log sets and removes links between the preparing of an addition and its writing.
func TestAnAdditionKeepsTheEditsThatComeWhileItIsPrepared(t *testing.T) {
	g, random := newGraph(0, shape{32, 8, 0}, 1<<20, 0), rand.New(rand.NewPCG(1, 1))
	first, want := g.addBlock(0), [BlockSize]map[Edge]bool{}
	for i := range want {
		want[i] = map[Edge]bool{}
	}
	for round := range Edge(6) {
		var staged stagedBlock
		for i := range want {
			for range random.IntN(4) * random.IntN(8) * max(1, 100*int(branchless.Bit(i == 7))) {
				if e := round<<32 | Edge(random.IntN(5000)); !want[i][e] {
					want[i][e] = true
					staged.addPlain(Vertex(i), e)
				}
			}
		}
		staged.sort(func() {})
		a := g.beginBlock(first, Member)
		if a.add(&staged, 1, 0); a.prepare(0) != BlockSize {
			t.Fatal("the links are more than a piece")
		}
		for range 30 {
			if i := random.IntN(BlockSize); !a.added[i].isEmpty() {
				_, e := splitPair(a.added[i].pairs[0])
				g.edit(first+Vertex(i), Member, Edit{Link: Link{Edge: e}, remove: true}, 2)
				delete(want[i], e)
			}
		}
		if g.installPiece(a); len(a.laidOut) == 0 || len(a.others) == 0 {
			t.Fatalf("%d records were laid out, and %d were not", len(a.laidOut), len(a.others))
		}
		a.end()
	}
	liveWords, links := 0, 0
	for i := range want {
		words, at := g.entry(first+Vertex(i), Member)
		if got := slices.Collect(new(Scratch).Read(words, at, tuple.Revision(2)).Plain.All); !slices.Equal(got, slices.Sorted(maps.Keys(want[i]))) {
			t.Fatalf("vertex %d has %v, want %v", i, got, want[i])
		}
		if links += at.Weight(words); !at.rewound(words, 0).IsInline() {
			size, _ := at.rewound(words, 0).measure(words)
			_, room := sizeClass(size)
			liveWords += room
		}
	}
	if h := &g.records[subjectPart]; h.live != liveWords || g.Memberships != links {
		t.Errorf("%d words and %d links are counted, want %d and %d", h.live, g.Memberships, liveWords, links)
	}
}

func TestACrewGivesTheLevelsAndPartsThatOneGoroutineDoes(t *testing.T) {
	const groups = 6 * BlockSize
	for seed := range uint64(8) {
		g, random := newGraph(0, shape{29, 3, int(seed % 2)}, 1<<30, 0), rand.New(rand.NewPCG(seed, 1))
		vertices := make([]Vertex, groups)
		for _, n := range random.Perm(groups) {
			vertices[n] = must.Get(g.intern(nested, idOf(n)))
		}
		for n := 1; n < groups; n++ {
			for range random.IntN(3) + int(seed/4) { // Half of the graphs have chains of 200.
				parent := max(n-1-random.IntN(3), n-n%200)
				if random.IntN(1000) == 0 {
					parent = random.IntN(groups)
				}
				g.edit(vertices[n], Up, Edit{Link: Link{Edge: g.Edge(0, vertices[parent])}}, 1)
			}
		}
		f := followerOf(t, g)
		alone, shared := f.newRelabeller(func() {}), f.newRelabeller(func() {})
		shared.settleAcyclic(crew{4, func() func() { return func() {} }})
		early := shared.count
		alone.compute()
		if shared.compute(); early == 0 || early == shared.count || shared.count != alone.count {
			t.Errorf("seed %d: a crew settled %d of %d groups, and one goroutine %d", seed, early, shared.count, alone.count)
		}
		for _, v := range vertices {
			got, want := shared.labelPlace(v), alone.labelPlace(v)
			if (got == nil) != (want == nil) || (got != nil && got.Load() != want.Load()) {
				t.Fatalf("seed %d: vertex %d has label %v, want %v", seed, v, got, want)
			}
		}
	}
}

func TestThousandsOfSmallTypesShareBlocksAndALargeOneGetsItsOwn(t *testing.T) {
	const types = 4000
	g, owners := newGraph(0, shape{29, 3, 0}, 1<<30, 0), map[Vertex]string{}
	add := func(of *plan.Type) Vertex {
		id := idOf(len(owners))
		v := must.Get(g.intern(of, id))
		if _, at := g.entry(v, Down); owners[v] != "" || g.Find(id) != v || (len(of.Relations) > 0 && at != entryOf(id)) {
			t.Fatalf("an object of %s has number %d, and is found as %d, with entry %x", of.Name, v, g.Find(id), at)
		}
		owners[v] = of.Name
		return v
	}
	for i := range types {
		add(&plan.Type{Name: fmt.Sprint("type", i), Relations: nested.Relations[:i%2]})
	}
	if g.Bytes > types*500 {
		t.Errorf("%d types of one object take %d bytes", types, g.Bytes)
	}
	var last Vertex
	for range BlockSize {
		last = add(nested)
	}
	for v := last - last%BlockSize; v <= last; v++ {
		if owners[v] != nested.Name {
			t.Fatalf("a large type shares its block with %s", owners[v])
		}
	}
}
