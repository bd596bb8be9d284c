package check

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/query/arena"
	"quillhouse.example/pemba/internal/query/batch"
	"quillhouse.example/pemba/internal/query/fetch"
	"quillhouse.example/pemba/internal/query/halo"
	"quillhouse.example/pemba/internal/query/home"
	"quillhouse.example/pemba/internal/query/resident"
	"quillhouse.example/pemba/internal/query/subproblem"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/saved"
	"quillhouse.example/pemba/internal/storage/skeleton"
	"quillhouse.example/pemba/internal/storage/store"
)

// Config names the parts of a node that the engine uses.
type Config struct {
	Replica  *replica.Replica
	Endpoint *mesh.Endpoint
	// MemoryBytes bounds the skeleton and the lists in memory. Copies get what the skeleton and the store's own lists leave.
	MemoryBytes int
	// The skeleton and the halo are saved in Dir, unless FS is nil.
	FS  vfs.FS
	Dir string
	// Budget pays for the checks that wait.
	Budget     *budget.Budget
	Logger     *slog.Logger
	Thresholds Thresholds
	// NotePacket is as in fetch.Config.
	NotePacket func()
}

// Thresholds say when a check changes its method. They never change an answer, and tests lower
// them to take every path on small graphs. A zero field has its default.
type Thresholds struct {
	Limits list.Limits
	// QuickSteps is the length past which a pass leaves the caller's goroutine, and queues.
	QuickSteps int
	// RoundLists bounds the lists that one round fetches.
	RoundLists int
	// Probes is how many probes a pass may lack before it wants its subject's list widened.
	Probes int
	// AlwaysAsk treats each list of another node as new, as most are in a large graph: checks copy none.
	AlwaysAsk bool
	// NoSubjects keeps subjects out of the skeleton, as where they do not fit.
	NoSubjects bool
	// SkeletonBytes bounds the skeleton. By default it comes before all the store's own lists.
	SkeletonBytes int
	// LargeSkeletonObjects is the size from which a skeleton is copied from another node, or read by one cell at a time.
	// If it is negative, any is.
	LargeSkeletonObjects int
	// HaloBytes bounds the halo, and ResultBytes the lists that the result of a subproblem follows from.
	HaloBytes, ResultBytes int
	// AlwaysHomes gives tangled types homes even if the halo has room for them.
	AlwaysHomes bool
	// The skeleton reads an import before its commit if the node is busy, unless one of these is set.
	AlwaysReadsAhead, NeverReadsAhead bool
}

// Engine answers checks on one node.
type Engine struct {
	Config
	cache    *resident.Cache
	fetcher  *fetch.Fetcher
	skeleton *skeleton.Keeper
	halo     *halo.Halo
	solver   *subproblem.Solver
	homes    *home.Homes
	reserved reservation
	wide     wideLists
	trailing trailing

	ctx  context.Context
	stop context.CancelFunc

	keeping  sync.WaitGroup
	standing standing
	// hasMadeRoom is for awaitsRoom.
	hasMadeRoom atomic.Bool

	started time.Time
	// These map the name of a key to a *lane: for its checks, and for those of its lookups.
	lanes, lookupLanes              sync.Map
	tasks, passes, deciders         sync.Pool
	batched, searches, haloSearches atomic.Uint64
	// longSteps counts the work of all long passes.
	longSteps atomic.Uint64
	// shortWalksUntil is a time by its clock.
	shortWalksUntil atomic.Int64
}

// New starts an engine, and has it observe the replica.
func New(cfg Config) *Engine {
	t := &cfg.Thresholds
	t.Limits, t.QuickSteps = cmp.Or(t.Limits, list.DefaultLimits), cmp.Or(t.QuickSteps, 2048)
	t.RoundLists, t.Probes = cmp.Or(t.RoundLists, 1<<13), cmp.Or(t.Probes, 64)
	t.SkeletonBytes = cmp.Or(t.SkeletonBytes, cfg.Replica.Store().ListBytes())
	cfg.Logger = cmp.Or(cfg.Logger, slog.Default())
	e := &Engine{Config: cfg, cache: resident.New(cfg.Replica, cfg.MemoryBytes, t.Limits), started: time.Now()}
	e.ctx, e.stop = context.WithCancel(context.Background())
	e.tasks.New = func() any { return &task{engine: e} }
	e.passes.New = func() any { return new(pass) }
	e.deciders.New = func() any { return &decider{engine: e} }
	e.cache.AdmitsNothing = t.AlwaysAsk
	e.cache.Reset(cfg.Replica.Head())
	cfg.Replica.Observe(e.cache)
	e.skeleton = skeleton.NewKeeper(skeleton.Config{
		Source: cfg.Replica, Opening: cfg.Replica.Opening(), MaxBytes: t.SkeletonBytes, Reserve: e.reserveSkeleton, Logger: cfg.Logger,
		Pacer: cfg.Replica.Store().Pacer, Healer: cfg.Replica.Store().Healer, Saturated: cfg.Replica.Store().Governor().Saturated,
		SubjectRoom: e.subjectRoom, Counter: cfg.Replica, Peers: cfg.Replica, LargeObjects: t.LargeSkeletonObjects,
		File: saved.File{FS: cfg.FS, Dir: cfg.Dir, Name: skeleton.FileName, Busy: cfg.Replica.Store().Governor().Busy},
	})
	cfg.Replica.Observe(e.skeleton)
	e.cache.Skeleton = e.skeleton
	e.prepareSubproblems()
	e.fetcher = fetch.New(fetch.Config{
		Replica: cfg.Replica, Endpoint: cfg.Endpoint, Budget: cfg.Budget, Cache: e.cache, Solver: e.solver, HomeOf: e.homes.Of, Resume: e.runAll,
		NotePacket: cfg.NotePacket,
	})
	e.keeping.Go(func() { e.skeleton.Run(e.ctx) })
	e.keeping.Go(func() { e.halo.Run(e.ctx) })
	e.keeping.Go(func() { e.homes.Run(e.ctx) })
	e.standing.impaired = make(chan struct{}, 1)
	e.keeping.Go(e.keepStanding)
	e.keeping.Go(e.keepSparing)
	e.trailing.replica, e.trailing.wake = cfg.Replica, make(chan struct{}, 1)
	cfg.Replica.Observe(&e.trailing)
	mesh.Handle(cfg.Endpoint, reachedMethod, e.serveReached)
	e.keeping.Go(e.followImports)
	return e
}

// Close stops the engine.
func (e *Engine) Close() {
	e.stop()
	e.keeping.Wait()
	e.fetcher.Close()
}

// Snapshot returns where a check had best be answered, given that the head is fresh and has its token's revision.
// That is the head, unless a peer has yet to apply an import, or the node is busy and its skeleton or halo is waiting for one.
// Then checks stay before the import, as long as that is recent enough for their tokens and for the promise of freshness.
func (e *Engine) Snapshot(head *replica.Snapshot, token tuple.Revision) *replica.Snapshot {
	mayServe := func(s *replica.Snapshot) bool {
		// A restore ends with a schema's record too, so no snapshot from inside one is chosen.
		return s != nil && token <= s.Revision && s.Revision < head.Revision && s.SchemaRevision == head.SchemaRevision && s.Plan == head.Plan && e.Replica.IsFresh(s)
	}
	chosen, s := head, e.skeleton.Newest()
	if before := e.halo.Newest(); before != nil && s != nil && before.Revision < s.Revision {
		s = before
	}
	if mayServe(s) && e.Replica.Store().Governor().Busy() {
		chosen = s
	}
	if i := e.trailing.spreading.Load(); i != nil && i.revision <= chosen.Revision && mayServe(i.before) && !e.skeleton.HasForgotten(i.before) {
		chosen = i.before
	}
	return chosen
}

// ReadAhead has the skeleton and the store read a staged import, unless the node has no checks that its commit could hold up.
func (e *Engine) ReadAhead(ctx context.Context, parts []store.ImportID, keptFor time.Duration) (hasRead bool, _ error) {
	if isWorthIt := e.Replica.Store().Governor().Busy() || e.Thresholds.AlwaysReadsAhead; !isWorthIt || e.Thresholds.NeverReadsAhead {
		return false, nil
	}
	err := e.skeleton.ReadAhead(ctx, parts, keptFor) // That comes first, so that the lists get its numbers.
	return true, cmp.Or(err, e.Replica.Store().LoadAhead(ctx, parts, keptFor))
}

// Check answers one check.
func (e *Engine) Check(ctx context.Context, snapshot *replica.Snapshot, r Request) (Result, error) {
	outcomes, err := e.CheckAll(ctx, snapshot, []Request{r})
	if err != nil {
		return Result{}, err
	}
	return outcomes[0].Result, outcomes[0].Err
}

// CheckAll answers many checks at one snapshot, in order. It fails only if the context ends.
func (e *Engine) CheckAll(ctx context.Context, snapshot *replica.Snapshot, requests []Request) ([]Outcome, error) {
	if len(requests) > firstWindow { // Fewer end before their snapshot can be removed.
		defer e.Replica.Pin(snapshot.Revision)()
	}
	if len(requests) > 0 && requests[0].Hurried {
		return e.checkHurried(ctx, snapshot, requests)
	}
	outcomes, err := e.checkTogether(ctx, snapshot, requests)
	if err != nil || len(requests) == 1 || !slices.ContainsFunc(outcomes, func(o Outcome) bool { return o.crowded }) {
		return outcomes, err
	}
	// The call's own checks may have taken the room that one needed. So each is tried alone, until one is refused even then.
	defer e.Replica.Pin(snapshot.Revision)()
	for i := range outcomes {
		if !outcomes[i].crowded {
			continue
		}
		alone, err := e.checkTogether(ctx, snapshot, requests[i:i+1])
		if err != nil {
			return nil, err
		}
		if outcomes[i] = alone[0]; outcomes[i].crowded {
			break
		}
	}
	return outcomes, nil
}

func (e *Engine) checkTogether(ctx context.Context, snapshot *replica.Snapshot, requests []Request) ([]Outcome, error) {
	all := &collector{ctx: ctx, outcomes: make([]Outcome, len(requests)), done: make(chan int, min(len(requests), maxWindow))}
	b := Batch{engine: e, paced: true, inBulk: len(requests) > 1, key: pace.OwnerOf(ctx).Key}
	for w := newWindow(len(requests)); !w.isDone(); {
		for i, end := w.advance(); i < end; i++ {
			if i > 0 && i%batch.Size == 0 {
				b.Flush()
				pace.Step(ctx)
			}
			b.Start(snapshot, &requests[i], all, i)
		}
		b.Flush()
		select {
		case i := <-all.done:
			w.end(all.outcomes[i].Rounds)
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-e.ctx.Done():
			return nil, errStopping()
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return all.outcomes, nil
}

type collector struct {
	ctx      context.Context
	outcomes []Outcome
	done     chan int
}

func (c *collector) Context(int) context.Context { return c.ctx }

func (c *collector) Checked(tag int, o Outcome) {
	c.outcomes[tag] = o
	c.done <- tag
}

// Stats describes an engine's memory and traffic.
type Stats struct {
	// Own is what the store holds, and Copies what is held beside it.
	Own      store.Memory
	Copies   arena.Usage
	Skeleton skeleton.State
	// Batched counts the checks that were decided together, and Searches the searches that went from both ends.
	Batched, Bidirectional uint64
	fetch.Counts
	Halo  halo.State
	Homes home.State
	// Cached counts the subproblems whose results the node had kept, and Searched the passes that searched its halo.
	Cached, Searched uint64
	// Warming is set while the node is Impaired, or its first halo waits for owners that do not answer.
	Warming bool
}

// FindsSlow reports whether a peer is connected, but is being bypassed for answering late.
func (e *Engine) FindsSlow(peer *placement.Member) bool { return e.fetcher.FindsSlow(peer) }

// Trusts reports whether a peer has lately been neither slow nor down.
func (e *Engine) Trusts(peer *placement.Member) bool { return e.fetcher.Trusts(peer) }

// Stats returns the engine's present state.
func (e *Engine) Stats() Stats {
	return Stats{
		Own: e.Replica.Store().Layers().Memory(), Copies: e.cache.Usage(), Skeleton: e.skeleton.State(), Batched: e.batched.Load(), Bidirectional: e.searches.Load(),
		Counts: e.fetcher.Counts(), Warming: e.Impaired() || e.halo.State().Stalled,
		Halo: e.halo.State(), Homes: e.homes.State(), Cached: e.solver.CacheHits(), Searched: e.haloSearches.Load(),
	}
}
