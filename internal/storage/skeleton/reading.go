package skeleton

import "quillhouse.example/pemba/internal/platform/reclaim"

// Reading is a view whose links can be read. Those that it gives last until Close, after which the graph reuses their
// memory. Only the strings of their payloads last longer. The zero value is closed, and an open one must not be copied.
type Reading struct {
	View
	pin reclaim.Pin
	// overlays has links that the graph may lack. Whatever loads an entry must apply them first.
	overlays overlays
}

// Open begins to read a view, and ends any earlier reading.
func (r *Reading) Open(v View) {
	r.Close()
	if r.View = v; v.Graph != nil {
		r.pin, r.overlays = v.Graph.readers.Pin(), v.Graph.overlaysAt(v.Revision)
	}
}

// Close lets go of the view. It may be repeated.
func (r *Reading) Close() {
	r.pin.Release()
	r.View, r.overlays = View{}, nil
}

// Entry returns where a vertex's links are, and the table that has them.
func (r *Reading) Entry(v Vertex, d Direction) (*SlabTable, Entry) {
	r.overlays.apply(v, d)
	return r.Graph.entry(v, d)
}

// LoadEntries is Entry, for the links down from many vertices, whose waits for memory overlap. The room must suffice.
func (r *Reading) LoadEntries(room []Entry, vertices []Vertex) *SlabTable {
	for i := 0; len(r.overlays) > 0 && i < len(vertices); i++ {
		r.overlays.apply(vertices[i], Down)
	}
	return r.Graph.loadEntries(room, vertices)
}

// MemberLinks returns those of a subject, unless they would take too long to put together.
func (r *Reading) MemberLinks(s *Scratch, subject Vertex) (Links, bool) {
	words, at := r.Entry(subject, Member)
	if at.Cost(words) > MaxSubjectCost {
		return Links{}, false
	}
	return s.Read(words, at, r.Revision), true
}
