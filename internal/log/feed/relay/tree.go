package relay

import (
	"cmp"
	"hash/crc32"
	"maps"
	"slices"
)

const (
	// FanOut is how many nodes a voter or relay feeds over the network while all is well, and how many more on its own machine.
	FanOut = 16
	// relaysPerNode is how many relays a node tries before it turns to the voter.
	relaysPerNode = 3
)

// Upstreams returns the addresses of the relays that feed a node, best first, or none if the voter does.
//
// In a region that the voter cannot feed alone, the log crosses the network once for each machine. The first node
// of each has a place in the tree, and feeds the others, whose spares are the relays of that place.
func Upstreams(self string, region map[string]string) []string {
	if len(region) <= FanOut {
		return nil
	}
	// They are shuffled, so that the top of the tree is not all one cell.
	shuffled := slices.SortedFunc(maps.Keys(region), func(a, b string) int {
		return cmp.Or(cmp.Compare(crc32.ChecksumIEEE([]byte(a)), crc32.ChecksumIEEE([]byte(b))), cmp.Compare(a, b))
	})
	var firsts []string
	var ownFirst string
	fedBy := map[string][]string{} // Each machine's latest first, and the nodes that it feeds.
	for _, addr := range shuffled {
		machine := region[addr]
		group := fedBy[machine]
		if machine == "" || len(group) == 0 || len(group) > FanOut {
			group, firsts = nil, append(firsts, addr)
		}
		if fedBy[machine] = append(group, addr); addr == self {
			ownFirst = fedBy[machine][0]
		}
	}
	relays := relaysAbove(ownFirst, firsts)
	if ownFirst == self || ownFirst == "" {
		return relays
	}
	return slices.Insert(relays, 0, ownFirst)
}

// relaysAbove returns a node's relays in a tree whose nodes fill levels of fanOut, fanOut² and so on. They are in
// the level above its own, and the children of one relay have different spares, so that they scatter when it fails.
func relaysAbove(self string, order []string) []string {
	var above []string
	place := slices.Index(order, self)
	for width := FanOut; place >= width; width *= FanOut {
		above, order, place = order[:width], order[width:], place-width
	}
	if above == nil {
		return nil
	}
	stride := 1 + 2*(place/len(above)) // Odd, so its first multiples differ modulo a power of two.
	relays := make([]string, relaysPerNode)
	for i := range relays {
		relays[i] = above[(place+i*stride)%len(above)]
	}
	return relays
}
