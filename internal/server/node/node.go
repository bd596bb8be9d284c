// Package node assembles the parts of Pemba into its two kinds of process, the node and the voter.
//
// It is the only package that knows them all. Disk, network and clock come from the config, so
// the same assembly runs on a real machine and inside a test.
package node

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.opentelemetry.io/otel/trace"

	"quillhouse.example/pemba/internal/cluster/controller"
	"quillhouse.example/pemba/internal/cluster/revocation"
	"quillhouse.example/pemba/internal/cluster/status"
	"quillhouse.example/pemba/internal/log/feed"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/condition"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/succession"
	"quillhouse.example/pemba/internal/mutation/bulk"
	"quillhouse.example/pemba/internal/mutation/write"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/hardwareclock"
	"quillhouse.example/pemba/internal/platform/meter"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/query/cover"
	"quillhouse.example/pemba/internal/server/api"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/console"
	"quillhouse.example/pemba/internal/server/decisions"
	"quillhouse.example/pemba/internal/server/front"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/saved"
	"quillhouse.example/pemba/internal/storage/store"
)

// Config is what a node is made from.
type Config struct {
	Host
	Self placement.Member
	// Initial lists the nodes to start with, if the cluster is new.
	Initial []placement.Member
	Voters  []voter.Member
	// ListedVoters, if set, reads the voters from the config file again.
	ListedVoters func() []voter.Member
	// Seed, if set, is the address through which the node has joined.
	Seed string
	// Rejoin is as in controller.
	Rejoin bool
	// Listener accepts clients. The node closes it, even if it fails to start.
	Listener net.Listener
	Keys     *auth.Keyring
	// MemoryBytes bounds the caches of the store and the engine together. The budget for requests is derived from it.
	MemoryBytes int64
	// RequestBytes is the room that the process has for requests, with those that overdraw. Zero means no limit.
	RequestBytes int
	// ProcessBytes is all that the process may hold. Zero means no limit.
	ProcessBytes int
	// ColumnBlocks and MergeRows are the store's.
	ColumnBlocks bool
	MergeRows    int
	Thresholds   check.Thresholds
	// Processors tells the governor when checks leave time for other work. Nil means always.
	Processors pace.Processors
	// Reserve is the client port's, and may be nil.
	Reserve front.Reserve
	// NotePacket is as in fetch.Config.
	NotePacket func()
	// SlowCheck, Tracer and Decisions are as in api.
	Decisions *decisions.Log
	SlowCheck time.Duration
	Tracer    trace.Tracer
	Version   string
	// Clock is the wall clock of the node, and of the voter that StartSingle starts. Only tests set it.
	Clock func() time.Time
	// HardwareClock stands in for hardwareclock.Read. Only tests set it.
	HardwareClock func() int64
	// History, LogTail and DeadAfter are as in replica and controller. Zero means the default.
	History, LogTail, DeadAfter time.Duration
}

// Node is a running node.
type Node struct {
	*process
	Feed       *feed.Client
	Replica    *replica.Replica
	Controller *controller.Controller
	Meter      *meter.Meter
	Budget     *budget.Budget
	Engine     *check.Engine
	API        *api.Server
	Status     *status.Gatherer
	// HTTP serves everything but gRPC: the JSON API and the console.
	HTTP http.Handler

	server *front.Server
	// readySeconds counts the latest samples in a row at which the node could serve.
	readySeconds atomic.Int64
	lookout      lookout
}

// Start starts a node. It does not wait for the log: API.Serving says when the node can answer.
func Start(c Config) (*Node, error) { return (&Node{process: newProcess()}).start(c, 0) }

// start leaves clients in the listener's queue until the node can answer, or the given time has passed.
func (n *Node) start(c Config, hold time.Duration) (*Node, error) {
	if err := n.assemble(c); err != nil {
		return nil, errors.Join(err, c.Listener.Close(), n.Close())
	}
	for end := time.Now().Add(hold); time.Now().Before(end) && !n.API.Serving() && n.ctx.Err() == nil; {
		time.Sleep(time.Millisecond)
	}
	n.serve(c.Listener, c.Reserve)
	return n, nil
}

func (n *Node) assemble(c Config) error {
	endpoint, err := c.listen(n.process)
	if err != nil {
		return err
	}
	endpoint.SetName(c.Self.Name)
	if c.HardwareClock == nil && vfs.Root(c.FS) == vfs.Default { // A disk that is simulated belongs to no machine.
		c.HardwareClock = hardwareclock.Read
	}
	n.Feed = feed.Connect(feed.Config{
		Endpoint: endpoint, Region: c.Self.Region, RegionNodes: c.regionNodes(), HardwareClock: c.HardwareClock,
		Voters: nearestFirst(c.Voters, c.Self.Region), Configured: c.Voters, Listed: c.ListedVoters,
		Hinted: votersAt(endpoint, c.Seed), Logger: c.Logger,
	})
	n.closeAtEnd(n.Feed.Close)
	n.failWith(n.Feed.Done(), n.Feed.Err)

	n.Meter = new(meter.Meter)
	n.Meter.Sample()
	n.Budget = budget.New(c.MemoryBytes, c.RequestBytes)
	condition.KeepProgramsWithin(n.Budget.MostBytes() / programsShare)
	sizes, listBytes := c.divideMemory()
	sizes.Governor, sizes.SchemaBytes = pace.New(c.Processors), n.Budget.MostBytes()
	n.run(sizes.Governor.Run)
	timedFS := disk.TimeSyncs(c.FS)
	n.Replica, err = replica.Open(replica.Config{
		Self: c.Self, Initial: c.Initial, Format: c.Format, FS: timedFS, Dir: c.Dir, Store: sizes,
		ProcessBytes: c.ProcessBytes, History: c.History, Endpoint: endpoint, Log: n.Feed, Logger: c.Logger,
	})
	if err != nil {
		return err
	}
	n.own(n.Replica.Close)
	listBytes -= sizes.ListBytes - n.Replica.Store().ListBytes()
	onDisk := n.Replica.Store().Checkpoint()
	ownFormat := func() format.Level { return max(onDisk.Format(), n.Replica.Head().Format) } // There is no head at first.
	c.tellFormat(n.process, endpoint, ownFormat, n.Feed.Voters)
	n.Feed.SetDisk(feed.Disk{FS: c.FS, Dir: c.Dir, HasRecords: onDisk.Revision > 0, LastEpoch: onDisk.Epochs().Last().ID})
	n.Feed.SetProgress(n.Replica.Store().Applied)
	n.Feed.SetWriteLimit(n.Replica.Store().WriteLimit)

	n.Engine = check.New(check.Config{
		Replica: n.Replica, Endpoint: endpoint, MemoryBytes: listBytes, Thresholds: c.Thresholds,
		Budget: n.Budget, FS: c.FS, Dir: c.Dir, Logger: c.Logger, NotePacket: c.NotePacket,
	})
	n.closeAtEnd(n.Engine.Close)
	importer := bulk.New(bulk.Config{
		Endpoint: endpoint, Store: n.Replica.Store(), Replica: n.Replica, Feed: n.Feed,
		Writer: write.New(n.Replica, n.Feed), ReadAhead: n.Engine.ReadAhead, Logger: c.Logger,
	})
	n.API = api.New(api.Config{
		Replica: n.Replica, Feed: n.Feed, Checker: n.Engine, Endpoint: endpoint, Importer: importer, HasPeers: c.regionNodes() > 1 || c.Seed != "",
		Keys: c.Keys, Budget: n.Budget, Meter: n.Meter, Version: c.Version, SlowCheck: c.SlowCheck, Tracer: c.Tracer, Logger: c.Logger,
		Decisions: c.Decisions, Clock: c.Clock, Rooms: func(ctx context.Context) (map[string]int, error) { return n.Controller.Rooms(ctx) },
	})
	n.lookout.expiries = c.expiries()
	n.Controller = controller.New(controller.Config{
		Replica: n.Replica, Endpoint: endpoint, Log: n.Feed, Self: c.Self, Rejoin: c.Rejoin, Format: c.Format, Load: n.Meter.Load,
		NoteBackup: n.Meter.NoteBackup, Cold: n.Engine.Cold, KeyErrors: func() string { return c.Keys.FileErrors().Summary },
		Complaints: n.complaints, SyncTime: timedFS.SyncTime, Resuming: func() bool { return n.readySeconds.Load() < resumingSeconds },
		Warnings:  func() []string { return append(n.lookout.warnings(), c.Decisions.Warnings()...) },
		DeadAfter: c.DeadAfter, LogTail: c.LogTail, RoomBytes: n.Budget.MostBytes(), Version: c.Version, Logger: c.Logger,
	})
	n.Engine.FindStandInsWith(n.findStandIn)
	n.Status = status.NewGatherer(status.Config{
		Name: c.Self.Name, Region: c.Self.Region, Endpoint: endpoint, Controller: n.Controller, Head: n.Replica.Head, Voters: c.Voters, Followed: n.Feed.Voters,
		ClusterID: n.ClusterID, AwaitsPromotion: n.awaitsPromotion,
	})
	admin := func() voter.Admin { return voter.Admin{Endpoint: endpoint, Addrs: n.Feed.Voters()} }
	n.HTTP = console.New(console.Config{
		Keys: c.Keys, Status: n.Status, Meter: n.Meter, Budget: n.Budget, Replica: n.Replica, Engine: n.Engine,
		API: n.API.HTTP(), Serving: n.API.Serving, Expiries: n.lookout.expiries, Version: c.Version, Promote: n.Promote,
		Decisions: c.Decisions, Revocations: revocation.New(c.Keys, n.Replica, n.Feed, endpoint), RevisionOf: n.API.RevisionOf,
		Commands: map[string]console.Command{
			console.AcceptClockPath:   func(ctx context.Context) (string, error) { return admin().AcceptClock(ctx) },
			console.AcceptRepeatsPath: func(ctx context.Context) (string, error) { return admin().AcceptRepeats(ctx) },
		},
	})
	n.rememberBackup(c.Host)
	n.run(n.Replica.Run)
	n.run(n.Controller.Run)
	answerAsSeed(endpoint, c.Self.Region, Settings{History: c.History, LogTail: c.LogTail, DeadAfter: c.DeadAfter}, n.Feed.Voters)
	n.parts.Go(func() { c.keepIntroduced(n.ctx, n.Feed.Voters) })
	n.parts.Go(func() { n.Status.StayConnected(n.ctx) })
	n.parts.Go(func() { n.tend(c.Host) })
	n.parts.Go(func() { n.API.KeepCoversWarm(n.ctx, saved.File{FS: c.FS, Dir: c.Dir, Name: cover.FileName}) })
	n.parts.Go(func() { c.Keys.Run(n.ctx, saved.File{FS: c.FS, Dir: c.Dir, Name: auth.IssuersFile}, c.Logger) })
	return nil
}

// Promote declares the node's cluster to be the successor of the named ones or, if none is named, of those that its data came from.
func (n *Node) Promote(ctx context.Context, named []succession.ID) (succession.Identity, error) {
	return n.Controller.Promote(ctx, n.Feed.Epochs, named)
}

// ClusterID returns "" until the node has heard from the log.
func (n *Node) ClusterID() succession.ID {
	if n.Replica.Cluster() == nil {
		return ""
	}
	return n.Replica.Succession(n.Feed.Epochs()).Identity().ID
}

func (n *Node) awaitsPromotion() bool {
	return n.Replica.Cluster() != nil && n.Replica.Succession(n.Feed.Epochs()).AwaitsPromotion()
}

// The programs of caveats may take one part in programsShare of the memory for one call.
const programsShare = 4

// leastSortBytes sorts about 130,000 relationships at a time. A sort is brief, so its memory is beside that of the caches.
const leastSortBytes = 16 << 20

// divideMemory returns the store's sizes, and what its lists and the engine's copies share.
func (c Config) divideMemory() (_ store.Config, listBytes int) {
	sizes := store.Config{Limits: c.Thresholds.Limits, ColumnBlocks: c.ColumnBlocks, MergeRows: c.MergeRows}
	sizes.CacheBytes = int(min(c.MemoryBytes/16, store.MaxCacheBytes))
	sizes.DeltaBytes = int(c.MemoryBytes/16 + min(c.MemoryBytes/16, 128<<20))
	sizes.SortBytes = int(max(c.MemoryBytes/16, leastSortBytes))
	listBytes = int(c.MemoryBytes) - sizes.CacheBytes - sizes.DeltaBytes
	sizes.ListBytes = listBytes - listBytes/8
	sizes.SlackBytes = max(cmp.Or(c.RequestBytes, math.MaxInt/2)-budget.LeastRoomFor(0), 0)
	return sizes, listBytes
}

// findStandIn returns the place of the best node that could take this one's clients.
func (n *Node) findStandIn(ctx context.Context) (best check.StandIn) {
	self := n.Replica.Routes().Self
	for _, peer := range n.Controller.WarmPeers(ctx) {
		switch {
		case peer.Region != self.Region:
			best = max(best, check.InAnotherRegion)
		case peer.Cell == self.Cell:
			best = max(best, check.InItsCell)
		default:
			return check.InAnotherCell
		}
	}
	return best
}

// busyChecksPerSecond tells a node that has clients from one that is only probed. It sets no pace.
const busyChecksPerSecond = 50

// resumingSeconds outlasts the last sample of the load that counts calls from before the node could serve.
const resumingSeconds = 3

// tend does what the node does once a second, on one timer, since waking costs more than the work.
// Freshness lapses without any event, so it polls.
func (n *Node) tend(host Host) {
	log := host.Logger
	for was := false; pause.For(n.ctx, time.Second); {
		totals := n.Meter.Sample()
		n.Replica.Store().Governor().SetBusy(n.Meter.Load().ChecksPerSecond > busyChecksPerSecond)
		usage, _ := host.FS.GetDiskUsage(host.Dir) // A disk that cannot be measured is not called full.
		n.lookout.sample(usage.AvailBytes, usage.TotalBytes, totals, n.Budget.Usage())
		n.lookout.sampleLag(time.Since(n.Replica.Head().Time.UTC()), n.Replica.Fresh())
		is := n.Replica.Ready()
		countRun(&n.readySeconds, is)
		switch {
		case is && !was:
			was = true
			log.Info("serving", "revision", n.Replica.Head().Revision)
		case was && !is:
			was = false
			if !n.Replica.Fresh() { // Other causes, such as having left, are logged where they arise.
				log.Warn("refusing checks: cut off from the log, or too far behind it", "revision", n.Replica.Head().Revision)
			}
		}
	}
}

// expiries finds the certificates that the node uses.
func (c Config) expiries() console.Expiries {
	found := console.Expiries{}
	for use, holder := range map[string]any{"cluster": c.Credentials, "clients": c.Listener} {
		if certificate, ok := holder.(interface{ Expires() time.Time }); ok {
			found[use] = certificate.Expires
		}
	}
	return found
}

func (n *Node) serve(listener net.Listener, reserve front.Reserve) {
	n.server = n.API.Port(n.HTTP, TLSOf(listener), reserve)
	n.run(func(context.Context) error { return n.server.Serve(listener) })
	n.closeAtEnd(func() { n.server.Stop(n.ctx) })
}

// Drain turns new clients away, and waits until the calls in progress are answered or ctx ends.
func (n *Node) Drain(ctx context.Context) {
	n.API.Drain()
	n.server.Stop(ctx)
}

// regionNodes counts the initial nodes of this node's region.
func (c Config) regionNodes() (count int) {
	for _, m := range c.Initial {
		if m.Region == c.Self.Region {
			count++
		}
	}
	return count
}

// nearestFirst returns the voters' addresses, starting with the one in the given region.
func nearestFirst(voters []voter.Member, region string) []string {
	var addresses []string
	own := max(0, slices.IndexFunc(voters, func(v voter.Member) bool { return v.Region == region }))
	for _, v := range slices.Concat(voters[own:], voters[:own]) {
		addresses = append(addresses, v.Addr)
	}
	return addresses
}
