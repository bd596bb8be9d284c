// Command numbering computes what one node's lists would take under each way of naming their entries.
//
//	go run ./tools/numbering -tuples 200000000
//
// It lays a workload's tuples out as the plan does, for the first node of cells 1, 8 and 64 wide, and counts
// entries, runs, lists and distinct objects. Only the layout with whole IDs exists; the others are these counts, priced.
package main

import (
	"flag"
	"fmt"
	"log"
	"slices"

	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/storage/list"
)

// node collects hashes, one for each occurrence.
type node struct {
	width, entries            int
	runs, lists, own, foreign []uint64
}

func distinct(hashes []uint64) float64 {
	slices.Sort(hashes)
	return float64(len(slices.Compact(hashes)))
}

func main() {
	name, tuples := flag.String("workload", "quillhouse", "the workload"), flag.Int64("tuples", 20_000_000, "its size")
	flag.Parse()
	world, err := workload.New(workload.Spec{Workload: *name, Seed: 1, Tuples: *tuples})
	if err != nil {
		log.Fatal(err)
	}
	compiled, err := schema.Compile(world.Schema())
	if err != nil {
		log.Fatal(err)
	}
	p, cluster, total := plan.Compile(compiled), new(ident.Cluster), 0
	nodes := []*node{{width: 1}, {width: 8}, {width: 64}}
	for t := range world.Part("", 0, 1) {
		spelled := world.Spell(t)
		kind := p.Type(spelled.Resource.Type).Relation(spelled.Relation).Kind(spelled.Subject.Type, spelled.Subject.Relation, spelled.Subject.ID == "*")
		ends := [...]ident.ID{cluster.Of(spelled.Resource), cluster.Of(spelled.Subject.Object)}
		total++
		for side := range list.Probe {
			for _, n := range nodes {
				if side.Holds(kind) {
					n.add(ends[side], ends[1-side], side, kind)
				}
			}
		}
	}
	fmt.Println("width  whole IDs  local numbers  cluster ordinals  48-bit prefixes  (bytes for each owned tuple)")
	for _, n := range nodes {
		n.print(float64(total) / float64(n.width))
	}
}

func (n *node) add(anchor, peer ident.ID, side list.Side, kind *plan.Kind) {
	owns := func(id ident.ID) bool { return int(id.Slot())%n.width == 0 }
	if owns(peer) {
		n.own = append(n.own, peer.Lo)
	}
	if !owns(anchor) {
		return
	}
	n.entries++
	n.runs, n.lists, n.own = append(n.runs, anchor.Lo+uint64(kind.Tag)), append(n.lists, anchor.Lo+uint64(side)), append(n.own, anchor.Lo)
	if !owns(peer) {
		n.foreign = append(n.foreign, peer.Lo)
	}
}

func (n *node) print(owned float64) {
	const (
		header    = 3       // of a run
		id        = 16      // of an object
		directory = 8.0 / 3 // from an ID to its list
		index     = 5       // from an ID to its number
		offset    = 4       // from a number to its list
	)
	entries, lists, own, foreign := float64(n.entries), distinct(n.lists), distinct(n.own), distinct(n.foreign)
	runs := header * distinct(n.runs)
	fmt.Printf("%5d  %9.1f  %13.1f  %16.1f  %15.1f\n", n.width,
		(id*entries+runs+(id+1+directory)*lists)/owned,
		(4*entries+runs+(id+index+offset)*own+(id+index)*foreign)/owned,
		// The slot's 12 bits need not be stored, where objects are kept by slot.
		(4*entries+runs+(id-1.5+index+offset)*own)/owned,
		(6*entries+runs+(id-1.5+1+directory)*own)/owned)
}
