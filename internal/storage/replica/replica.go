// Package replica keeps one node's copy of the graph: it follows the log, stores the node's slots, copies
// those that it lacks from other nodes, and reads across the cell.
//
// Four loops do the work, each in its own file. follow.go takes records from the log, shows them to the
// store's readers and to observers, and publishes the head. disk.go writes them to the store from a bounded queue, so that a slow
// disk does not delay the head. refill.go makes the slots on disk match the placement, and history.go
// gives up old snapshots. custody.go says when a copy may be counted or dropped.
//
// Invariant: a read of a slot at revision r succeeds only if the slot was served from before the read began
// until after it ended, and oldest <= r <= disk revision <= head. Otherwise it fails; it never sees less.
package replica

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/platform/peers"
	"quillhouse.example/pemba/internal/storage/store"
)

// retryPause separates attempts at something that failed for a reason that may pass.
const retryPause = 200 * time.Millisecond

// Log is a node's view of the log, as feed.Client provides it.
type Log interface {
	Checkpoint(ctx context.Context) (change.Checkpoint, error)
	Follow(ctx context.Context, after tuple.Revision, apply func([]change.Record) error) error
	FollowBorrowed(ctx context.Context, after tuple.Revision, apply func([]change.Record) error) error
	Propose(ctx context.Context, p change.Proposal) (tuple.Revision, error)
	Probe(ctx context.Context) (tuple.Revision, error)
	Fresh(applied tuple.Revision) bool
	HasWrites(applied tuple.Revision) bool
	VoterRegions() []string
	SetRelays(self string, region map[string]string)
}

// Config is what a replica is made from.
type Config struct {
	Self placement.Member
	// Initial is proposed as the placement if the log has none yet.
	Initial []placement.Member
	// Format is the level that it is proposed with.
	Format format.Limit
	FS     vfs.FS
	Dir    string
	// Store holds the store's sizes. The replica sets the rest.
	Store store.Config
	// ProcessBytes is all that the process may hold. Zero means no limit.
	ProcessBytes int
	// History is how long exact snapshots stay readable while the disk has room. Zero means DefaultHistory.
	History  time.Duration
	Endpoint *mesh.Endpoint
	Log      Log
	Logger   *slog.Logger
}

// Replica is one node's copy.
type Replica struct {
	config Config
	log    Log
	logger *slog.Logger
	store  *store.Store
	// oldest is the lowest format at which the node serves.
	oldest  format.Level
	opening *Opening

	// cluster is set, and head leaves revision 0, once the log has vouched for the disk and has a placement.
	cluster atomic.Pointer[ident.Cluster]
	head    atomic.Pointer[Snapshot]
	newHead pause.Signal
	router  router

	observers   observers
	schemas     schemaCache
	pastSchemas pastSchemas
	disk        *disk
	history     history
	suspects    peers.Suspects
	scanHedge   hedgeDelay
	links       links
	// farTurns has a semaphore for the name of each member in another region that a bulk scan has needed.
	farTurns sync.Map
	// hasNoNearCopy is set once the node has had to turn to another region for rows, or has failed to get them.
	hasNoNearCopy atomic.Bool
	// awaitsRoom is set while the node takes no records, for lack of room in the delta.
	awaitsRoom atomic.Bool
	// fullObjects has a key for each tuple.Object to which a write was last refused. See size.go.
	fullObjects sync.Map
}

// Open opens the node's disk and starts to answer other nodes. Nothing can be read until Run has reached the log.
func Open(config Config) (*Replica, error) {
	config.History = cmp.Or(config.History, DefaultHistory)
	r := &Replica{
		config: config,
		log:    config.Log,
		oldest: config.Format.Oldest(),
		logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
	}
	r.history.heardPins, r.pastSchemas.inUse = map[tuple.Revision]time.Time{}, map[tuple.Revision]pastSchema{}
	r.schemas.room.acceptedBytes, r.schemas.room.processBytes = config.Store.SchemaBytes, config.ProcessBytes
	r.head.Store(&Snapshot{Plan: noPlan})
	r.router.current.Store(newRoutes(config.Self, nil, 0))
	var err error
	if r.store, err = r.openStore(); err != nil {
		return nil, err
	}
	if r.disk, err = newDisk(r.store, &r.router, r.logger); err != nil {
		return nil, cmp.Or(err, r.store.Close())
	}
	if r.opening, err = r.openingOf(r.store.Checkpoint()); err != nil {
		return nil, cmp.Or(err, r.store.Close())
	}
	mesh.Handle(config.Endpoint, echoMethod, serveEcho)
	mesh.HandleRead(config.Endpoint, scanMethod, r.serveScan)
	mesh.HandleRead(config.Endpoint, linksMethod, r.serveLinks)
	mesh.HandleRead(config.Endpoint, getMethod, r.getLocal)
	mesh.HandleRead(config.Endpoint, sizesMethod, r.sizesLocal)
	mesh.HandleRead(config.Endpoint, importedMethod, r.serveImported)
	mesh.HandleRead(config.Endpoint, manyImportedMethod, r.serveManyImported)
	mesh.HandleRead(config.Endpoint, edgesMethod, r.edgesLocal)
	mesh.Handle(config.Endpoint, vouchMethod, r.serveVouch)
	mesh.HandleRead(config.Endpoint, namesMethod, r.serveNames)
	config.Endpoint.HandleStream(gapService, r.serveGap)
	config.Endpoint.HandleStream(exportService, r.export)
	return r, nil
}

// Run keeps the copy current until the context ends, and then returns nil. Any other result is a reason for
// the node to stop, such as a failed disk.
func (r *Replica) Run(ctx context.Context) error {
	group, running := errgroup.WithContext(ctx)
	for _, loop := range []func(context.Context) error{r.follow, r.disk.run, r.disk.keepSyncing, r.store.Run, r.maintain, r.proposeInitial, r.keepNamesMerged} {
		group.Go(func() error { return loop(running) })
	}
	err := group.Wait()
	if failure := r.store.Err(); failure != nil {
		return r.diskFailed(failure)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// Close releases the disk. Run must have returned, and a failure that it reported is not reported again.
func (r *Replica) Close() error {
	failed := r.store.Err() != nil
	if err := r.store.Close(); !failed {
		return err
	}
	return nil
}

// Store returns the node's disk.
func (r *Replica) Store() *store.Store { return r.store }

// IsLarge is the store's.
func (r *Replica) IsLarge(typeName string) bool { return r.store.IsLarge(typeName) }

// CheckRoom returns an error that is change.ErrNoRoom, if this node's disk is too full for a proposal.
func (r *Replica) CheckRoom(p *change.Proposal) error {
	if err := r.store.Admit(p); err != nil {
		return noRoom{fault.New(codes.ResourceExhausted, "",
			"on node %s %v; such a node takes deletions, and at last only a few, of relationships that exist", r.config.Self.Name, err)}
	}
	return nil
}

// KnowsRoom reports whether CheckRoom can answer without a look at the disk, which may hang.
func (r *Replica) KnowsRoom() bool { return r.store.KnowsRoom() }

// noRoom is change.ErrNoRoom, in a node's own words.
type noRoom struct{ error }

func (e noRoom) Unwrap() error      { return e.error }
func (noRoom) Is(target error) bool { return target == change.ErrNoRoom }

// Cluster returns the cluster's identity. It is nil until the head has left revision 0.
func (r *Replica) Cluster() *ident.Cluster { return r.cluster.Load() }

// Routes returns the current routes. The pointer changes whenever the placement or the served slots do.
func (r *Replica) Routes() *Routes { return r.router.current.Load() }

// AwaitRoutes returns the routes once they differ from the given ones.
func (r *Replica) AwaitRoutes(ctx context.Context, known *Routes) (*Routes, error) {
	err := r.router.changed.Until(ctx, func() bool { return r.Routes() != known })
	return r.Routes(), err
}

// Ready reports whether clients should use the node: it is a fresh member, and has every slot or others to ask.
func (r *Replica) Ready() bool {
	if !r.Fresh() || r.Head().AwaitsUpgrade || r.store.Err() != nil {
		return false
	}
	routes := r.Routes()
	return routes.Placement.Member(routes.Self.Name) != nil && (len(routes.Placement.Members()) > 1 || routes.served == ident.AllSlots())
}
