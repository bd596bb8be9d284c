package lookup

import (
	"context"
	"crypto/sha256"
	"slices"
	"strings"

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
	// held is the arrow that holds at the far end of each unconditional row, or zero.
	held operand
	// twins are lists of an ascent that have the same filter, and take its rows in place of reading their own.
	twins []*list
	// gate is what the list feeds in a descent.
	gate gateID
	// bare is set if its rows need only their ids.
	bare bool
	// ofSubjects is set if its rows are subjects, although it fixes no resource.
	ofSubjects bool
	// now is set if it is given expired relationships too. Those that have expired by then are unmet.
	now tuple.Time

	rows   []row
	opened bool
	// more is where the rows that are not yet read begin, or empty if there are none.
	more replica.Cursor
}

// row is the far end of a relationship.
type row struct {
	id string
	// condition is empty if there is none, and equal for relationships whose conditions are. It is a digest, since a step
	// reads thousands of rows before it is charged, and each may have a context of 25 KB.
	condition string
}

// unmet stands for a condition that is known not to hold.
const unmet = "unmet"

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

// add takes what decides a condition, or nil.
func (l *list) add(t *tuple.Tuple, decide func(*tuple.Payload) Truth) {
	r := row{id: t.Resource.ID}
	if l.forward() || l.ofSubjects {
		r.id = t.Subject.ID
	}
	r.id = strings.Clone(r.id) // It would keep its whole page in memory.
	holds := True
	if t.ExpiredAt(l.now) {
		holds = False
	} else if !l.bare && t.Caveat != "" {
		if holds = Unknown; decide != nil {
			holds = decide(&t.Payload)
		}
	}
	switch holds {
	case True:
	case False:
		r.condition = unmet
	case Unknown:
		digest := sha256.Sum256([]byte(t.Caveat + ":" + t.Context))
		r.condition = string(digest[:])
	}
	l.rows = append(l.rows, r)
}

func (l *list) rowsBytes() (size int) {
	for _, r := range l.rows {
		size += rowBytes + len(r.id) + len(r.condition)
	}
	return size
}

// fill appends the next page, of up to limit rows, to each list.
func (c *call) fill(ctx context.Context, lists []*list, limit func(*list) int) error {
	return c.advance(ctx, slices.Collect(slices.Chunk(lists, 1)), limit)
}

func (c *call) pageRows(l *list) int {
	if l.opened {
		return c.sizes.laterRows
	}
	return c.sizes.firstRows
}

// advance reads the next page of each group, which is one list or several unopened ones that share an
// anchor. Most objects are small, so for several it first tries to read the whole object at once.
func (c *call) advance(ctx context.Context, groups [][]*list, limit func(*list) int) error {
	reads := make([]read, len(groups))
	for i, group := range groups {
		reads[i] = read{lists: group, limit: limit(group[0]), decide: c.decide}
		if l := group[0]; l.opened {
			// A merge shares the first page with the descent.
			l.rows = slices.Grow(slices.Clip(l.rows), reads[i].limit)
		}
	}
	if err := c.readAll(ctx, reads); err != nil {
		return err
	}
	var unread []*list
	for i := range reads {
		r := &reads[i]
		for _, l := range r.lists {
			switch {
			case r.count < r.limit, len(l.rows) > 0 && !l.filter.Matches(r.last):
				l.opened, l.more = true, ""
			case len(r.lists) == 1 || len(l.rows) == r.limit:
				l.opened, l.more = true, c.graph.CursorAfter(l.filter, r.last)
			default:
				l.rows, unread = nil, append(unread, l)
			}
		}
	}
	for some := range slices.Chunk(unread, c.sizes.chunk) {
		if err := c.fill(ctx, some, limit); err != nil {
			return err
		}
	}
	return nil
}

// frontier is the queue of a breadth-first walk. Reads end in any order but are used in the order
// in which they were queued, so a walk is the same every time.
type frontier struct {
	// queue holds groups of unopened lists that share an anchor, and single lists that have more.
	queue [][]*list
	// heldBytes estimates the memory of the whole walk, which adds its own share.
	heldBytes int
	steps     int
	// work counts what the walk has cost, in rows.
	work int
}

func (f *frontier) push(lists ...*list) {
	if len(lists) > 0 {
		f.queue = append(f.queue, lists)
		f.heldBytes += groupBytes(lists)
	}
}

func groupBytes(group []*list) int { return (len(group) + twinsOf(group)) * listBytes }

func twinsOf(group []*list) (count int) {
	for _, l := range group {
		count += len(l.twins)
	}
	return count
}

// stepRows begins a step, and returns the most rows that it is to read.
// Steps start narrow, so that the first results do not wait for reads that they do not need.
func (f *frontier) stepRows(c *call) int {
	f.steps++
	return min(c.sizes.chunk, 16*f.steps) * c.sizes.firstRows
}

// groupRows returns what a group's next page counts for in a step. A twin costs a part of what a list does.
func (c *call) groupRows(group []*list) int {
	const twinsPerList = 4
	rows := c.sizes.firstRows
	if group[0].opened {
		rows += c.sizes.laterRows
	}
	return rows * (1 + twinsOf(group)/twinsPerList)
}

// step reads the next pages of the queue.
func (f *frontier) step(ctx context.Context, c *call, visit func(context.Context, *call, *list) error) error {
	width := 0
	for rows := f.stepRows(c); rows > 0 && width < len(f.queue); width++ {
		rows -= c.groupRows(f.queue[width])
	}
	groups := f.queue[:width]
	f.queue = f.queue[width:]
	return f.readGroups(ctx, c, groups, visit)
}

// readGroups reads the next page of each list and hands it to visit, which pushes it again if it wants more.
func (f *frontier) readGroups(ctx context.Context, c *call, groups [][]*list, visit func(context.Context, *call, *list) error) error {
	f.work += len(groups) * readWork
	if err := c.advance(ctx, groups, c.pageRows); err != nil {
		return err
	}
	for i, group := range groups {
		groups[i] = nil
		f.heldBytes -= groupBytes(group)
		for _, l := range group {
			if err := visit(ctx, c, l); err != nil {
				return err
			}
		}
	}
	return nil
}

// follow calls visit for each row that the list has read, and queues the list for the rest.
func (f *frontier) follow(l *list, visit func(far tuple.Object, conditional bool) error) error {
	for _, r := range l.rows {
		if r.condition == unmet {
			continue
		}
		if err := visit(l.far(r), r.condition != ""); err != nil {
			return err
		}
	}
	if l.rows = nil; l.more != "" {
		f.push(l)
	}
	return nil
}
