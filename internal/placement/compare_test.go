package placement

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dchest/siphash"

	"quillhouse.example/pemba/internal/ident"
)

type owners [ident.Slots]string

func byModulus(members []Member) (o owners) {
	for slot := range o {
		o[slot] = members[slot%len(members)].Name
	}
	return o
}

func byRing(members []Member) (o owners) {
	type point struct {
		at   uint64
		name string
	}
	var ring []point
	for _, m := range members {
		for i := range 128 {
			ring = append(ring, point{score(siphash.Hash(0, 0, []byte(m.Name)), i), m.Name})
		}
	}
	slices.SortFunc(ring, func(a, b point) int { return cmp.Compare(a.at, b.at) })
	for slot := range o {
		i, _ := slices.BinarySearchFunc(ring, ident.Slot(slot).FirstID().Hi, func(p point, at uint64) int { return cmp.Compare(p.at, at) })
		o[slot] = ring[i%len(ring)].name
	}
	return o
}

func byRendezvous(members []Member) (o owners) {
	var best [ident.Slots]uint64
	for _, m := range members {
		seed := siphash.Hash(0, 0, []byte(m.Name))
		for slot := range o {
			if s := score(seed, slot); s > best[slot] {
				best[slot], o[slot] = s, m.Name
			}
		}
	}
	return o
}

func byBoundedRendezvous(members []Member) (o owners) {
	table := firstCell(must(New(members))).Current()
	for slot := range o {
		o[slot] = table.Owner(ident.Slot(slot)).Name
	}
	return o
}

func TestCompareMethods(t *testing.T) {
	const trials = 50
	for name, method := range map[string]func([]Member) owners{
		"modulus": byModulus, "ring": byRing, "rendezvous": byRendezvous, "bounded": byBoundedRendezvous,
	} {
		for _, width := range []int{4, 16, 32} {
			var busiest, moved float64
			var took time.Duration
			for trial := range trials {
				members := nodes(fmt.Sprint(trial), width+1)
				start := time.Now()
				before := method(members[:width])
				took += time.Since(start)
				after, load, most := method(members), map[string]int{}, 0
				for slot, owner := range before {
					load[owner]++
					most = max(most, load[owner])
					if owner != after[slot] {
						moved += float64(width+1) / ident.Slots / trials
					}
				}
				busiest += float64(most*width) / ident.Slots / trials
			}
			t.Logf("%-10s width %2d: busiest/mean %.2f, moved/least %.2f, %v", name, width, busiest, moved, took/trials)
			if name == "bounded" && busiest > 1.001 {
				t.Errorf("bounded loads are uneven at width %d", width)
			}
		}
	}
	members := make([]Member, 1000)
	for i := range members {
		members[i] = Member{Name: fmt.Sprint("asia-east-", i), Region: fmt.Sprint("region-", i%5), Addr: "10.100.100.100:14000", API: "10.100.100.100:14001", Machine: fmt.Sprint("node", i/20)}
	}
	AssignCells(members, 10)
	encoded, _ := must(New(members)).Encode()
	start := time.Now()
	must(Decode(encoded))
	t.Logf("1,000 members: %d bytes, decoded in %v", len(encoded), time.Since(start))
}
