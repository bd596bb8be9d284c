package replica

import (
	"context"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/storage/list"
)

// EachEdgeByName is EachEdge for an import, as it is read before format.Level4.
func (r *Replica) EachEdgeByName(ctx context.Context, q EdgeQuery, visit func([]list.Edge) error) error {
	return r.readImportedEdges(ctx, &q, ident.AllSlots(), visit)
}

// BeforeEachScan has the node call a function before it scans for a peer.
func (r *Replica) BeforeEachScan(call func(context.Context)) {
	mesh.Handle(r.config.Endpoint, scanMethod, func(ctx context.Context, request scanRequest) (scanPage, error) {
		call(ctx)
		return r.serveScan(ctx, request)
	})
}

// BeforeEachEdgePage has the node call a function before it reads edges for a peer.
func (r *Replica) BeforeEachEdgePage(call func(context.Context)) {
	mesh.Handle(r.config.Endpoint, edgesMethod, func(ctx context.Context, request edgesRequest) (rowsPage, error) {
		call(ctx)
		return r.edgesLocal(ctx, request)
	})
}

// Copied returns the slots that are whole, or lack only imports.
func (r *Replica) Copied(ctx context.Context) ident.SlotSet {
	whole, lacking, _ := r.disk.holds(ctx)
	return whole.Union(lacking)
}
