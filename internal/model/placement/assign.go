package placement

import (
	"cmp"
	"slices"
)

// AssignCells spreads each region's members over the given number of cells, as evenly as it can while
// keeping the nodes of one machine in one cell, so that losing a machine leaves the other cells whole.
// A region with fewer machines than that gets one cell for each machine.
func AssignCells(members []Member, cells int) {
	type machine struct{ region, name, soleNode string }
	var groups [][]*Member
	index := map[machine]int{}
	for i := range members {
		m := &members[i]
		key := machine{region: m.Region, name: m.Machine}
		if m.Machine == "" {
			key.soleNode = m.Name
		}
		if _, seen := index[key]; !seen {
			index[key], groups = len(groups), append(groups, nil)
		}
		groups[index[key]] = append(groups[index[key]], m)
	}
	slices.SortStableFunc(groups, func(a, b []*Member) int { return cmp.Compare(len(b), len(a)) })

	widths := map[string][]int{}
	for _, group := range groups {
		region := group[0].Region
		if widths[region] == nil {
			widths[region] = make([]int, max(cells, 1))
		}
		narrowest := slices.Index(widths[region], slices.Min(widths[region]))
		widths[region][narrowest] += len(group)
		for _, m := range group {
			m.Cell = narrowest
		}
	}
}

// CellFor returns the cell that Join would choose for a node, among members whose cells have been assigned.
func CellFor(node Member, members []Member) int {
	p, err := New(members)
	if err != nil { // There are none, or founding the cluster will fail too.
		return 0
	}
	return cmp.Or(p.Region(node.Region), new(Region)).chooseCell(node)
}
