package replica

import (
	"slices"

	"quillhouse.example/pemba/internal/ident"
	"quillhouse.example/pemba/internal/placement"
	"quillhouse.example/pemba/internal/tuple"
)

// routedCells is how many of its region's cells a node turns to, so that its peers stay few in any cluster.
const routedCells = 4

// Routes says where each slot can be read, as seen from one node. It is immutable.
type Routes struct {
	// Self is this node, as the placement lists it or, if it does not, as it was configured.
	Self *placement.Member
	// Placement is nil until the log has one.
	Placement *placement.Placement
	// Revision is that of the placement's record.
	Revision tuple.Revision

	served ident.SlotSet
	owners []*placement.Member // the same number for each slot
}

func newRoutes(self placement.Member, p *placement.Placement, revision tuple.Revision) *Routes {
	r := &Routes{Self: &self, Placement: p, Revision: revision}
	if p == nil {
		return r
	}
	if m := p.Member(self.Name); m != nil {
		r.Self = m
	}
	tables := nearestTables(p.Region(r.Self.Region), r.Self.Cell, routedCells)
	r.owners = make([]*placement.Member, 0, ident.Slots*len(tables))
	for slot := range ident.Slot(ident.Slots) {
		for _, table := range tables {
			r.owners = append(r.owners, table.Owner(slot))
		}
	}
	return r
}

// nearestTables returns the tables of a region's filled cells, in a ring that starts at the given cell.
func nearestTables(region *placement.Region, cell, limit int) []*placement.Table {
	if region == nil {
		return nil
	}
	start := max(0, slices.Index(region.Cells, region.Cell(cell)))
	var tables []*placement.Table
	for i := 0; i < len(region.Cells) && len(tables) < limit; i++ {
		if table := region.Cells[(start+i)%len(region.Cells)].Current(); len(table.Members()) > 0 {
			tables = append(tables, table)
		}
	}
	return tables
}

// Serves reports whether the slot is complete on this node's disk.
func (r *Routes) Serves(slot ident.Slot) bool { return r.served.Has(slot) }

// Served returns the slots that are complete on this node's disk.
func (r *Routes) Served() ident.SlotSet { return r.served }

// Owners returns the slot's owner in this node's cell, then its owners in the region's nearest other cells.
// It may include Self, even while this node does not serve the slot.
func (r *Routes) Owners(slot ident.Slot) []*placement.Member {
	n := len(r.owners) / ident.Slots
	return r.owners[int(slot)*n : (int(slot)+1)*n : (int(slot)+1)*n]
}

// Remote returns the slot's owners in two cells of each other region: first one from each, then the second.
func (r *Routes) Remote(slot ident.Slot) []*placement.Member {
	if r.Placement == nil {
		return nil
	}
	var ranks [2][]*placement.Member
	regions := r.Placement.Regions()
	start := slices.Index(regions, r.Placement.Region(r.Self.Region)) + 1
	for i := range regions {
		if region := regions[(start+i)%len(regions)]; region.Name != r.Self.Region {
			for rank, table := range nearestTables(region, r.Self.Cell, len(ranks)) {
				ranks[rank] = append(ranks[rank], table.Owner(slot))
			}
		}
	}
	return append(ranks[0], ranks[1]...)
}

// Region returns the members of this node's region, ordered by cell and name.
func (r *Routes) Region() []*placement.Member {
	if r.Placement == nil || r.Placement.Region(r.Self.Region) == nil {
		return nil
	}
	return r.Placement.Region(r.Self.Region).Members
}
