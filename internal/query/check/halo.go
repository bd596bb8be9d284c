package check

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/fetch"
	"quillhouse.example/pemba/internal/query/halo"
	"quillhouse.example/pemba/internal/query/subproblem"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

const (
	// Results may take a part in resultShare of the memory. Each lasts only until a write touches it, so more would be wasted.
	resultShare     = 64
	mostResultBytes = 64 << 20
	// The halo gets what the skeleton leaves of the store's lists, but at least a part in leastHaloShare of those.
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

// startSolving starts all that stands in for the parts of the skeleton that the node lacks.
func (e *Engine) startSolving() {
	e.halo = halo.New(haloSource{e}, e.MemoryBytes, e.Logger)
	e.solver = subproblem.NewSolver(subproblem.Config{
		Halo: e.halo, Skeleton: e.skeleton, CacheBytes: min(e.MemoryBytes/resultShare, mostResultBytes),
		ResultBytes: cmp.Or(e.Thresholds.ResultBytes, subproblem.DefaultMaxBytes),
	})
	e.Replica.Observe(e.halo)
	e.fetcher = fetch.New(fetch.Config{Replica: e.Replica, Endpoint: e.Endpoint, Cache: e.cache, Solver: e.solver, Resume: e.runAll})
	e.keeping.Go(func() { e.halo.Run(e.ctx) })
}

// shapes returns nil where peers may not be asked subproblems yet, or the schema is too large for them.
func (e *Engine) shapes(at *replica.Snapshot) *subproblem.Shapes {
	if at.Format < format.Level3 {
		return nil
	}
	return e.solver.Shapes(at)
}

// haloSource implements halo.Source.
type haloSource struct{ *Engine }

func (s haloSource) Head() *replica.Snapshot { return s.Replica.Head() }

func (s haloSource) Reserve(sizeBytes int) {
	s.reserve(&s.reserved.haloBytes, sizeBytes+s.solver.CacheBytes())
}

// Scope is empty unless the skeleton has left out a type, and the node has peers in its cell.
func (s haloSource) Scope(at *replica.Snapshot) (halo.Scope, bool) {
	state, view, slots := s.skeleton.State(), s.skeleton.View(at), s.Replica.Routes().Served()
	switch {
	case at.Format < format.Level3 || slots.Len() == ident.Slots:
		return halo.Scope{}, true
	case view == skeleton.View{} || state.Reading:
		return halo.Scope{}, false
	case state.Omitted == 0 || s.shapes(at) == nil:
		return halo.Scope{}, true
	}
	listBytes := s.Replica.Store().ListBytes()
	maxBytes := cmp.Or(s.Thresholds.HaloBytes, max(listBytes-state.Bytes, listBytes/leastHaloShare))
	return halo.Scope{Plan: at.Plan, Types: s.solver.Shapes(at).Lacking(&view), Slots: slots, MaxBytes: maxBytes}, true
}

func (s haloSource) EachOwn(ctx context.Context, at *replica.Snapshot, t *plan.Type, slots ident.SlotSet, visit func(ident.ID)) error {
	var kinds []tuple.Filter
	for _, kind := range at.Plan.Kinds {
		if kind.Walked && kind.Relation.Type.Name == t.Name {
			kinds = append(kinds, kind.Filter())
		}
	}
	defer s.Replica.Pin(at.Revision)()
	err := s.Replica.AwaitDisk(ctx, at.Revision)
	for after, more := row.Position(nil), len(kinds) > 0; more && err == nil; more = after != nil {
		after, err = s.Replica.Store().ScanEdges(ctx, kinds, slots, at.Revision, after, func(_ int, resource, _ ident.ID, _ tuple.Payload) bool {
			visit(resource)
			return true
		})
	}
	return err
}

func (s haloSource) Read(ctx context.Context, at *replica.Snapshot, names []list.Name) []halo.Reading {
	readings, requests, view := make([]halo.Reading, len(names)), make([]fetch.Request, len(names)), s.cache.View(at)
	done := make(chan struct{}, len(names))
	for i, name := range names {
		requests[i] = fetch.Request{Name: name, View: view, Once: true, Costly: true, Waiter: read{&readings[i], done}}
	}
	s.fetcher.Start(requests)
	for range names {
		select {
		case <-done:
		case <-ctx.Done():
			return nil
		}
	}
	return readings
}

// read waits for a list that no other request shares, and that is therefore at its own revision.
type read struct {
	into *halo.Reading
	done chan<- struct{}
}

func (r read) Arrived(a *fetch.Arrival) bool {
	*r.into = halo.Reading{List: slices.Clone(a.List), From: a.From, Err: a.Err}
	r.done <- struct{}{}
	return false
}
