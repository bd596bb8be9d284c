// Package chaos runs real processes under the benchmark's load and a seeded schedule of faults, records what
// every client sent and got, and checks the record against the promises.
//
// Package nemesis makes the faults. Package bench's driver sends most of the traffic, and its verifier judges
// those answers. Package witness makes and judges the other kinds of call, and judges the log as a whole.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/bench"
	"quillhouse.example/pemba/internal/lab/bench/driver"
	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/report"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/bench/verify"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/lab/chaos/nemesis"
	"quillhouse.example/pemba/internal/lab/chaos/witness"
	"quillhouse.example/pemba/internal/lab/local"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const (
	// logTail is short, so that the log is trimmed all the time.
	logTail = 20 * time.Second
	// memory is little, so that nodes fetch lists all the time.
	memory = 32 << 20
	// lastEpisode is how long before the load ends the last episode may start.
	lastEpisode = 10 * time.Second
	maxLength   = time.Hour
	// maxSample bounds the benchmark's answers that are compared with the reference evaluator. Every answer's
	// snapshot is checked for its age.
	maxSample = 1_000_000
)

// These keys give access only to a cluster that lasts for one run.
const (
	routingKey, assumingKey = "chaos-routing-key", "chaos-assuming-key"
	keyFile                 = "routing route " + routingKey + "\nassuming read-only,assume " + assumingKey + "\n"
)

// Config describes a run.
type Config struct {
	// Dir takes the cluster's data and logs. It must be empty or absent.
	Dir    string
	Seed   uint64
	Length time.Duration
	// Faults names those to draw from. Empty means all.
	Faults                []string
	Regions, Nodes, Cells int
	BasePort              int
	Tuples                int64
	// Rate and WriteRate are the benchmark's checks and writes a second.
	Rate, WriteRate float64
	// Proxied sends single checks through a proxy in each region, whatever the seed.
	Proxied bool
	// SafetyOnly excuses every refusal and pause, for a machine that is itself too busy to keep time.
	SafetyOnly bool
	// Progress gets notes.
	Progress io.Writer
}

// load is the benchmark's traffic. The seed picks which of the three ways to check it takes.
func (c Config) load() driver.Config {
	seconds := int(c.Length.Seconds())
	way := []report.Settings{{Client: driver.Stream}, {Client: driver.Lean}, {Client: driver.Lean, Bulk: 5}}[c.Seed%3]
	if c.Proxied {
		way = report.Settings{Client: driver.Lean}
	}
	return driver.Config{
		Settings: report.Settings{
			Scenarios: []string{workload.NewEnemy, workload.Deep}, Client: way.Client, Bulk: way.Bulk, Connections: 1,
			Rate: c.Rate, WriteRate: c.WriteRate, Seconds: seconds, Generators: 1,
		},
		Consistent: 0.05, Timeout: witness.CallTimeout, Sample: min(maxSample, int(c.Rate)*seconds), TrafficSeed: c.Seed,
	}
}

func (c Config) check() error {
	if c.Regions < 3 {
		return errors.New("a cluster needs three regions to survive a fault")
	}
	if c.Length < time.Second || c.Length > maxLength {
		return fmt.Errorf("a run lasts from 1s to %s; use several seeds for more", maxLength)
	}
	if files, _ := os.ReadDir(c.Dir); len(files) > 0 {
		return fmt.Errorf("%s is not empty, and a run destroys the data that it finds", c.Dir)
	}
	load := c.load()
	return errors.Join(load.Check(), nemesis.Check(c.Faults))
}

// Run starts a cluster, tests it and stops it. A broken promise is in the report, not the error. The report
// may come with an error, if a part of the check could not be made.
func Run(ctx context.Context, c Config) (_ *Report, err error) {
	if err := c.check(); err != nil {
		return nil, err
	}
	keys := filepath.Join(c.Dir, "chaos.keys")
	if err := errors.Join(os.MkdirAll(c.Dir, 0o700), os.WriteFile(keys, []byte(keyFile), 0o600)); err != nil {
		return nil, err
	}
	cluster, err := local.Start(ctx, local.Options{
		Dir: c.Dir, Regions: c.Regions, Nodes: c.Nodes, Cells: c.Cells, BasePort: c.BasePort, Memory: memory, Threads: 2,
		CarryAll: true, Skewable: true, SlowDisks: true, History: witness.History, LogTail: logTail, DeadAfter: nemesis.DeadAfter,
		Keys: keys, Logger: slog.New(slog.NewTextHandler(c.Progress, nil)),
	})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	trial, err := Open(ctx, c, &cluster.Manifest, cluster.Key)
	if err != nil {
		return nil, err
	}
	defer trial.Close()
	retrier, err := client.New(client.Config{Endpoints: cluster.APIs(trial.Target.Regions()[0]), Key: cluster.Key})
	if err != nil {
		return nil, err
	}
	defer retrier.Close()
	failures, err := os.Create(filepath.Join(c.Dir, "failed-checks.log"))
	if err != nil {
		return nil, err
	}
	defer failures.Close()
	trial.failures = slog.New(slog.NewTextHandler(failures, nil))
	trial.Witness.Further = &witness.Further{Client: retrier, AssumingKey: assumingKey}
	schedule := nemesis.Config{
		Cluster: cluster, Target: trial.Target, Writer: trial.Witness, Dir: c.Dir, Seed: c.Seed, Faults: c.Faults, Progress: c.Progress,
	}
	if !c.SafetyOnly {
		schedule.Played = announceRefusals(trial.Witness.Refusals, c.Progress)
	}
	faults, err := nemesis.Open(ctx, schedule)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, faults.Close()) }()
	r, err := trial.Drive(ctx, func(ctx context.Context, origin time.Time) ([]nemesis.Episode, error) {
		return faults.Run(ctx, origin, c.Length-lastEpisode)
	})
	if !c.SafetyOnly {
		r.judgeAvailability()
	}
	return r, err
}

// Trial is a run's data and clients, without its cluster and its faults.
type Trial struct {
	Target  *target.Target
	Witness *witness.Witness

	config Config
	world  *workload.World
	// failures, if set, describes each of the benchmark's checks that fails. The report only counts them.
	failures *slog.Logger
}

// Open loads the data into an empty cluster that is running.
func Open(ctx context.Context, c Config, cluster *local.Manifest, key string, further ...grpc.DialOption) (_ *Trial, err error) {
	t, err := connect(cluster, key, further)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			t.Close()
		}
	}()
	session, err := bench.Open("", workload.Spec{Workload: "quillhouse", Seed: c.Seed, Tuples: c.Tuples}, t, c.Progress)
	if err != nil {
		return nil, err
	}
	if err := session.Load(ctx, c.load().Scenarios, target.Part{Of: 1}, 2); err != nil {
		return nil, err
	}
	observer, err := witness.Open(ctx, t, session.World)
	if err != nil {
		return nil, err
	}
	return &Trial{Target: t, Witness: observer, config: c, world: session.World}, nil
}

// Close stops the clients.
func (t *Trial) Close() {
	t.Witness.Close()
	t.Target.Close()
}

func connect(cluster *local.Manifest, key string, further []grpc.DialOption) (*target.Target, error) {
	const redialEvery = 100 * time.Millisecond // so that a node is asked the moment that it is back
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithPerRPCCredentials(wire.Bearer(key)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{BaseDelay: redialEvery, MaxDelay: redialEvery, Multiplier: 1}, MinConnectTimeout: witness.CallTimeout,
		}),
	}
	options = append(options, further...)
	var nodes []*target.Node
	for _, p := range cluster.Nodes {
		if p.Role == local.RoleNode {
			nodes = append(nodes, &target.Node{Name: p.Name, Region: p.Region, Addr: p.API, Options: options})
		}
	}
	return target.Open(nodes, key)
}

// Drive runs the load beside some faults, which must leave the cluster converged, and judges the record.
func (t *Trial) Drive(ctx context.Context, faults func(ctx context.Context, origin time.Time) ([]nemesis.Episode, error)) (*Report, error) {
	c, observer := t.config, t.Witness
	var (
		episodes []nemesis.Episode
		faultErr error
	)
	load := c.load()
	load.Changes, load.Failures = observer.Changes, t.failures
	if c.Proxied {
		proxies, stop, err := startProxies(ctx, t.Target, c.Progress)
		defer stop()
		if err != nil {
			return newReport(c.Seed, nil), err
		}
		load.Proxies = proxies.Nodes
	}
	load.Beside = func(ctx context.Context, origin time.Time) {
		var calling sync.WaitGroup
		converged := make(chan struct{})
		calling.Go(func() { observer.Run(ctx, origin, c.Seed, converged) })
		episodes, faultErr = faults(ctx, origin)
		close(converged)
		calling.Wait()
	}
	result, err := driver.Run(ctx, t.world, t.Target, load)
	r := newReport(c.Seed, episodes)
	if err = errors.Join(faultErr, err); err != nil {
		return r, err
	}
	fmt.Fprintln(c.Progress, "checking the record")
	r.refusals = observer.Refusals()
	r.measure(result)
	var witnessErr error
	r.Witness, witnessErr = observer.Judge(ctx, result.Record)
	r.Bench, err = verify.Run(t.world, &history.State{Spec: t.world.Spec()}, result.Record)
	return r, errors.Join(witnessErr, err)
}
