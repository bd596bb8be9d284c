package check

import (
	"cmp"
	"context"
	"sync"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/query/halo"
	"quillhouse.example/pemba/internal/query/home"
	"quillhouse.example/pemba/internal/query/subproblem"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

const (
	// Results may take a part in resultShare of the memory. Each lasts only until a write touches it, so more would be wasted.
	resultShare     = 64
	mostResultBytes = 64 << 20
	// The halo gets what the skeleton leaves of the store's lists, but at least a part in leastHaloShare. A list that it
	// pushes out costs a read of the node's own disk, and one that it lacks costs a round.
	leastHaloShare = 8
)

// reservation is what the skeleton and the halo take of the memory for the store's lists.
type reservation struct {
	mu                       sync.Mutex
	skeletonBytes, haloBytes int
}

func (e *Engine) reserve(part *int, sizeBytes int) {
	r := &e.reserved
	r.mu.Lock()
	defer r.mu.Unlock()
	*part = sizeBytes
	e.Replica.Store().Reserve(r.skeletonBytes + r.haloBytes)
}

func (e *Engine) reserveSkeleton(sizeBytes int) { e.reserve(&e.reserved.skeletonBytes, sizeBytes) }

// prepareSubproblems makes all that stands in for the parts of the skeleton that the node lacks.
func (e *Engine) prepareSubproblems() {
	e.halo = halo.New(halo.Config{
		Source: haloSource{e.Replica, e}, MemoryBytes: e.MemoryBytes, FS: e.FS, Dir: e.Dir, Logger: e.Logger,
		Pacer: e.Replica.Store().Pacer, Healer: e.Replica.Store().Healer,
	})
	e.solver = subproblem.NewSolver(subproblem.Config{
		Halo: e.halo, Skeleton: e.skeleton, CacheBytes: min(e.MemoryBytes/resultShare, mostResultBytes),
		ResultBytes: cmp.Or(e.Thresholds.ResultBytes, subproblem.DefaultMaxBytes),
	})
	e.homes = home.New(home.Config{
		Replica: e.Replica, Endpoint: e.Endpoint, Halo: e.halo, Skeleton: e.skeleton, MemoryBytes: e.MemoryBytes, Logger: e.Logger,
		Always: e.Thresholds.AlwaysHomes,
	})
	e.cache.Halo = e.halo
	e.Replica.Observe(e.halo)
}

// haloScope is empty unless the skeleton has left out a type, and the node has peers in its cell.
func (e *Engine) haloScope() (_ halo.Scope, known bool) {
	state, at, slots := e.skeleton.State(), e.skeleton.Newest(), e.Replica.Routes().Served()
	switch {
	case slots.Len() == ident.Slots:
		return halo.Scope{}, true
	case at == nil || state.Reading:
		return halo.Scope{}, false
	case state.Omitted == 0:
		return halo.Scope{}, true
	}
	view := e.skeleton.View(at)
	if view == (skeleton.View{}) {
		return halo.Scope{}, false
	}
	store, homes := e.Replica.Store(), e.homes.State()
	scope, spareBytes := halo.Scope{Types: subproblem.Lacking(at.Plan, &view), Tangled: homes.Tangled, Slots: slots}, store.ListBytes()-state.Bytes-homes.Bytes
	scope.MaxBytes = cmp.Or(e.Thresholds.HaloBytes, max(spareBytes, store.ListBytes()/leastHaloShare))
	return scope, true
}

// awaitsHalo reports whether the node needs a halo, and is reading it for the first time.
// It does not wait for owners that have stopped answering, since checks of other slots need none of their lists.
func (e *Engine) awaitsHalo(state halo.State) bool {
	if state.Filled || state.Stalled {
		return e.homes.State().Labelling
	}
	scope, _ := e.haloScope()
	return len(scope.Types) > 0
}

// haloSource implements halo.Source.
type haloSource struct {
	*replica.Replica
	engine *Engine
}

func (s haloSource) Scope() (halo.Scope, bool) { return s.engine.haloScope() }

func (s haloSource) Reserve(sizeBytes int) {
	if sizeBytes > 0 {
		sizeBytes += s.engine.solver.CacheBytes() + s.engine.homes.State().Bytes
	}
	s.engine.reserve(&s.engine.reserved.haloBytes, sizeBytes)
}

func (s haloSource) Read(ctx context.Context, at *replica.Snapshot, readings []halo.Reading, maxListBytes int) {
	s.engine.fetcher.ReadMany(ctx, at, readings, maxListBytes)
}
