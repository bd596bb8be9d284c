package skeleton

import (
	"slices"

	"quillhouse.example/pemba/internal/model/tuple"
)

// mendingLinks bounds what the log spends on one side of one hub, for one cut.
const mendingLinks = 2048

// cutNesting is the writer's, and precedes the publishing of an edit after which a nesting link is not plainly there.
// An import's edits come in no order, so the links that a hub would be mended by may be about to change:
// it may not read those.
func (g *Graph) cutNesting(link nesting, revision tuple.Revision, mayRead bool) {
	if g.hubs.cuts != nil {
		g.hubs.cuts = append(g.hubs.cuts, link)
	}
	for _, h := range g.hubs.all {
		g.mend(h, link, revision, mayRead)
	}
}

// mend takes from a hub's groups the centres that they had only by a link. In a dense hierarchy they keep nearly all. If that
// takes too long, or it may not read the graph, it gives up the centres in doubt. It reports whether the hub may have relied on the link.
func (g *Graph) mend(h *hub, cut nesting, revision tuple.Revision, mayRead bool) (relied bool) {
	for _, d := range [...]Direction{Down, Up} {
		near, far := d.orient(cut.parent, cut.child)
		side := h.sides[d]
		doubt := doubt{side.cell(far), h.live.Load()}
		if doubt.centres &= doubt.cell.centres.Load(); doubt.centres == 0 || !side.cell(near).precedes(doubt.cell) {
			continue
		}
		m := mender{Graph: g, hub: h, side: d, revision: revision}
		if relied = true; mayRead {
			m.links = mendingLinks
		}
		h.live.And(^m.settle(doubt))
	}
	return relied
}

// precedes reports whether a link from one group may give another its centres.
func (c *hubCell) precedes(other *hubCell) bool { return c.group != 0 && c.rank < other.rank }

// mender is the mending of one side of a hub, by the links that the graph has at a revision.
type mender struct {
	*Graph
	hub      *hub
	side     Direction
	revision tuple.Revision
	// links is how many more it may follow.
	links int
}

// doubt is some centres that a group may have lost.
type doubt struct {
	cell    *hubCell
	centres uint64
}

// settle follows a doubt as far as it spreads, and returns the centres that it had no time for.
func (m *mender) settle(first doubt) (unsettled uint64) {
	for doubts := []doubt{first}; len(doubts) > 0; doubts = doubts[1:] {
		cell := doubts[0].cell
		lost := doubts[0].centres & cell.centres.Load()
		if lost == 0 {
			continue
		}
		m.eachCell(cell, Up-m.side, func(before *hubCell) {
			if before.precedes(cell) {
				lost &^= before.centres.Load()
			}
		})
		if lost != 0 {
			lost &^= m.hub.centresAt(cell.group)
			cell.centres.And(^lost)
			m.eachCell(cell, m.side, func(next *hubCell) {
				if cell.precedes(next) && next.centres.Load()&lost != 0 {
					doubts = append(doubts, doubt{next, lost})
				}
			})
		}
		if m.links < 0 {
			unsettled |= lost
		}
	}
	return unsettled
}

// eachCell visits the cells of the groups next to one, unless that is more than the mender has time for.
func (m *mender) eachCell(from *hubCell, d Direction, visit func(*hubCell)) {
	if m.overlaysAt(ever).lack(from.group, d) {
		m.links = -1
	}
	words, at := m.entry(from.group, d)
	if m.links -= 1 + at.Weight(words); m.links >= 0 {
		m.hub.eachNext(m.Graph, m.hubs.scratch.readUnguarded(words, at, m.revision), d, func(next Vertex) { visit(m.hub.sides[m.side].cell(next)) })
		m.hubs.scratch.Reset()
	}
}

// eachNext visits the groups of a hub's set that a group's plain links lead to.
func (h *hub) eachNext(g *Graph, links Edges, d Direction, visit func(Vertex)) {
	moves := h.layout.Sets[h.set].Moves[d]
	for e := range links.All {
		if slices.Contains(moves.Along(g.Lane(e)), h.set) {
			visit(g.Target(e))
		}
	}
}
