package skeleton

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"quillhouse.example/pemba/internal/model/tuple"
)

// replay returns the links that a chain with no record leaves at a revision.
func replay(words *SlabTable, at Entry, revision tuple.Revision) map[Edge]tuple.Payload {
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
		var s Scratch
		for _, at := range entries {
			for _, revision := range []tuple.Revision{tuple.Revision(random.IntN(revisions)), ever} {
				links, got := s.Read(words, at, revision), map[Edge]tuple.Payload{}
				for e := range links.Plain.All {
					got[e] = tuple.Payload{}
				}
				for _, l := range links.Guarded {
					got[l.Edge] = l.Payload
				}
				if want := replay(words, at, revision); !maps.Equal(got, want) || links.Len() != len(want) || !slices.IsSorted(slices.Collect(links.Plain.All)) {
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
	for w := leastWidth; w < 8; w++ {
		sorted, bytes, shift := []Edge(nil), []byte(nil), min(8*w, edgeBits)-6
		for length := range Edge(32) {
			packed := w.edgesOf(bytes)
			for e := range Edge(64) {
				if want, _ := slices.BinarySearch(sorted, e<<shift); packed.countBelow(e<<shift) != want {
					t.Fatalf("%d of %v are below %d, want %d", packed.countBelow(e<<shift), sorted, e<<shift, want)
				}
			}
			e := (2*length + 1) << shift
			sorted, bytes = append(sorted, e), w.append(bytes, e)
		}
	}
}

func TestTheRunsOfARecordAreReadInPlace(t *testing.T) {
	const lanes, vertices = 4, 90
	random, g := rand.New(rand.NewPCG(5, 6)), &Graph{vertexBits: 8, lastVertex: 255, width: leastWidth}
	for range 200 {
		var plain []byte
		var all Links
		var wanted []Vertex
		for l := range Lane(lanes) {
			share := random.Float64()
			for v := range Vertex(vertices) {
				switch e := g.Edge(l, v); {
				case random.Float64() > share:
				case random.IntN(4) == 0:
					plain = g.width.append(plain, e)
				default:
					all.Guarded = append(all.Guarded, Link{e, tuple.Payload{Caveat: "caveat"[:random.IntN(7)], Context: "context"[:random.IntN(8)], Expires: 1}})
				}
				if l == 0 && random.IntN(3) == 0 {
					wanted = append(wanted, v)
				}
			}
		}
		all.Plain = g.width.edgesOf(plain)
		b := builder{graph: g}
		drafted := b.build(func() { b.addOverlaid(sequence{plain: all.Plain}, stagedRun{guarded: all.Guarded}) })
		at, size := recordOf(0, &drafted.Stored)
		if at.IsShort() {
			continue
		}
		record := make([]uint32, size)
		appendRecord(record[:0], at, &drafted.Stored)
		var s Scratch
		for l := range Lane(lanes + 1) {
			run, want := storedIn(record, g.width).Run(g, l), g.Run(all, l)
			if got := s.Decode(run); run.Len() != want.Len() || !slices.Equal(got.Guarded, want.Guarded) || !slices.Equal(got.Plain.packed(), want.Plain.packed()) {
				t.Fatalf("lane %d has %v, want %v", l, got, want)
			}
			isOther := func(e Edge) bool { return !slices.Contains(wanted, g.Target(e)) }
			guarded := slices.DeleteFunc(slices.Clone(want.Guarded), func(l Link) bool { return isOther(l.Edge) })
			got := s.Select(g, run, l, wanted)
			if !slices.Equal(got.Guarded, guarded) || !slices.Equal(slices.Collect(got.Plain.All), slices.DeleteFunc(slices.Collect(want.Plain.All), isOther)) {
				t.Fatalf("of lane %d, %v were selected by %v", l, got, wanted)
			}
		}
	}
}
