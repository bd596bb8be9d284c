package replica

import (
	"context"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/platform/mesh"
)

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
	held, _ := r.disk.holdings(ctx)
	return held.Whole.Union(held.lacking())
}
