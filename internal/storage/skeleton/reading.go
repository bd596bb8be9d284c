package skeleton

import "quillhouse.example/pemba/internal/platform/reclaim"

// Reading is a view whose links can be read. Those that it gives last until Close, after which the graph reuses their
// memory. Only the strings of their payloads last longer. The zero value is closed, and an open one must not be copied.
type Reading struct {
	View
	pin reclaim.Pin
}

// Open begins to read a view, and ends any earlier reading.
func (r *Reading) Open(v View) {
	r.Close()
	if r.View = v; v.Graph != nil {
		r.pin = v.Graph.readers.Pin()
	}
}

// Close lets go of the view. It may be repeated.
func (r *Reading) Close() {
	r.pin.Release()
	r.View = View{}
}

// Entry returns where a vertex's links are, and the table that has them.
func (r *Reading) Entry(v Vertex, d Direction) (*SlabTable, Entry) { return r.Graph.entry(v, d) }

// LoadEntries is Entry, for the links down from many vertices, whose waits for memory overlap. The room must suffice.
func (r *Reading) LoadEntries(room []Entry, vertices []Vertex) *SlabTable {
	return r.Graph.loadEntries(room, vertices)
}
