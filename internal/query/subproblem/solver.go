package subproblem

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/query/arena"
	"quillhouse.example/pemba/internal/query/halo"
	"quillhouse.example/pemba/internal/query/resident"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/skeleton"
	"quillhouse.example/pemba/internal/storage/store"
)

// A batch leaves a set to a search after a part in ownShare of what a result may follow from.
const ownShare = 4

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
	// results holds each one's last revision, and then its body. Writing to it takes mu.
	results *arena.Table
	mu      sync.Mutex
	scratch []byte
	hits    atomic.Uint64
}

// NewSolver returns a solver with an empty cache.
func NewSolver(config Config) *Solver {
	return &Solver{config: config, results: arena.New(config.CacheBytes)}
}

// memory is the working memory of a solver, and the lists and results that a node has beside its halo.
type memory struct {
	solver   *Solver
	deriver  Deriver
	decider  Decider
	skeleton skeleton.View
	lists    resident.View
	// given is a list that has just been read from disk, if it has a key.
	given   resident.Reading
	scratch store.Scratch
	refs    []list.Ref
	burst   prefetch.Burst
}

var memories = sync.Pool{New: func() any { return new(memory) }}

// Prefetch takes a set's list to be in the store if the node owns its object, and otherwise its result to be in the cache.
func (m *memory) Prefetch(sets []Set) {
	results := m.solver.results
	m.refs = m.refs[:0]
	for _, set := range sets {
		if m.lists.Owns(set.ID) {
			m.refs = append(m.refs, list.RefOf(list.Resource, set.Relation.Type, set.ID))
		} else {
			m.burst = results.AppendCell(m.burst, cacheKey(set, m.lists.Snapshot))
		}
	}
	m.burst = m.burst.Start()
	m.lists.Prefetch(m.refs)
	for _, set := range sets {
		if !m.lists.Owns(set.ID) {
			m.burst, _ = results.AppendValue(m.burst, cacheKey(set, m.lists.Snapshot))
		}
	}
	m.burst = m.burst.Start()
}

func (m *memory) List(set Set) (_ list.List, from tuple.Revision, ok bool) {
	if set.ID == m.given.Key {
		return m.given.List, m.given.From, true
	}
	name := set.List()
	m.scratch.Reset()
	r, ok := m.lists.Find(&name, &m.scratch)
	return r.List, r.From, ok
}

// Union gives a result from the cache, if that is nothing but one.
func (m *memory) Union(set Set) (Union, bool) {
	r, ok := m.solver.Cached(set, m.lists.Snapshot)
	if !ok {
		return nil, false
	}
	part, rest, _ := r.nextPart(m.lists.Plan, r.Body)
	return Union(part.List), part.Relation != nil && len(rest) == 0
}

// with lends working memory and the node's graph at a view.
func (s *Solver) with(view *resident.View, use func(*memory, Graph)) {
	m := memories.Get().(*memory)
	m.solver, m.skeleton, m.lists = s, s.config.Skeleton.View(view.Snapshot), *view
	reader, _ := s.config.Halo.Reader(view.Revision)
	use(m, Graph{view.Plan, &m.skeleton, reader, m})
	m.solver, m.skeleton, m.lists, m.given = nil, skeleton.View{}, resident.View{}, resident.Reading{} // Idle memory must not keep those alive.
	memories.Put(m)
}

// Solve derives results at a view, as Derive does, from a list that may be given and those in memory.
// A panic only leaves the remaining sets unsolved, since lists will do in place of any result.
func (s *Solver) Solve(sets []Set, view *resident.View, given resident.Reading, solved func(int, Result)) {
	defer fault.Contain(new(error))
	s.with(view, func(m *memory, g Graph) {
		m.given = given
		m.deriver.Derive(g, sets, s.config.ResultBytes, func(i int, r Result) {
			r.From, r.Through = max(r.From, view.SchemaRevision), view.Revision
			solved(i, r)
		})
	})
}

// Decide answers questions at a view, as Decider.Decide does.
func (s *Solver) Decide(questions []Question, view *resident.View, found func(int, Finding, Union)) {
	s.with(view, func(m *memory, g Graph) { m.decider.Decide(g, questions, s.config.ResultBytes/ownShare, found) })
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
	if !s.Holds(&r, at) {
		return Result{}, false
	}
	s.hits.Add(1)
	return r, true
}

// CacheHits counts the results that Cached has given.
func (s *Solver) CacheHits() uint64 { return s.hits.Load() }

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
