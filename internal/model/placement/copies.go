package placement

import (
	"fmt"
	"slices"
	"strings"
)

// Copies is the rule for rows that the log does not have: those of a large import, and those that it has trimmed.
//
// Such rows are safe once a majority of the regions with nodes have them, and more regions than any minority of all,
// counting those that have only a voter. An import's commit, a trim and the removal of a region each wait for that.
// A slot's move stays within its region, and keeps that region's copy.
type Copies struct {
	// withNodes and withoutNodes are sorted, and together name every region.
	withNodes, withoutNodes []string
}

// Copies returns the rule for the placement, beside a log whose voters are in the given regions.
func (p *Placement) Copies(voterRegions []string) Copies {
	var c Copies
	for _, r := range p.regions {
		c.withNodes = append(c.withNodes, r.Name)
	}
	c.withoutNodes = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(voterRegions))), func(name string) bool { return p.Region(name) != nil })
	return c
}

// Regions counts those that have a node or a voter.
func (c Copies) Regions() int { return len(c.withNodes) + len(c.withoutNodes) }

// Needed returns how many regions must have a row.
func (c Copies) Needed() int {
	largestMinority := (c.Regions() - 1) / 2
	return max(len(c.withNodes)/2, largestMinority) + 1
}

// CheckLayout fails if too few regions have nodes for any row to be safe.
func (c Copies) CheckLayout() error {
	if len(c.withNodes) >= c.Needed() {
		return nil
	}
	return fmt.Errorf("%d of the %d regions must have nodes for the data to outlive any minority, but there are nodes only in %s, and none in %s",
		c.Needed(), c.Regions(), strings.Join(c.withNodes, ", "), strings.Join(c.withoutNodes, ", "))
}
