package router

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/protocol/checkstream"
)

// A router's streams stay few in any cluster.
const (
	// wantedNodes is how many nodes a router would share its checks between. It takes whole cells until it has them.
	wantedNodes    = 8
	sparesAtHome   = 4
	sparesInRegion = 2
	// maxFarCell is the widest cell that a router keeps streams to in another region, besides its spares there.
	maxFarCell = 4
)

// directory is what the nodes have said about their cluster.
type directory struct {
	cluster   string
	placement *placement.Placement
	// encoded is the placement's form on the wire, and replaced that of the one before.
	encoded, replaced []byte
	// viaLoopback is set if the placement's loopback addresses are on this machine.
	viaLoopback bool
	// seed spreads routers over cells and spares.
	seed int
}

func newDirectory() directory { return directory{seed: rand.IntN(1 << 20)} }

// routes ranks the nodes that a router uses. It is immutable.
type routes struct {
	// nodes[:usual] share the checks, nodes[usual:home] are spares in their region, and the rest are elsewhere or unknown.
	nodes       []*node
	usual, home int
	// owners has, for each of the usual nodes' cells, the place in nodes of each slot's owner. farOwners
	// has the same for cells in other regions, which would pay for rounds if a whole region's checks came to any node.
	owners, farOwners []*[ident.Slots]int16
	// sharded is set if some node lacks some slot.
	sharded bool
}

// unreachable is the place of an owner that is not among the nodes.
const unreachable = -1

// learn takes in a node's directory.
func (r *Router) learn(from *node, message []byte) error {
	said, err := checkstream.ReadDirectory(message)
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	d := &r.directory
	d.cluster = cmp.Or(d.cluster, said.Cluster)
	if d.cluster != said.Cluster {
		return fault.Unavailable("it belongs to another cluster than the first node that answered")
	}
	// A node that trails the log greets with the placement before. Going back to it could drop that node for
	// one that greets with the new placement, and so on without end.
	trails := from.region == "" && bytes.Equal(d.replaced, said.Placement)
	changed := !trails && !bytes.Equal(d.encoded, said.Placement)
	if changed {
		p, err := placement.Decode(said.Placement)
		if err != nil {
			return err
		}
		d.placement, d.encoded, d.replaced, d.viaLoopback = p, said.Placement, d.encoded, isLoopback(from.addr)
	}
	if d.placement == nil {
		return checkstream.ErrMalformed
	}
	if m := d.placement.Member(said.Node); m != nil && from.region != m.Region {
		from.region, changed = m.Region, true
	}
	if !changed {
		return nil
	}
	return r.reroute()
}

// reroute chooses the nodes to use, connects to those that are new, and lets go of the rest. The caller holds r.mu.
func (r *Router) reroute() error {
	if r.ctx.Err() != nil {
		return nil
	}
	home := r.home()
	tables, farTables := r.directory.tables(home), r.directory.farTables(home)
	usual := r.directory.addresses(tables)
	spares, far := r.directory.others(home, usual)
	far = append(far, r.directory.addresses(farTables)...)
	for _, addr := range r.config.Endpoints {
		if n := r.nodes[addr]; n != nil && home != "" && n.region == home {
			spares = append(spares, addr)
		} else {
			far = append(far, addr)
		}
	}
	next, places := new(routes), map[string]int16{}
	var ends [3]int
	for rank, addrs := range [...][]string{usual, spares, far} {
		for _, addr := range addrs {
			if _, used := places[addr]; used {
				continue
			}
			n, err := r.nodeAt(addr)
			if err != nil {
				return err
			}
			places[addr], next.nodes = int16(len(next.nodes)), append(next.nodes, n)
		}
		ends[rank] = len(next.nodes)
	}
	next.usual, next.home = ends[0], ends[1]
	for _, table := range tables {
		next.sharded = next.sharded || len(table.Members()) > 1
		next.owners = append(next.owners, r.directory.owners(table, places))
	}
	for _, table := range farTables {
		next.farOwners = append(next.farOwners, r.directory.owners(table, places))
	}
	r.routes = next
	for c := range r.callers {
		c.follow(next)
	}
	for addr, n := range r.nodes {
		if _, used := places[addr]; !used {
			n.retire()
			delete(r.nodes, addr)
		}
	}
	return nil
}

func (r *Router) home() string {
	for _, addr := range r.config.Endpoints {
		if n := r.nodes[addr]; n != nil && n.region != "" {
			return n.region
		}
	}
	return ""
}

// owners returns the place of each slot's owner in a cell, given the places of addresses.
func (d *directory) owners(table *placement.Table, places map[string]int16) *[ident.Slots]int16 {
	byMember := map[*placement.Member]int16{}
	for _, m := range table.Members() {
		byMember[m] = unreachable
		if d.reaches(m) {
			byMember[m] = places[m.API]
		}
	}
	owners := new([ident.Slots]int16)
	for slot := range owners {
		owners[slot] = byMember[table.Owner(ident.Slot(slot))]
	}
	return owners
}

// tables returns those of the cells that this router would use in a region. They are in the placement's order,
// so that all routers with the same cells pick the same one for a subject.
func (d *directory) tables(region string) []*placement.Table {
	if d.placement == nil || d.placement.Region(region) == nil {
		return nil
	}
	cells := d.placement.Region(region).Cells
	used := make([]*placement.Table, len(cells))
	for i, nodes := 0, 0; i < len(cells) && nodes < wantedNodes; i++ {
		cell := (d.seed + i) % len(cells)
		used[cell] = cells[cell].Current()
		nodes += len(used[cell].Members())
	}
	return slices.DeleteFunc(used, func(t *placement.Table) bool { return t == nil || len(t.Members()) == 0 })
}

// farTables returns that of one cell in each other region whose cells are narrow.
func (d *directory) farTables(home string) (tables []*placement.Table) {
	if d.placement == nil {
		return nil
	}
	for _, region := range d.placement.Regions() {
		cells := slices.DeleteFunc(d.tables(region.Name), func(t *placement.Table) bool { return len(t.Members()) > maxFarCell })
		if region.Name != home && len(cells) > 0 {
			tables = append(tables, cells[d.seed%len(cells)])
		}
	}
	return tables
}

func (d *directory) addresses(tables []*placement.Table) (addrs []string) {
	for _, table := range tables {
		for _, m := range table.Members() {
			if d.reaches(m) {
				addrs = append(addrs, m.API)
			}
		}
	}
	return addrs
}

// others returns the addresses to turn to when the usual ones fail.
func (d *directory) others(home string, usual []string) (spares, far []string) {
	if d.placement == nil {
		return nil, nil
	}
	for _, region := range d.placement.Regions() {
		var addrs []string
		for _, m := range region.Members {
			if d.reaches(m) && !slices.Contains(usual, m.API) {
				addrs = append(addrs, m.API)
			}
		}
		if region.Name == home {
			spares = d.some(addrs, sparesAtHome)
		} else {
			far = append(far, d.some(addrs, sparesInRegion)...)
		}
	}
	return spares, far
}

// reaches is false for an address that would name this machine rather than the member's.
func (d *directory) reaches(m *placement.Member) bool {
	return m.API != "" && m.State != placement.Out && (d.viaLoopback || !isLoopback(m.API))
}

// some returns a few addresses from all along a list, and so from different cells.
func (d *directory) some(addrs []string, count int) (chosen []string) {
	count = min(count, len(addrs))
	for i := range count {
		chosen = append(chosen, addrs[(d.seed+i*len(addrs)/count)%len(addrs)])
	}
	return chosen
}
