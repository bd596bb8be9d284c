package skeleton

import (
	"math/bits"
	"slices"
	"sync/atomic"
	"unsafe"

	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// A hub has up to hubCentres, one for each bit of a word.
	hubCentres = 64
	// Each side of a hub has at most hubGroups, and is found within hubLinks.
	hubGroups, hubLinks = 1 << 17, 1 << 19
)

// hub is an index of reachability by landmarks. Its centres are groups that long searches have passed, half way down a
// hierarchy or near a lone link. It knows which of them lie above each group around them, and which below.
// So if one centre lies between two groups, a search between those is over at once.
//
// Invariant: at every published revision from its own on, and under its layout, a group's live centres are right. A group
// has a centre only if it is that one, or has a link with no payload from a group of lower rank that has it. Before such a link is
// removed or given a payload, the log mends the hub. No group ever gains a centre.
type hub struct {
	layout *Layout
	since  tuple.Revision
	// All its groups are of one set.
	set     SetIndex
	centres []Vertex
	// sides has the groups below the centres, and those above them.
	sides [2]hubSide
	links int
	// live has the centres that the log has been able to mend, and used those that searches have crossed.
	live, used atomic.Uint64
}

// hubSide is a hash table that is probed linearly, and has an empty cell.
type hubSide []hubCell

type hubCell struct {
	group Vertex
	// rank grows along every link that leads away from the centres, unless that closes a cycle.
	rank    uint32
	centres atomic.Uint64
}

// cell returns a group's, or else an empty one.
func (s hubSide) cell(group Vertex) *hubCell {
	i, _ := bits.Mul64(uint64(group)*Spread, uint64(len(s)))
	for s[i].group != group && s[i].group != 0 {
		if i++; i == uint64(len(s)) {
			i = 0
		}
	}
	return &s[i]
}

// centresAt returns the bit of the centre that a group is, or zero.
func (h *hub) centresAt(group Vertex) uint64 {
	if i := slices.Index(h.centres, group); i >= 0 {
		return 1 << i
	}
	return 0
}

func (h *hub) isLive(l *Layout) bool { return h.live.Load() != 0 && h.layout == l }

// crosses reports whether a centre lies below one of the high groups and above the low one.
func (h *hub) crosses(v *View, high []Userset, low Userset) bool {
	if low.Set != h.set || h.layout != v.Layout || h.since > v.Revision {
		return false
	}
	aboveLow := h.sides[Down].cell(low.Vertex).centres.Load() & h.live.Load()
	for i := 0; i < len(high) && aboveLow != 0; i++ {
		if between := aboveLow & h.sides[Up].cell(high[i].Vertex).centres.Load(); between != 0 && high[i].Set == h.set {
			if h.used.Load()&between == 0 {
				h.used.Or(between & -between)
			}
			return true
		}
	}
	return false
}

func (h *hub) sizeBytes() int {
	if h == nil {
		return 0
	}
	return int(unsafe.Sizeof(hubCell{})) * (len(h.sides[Down]) + len(h.sides[Up]))
}
