package bulk

import (
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/store"
)

// touchedLists gathers the lists that a load changes. If they prove too many to name, those of inner objects may not,
// and those spare every node with a halo the reading of the whole load. If they are too, their kinds spare the rest of the skeleton.
type touchedLists struct{ all, inner *list.Touched }

func newTouchedLists(p *plan.Plan, cluster *ident.Cluster) touchedLists {
	return touchedLists{list.NewTouched(p, cluster), list.NewInnerTouched(p, cluster)}
}

// pacedBy has the sorts give way to checks. One can take 40 ms.
func (t touchedLists) pacedBy(s *store.Store) touchedLists {
	t.all.Pace, t.inner.Pace = s.ImportPacer(), s.ImportPacer()
	return t
}

func (r *report) touchedLists(p *plan.Plan) touchedLists {
	return touchedLists{list.DecodeTouched(r.Touched, p), list.DecodeInnerKinds(r.TouchedInner, p)}
}

func (t touchedLists) add(key tuple.Key) {
	t.all.Add(key)
	t.inner.Add(key)
}

func (t touchedLists) join(other touchedLists) {
	t.all.Join(other.all)
	t.inner.Join(other.inner)
}

func (t touchedLists) report() report {
	return report{Touched: t.all.Encode(), TouchedInner: t.inner.Encode()}
}

// encode returns what the load's record says of its lists.
func (t touchedLists) encode() []byte {
	if all := t.all.Encode(); all != nil {
		return all
	}
	return t.inner.Encode()
}
