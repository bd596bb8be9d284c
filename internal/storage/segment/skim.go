package segment

import (
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
)

// Skim visits at most so many rows from the cursor's on, while they are in its table and their anchor is below a
// key's. It spells none of them, so a visit may use only Anchor, Revision, Edge and Names, and is given the number of the row's run.
// It returns how many it has passed. If a visit returns false, the cursor stays at that row.
func (c *Cursor) Skim(below []byte, most int, visit func(run int) (more bool)) (passed int) {
	table := c.table
	end := boundOf(below, table.Prefix)
	for passed < most && c.table == table && end.compare(c.anchor) > 0 && visit(c.state.run-1) {
		c.advance()
		passed++
	}
	if c.Valid() && passed > 0 {
		c.spell()
	}
	return passed
}

// Edge returns the ID of the row's peer, and its payload.
func (c *Cursor) Edge() (peer ident.ID, payload tuple.Payload, err error) {
	var name [128]byte
	if len(c.payload) > 0 {
		payload, err = tuple.DecodePayload(c.payload)
	}
	return ident.Of(&c.segment.cluster, c.table.Runs[c.state.run-1].peerType, unpack(name[:0], c.peer, c.state.form)), payload, err
}

// Names sets the side, the ids and the payload of an edge, whose memory it reuses. They are valid until the cursor moves.
func (c *Cursor) Names(e *row.Edge) (err error) {
	e.Side, e.AnchorID, e.PeerID, e.Payload = c.table.Side(), c.name, unpack(e.PeerID[:0], c.peer, c.state.form), tuple.Payload{}
	if len(c.payload) > 0 {
		e.Payload, err = tuple.DecodePayload(c.payload)
	}
	return err
}

// RunEdges returns, for each run of a table of resources, an edge that stands for all its rows. Its peer's id is the
// wildcard, or empty.
func (c *Cursor) RunEdges() (edges []row.Edge) {
	for _, r := range c.table.Runs {
		e := r.edge(&c.table.description)
		if r.Wildcard {
			e.PeerID = []byte(tuple.Wildcard)
		}
		edges = append(edges, e)
	}
	return edges
}
