package sim

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

var (
	firstSeed = flag.Uint64("first", 0, "the first seed to simulate")
	seedCount = flag.Uint64("seeds", 4, "how many seeds to simulate")
	logLevel  = flag.Int("level", int(slog.LevelError+1), "the least slog level that the processes print: 0 is info")
)

// TestSeeds runs each seed twice. With the thresholds that are shipped, so few objects are soon all
// copied, and owners are seldom asked a question. So in the second run, checks copy no lists.
func TestSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		run(t, fmt.Sprint(seed), &world{seed: seed, judgesRefusals: true})
		run(t, fmt.Sprint(seed, "-asking"), &world{seed: seed, alwaysAsks: true})
	}
}

// TestStorageSeeds runs each seed with stores that merge all the time, and with faults that are aimed at them.
func TestStorageSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		run(t, fmt.Sprint(seed), &world{seed: seed, alwaysAsks: seed%4 == 3, storage: &storage{faults: storageFaults}})
		if seed%4 == 0 {
			run(t, fmt.Sprint(seed, "-delta"), &world{seed: seed, storage: &storage{faults: deltaFaults}})
		}
		if seed%4 == 1 {
			run(t, fmt.Sprint(seed, "-history"), &world{seed: seed, storage: &storage{faults: historyFaults}})
		}
	}
}

// TestSkeletonSeeds runs every other seed with a mesh of groups besides, and with faults that are aimed at the skeleton.
func TestSkeletonSeeds(t *testing.T) {
	for seed := *firstSeed + *firstSeed%2; seed < *firstSeed+*seedCount; seed += 2 {
		run(t, fmt.Sprint(seed), &world{seed: seed, mesh: new(meshRun)})
	}
}

// world is one simulation. Only the goroutine that runs the faults touches the cluster's processes.
type world struct {
	*testing.T
	*testcluster.Cluster
	seed   uint64
	random *rand.Rand
	began  time.Time
	// alwaysAsks makes checks copy no lists, some owners trail the log, and one more client check every document.
	alwaysAsks bool
	// spills makes each load add its parts to a spill, where they would be sorted alone.
	spills bool
	// storage is nil unless the run is aimed at the stores.
	storage *storage
	// mesh is nil unless the run is aimed at the skeleton.
	mesh *meshRun
	// voterFaults is nil unless the run is aimed at the voters.
	voterFaults []fault
	// shape, unless it is nil, gives the numbers of regions, nodes and cells, and whether voters keep watermarks.
	shape *testcluster.Options
	// clocks is nil unless some of the voters' clocks are wrong throughout. The clients then make every kind of call.
	clocks *clocks
	// takesEveryWay adds clients of HTTP, AuthZEN, the Go client and the audit trail.
	takesEveryWay bool
	// judgesRefusals is set if all of the run's faults are among its disturbances.
	judgesRefusals bool
	disturbances   []*disturbance
	// down has what ends the disturbance of each process that has crashed.
	down map[*testcluster.Process]func()

	// clients has one for each of the first nodes, and so does assumers, with another key.
	clients, assumers []*testcluster.Client
	// proxied calls through a proxy in the first region.
	proxied *testcluster.Client
	log     *logRecord
	record  *clientRecord
	// fullDisk names the node whose disk refuses writes.
	fullDisk atomic.Pointer[string]
}

func (w *world) simulate(t *testing.T) {
	w.T, w.random, w.began, w.log, w.record = t, rand.New(rand.NewPCG(w.seed, 0)), time.Now(), newLogRecord(t), new(clientRecord)
	w.startCluster()
	w.Await("the first schema", func() bool { return w.writeSchema(w.clients[0], -3*len(w.record.writes)) == nil })

	ctx, stopClients := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stopClients()
	w.startClients(ctx, &clients)
	switch {
	case w.mesh != nil && w.mesh.noSkeleton:
		w.runSubproblemFaults()
	case w.mesh != nil && w.mesh.restores:
		w.runRestores()
	case w.mesh != nil:
		w.runSkeletonFaults()
	case w.voterFaults != nil:
		w.runFaults(w.voterFaults, 2)
	case w.storage == nil:
		w.runFaults(faults, 4)
	default:
		time.Sleep(5 * time.Second) // So that the first fault finds layers and history.
		w.runFaults(w.storage.faults, 2)
		w.awaitStorageEvents()
	}
	stopClients()
	clients.Wait()
	if w.clocks != nil {
		defer w.correctClocks()
	}

	w.verify()
}

func (w *world) startCluster() {
	// Cells of two nodes make subproblems cross the network, and a second cell gives them somewhere to turn.
	shape := pick(w.random, testcluster.Options{Nodes: 2, Cells: 1}, testcluster.Options{Nodes: 2, Cells: 2}, testcluster.Options{Nodes: 3, Cells: 1}, testcluster.Options{Nodes: 4, Cells: 2})
	if w.mesh != nil {
		shape.Nodes, shape.Cells = 2, 1
	}
	if w.voterFaults != nil {
		shape.Nodes, shape.Cells = 1, 1
	}
	shape.Regions, shape.Delays, shape.MemoryBytes, shape.LogLevel = 5, true, 4<<20, slog.Level(*logLevel)
	if w.shape != nil {
		shape.Regions, shape.Nodes, shape.Cells, shape.Watermarks = w.shape.Regions, w.shape.Nodes, w.shape.Cells, w.shape.Watermarks
	}
	keys := w.keyFile()
	shape.Configure = func(c *node.Config) {
		if w.clocks != nil {
			c.Keys = must.Get(auth.NewKeyring(testcluster.Key, keys))
		}
		c.LogTail = 2 * time.Second
		c.Thresholds.AlwaysAsk, c.Thresholds.NoSubjects = w.alwaysAsks, w.alwaysAsks
		c.FS = w.fillable(c.FS, c.Self.Name)
		if w.storage != nil {
			w.storage.configure(c)
		}
		if w.mesh != nil {
			w.mesh.configure(c)
		}
	}
	w.Cluster, w.down = testcluster.Start(w.T, shape), map[*testcluster.Process]func(){}
	w.note("%d nodes a region, in %d cells", shape.Nodes, shape.Cells)
	for _, p := range w.Nodes {
		w.clients = append(w.clients, p.Client())
		w.assumers = append(w.assumers, testcluster.Connect(w.T, p.API, assumingKey, grpc.WithContextDialer(p.Dial)))
	}
	w.proxied = w.StartProxy("proxy", w.Nodes[0], "").Client(testcluster.Key)
	for i, p := range w.Voters {
		w.log.follow(p)
		if w.alwaysAsks && i%2 == 0 {
			// This owner is behind the log but quick to answer its peers, which no fault brings about.
			w.Network.Delay(p.Name, w.Nodes[i*shape.Nodes].Name, 250*time.Millisecond)
		}
	}
}

func (w *world) fillable(fs vfs.FS, name string) vfs.FS {
	injector := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full := w.fullDisk.Load(); full != nil && *full == name && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.ENOSPC
		}
		return nil
	})
	return failingFS{errorfs.Wrap(fs, &injector), &injector} // Pebble compares files, so it must be comparable.
}

// failingFS makes recycled journal files fail too, which errorfs leaves alone.
type failingFS struct {
	vfs.FS
	injector errorfs.Injector
}

func (fs failingFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(from, to, category)
	if err != nil {
		return nil, err
	}
	return errorfs.WrapFile(file, fs.injector), nil
}

// note adds a line to the story that is printed if the seed fails.
func (w *world) note(format string, args ...any) {
	w.Helper()
	w.Logf("%s %s", w.clock(time.Now()), fmt.Sprintf(format, args...))
}

func (w *world) clock(t time.Time) string { return fmt.Sprintf("%.3fs", t.Sub(w.began).Seconds()) }

func pick[T any](random *rand.Rand, options ...T) T { return options[random.IntN(len(options))] }

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)))
}
