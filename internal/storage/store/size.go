package store

import (
	"bytes"
	"strings"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/delta"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/row"
)

// ObjectBytes returns about what a resource's list takes, without reading it. What has been deleted or replaced counts
// until it is merged, so a list that is near its limit has that done soon.
func (s *Store) ObjectBytes(object tuple.Object) int {
	v := s.layers.Load()
	id := v.cluster.Of(object)
	size, merged := v.listBytes(list.Resource, object.Type, id)
	if !merged && size > s.limits.MaxObjectBytes()/4*3 {
		s.merger.reportDead(id.Slot())
	}
	return size
}

// StoredBytes returns about the size of a resource's or a subject's list, if it is long. Unlike
// ObjectBytes, it asks for no merge.
func (s *Store) StoredBytes(name *list.Name) int {
	size, _ := s.layers.Load().listBytes(name.Side, name.Type.Name, name.ID)
	return size
}

// MergeSoon asks for the merge of a list, if that has parts above its base. It may then be shorter.
func (s *Store) MergeSoon(name *list.Name) {
	if _, merged := s.layers.Load().listBytes(name.Side, name.Type.Name, name.ID); !merged {
		s.merger.reportDead(name.ID.Slot())
	}
}

func (v *Layers) listBytes(side list.Side, typeName string, id ident.ID) (size int, merged bool) {
	t := v.plan.Type(typeName)
	if t == nil {
		return 0, true
	}
	ref := list.RefOf(side, t, id)
	st, size, merged := v.stacks[ref.ID.Slot()], 0, true
	for _, l := range st.layers {
		if table := l.tables[ref.Table].Table; table != nil {
			part := table.LongListBytes(ref.ID)
			size, merged = size+part, merged && (l.isBase() || part == 0)
		}
	}
	var e delta.Edit
	for chain := st.delta.Newest(ref.Key()); !chain.Empty(); merged = false {
		switch chain.Next(&e); {
		case e.Remove || e.Revision <= st.base:
		case side == list.Subject:
			size += list.EntryBytes(e.Payload)
		default:
			size += list.WalkedBytes(v.plan.Tagged(e.Tag), e.Payload)
		}
	}
	return size, merged
}

// MaxObjectBytes is the limit that writes and imports are held to.
func (s *Store) MaxObjectBytes() int { return s.limits.MaxObjectBytes() }

// roomyImports is twice as many streams as a client should send at once.
const roomyImports = 16

// Growth adds up what the rows of an import make of each resource.
type Growth struct {
	store *Store
	plan  *plan.Plan
	// overwrittenAt, unless it is zero, is a snapshot whose rows the import may replace.
	overwrittenAt tuple.Revision

	last row.Position
	// stored is what the last row's resource took before, and added what the import adds to that.
	stored, added int
	// named is a copy of that resource's name, once it is in Grown.
	named tuple.Object
	// Grown has what the import adds to each resource that it grows much. Crowds is set if a few others like it would fill one.
	Grown  map[tuple.Object]int
	Crowds bool
}

// NewGrowth returns one for an import that only creates, or that overwrites the rows of a snapshot.
func (s *Store) NewGrowth(p *plan.Plan, overwrittenAt tuple.Revision) *Growth {
	return &Growth{store: s, plan: p, overwrittenAt: overwrittenAt, Grown: map[tuple.Object]int{}}
}

// Add takes the next row of EachStaged, and reports whether its resource still fits.
func (g *Growth) Add(position row.Position, t *tuple.Tuple) (fits bool, _ error) {
	kind := list.KindOfKey(g.plan, &t.Key)
	size := list.WalkedBytes(kind, t.Payload)
	if size == 0 || bytes.Equal(position, g.last) {
		return true, nil
	}
	if !bytes.HasPrefix(g.last, position[:row.AnchorLen(position)]) {
		g.stored, g.added, g.named = g.store.ObjectBytes(t.Resource), 0, tuple.Object{}
	}
	g.last, g.added = append(g.last[:0], position...), g.added+size
	if g.overwrittenAt != 0 && g.stored > g.store.MaxObjectBytes()/8 { // Less is not worth a read for each row.
		old, found, err := g.store.Lookup(t.Resource.Type, row.AnchorOf(position), t.Relation, t.Subject, g.overwrittenAt)
		if err != nil {
			return false, err
		}
		if found {
			g.added -= list.WalkedBytes(kind, old)
		}
	}
	if list.Grows(g.added, g.store.MaxObjectBytes()) {
		if g.named.Type == "" {
			g.named = tuple.Object{Type: strings.Clone(t.Resource.Type), ID: strings.Clone(t.Resource.ID)}
		}
		g.Grown[g.named] = g.added
		g.Crowds = g.Crowds || list.Crowds(g.stored, g.added, g.store.MaxObjectBytes(), roomyImports)
	}
	return g.added <= 0 || g.stored+g.added <= g.store.MaxObjectBytes(), nil
}
