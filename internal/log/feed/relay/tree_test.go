package relay

import (
	"fmt"
	"slices"
	"testing"
)

func TestNoProcessFeedsMoreThanItsShare(t *testing.T) {
	for _, size := range []int{1, FanOut, FanOut + 1, 200, 700} {
		var region []string
		members := map[string]string{}
		for i := range size {
			region = append(region, fmt.Sprintf("10.0.%d.%d:7000", i/4, i%4))
			members[region[i]] = ""
		}
		parents, children := map[string]string{}, map[string]int{}
		for _, self := range region {
			if relays := Upstreams(self, members); relays != nil {
				parents[self] = relays[0]
				if len(slices.Compact(slices.Sorted(slices.Values(relays)))) != relaysPerNode {
					t.Errorf("%s has the relays %v", self, relays)
				}
			}
			if children[parents[self]]++; children[parents[self]] > FanOut {
				t.Fatalf("of %d nodes, %q feeds too many", size, parents[self])
			}
		}
		for _, self := range region {
			if parents[parents[parents[self]]] != "" {
				t.Fatalf("of %d nodes, %s is more than three hops from the voter", size, self)
			}
		}
	}
}

func TestTheLogCrossesTheNetworkOnceForEachMachine(t *testing.T) {
	for _, c := range []struct{ machines, nodesEach, crossings int }{{5, 4, 5}, {50, 4, 50}, {300, 2, 300}, {2, 2 * FanOut, 4}} {
		region := map[string]string{}
		for i := range c.machines * c.nodesEach {
			region[fmt.Sprint("node-", i)] = fmt.Sprint("machine-", i/c.nodesEach)
		}
		parents, children, crossings := map[string]string{}, map[string]int{}, 0
		for addr, machine := range region {
			if relays := Upstreams(addr, region); relays != nil {
				parents[addr] = relays[0]
			}
			if region[parents[addr]] != machine {
				crossings++
			}
			if children[parents[addr]]++; children[parents[addr]] > FanOut+min(c.nodesEach-1, FanOut) {
				t.Fatalf("%+v: %q feeds too many", c, parents[addr])
			}
		}
		if crossings != c.crossings {
			t.Errorf("%+v: the log crosses the network %d times", c, crossings)
		}
		for addr := range region {
			if parents[parents[parents[parents[addr]]]] != "" {
				t.Fatalf("%+v: %s is more than four hops from the voter", c, addr)
			}
		}
	}
}
