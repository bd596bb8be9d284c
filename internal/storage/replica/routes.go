package replica

import (
	"slices"
	"sync"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/succession"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
)

// A node turns to only so many cells of its own region, and of each other, so its peers are few in any cluster.
const (
	routedCells = 4
	remoteCells = 2
)

// Routes says where each slot can be read, as seen from one node. It is immutable.
type Routes struct {
	// Self is this node, as the placement lists it or, if it does not, as it was configured.
	Self *placement.Member
	// Placement is nil until the log has one.
	Placement *placement.Placement
	// Revision is that of the placement's record.
	Revision tuple.Revision
	// Time is that record's, or a later one if the node took the placement from a checkpoint.
	Time tuple.Time

	// listedAt is zero unless this node was in an earlier placement and is not in this one. It is then its last head's time as a member.
	listedAt tuple.Time

	version uint64 // counts changes to served
	served  ident.SlotSet
	owners  []*placement.Member // the same number for each slot
	// tables returns the tables that reads try in turn: those behind Owners, then those behind Remote.
	tables func() []*placement.Table
}

func newRoutes(self placement.Member, p *placement.Placement, revision tuple.Revision) *Routes {
	r := &Routes{Self: &self, Placement: p, Revision: revision, tables: func() []*placement.Table { return nil }}
	if p == nil {
		return r
	}
	if m := p.Member(self.Name); m != nil {
		r.Self = m
	}
	tables := nearestTables(p.Region(r.Self.Region), r.Self.Cell, routedCells)
	r.tables = sync.OnceValue(func() []*placement.Table { return append(tables, r.remoteTables(remoteCells)...) })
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

// Reslotted reports whether any slot has been served or withdrawn since the earlier routes.
func (r *Routes) Reslotted(earlier *Routes) bool { return r.version != earlier.version }

// Owners returns the slot's owner in this node's cell, then its owners in the region's nearest other cells.
// It may include Self, even while this node does not serve the slot.
func (r *Routes) Owners(slot ident.Slot) []*placement.Member {
	n := len(r.owners) / ident.Slots
	return r.owners[int(slot)*n : (int(slot)+1)*n : (int(slot)+1)*n]
}

// Remote returns the slot's owners in two cells of each other region: first one from each, then the second.
func (r *Routes) Remote(slot ident.Slot) []*placement.Member {
	var owners []*placement.Member
	for _, table := range r.tables()[len(r.Owners(slot)):] {
		owners = append(owners, table.Owner(slot))
	}
	return owners
}

// remoteTables returns the tables of up to limit cells in each other region: first one from each, and so on.
func (r *Routes) remoteTables(limit int) []*placement.Table {
	var ranks [][]*placement.Table
	regions := r.Placement.Regions()
	start := slices.Index(regions, r.Placement.Region(r.Self.Region)) + 1
	for i := range regions {
		region := regions[(start+i)%len(regions)]
		if region.Name == r.Self.Region {
			continue
		}
		for rank, table := range nearestTables(region, r.Self.Cell, limit) {
			if rank == len(ranks) {
				ranks = append(ranks, nil)
			}
			ranks[rank] = append(ranks[rank], table)
		}
	}
	return slices.Concat(ranks...)
}

// Region returns the members of this node's region, ordered by cell and name.
func (r *Routes) Region() []*placement.Member {
	if r.Placement == nil || r.Placement.Region(r.Self.Region) == nil {
		return nil
	}
	return r.Placement.Region(r.Self.Region).Members
}

// Succession returns what decides whether clients follow the cluster, given the log's epochs. It needs the Cluster.
func (r *Replica) Succession(epochs token.Epochs) succession.Cluster {
	c := succession.Cluster{Name: string(r.Cluster().Name[:]), Epochs: epochs, Lineage: r.Head().Lineage}
	if p := r.Routes().Placement; p != nil {
		c.Promotion = p.Promotion()
	}
	return c
}
