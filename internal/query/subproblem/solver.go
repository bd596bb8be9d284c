package subproblem

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/arena"
	"quillhouse.example/pemba/internal/query/halo"
	"quillhouse.example/pemba/internal/query/resident"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/skeleton"
	"quillhouse.example/pemba/internal/storage/store"
)

// Config names the parts of a node that a solver reads.
type Config struct {
	Halo     *halo.Halo
	Skeleton *skeleton.Keeper
	// CacheBytes bounds the cache of other nodes' results, and ResultBytes is Derive's maxBytes.
	CacheBytes, ResultBytes int
}

// Solver derives results from a node's memory, and keeps the hot ones of other nodes. Its methods never wait.
type Solver struct {
	config Config
	// shapes holds those of the newest plan that has been used, and of the last other one.
	shapes [2]atomic.Pointer[versionedShapes]

	// results holds each one's last revision, and then its body. Writing to it takes mu.
	results *arena.Table
	mu      sync.Mutex
	scratch []byte
}

type versionedShapes struct {
	shapes         *Shapes
	plan           *plan.Plan
	schemaRevision tuple.Revision
}

// NewSolver returns a solver with an empty cache.
func NewSolver(config Config) *Solver {
	return &Solver{config: config, results: arena.New(config.CacheBytes)}
}

// Shapes returns what ShapesOf does for a snapshot's plan.
func (s *Solver) Shapes(at *replica.Snapshot) *Shapes {
	place := &s.shapes[0]
	known := place.Load()
	if known != nil && at.SchemaRevision < known.schemaRevision {
		place = &s.shapes[1]
		known = place.Load()
	}
	if known == nil || known.plan != at.Plan {
		known = &versionedShapes{ShapesOf(at.Plan), at.Plan, at.SchemaRevision}
		place.Store(known)
	}
	return known.shapes
}

// Scratch is the working memory of Solve. It is reused, by one goroutine at a time. The zero value is ready.
type Scratch struct {
	deriver Deriver
	graph   memory
}

// memory is a node's Graph.
type memory struct {
	skeleton.View
	halo  *halo.Halo
	lists resident.View
	// given is a list that has just been read from disk, if it has a key.
	given    resident.Reading
	scratch  store.Scratch
	unpacked list.List
}

func (m *memory) List(set Set, maxBytes int) (_ list.List, from tuple.Revision, ok bool) {
	if set.ID == m.given.Key {
		return m.given.List, m.given.From, true
	}
	start := len(m.unpacked)
	if m.unpacked, from, ok = m.halo.AppendList(m.unpacked, set.ID, m.lists.Revision, maxBytes); ok {
		return m.unpacked[start:], from, true
	}
	name := set.List()
	r, ok := m.lists.Find(&name, &m.scratch)
	return r.List, r.From, ok
}

// Solve derives a set's result at a view, if the object's list is not long, and is given or in memory. The result is valid
// until the scratch is used again.
func (s *Solver) Solve(set Set, view *resident.View, given resident.Reading, scratch *Scratch) (Result, bool) {
	shapes := s.Shapes(view.Snapshot)
	if shapes == nil {
		return Result{}, false
	}
	m := &scratch.graph
	m.View, m.halo, m.lists, m.given, m.unpacked = s.config.Skeleton.View(view.Snapshot), s.config.Halo, *view, given, m.unpacked[:0]
	m.scratch.Reset()
	body, from, ok := scratch.deriver.Derive(set, shapes, m, s.config.ResultBytes)
	m.View, m.lists, m.given = skeleton.View{}, resident.View{}, resident.Reading{} // An idle scratch must not keep those alive.
	return Result{Set: set, From: max(from, view.SchemaRevision), Through: view.Revision, Body: body}, ok
}

// Holds reports whether a result is exact at a snapshot that the node has applied.
func (s *Solver) Holds(r *Result, at *replica.Snapshot) bool {
	if at.Revision < r.From || r.Through < at.SchemaRevision {
		return false
	}
	return at.Revision <= r.Through || s.isUnchanged(r, at)
}

func (s *Solver) isUnchanged(r *Result, at *replica.Snapshot) bool {
	for id := range r.inputs(at.Plan) {
		if s.config.Halo.MayHaveChanged(id, r.Through, at.Revision) {
			return false
		}
	}
	return true
}

// cacheKey differs between schemas, so that a long read from before a change shares its results too.
func cacheKey(set Set, at *replica.Snapshot) list.Key {
	key := set.Key()
	key.Hi ^= uint64(at.SchemaRevision)
	return key
}

// Cached returns a result that has been kept, if it holds at the snapshot.
func (s *Solver) Cached(set Set, at *replica.Snapshot) (Result, bool) {
	value, from, ok := s.results.Get(cacheKey(set, at), at.Revision)
	if !ok {
		return Result{}, false
	}
	r := Result{Set: set, From: from, Through: tuple.Revision(binary.LittleEndian.Uint64(value)), Body: value[8:]}
	return r, s.Holds(&r, at)
}

// Keep copies a result that holds at a snapshot into the cache, unless that has a later one.
func (s *Solver) Keep(r *Result, at *replica.Snapshot) {
	key := cacheKey(r.Set, at)
	s.mu.Lock()
	defer s.mu.Unlock()
	if kept, found := s.results.Newest(key); found && tuple.Revision(binary.LittleEndian.Uint64(kept.Value)) >= r.Through {
		return
	}
	s.scratch = append(binary.LittleEndian.AppendUint64(s.scratch[:0], uint64(r.Through)), r.Body...)
	s.results.Put(key, arena.Version{From: r.From, Value: s.scratch})
}

// CacheBytes returns what the cache takes.
func (s *Solver) CacheBytes() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.results.Usage().Bytes
}
