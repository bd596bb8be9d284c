package nest

import (
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
)

// Spoil is Touch for an import, whose edges are not known: it forgets those of the sets that may have
// gained some, and drops the closures above them.
func (g *Graph) Spoil(revision tuple.Revision, touched *list.Touched) {
	renested := map[*plan.Relation]bool{}
	for kind := range touched.Kinds() {
		if kind.Userset != nil && kind.Relation.Nests {
			renested[kind.Relation] = true
		}
	}
	if len(renested) == 0 || !g.used.Load() {
		return
	}
	g.writing.Lock()
	defer g.writing.Unlock()
	var spoiled []int32
	for n := range g.vertices {
		if v := &g.vertices[n]; v.loaded && renested[v.Relation] && touched.MayHave(v.ID) {
			g.unload(int32(n))
			spoiled = append(spoiled, int32(n))
		}
	}
	g.mendAll(revision, nil, nil, nil, spoiled)
}
