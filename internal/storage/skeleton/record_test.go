package skeleton

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"quillhouse.example/pemba/internal/model/tuple"
)

// replay returns the links that a chain with no record leaves at a revision.
func replay(words *slabTable, at entry, revision tuple.Revision) map[Edge]tuple.Payload {
	if !at.edited() {
		return map[Edge]tuple.Payload{}
	}
	before, made, link := at.lastEdit(words)
	links := replay(words, before, revision)
	switch e := readLink(link); {
	case made > revision:
	case !e.remove:
		links[e.Edge] = e.Payload
	case revision != ever:
		delete(links, e.Edge)
	}
	return links
}

func TestEditsAreReadAsIfReplayed(t *testing.T) {
	const revisions = 60
	random, wasPlain := rand.New(rand.NewPCG(3, 4)), map[bool]int{}
	for range 50 {
		words, entries := randomChains(random, revisions)
		var s scratch
		for _, at := range entries {
			for _, revision := range []tuple.Revision{tuple.Revision(random.IntN(revisions)), ever} {
				links, got := s.read(words, at, revision), map[Edge]tuple.Payload{}
				for e := range links.Plain.all {
					got[e] = tuple.Payload{}
				}
				for _, l := range links.Guarded {
					got[l.Edge] = l.Payload
				}
				if want := replay(words, at, revision); !maps.Equal(got, want) || links.Len() != len(want) || !slices.IsSorted(slices.Collect(links.Plain.all)) {
					t.Fatalf("at revision %d the links are %v, want %v", revision, links, want)
				}
				_, plain := s.readPlain(words, at, revision)
				wasPlain[plain]++
			}
		}
	}
	if len(wasPlain) != 2 {
		t.Errorf("only one way of reading came up: %v", wasPlain)
	}
}

func TestCountBelowAgreesWithABinarySearch(t *testing.T) {
	for isWide, shift := range map[bool]int{false: wordBits - 6, true: edgeBits - 6} {
		sorted, packed := []Edge(nil), Edges{wide: isWide}
		for length := range Edge(32) {
			for e := range Edge(64) {
				if want, _ := slices.BinarySearch(sorted, e<<shift); packed.countBelow(e<<shift) != want {
					t.Fatalf("%d of %v are below %d, want %d", packed.countBelow(e<<shift), sorted, e<<shift, want)
				}
			}
			e := (2*length + 1) << shift
			sorted, packed.words = append(sorted, e), appendEdge(packed.words, e, isWide)
		}
	}
}
