package lookup

import (
	"cmp"
	"container/heap"
	"context"
	"encoding/binary"
	"slices"
	"sort"

	"quillhouse.example/pemba/internal/model/tuple"
)

// mergeRows is about how many rows a merge holds, over all its leaves, beyond their first pages.
const mergeRows = 1 << 17

// merge yields, in order, each id in some of a descent's leaves, the drivers, with all the leaves
// that hold it. The other leaves skip ahead to that id, so a huge one is probed rather than read.
type merge struct {
	call            *call
	drives          role
	drivers, others leafHeap
	// long holds the leaves that have rows left to read.
	long []*list
	hits []*list
	// singly is set if the other leaves are left out, so that each id is a class of its own.
	singly bool
}

// sighting is where an id was found.
type sighting struct {
	id string
	// role joins the roles of the leaves.
	role role
	// class names the leaves' regions and the conditions. The ids of one class have one answer, since nothing
	// else can tell them apart. It is valid until the next sighting.
	class []byte
	// leaves says the same of each leaf.
	leaves []leafHit
}

type leafHit struct {
	gate        gateID
	conditional bool
}

// newMerge starts after an id, which may be the wildcard. Leaves that have the role drive.
// A check costs less than a probe, so if the drivers are short and some other leaf is not, it reads no others.
func (c *call) newMerge(ctx context.Context, lists []*list, drives role, after string) (*merge, error) {
	m := &merge{call: c, drives: drives}
	var leaves []*list
	driverRows := 0
	for _, l := range lists {
		if l.role&drives == 0 {
			m.singly = m.singly || l.more != ""
		} else if driverRows += len(l.rows); l.more != "" {
			driverRows += c.sizes.laterRows
		}
	}
	m.singly = m.singly && driverRows <= c.sizes.laterRows
	for _, l := range lists {
		if m.singly && l.role&drives == 0 {
			continue
		}
		own := new(*l)
		if m.skip(own, after); own.more != "" {
			m.long = append(m.long, own)
		}
		leaves = append(leaves, own)
	}
	for _, l := range leaves {
		if err := m.requeue(ctx, l); err != nil {
			return nil, err
		}
	}
	return m, nil
}

// skip drops the leaf's ids up to and including the given one, read or not.
func (m *merge) skip(l *list, through string) {
	passed := len(l.rows) > 0 && l.rows[len(l.rows)-1].id < through
	l.rows = l.rows[sort.Search(len(l.rows), func(i int) bool { return l.rows[i].id > through }):]
	if passed && l.more != "" {
		l.more = m.call.graph.CursorAfter(l.filter, tuple.Key{
			Resource: tuple.Object{Type: l.filter.ResourceType, ID: l.filter.ResourceID}, Relation: l.filter.Relation,
			Subject: tuple.Subject{Object: tuple.Object{Type: l.filter.SubjectType, ID: through}},
		})
	}
}

// justBefore returns a string that sorts before id, and after every valid id that does.
func justBefore(id string) string {
	return id[:len(id)-1] + string([]byte{id[len(id)-1] - 1, '~' + 1})
}

// requeue puts the leaf in its heap, unless it has ended.
func (m *merge) requeue(ctx context.Context, l *list) error {
	if len(l.rows) == 0 && l.more != "" {
		if err := m.refill(ctx, l); err != nil {
			return err
		}
	}
	if len(l.rows) > 0 && l.role&m.drives != 0 {
		heap.Push(&m.drivers, l)
	} else if len(l.rows) > 0 {
		heap.Push(&m.others, l)
	}
	return nil
}

// refill reads more of a leaf and, in the same round trip, of others that will soon need it.
func (m *merge) refill(ctx context.Context, dry *list) error {
	sizes := m.call.sizes
	m.long = slices.DeleteFunc(m.long, func(l *list) bool { return l.more == "" })
	rows := min(max(mergeRows/len(m.long), sizes.firstRows), sizes.laterRows)
	low := []*list{dry}
	for _, l := range m.long {
		if l != dry && len(l.rows) <= sizes.firstRows/2 && len(low)*rows < sizes.chunk*sizes.firstRows {
			low = append(low, l)
		}
	}
	return m.call.fill(ctx, low, func(l *list) int {
		if l.role&m.drives != 0 {
			return rows
		}
		return sizes.firstRows
	})
}

// next overwrites s with the next id's sighting. There must be a driver left.
func (m *merge) next(ctx context.Context, s *sighting) error {
	*s = sighting{id: m.drivers[0].rows[0].id, class: s.class[:0], leaves: s.leaves[:0]}
	for len(m.others) > 0 && m.others[0].rows[0].id < s.id {
		l := heap.Pop(&m.others).(*list)
		m.skip(l, justBefore(s.id))
		if err := m.requeue(ctx, l); err != nil {
			return err
		}
	}
	m.hits = m.hits[:0]
	for _, h := range []*leafHeap{&m.drivers, &m.others} {
		for len(*h) > 0 && (*h)[0].rows[0].id == s.id {
			m.hits = append(m.hits, heap.Pop(h).(*list))
		}
	}
	slices.SortFunc(m.hits, compareClasses)
	for i, l := range m.hits {
		condition := l.rows[0].condition
		if condition == unmet {
			continue
		}
		if condition == "" {
			s.role |= l.role
		} else {
			s.role |= l.role &^ sufficient
		}
		if i == 0 || compareClasses(m.hits[i-1], l) != 0 {
			s.class = tuple.AppendString(binary.AppendUvarint(s.class, uint64(l.gate)), condition)
			s.leaves = append(s.leaves, leafHit{l.gate, condition != ""})
		}
	}
	if m.singly {
		s.class = append(s.class[:0], s.id...)
	}
	for _, l := range m.hits {
		l.rows = l.rows[1:]
		if err := m.requeue(ctx, l); err != nil {
			return err
		}
	}
	return nil
}

func compareClasses(a, b *list) int {
	return cmp.Or(cmp.Compare(a.gate, b.gate), cmp.Compare(a.rows[0].condition, b.rows[0].condition))
}

// leafHeap orders leaves by their next id.
type leafHeap []*list

func (h leafHeap) Len() int      { return len(h) }
func (h leafHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *leafHeap) Push(l any)   { *h = append(*h, l.(*list)) }

func (h leafHeap) Less(i, j int) bool { return h[i].rows[0].id < h[j].rows[0].id }

func (h *leafHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
