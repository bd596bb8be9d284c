package check

import (
	"slices"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/resident"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/store"
)

// No more lists than this, or bytes of them, go with the checks that a node hands over.
const maxEnclosedLists, maxEnclosedBytes = 64, 8 << 10

// Enclosure holds the lists of resources, for a peer that takes over their checks. That peer is further on in the log
// and can bring them up to date, so it need not ask for them.
type Enclosure struct {
	SchemaRevision tuple.Revision
	// Fingerprint is that of the plan which lays the lists out.
	Fingerprint uint64
	Lists       []resident.Reading
}

// Enclose returns what the node has in memory of some checks' resources.
func (e *Engine) Enclose(checks []Request) Enclosure {
	view := e.cache.View(e.Replica.Head())
	if view.Schema == nil {
		return Enclosure{}
	}
	enclosed, room := Enclosure{SchemaRevision: view.SchemaRevision, Fingerprint: view.Plan.Fingerprint}, maxEnclosedBytes
	var scratch store.Scratch
	for _, r := range checks[:min(len(checks), maxEnclosedLists)] {
		name := list.Name{Side: list.Resource, Type: view.Plan.Type(r.Resource.Type), ID: e.Replica.Cluster().Of(r.Resource)}
		if name.Type == nil {
			continue
		}
		scratch.Reset()
		if found, ok := view.Find(&name, &scratch); ok && len(found.List) <= room {
			found.List = slices.Clone(found.List)
			enclosed.Lists = append(enclosed.Lists, found)
			room -= len(found.List)
		}
	}
	return enclosed
}

// Accept copies into memory those of a peer's lists that are of use at the head. The peer must be of the same history.
func (e *Engine) Accept(enclosed Enclosure) {
	view := e.cache.View(e.Replica.Head())
	if e.Thresholds.AlwaysAsk || enclosed.SchemaRevision != view.SchemaRevision || enclosed.Fingerprint != view.Plan.Fingerprint {
		return
	}
	for _, r := range enclosed.Lists {
		if r.From <= r.Through && r.Through <= view.Revision && r.List.WellFormed() {
			view.Adopt(r)
		}
	}
}
