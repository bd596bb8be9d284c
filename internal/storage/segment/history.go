package segment

import (
	"io"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/storage/row"
)

// A segment of the history holds versions of rows that have been replaced, in order of their keys. It has no lists
// and no filter, and its records differ in two ways:
//
//   - Each row's revision is followed by the distance to the revision that replaced it.
//   - A deletion does not name its anchor. So deletions have records of their own, of the form unnamed, with the anchor's ID.
const (
	unnamed form = 0
	// historyBlockBytes keeps the index, which stays in memory, to a thousandth of the file.
	historyBlockBytes = 4 * pageBytes
)

// HistoryWriter writes a segment of the history. After an error it does nothing, and Finish returns the error.
type HistoryWriter struct {
	w   *Writer
	key []byte
}

// NewHistoryWriter returns a writer that has written nothing.
func NewHistoryWriter(out io.Writer, cluster *ident.Cluster) *HistoryWriter {
	w := NewWriter(out, Layout{Cluster: cluster})
	w.footer.History, w.rows.blockBytes = true, historyBlockBytes
	return &HistoryWriter{w: w}
}

// Add adds a well-formed version, whose key comes after all before it. It returns the writer's first error.
func (h *HistoryWriter) Add(position row.Position, v row.Version) error {
	h.key = row.AppendVersion(append(h.key[:0], position...), v.Revision)
	if h.w.follow(h.key) {
		h.w.addVersion(position, v)
	}
	return h.w.err
}

// Copy is Add, for the version that a cursor of the history is at. It leaves the peer's id packed.
func (h *HistoryWriter) Copy(c *Cursor) error {
	w := h.w
	if !w.follow(c.key) {
		return w.err
	}
	w.enterTable(c.key)
	if named := len(c.name) > 0; !w.isOpen(c.anchor, named) {
		w.endAnchor()
		w.beginAnchor(c.anchor, c.name, named)
	}
	next, r := c.state, &c.table.Runs[c.state.run-1]
	next.run = w.runOf(r.Names, r.Wildcard)
	w.addRow(next, c.peer, c.payload, nil)
	return w.err
}

// Finish ends the segment.
func (h *HistoryWriter) Finish() error { return h.w.Finish() }
