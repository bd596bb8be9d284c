package check

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	// reachedMethod answers once the node has applied a revision. A release that lacks it fails at once, and is not waited for.
	reachedMethod = "checks.reached"
	// trailingTime is the longest that checks stay before an import for the sake of a peer.
	trailingTime = 2 * time.Second
)

// trailing keeps the snapshot before an import until the node's cell has applied that. An owner that trails ordinary
// writes costs nothing, since the asker has their edits. It has none for an import, so a check after one would wait.
// It is a replica.Observer.
type trailing struct {
	replica *replica.Replica
	// head is the last that it was told of.
	head *replica.Snapshot
	// spreading is nil unless some peer may lack the last import.
	spreading atomic.Pointer[spreadingImport]
	wake      chan struct{}
}

type spreadingImport struct {
	before   *replica.Snapshot
	revision tuple.Revision
}

func (t *trailing) Reset(head *replica.Snapshot) {
	t.head = head
	t.spreading.Store(nil)
}

func (t *trailing) Apply(records []list.Resolved, head *replica.Snapshot) {
	if records[len(records)-1].Kind == change.Import && t.head != nil && t.replica.Routes().Served() != ident.AllSlots() {
		t.spreading.Store(&spreadingImport{t.head, head.Revision})
		pause.Wake(t.wake)
	}
	t.head = head
}

// followImports ends each import's spreading.
func (e *Engine) followImports() {
	for {
		select {
		case <-e.trailing.wake:
		case <-e.ctx.Done():
			return
		}
		if s := e.trailing.spreading.Load(); s != nil {
			e.awaitCell(s.revision)
			e.trailing.spreading.CompareAndSwap(s, nil)
		}
	}
}

func (e *Engine) awaitCell(revision tuple.Revision) {
	ctx, cancel := context.WithTimeout(e.ctx, trailingTime)
	defer cancel()
	var calls sync.WaitGroup
	routes := e.Replica.Routes()
	for _, m := range routes.Region() {
		if m.Cell == routes.Self.Cell && m.Name != routes.Self.Name && e.Trusts(m) {
			calls.Go(func() {
				_, _ = mesh.Call[tuple.Revision, struct{}](ctx, e.Endpoint, mesh.Named(m.Name, m.Addr), reachedMethod, revision)
			})
		}
	}
	calls.Wait()
}

func (e *Engine) serveReached(ctx context.Context, revision tuple.Revision) (struct{}, error) {
	_, err := e.Replica.Await(ctx, revision)
	return struct{}{}, err
}
