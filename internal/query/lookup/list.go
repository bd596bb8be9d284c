package lookup

import (
	"context"
	"slices"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
)

// list reads, a page at a time, the relationships of a filter that fixes the id at one end, its
// anchor, and the type at the other.
type list struct {
	filter tuple.Filter
	// leads is the relation or permission at the far end that a walk goes on to.
	leads string
	role  role
	// from is as in rule.
	from string
	// gate is what the list feeds in a descent.
	gate gateID

	rows   []row
	opened bool
	// more is where the rows that are not yet read begin, or empty if there are none.
	more replica.Cursor
}

// row is the far end of a relationship.
type row struct {
	id string
	// condition is empty if there is none, and equal for relationships whose conditions are.
	condition string
}

// Estimates for the memory budget, without ids.
const (
	listBytes = 256
	rowBytes  = 48
	seenBytes = 96
)

func (l *list) forward() bool { return l.filter.ResourceID != "" }

func (l *list) far(r row) tuple.Object {
	if l.forward() {
		return tuple.Object{Type: l.filter.SubjectType, ID: r.id}
	}
	return tuple.Object{Type: l.filter.ResourceType, ID: r.id}
}

// anchor returns the filter for everything at the list's fixed end.
func (l *list) anchor() tuple.Filter {
	if l.forward() {
		return tuple.Filter{ResourceType: l.filter.ResourceType, ResourceID: l.filter.ResourceID}
	}
	return tuple.Filter{SubjectType: l.filter.SubjectType, SubjectID: l.filter.SubjectID}
}

func (l *list) add(t *tuple.Tuple) {
	r := row{id: t.Resource.ID}
	if l.forward() {
		r.id = t.Subject.ID
	}
	if t.Caveat != "" {
		r.condition = t.Caveat + ":" + t.Context
	}
	l.rows = append(l.rows, r)
}

func (l *list) rowsBytes() (size int) {
	for _, r := range l.rows {
		size += rowBytes + len(r.id) + len(r.condition)
	}
	return size
}

// next returns the read of the list's next page.
func (l *list) next(limit int) read { return read{filter: l.filter, after: l.more, limit: limit} }

// fill appends the next page, of up to limit rows, to each list.
func (c *call) fill(ctx context.Context, lists []*list, limit func(*list) int) error {
	reads := make([]read, len(lists))
	for i, l := range lists {
		reads[i] = l.next(limit(l))
	}
	if err := c.readAll(ctx, reads); err != nil {
		return err
	}
	for i, l := range lists {
		c.append(l, &reads[i])
	}
	return nil
}

func (c *call) append(l *list, r *read) {
	l.rows, l.opened, l.more = slices.Grow(slices.Clip(l.rows), len(r.tuples)), true, ""
	for i := range r.tuples {
		l.add(&r.tuples[i])
	}
	if len(r.tuples) == r.limit {
		l.more = c.graph.CursorAfter(l.filter, r.tuples[r.limit-1].Key)
	}
}

func (c *call) pageRows(l *list) int {
	if l.opened {
		return c.sizes.laterRows
	}
	return c.sizes.firstRows
}

// advance reads the next page of each group, which is one list or several unopened ones that share an
// anchor. Most objects are small, so for several it first tries to read the whole object at once.
func (c *call) advance(ctx context.Context, groups [][]*list) error {
	reads := make([]read, len(groups))
	for i, group := range groups {
		if reads[i] = group[0].next(c.pageRows(group[0])); len(group) > 1 {
			reads[i].filter = group[0].anchor()
		}
	}
	if err := c.readAll(ctx, reads); err != nil {
		return err
	}
	var large []*list
	for i, group := range groups {
		switch r := &reads[i]; {
		case len(group) == 1:
			c.append(group[0], r)
		case len(r.tuples) == r.limit:
			large = append(large, group...)
		default:
			deal(r.tuples, group)
		}
	}
	for some := range slices.Chunk(large, c.sizes.chunk) {
		if err := c.fill(ctx, some, c.pageRows); err != nil {
			return err
		}
	}
	return nil
}

// deal gives each list its part of all the relationships at their anchor.
func deal(tuples []tuple.Tuple, lists []*list) {
	for _, l := range lists {
		l.opened = true
		for i := range tuples {
			if l.filter.Matches(tuples[i].Key) {
				l.add(&tuples[i])
			}
		}
	}
}

// frontier is the queue of a breadth-first walk. Reads end in any order but are used in the order
// in which they were queued, so a walk is the same every time.
type frontier struct {
	// queue holds groups of unopened lists that share an anchor, and single lists that have more.
	queue [][]*list
	// heldBytes estimates the memory of the whole walk, which adds its own share.
	heldBytes int
	steps     int
}

func (f *frontier) push(lists ...*list) {
	if len(lists) > 0 {
		f.queue = append(f.queue, lists)
		f.heldBytes += len(lists) * listBytes
	}
}

// step reads the next pages and hands each list to visit, which pushes it again if it wants more.
// Steps start narrow, so that the first results do not wait for reads that they do not need.
func (f *frontier) step(ctx context.Context, c *call, visit func(*list)) error {
	f.steps++
	width := 0
	for rows := min(c.sizes.chunk, 16*f.steps) * c.sizes.firstRows; rows > 0 && width < len(f.queue); width++ {
		if rows -= c.sizes.firstRows; f.queue[width][0].opened {
			rows -= c.sizes.laterRows
		}
	}
	groups := f.queue[:width]
	f.queue = f.queue[width:]
	if err := c.advance(ctx, groups); err != nil {
		return err
	}
	for i, group := range groups {
		groups[i] = nil
		f.heldBytes -= len(group) * listBytes
		for _, l := range group {
			visit(l)
		}
	}
	return nil
}

// follow calls visit for each row that the list has read, and queues the list for the rest.
func (f *frontier) follow(l *list, visit func(far tuple.Object, conditional bool)) {
	for _, r := range l.rows {
		visit(l.far(r), r.condition != "")
	}
	if l.rows = nil; l.more != "" {
		f.push(l)
	}
}
