package subproblem

import (
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
)

// DefaultMaxBytes bounds the lists that one result follows from. That bounds its size too, and the work to derive it
// or to tell whether it still holds.
const DefaultMaxBytes = 16 << 10

// Graph is what an owner has at hand, at one snapshot.
type Graph interface {
	Skeleton
	// List returns an object's list, and a revision from which it has been so. It need not if that is over maxBytes.
	List(_ Set, maxBytes int) (l list.List, from tuple.Revision, ok bool)
}

// Deriver holds the working memory of Derive. It is reused, by one goroutine at a time. The zero value is ready.
type Deriver struct {
	shapes *Shapes
	graph  Graph
	// spareBytes is how much more may be read.
	spareBytes int
	from       tuple.Revision
	body       []byte

	// queue holds the sets that get a part, and members those of the union in progress.
	queue   []opened
	members []opened
	terms   terms
	// marks holds the keys of the sets that have been reached, each with the last union that reached it, and of the
	// lists that are parts. Unions are numbered from one.
	marks map[list.Key]mark
}

// opened is a set with its object's list.
type opened struct {
	Set
	list list.List
}

type mark struct {
	union  int32
	queued bool
}

// Derive returns the body of a set's result, and the revision from which it is exact. It reports false if the object's
// own list is not at hand, or is over maxBytes. The body is valid until the next call.
func (d *Deriver) Derive(set Set, shapes *Shapes, graph Graph, maxBytes int) (body []byte, from tuple.Revision, ok bool) {
	d.shapes, d.graph, d.spareBytes, d.from = shapes, graph, maxBytes, 0
	d.body, d.queue = d.body[:0], d.queue[:0]
	if d.marks == nil || len(d.marks) > 64 { // Clearing takes as long as the map has ever been large.
		d.marks = map[list.Key]mark{}
	}
	clear(d.marks)
	if root, ok := d.open(set); ok {
		d.enqueue(root)
	}
	for i := 0; i < len(d.queue); i++ {
		if o := d.queue[i]; shapes.Of(o.Relation).isUnionOn(o.list) {
			d.flatten(o, int32(i+1))
		} else {
			d.attach(o)
		}
	}
	clear(d.queue)
	clear(d.members[:cap(d.members)])
	d.graph = nil
	return d.body, d.from, len(d.body) > 0
}

// open reads a set's list, if that is at hand and there is room.
func (d *Deriver) open(set Set) (opened, bool) {
	const idBytes = 16
	if d.spareBytes < idBytes {
		return opened{}, false
	}
	l, from, ok := d.graph.List(set, d.spareBytes-idBytes)
	if !ok || idBytes+len(l) > d.spareBytes {
		return opened{}, false
	}
	d.spareBytes, d.from = d.spareBytes-idBytes-len(l), max(d.from, from)
	return opened{set, l}, true
}

func (d *Deriver) enqueue(o opened) {
	m := d.marks[o.Key()]
	m.queued = true
	d.marks[o.Key()], d.queue = m, append(d.queue, o)
}

// eachStep visits the sets that one leads to.
func (d *Deriver) eachStep(o opened, visit func(Set, *Shape)) {
	for _, step := range d.shapes.Of(o.Relation).steps {
		run, shape := o.list.Find(step.Kind.Tag), d.shapes.Of(step.Target)
		for i := range run.Len() {
			visit(Set{run.ID(i), step.Target}, shape)
		}
	}
}

// attach gives the asker a list to walk, and goes on to the sets that it will then come to.
func (d *Deriver) attach(o opened) {
	if !d.marks[o.ID].queued {
		d.marks[o.ID], d.body = mark{queued: true}, appendPart(d.body, Part{Set{ID: o.ID}, o.list})
	}
	d.eachStep(o, func(set Set, shape *Shape) {
		if shape.needsList(d.graph) && !d.marks[set.Key()].queued {
			if next, ok := d.open(set); ok {
				d.enqueue(next)
			}
		}
	})
}

// flatten makes one union of a set and all the unions that it leads to.
func (d *Deriver) flatten(root opened, union int32) {
	d.members = append(d.members[:0], root)
	d.terms.reset()
	d.marks[root.Key()] = mark{union: union, queued: true}
	for i := 0; i < len(d.members); i++ {
		d.terms.add(d.members[i].Set, Within)
		d.eachStep(d.members[i], func(set Set, shape *Shape) {
			if !shape.needsList(d.graph) {
				d.terms.add(set, Beyond)
				return
			}
			m := d.marks[set.Key()]
			if m.union == union {
				return
			}
			d.marks[set.Key()] = mark{union: union, queued: m.queued}
			var next opened
			ok := false
			if !m.queued {
				next, ok = d.open(set)
			}
			if ok && shape.isUnionOn(next.list) {
				d.members = append(d.members, next)
				return
			}
			if d.terms.add(set, Beyond); ok {
				d.enqueue(next)
			}
		})
	}
	d.body = appendPart(d.body, Part{root.Set, list.List(d.terms.union())})
}
