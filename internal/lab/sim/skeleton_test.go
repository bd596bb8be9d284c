package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
	querycheck "quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/node"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// meshRun is what a run that is aimed at the skeleton has besides: a randomcase.Mesh, with clients that edit it,
// import into it, change its schema and check it, and regions in which its skeleton does not fit.
type meshRun struct {
	// noSkeleton aims the run at subproblems instead.
	noSkeleton bool
	// restores aims it at the saved skeleton.
	restores bool
	// bars is set while they count, which needs links that the skeleton otherwise lacks.
	bars atomic.Bool
	// While these are set, clients leave the schema alone, start no import into the mesh, and do not edit it.
	keepsSchema, importsRest, editsRest atomic.Bool
	// starved names a node that reads imports only after their commits, as one does that has missed their announcements.
	starved string
}

// The numbers of these clients' receipts and schemas start above all others'.
const editReceipts, aideReceipts = 1 << 24, 1 << 25

func (m *meshRun) configure(c *node.Config) {
	if m.noSkeleton {
		configureSubproblems(c)
		return
	}
	if m.restores {
		c.History, c.LogTail = time.Hour, time.Hour
	}
	c.Thresholds.NeverReadsAhead = c.Self.Name == m.starved
	c.Thresholds.AlwaysReadsAhead = strings.HasSuffix(c.Self.Name, "-2")
	// The last region has room for no skeleton, the one before only for nesting, and the third none for subjects.
	c.Thresholds.SkeletonBytes = []int{0, 0, 0, 150 << 10, 1}[slices.Index(netem.Regions(), c.Self.Region)]
	c.Thresholds.AlwaysAsk, c.Thresholds.NoSubjects = true, c.Self.Region == netem.Regions()[2]
}

func (m *meshRun) schema() string {
	if m.bars.Load() {
		return strings.Replace(randomcase.MeshSchema, "reader + parent->read", "(reader + parent->read) - barred", 1)
	}
	return randomcase.MeshSchema
}

// withAides adds the relation that only changeMeshSchema writes, and that only its schemas lack.
func withAides(text string) string {
	return strings.NewReplacer("relation parent: shelf", "relation aide: team#within\n\trelation parent: shelf", "reader + parent", "aide + reader + parent").Replace(text)
}

func (w *world) startMeshClients(ctx context.Context, running *sync.WaitGroup) {
	for i, client := range []func(context.Context, randomcase.Mesh){
		w.editMesh, w.importIntoMesh, w.changeMeshSchema,
		func(ctx context.Context, m randomcase.Mesh) { w.checkMesh(ctx, m, w.clients) },
	} {
		running.Go(func() { client(ctx, randomcase.Mesh{Rand: rand.New(rand.NewPCG(w.seed, uint64(editReceipts+i)))}) })
	}
}

func (w *world) writeWithReceipt(client *testcluster.Client, n int, updates []tuple.Update) error {
	op := &write{updates: append(testcluster.Touch(fmt.Sprintf("receipt:%d#owner@user:0", n)), updates...)}
	w.send(op, client, callTimeout, func(ctx context.Context) (*v1.ZedToken, error) { return client.Write(ctx, op.updates) })
	return op.err
}

func (w *world) editMesh(ctx context.Context, m randomcase.Mesh) {
	for n := editReceipts; pause.For(ctx, between(m.Rand, 0, 200*time.Millisecond)); n++ {
		if w.mesh.editsRest.Load() {
			continue
		}
		updates := m.Edits(8, time.Now())
		if n%8 == 0 {
			updates = m.Graph(time.Now())
		}
		_ = w.writeWithReceipt(pick(m.Rand, w.clients...), n, updates) // The record has the outcome.
	}
}

func (w *world) importIntoMesh(ctx context.Context, m randomcase.Mesh) {
	for n := 0; pause.For(ctx, between(m.Rand, 0, 2*time.Second)); n++ {
		if w.mesh.importsRest.Load() {
			continue
		}
		op, rows := &write{load: loading.ID{0xfe, byte(n >> 8), byte(n)}}, m.Rows(time.Now())
		for _, t := range rows {
			op.updates = append(op.updates, tuple.Update{Tuple: t})
		}
		w.send(op, w.clients[0], loadTimeout, func(ctx context.Context) (*v1.ZedToken, error) {
			return w.load(ctx, m.Rand, loading.Commit{Load: op.load, Overwrite: true}, [][]tuple.Tuple{rows})
		})
	}
}

// changeMeshSchema grants aides, removes them, drops their relation and brings it back, and has bars start or stop counting.
func (w *world) changeMeshSchema(ctx context.Context, m randomcase.Mesh) {
	n, aides := aideReceipts, &tuple.Filter{ResourceType: "shelf", Relation: "aide"}
	// Each step is tried until it succeeds.
	steps := []func(*testcluster.Client) error{
		func(client *testcluster.Client) error {
			var grants []string
			for shelf := range 6 {
				grants = append(grants, fmt.Sprintf("shelf:%d#aide@team:%d#within", 2*shelf, m.IntN(64)))
			}
			return w.writeWithReceipt(client, n, testcluster.Touch(grants...))
		},
		func(client *testcluster.Client) error {
			if err := w.deleteAll(client, aides); err != nil {
				return err
			}
			return w.sendSchema(client, &write{schema: fmt.Sprintf(schemaText, n, "+") + w.mesh.schema(), absent: aides})
		},
		func(client *testcluster.Client) error {
			w.mesh.bars.Store(m.IntN(2) == 0)
			return w.writeSchema(client, n)
		},
	}
	for step := 0; pause.For(ctx, between(m.Rand, 0, 3*time.Second)); n++ {
		if !w.mesh.keepsSchema.Load() && steps[step%len(steps)](pick(m.Rand, w.clients...)) == nil {
			step++
		}
	}
}

// checkMesh sends enough checks to make one node busy, whether or not they are answered. Some are at snapshots that
// the skeleton is about to leave behind, or has.
func (w *world) checkMesh(ctx context.Context, m randomcase.Mesh, clients []*testcluster.Client) {
	var checks sync.WaitGroup
	defer checks.Wait()
	for pause.For(ctx, 10*time.Millisecond) {
		consistency := pick(m.Rand, nil, wire.AtLeast(w.record.token(m.Rand, 1)), wire.Exactly(w.record.token(m.Rand, 100)))
		op, client := &check{query: m.Query(), consistency: consistency}, pick(m.Rand, clients...)
		checks.Go(func() { w.check(op, client, 6*time.Second) })
	}
}

// runSkeletonFaults runs those that are aimed at the skeleton, and then one of the others. Each path must be taken.
func (w *world) runSkeletonFaults() {
	links(w.Nodes, w.Nodes, func(a, b *testcluster.Process) {
		if a.Region == b.Region {
			w.Network.Delay(a.Name, b.Name, 5*time.Millisecond) // Or no record could arrive during a transfer.
		}
	})
	w.awaitOnSomeNode("a search from both ends", func(s querycheck.Stats) bool { return s.Bidirectional > 0 })
	w.awaitOnSomeNode("a batch with subjects in the skeleton", func(s querycheck.Stats) bool { return s.Batched > 0 && s.Skeleton.Subjects })
	w.awaitOnSomeNode("a batch with subjects' lists", func(s querycheck.Stats) bool { return s.Batched > 0 && s.Skeleton.Memberships == 0 })
	w.awaitOnSomeNode("new labels", func(s querycheck.Stats) bool { return s.Skeleton.Relabellings > 0 })
	w.awaitOnSomeNode("a search in a part of the skeleton", func(s querycheck.Stats) bool { return s.Skeleton.Omitted > 0 && s.Bidirectional > 0 })
	w.awaitOnSomeNode("an import to be read", func(s querycheck.Stats) bool { return s.Skeleton.Behind })
	w.awaitOnSomeNode("an import to be read ahead", func(s querycheck.Stats) bool { return s.Skeleton.ReadAhead > 0 })
	w.starveOfPeers(pick(w.random, w.Nodes[:6]...))
	w.runFaults(faults, 1)
}

func (w *world) awaitOnSomeNode(what string, holds func(querycheck.Stats) bool) {
	w.Helper()
	w.Await(what, func() bool {
		return slices.ContainsFunc(w.Nodes, func(p *testcluster.Process) bool { return holds(p.Node.Engine.Stats()) })
	})
}

// starveOfPeers restarts a busy node that has no saved skeleton, and hears its peers late. So that is long in transit. Then its checks take
// so long that the skeleton leaves their snapshots behind. Then it waits for an import for longer than a check may be stale.
func (w *world) starveOfPeers(p *testcluster.Process) {
	w.note("%s restarts, is busy, and hears its peers late", p.Name)
	delay := func(extra time.Duration) {
		links(w.Nodes, processes{p}, func(a, b *testcluster.Process) {
			w.Network.Delay(a.Name, b.Name, netem.RoundTrip(a.Region, b.Region)/2+extra)
		})
	}
	ctx, stop := context.WithCancel(w.Context())
	var busy sync.WaitGroup
	defer busy.Wait()
	defer stop()
	m, client := randomcase.Mesh{Rand: rand.New(rand.NewPCG(w.seed, aideReceipts))}, p.Client()
	busy.Go(func() { w.checkMesh(ctx, m, []*testcluster.Client{client}) })

	w.mesh.keepsSchema.Store(true)
	defer w.mesh.keepsSchema.Store(false)
	w.mesh.importsRest.Store(true)
	restart := w.crash(p)
	p.LoseFile(skeleton.FileName)
	w.mesh.starved = p.Name
	delay(800 * time.Millisecond)
	restart()
	engine, r := p.Node.Engine, p.Node.Replica
	w.Await("the log to move on during a transfer", func() bool { return r.Ready() && engine.Stats().Skeleton.Filling })
	w.Await("the skeleton to arrive", func() bool { return engine.Stats().Skeleton.Objects > 0 })
	time.Sleep(8 * time.Second)
	w.mesh.importsRest.Store(false)
	w.Await("checks to be held before an import", func() bool {
		head := r.Head()
		return engine.Snapshot(head, 0) != head
	})
	delay(2 * time.Second)
	time.Sleep(maxStaleness + time.Second)
	delay(0)
}
