package feed

import (
	"cmp"
	"hash/crc32"
	"slices"
)

const (
	// fanOut is how many nodes a voter or relay feeds while all is well.
	fanOut = 16
	// relaysPerNode is how many relays a node tries before it turns to the voter.
	relaysPerNode = 3
)

// relaysOf returns the relays that feed a node, best first, or none if the voter does.
//
// The region's nodes are shuffled, so that the top of the tree is not all one cell or machine, and
// fill levels of fanOut, fanOut² and so on. A node's relays are in the level above its own, and the
// children of one relay have different spares, so that they scatter when it fails.
func relaysOf(self string, region []string) []string {
	order := slices.Clone(region)
	slices.SortFunc(order, func(a, b string) int {
		return cmp.Or(cmp.Compare(crc32.ChecksumIEEE([]byte(a)), crc32.ChecksumIEEE([]byte(b))), cmp.Compare(a, b))
	})
	var above []string
	place := slices.Index(order, self)
	for width := fanOut; place >= width; width *= fanOut {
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
