package router

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/succession"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/checkstream"
)

// A client's streams stay few in any cluster.
const (
	// wantedNodes is how many nodes a client would share its checks between. It takes whole cells until it has them.
	wantedNodes    = 8
	sparesAtHome   = 4
	sparesInRegion = 2
	// maxFarCell is the widest cell that a client keeps streams to in another region, besides its spares there.
	maxFarCell = 4
)

// directory is what the nodes have said about their cluster.
type directory struct {
	// These are as in a greeting.
	cluster, history, secret string
	hasher                   *ident.Cluster
	routingRefusal           string
	// identity and idSince are from the greeting with the newest head, which was at identifiedAt.
	identity     succession.Identity
	idSince      string
	identifiedAt tuple.Revision
	newest       *newestToken
	// takenOnTrust is set if the first greeting did not tell whether the cluster awaits a promotion.
	takenOnTrust bool

	// revision is the placement's, or zero if its node did not say.
	revision  tuple.Revision
	encoded   []byte
	placement *placement.Placement
	// viaLoopback is set if the placement's loopback addresses seem to be on this machine, and not beyond a tunnel.
	viaLoopback bool
	// seed spreads clients over cells and spares.
	seed int
}

func newDirectory() directory { return directory{newest: new(newestToken), seed: rand.IntN(1 << 20)} }

// routes ranks the nodes that a client uses. It is immutable.
type routes struct {
	// usual share the checks, spares are the rest of the home region, and far are elsewhere or unknown.
	usual, spares, far []*node
	// cells are the usual nodes' own. farCells are in other regions, which would pay for rounds if a
	// whole region's checks came to any node.
	cells, farCells []*cell
	// sharded is set if some node lacks some slot.
	sharded bool
	// hasher is as in a greeting.
	hasher *ident.Cluster
}

// cell finds the owners of slots in one copy of the data.
type cell struct {
	// nodes has nil for a member that cannot be reached.
	nodes  []*node
	places [ident.Slots]uint16
}

func (c *cell) owner(slot ident.Slot) *node { return c.nodes[c.places[slot]] }

// learn takes in a node's directory, for all of the group's routers.
func (r *Router) learn(from *link, said *checkstream.Directory) error {
	g := r.group
	g.mu.Lock()
	defer g.mu.Unlock()
	if from.life.Err() != nil {
		return context.Cause(from.life)
	}
	d, was := &g.directory, g.directory
	_, admitted := g.links[from]
	if !admitted {
		if err := g.admit(from); err != nil {
			return err
		}
	}
	if d.placement == nil || g.isNews(said) {
		p, err := placement.Decode(said.Placement)
		if err != nil {
			return err
		}
		d.placement, d.encoded, d.revision = p, said.Placement, said.Revision
		maps.DeleteFunc(g.admitted, func(addr, _ string) bool {
			return !slices.Contains(g.config.Endpoints, addr) && !slices.ContainsFunc(p.Members(), func(m *placement.Member) bool { return m.API == addr })
		})
	}
	home := g.home()
	m := d.placement.Member(said.Node)
	if !admitted {
		room := balancedStreams
		if isDirect := !from.node.endpoint || (m != nil && m.API == from.node.addr); isDirect {
			room = directStreams
		}
		from.streams = make(chan struct{}, room)
	}
	if m != nil {
		g.admitted[from.node.addr] = m.Region
		d.viaLoopback = d.viaLoopback || sameLoopback(from.node.addr, m.API)
	}
	r.usesDirectory = true
	changed := d.placement != was.placement || d.hasher != was.hasher || d.viaLoopback != was.viaLoopback || g.home() != home
	for other := range g.routers {
		if changed || other == r {
			other.reroute()
		}
	}
	return nil
}

// isNews is false for the placement of a node that trails the log. A node of an earlier release gives no
// revision, so its placement counts only while no link is to a node that does.
func (g *Group) isNews(said *checkstream.Directory) bool {
	if said.Revision != 0 {
		return said.Revision > g.directory.revision
	}
	for l := range g.links {
		if l.level2 && l.ctx.Err() == nil {
			return false
		}
	}
	return !bytes.Equal(g.directory.encoded, said.Placement)
}

// reroute chooses the nodes to use, connects to those that are new, and lets go of the rest.
func (r *Router) reroute() {
	if r.ctx.Err() != nil {
		return
	}
	d, home := &r.group.directory, r.group.home()
	if !r.usesDirectory {
		d = new(directory)
	}
	tables, farTables := d.tables(home), d.farTables(home)
	next := &routes{hasher: d.hasher, sharded: slices.ContainsFunc(tables, func(t *placement.Table) bool { return len(t.Members()) > 1 })}
	usual := d.addresses(tables)
	spares, far := d.others(home, usual)
	far = append(far, d.addresses(farTables)...)
	for _, addr := range r.group.config.Endpoints {
		if home != "" && r.group.admitted[addr] == home {
			spares = append(spares, addr)
		} else {
			far = append(far, addr)
		}
	}
	used := map[string]*node{}
	use := func(addrs []string) (nodes []*node) {
		for _, addr := range addrs {
			if used[addr] == nil {
				used[addr] = r.nodeAt(addr)
				nodes = append(nodes, used[addr])
			}
		}
		return nodes
	}
	next.usual, next.spares, next.far = use(usual), use(spares), use(far)
	next.cells, next.farCells = d.cells(tables, used), d.cells(farTables, used)
	r.routes.Store(next)
	r.outage.noteChange()
	for addr, n := range r.nodes {
		if used[addr] == nil {
			n.cancel()
			delete(r.nodes, addr)
		}
	}
}

func (g *Group) home() string {
	for _, addr := range g.config.Endpoints {
		if region := g.admitted[addr]; region != "" {
			return region
		}
	}
	return ""
}

func (r *Router) nodeAt(addr string) *node {
	if n := r.nodes[addr]; n != nil {
		return n
	}
	ctx, cancel := context.WithCancel(r.ctx)
	n := &node{router: r, addr: addr, endpoint: slices.Contains(r.group.config.Endpoints, addr), cancel: cancel}
	r.nodes[addr] = n
	r.running.Go(func() { n.run(ctx) })
	return n
}

// tables returns those of the cells that this client would use in a region. They are in the placement's order,
// so that all clients with the same cells pick the same one for a subject.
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

// cells finds the members of some tables among the nodes in use.
func (d *directory) cells(tables []*placement.Table, used map[string]*node) (cells []*cell) {
	for _, table := range tables {
		c, places := &cell{nodes: make([]*node, len(table.Members()))}, map[*placement.Member]uint16{}
		for i, m := range table.Members() {
			places[m] = uint16(i)
			if d.reaches(m) {
				c.nodes[i] = used[m.API]
			}
		}
		for slot := range c.places {
			c.places[slot] = places[table.Owner(ident.Slot(slot))]
		}
		cells = append(cells, c)
	}
	return cells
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

// allFailed reports whether the last try to connect has failed for every node.
func (r *routes) allFailed() bool {
	return !slices.ContainsFunc(slices.Concat(r.usual, r.spares, r.far), func(n *node) bool { return !n.failed.Load() })
}

// first returns the first of the preferred links, or nil.
func (r *routes) first(pick, refusals int) *link {
	for l := range r.preferred(pick, refusals) {
		return l
	}
	return nil
}

// preferred yields the links that are up, best first. Each refusal moves the start one rank further away.
// Nodes that are stopping or slow come last.
func (r *routes) preferred(first, refusals int) iter.Seq[*link] {
	return func(yield func(*link) bool) {
		for rank := range 6 {
			lastResort := rank >= 3
			nodes, start := r.usual, first+refusals
			switch (rank + refusals) % 3 {
			case 1:
				nodes = r.spares
			case 2:
				nodes, start = slices.SortedFunc(slices.Values(r.far), nearer), 0
			}
			for i := range nodes {
				if l := nodes[(start+i)%len(nodes)].up(); l != nil && l.isLastResort() == lastResort && !yield(l) {
					return
				}
			}
		}
	}
}

func (l *link) isLastResort() bool { return l.stopping || l.node.slow.Load() }

func nearer(a, b *node) int { return cmp.Compare(a.distance.Load(), b.distance.Load()) }
