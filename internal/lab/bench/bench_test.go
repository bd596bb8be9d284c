package bench_test

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/bench"
	"quillhouse.example/pemba/internal/lab/bench/driver"
	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/report"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/bench/verify"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// fixture is a loaded node, reached through a client that may be made to lie.
type fixture struct {
	*bench.Session
	t       *testing.T
	dir     string
	cluster *testcluster.Cluster
	// lie, if set, stands between the generator and the node.
	lie  atomic.Pointer[func(request, reply any, call func() error) error]
	runs uint64
	// dropKeys has writes reach the node without their idempotency keys.
	dropKeys atomic.Bool
	// refuseWatches, if set, is the code with which they fail.
	refuseWatches atomic.Uint32
}

func start(t *testing.T, name string, scenarios ...string) *fixture {
	t.Parallel()
	f := &fixture{t: t, dir: t.TempDir()}
	f.cluster = testcluster.Start(t, testcluster.Options{Loopback: true})
	intercept := func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if f.dropKeys.Load() {
			ctx = metadata.NewOutgoingContext(ctx, nil)
		}
		call := func() error { return invoke(ctx, method, request, reply, conn, options...) }
		if lie := f.lie.Load(); lie != nil {
			return (*lie)(request, reply, call)
		}
		return call()
	}
	interceptStream := func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		if code := codes.Code(f.refuseWatches.Load()); code != codes.OK && method == v1.WatchService_Watch_FullMethodName {
			return nil, status.Error(code, "the test refuses it")
		}
		return open(ctx, desc, conn, method, options...)
	}
	server, err := target.Open([]*target.Node{{Name: "node", Region: "here", Addr: f.cluster.Nodes[0].API, Options: []grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithPerRPCCredentials(wire.Bearer(testcluster.Key)), grpc.WithUnaryInterceptor(intercept),
		grpc.WithStreamInterceptor(interceptStream),
	}}}, testcluster.Key)
	f.must(err)
	t.Cleanup(server.Close)
	f.Session, err = bench.Open(f.dir, workload.Spec{Workload: name, Seed: 3, Tuples: 10_000}, server, io.Discard)
	f.must(err)
	f.must(f.Load(t.Context(), scenarios, target.Part{Of: 1}, 2))
	// Until its skeleton has an import, a busy node may answer from before it, which no run can verify.
	for f.cluster.Nodes[0].Node.Engine.Stats().Skeleton.Behind {
		time.Sleep(time.Millisecond)
	}
	return f
}

func (f *fixture) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) config(client string) driver.Config {
	f.runs++
	return driver.Config{
		Settings: report.Settings{Client: client, Connections: 2, Rate: 80, WriteRate: 40, Seconds: 1, Generators: 1},
		Timeout:  time.Minute, Sample: 10_000, TrafficSeed: f.runs,
	}
}

// clean makes a run that must answer and verify everything.
func (f *fixture) clean(config driver.Config) *report.Report {
	f.t.Helper()
	r, err := f.Run(f.t.Context(), config)
	f.must(err)
	f.must(r.Verification.Err())
	answered := int(r.Checks.Answered + r.FullyConsistent.Answered)
	if answered == 0 || r.Checks.Failed > 0 || r.Verification.Compared() != answered || r.Verification.Reads == 0 {
		f.t.Fatalf("%d checks were answered, and the verification is %+v; failures: %v", answered, r.Verification, r.Failures)
	}
	return r
}

func TestEveryWorkloadIsVerifiedThroughEveryClient(t *testing.T) {
	for _, name := range workload.Names() {
		t.Run(name, func(t *testing.T) {
			f := start(t, name)
			clients := driver.Clients()
			if strings.Contains(name, "-") { // A variant of another.
				clients = []string{driver.Lean}
			}
			for _, client := range clients {
				config := f.config(client)
				config.Consistent = 0.1
				f.clean(config)
			}
		})
	}
}

func TestScenariosAndBulkCallsAreVerified(t *testing.T) {
	scenarios := []string{workload.HugeGroup, workload.HotFolder, workload.Deep, workload.NewEnemy}
	f := start(t, "quillhouse", scenarios...)
	for _, client := range []string{driver.Lean, driver.Standard} {
		config := f.config(client)
		config.Scenarios, config.Bulk, config.Rate = scenarios, 10, 150
		f.clean(config)
	}
}

func TestChecksThroughAProxyAreVerifiedAndCounted(t *testing.T) {
	f := start(t, "conditional", workload.NewEnemy)
	node := f.Target.Nodes[0]
	proxy := &target.Node{Name: "proxy", Region: node.Region, Addr: f.cluster.StartProxy("proxy", f.cluster.Nodes[0], "").API, Options: node.Options}
	proxies, err := target.Open([]*target.Node{proxy}, testcluster.Key)
	f.must(err)
	defer proxies.Close()
	config := f.config(driver.Lean)
	config.Proxies, config.Scenarios, config.Consistent = proxies.Nodes, []string{workload.NewEnemy}, 0.1
	r := f.clean(config)
	if !r.Settings.Proxied || !slices.ContainsFunc(r.CPU.Usage, func(u report.Usage) bool { return u.Role == report.RoleProxy }) {
		t.Errorf("the report has no proxy: %+v", r.CPU)
	}
	if sent := f.Target.Metrics(t.Context(), proxy)["pemba_proxy_sent_checks_total"]; sent < float64(r.Checks.Answered) {
		t.Errorf("the proxy sent %v of %d checks", sent, r.Checks.Answered)
	}
}

func TestLookupsAreVerified(t *testing.T) {
	for _, name := range []string{"bindings", "conditional"} {
		t.Run(name, func(t *testing.T) {
			f := start(t, name)
			config := f.config(driver.Lean)
			config.LookupRate = 20
			r, err := f.Run(t.Context(), config)
			f.must(err)
			f.must(r.Verification.Err())
			if len(r.Lookups) != int(history.Lookups) || r.Verification.Checks["lookup"] == 0 {
				t.Fatalf("the lookups are %+v, and the verification is %+v", r.Lookups, r.Verification)
			}
		})
	}
}

func TestPlantedFaultsFailTheVerifier(t *testing.T) {
	type lie = func(request, reply any, call func() error) error
	// once applies a lie to the first call that it fits.
	once := func(fits func(request any) bool, l lie) lie {
		var told atomic.Bool
		return func(request, reply any, call func() error) error {
			if fits(request) && !told.Swap(true) {
				return l(request, reply, call)
			}
			return call()
		}
	}
	hasToken := func(request any) bool {
		check, ok := request.(*v1.CheckPermissionRequest)
		return ok && check.GetConsistency().GetAtLeastAsFresh() != nil
	}
	updates := func(request any) []*v1.RelationshipUpdate {
		write, _ := request.(*v1.WriteRelationshipsRequest)
		return write.GetUpdates()
	}
	severalUpdates := func(request any) bool { return len(updates(request)) > 1 }
	for want, plant := range map[verify.Violation]func(before *v1.ZedToken) lie{
		verify.WrongAnswer: func(*v1.ZedToken) lie {
			return once(hasToken, func(_, reply any, call func() error) error {
				err := call()
				reply.(*v1.CheckPermissionResponse).Permissionship ^= 3 // Swaps allowed and denied.
				return err
			})
		},
		verify.StaleSnapshot: func(before *v1.ZedToken) lie {
			return once(hasToken, func(request, _ any, call func() error) error {
				request.(*v1.CheckPermissionRequest).Consistency = wire.Exactly(before)
				return call()
			})
		},
		verify.LostWrite: func(*v1.ZedToken) lie {
			return once(severalUpdates, func(request, _ any, call func() error) error {
				for _, u := range updates(request) {
					u.Relationship.Resource.ObjectId += "-elsewhere"
				}
				return call()
			})
		},
		verify.BadWrite: func(*v1.ZedToken) lie {
			return once(severalUpdates, func(request, _ any, call func() error) error {
				request.(*v1.WriteRelationshipsRequest).Updates = updates(request)[1:]
				return cmp.Or(call(), status.Error(codes.Unavailable, "half was applied"))
			})
		},
	} {
		t.Run(string(want), func(t *testing.T) {
			f := start(t, "quillhouse")
			before, err := f.Target.Head(t.Context(), f.Target.Nodes...)
			f.must(err)
			f.clean(f.config(driver.Standard))
			f.lie.Store(new(plant(&v1.ZedToken{Token: before.Token})))
			r, err := f.Run(t.Context(), f.config(driver.Standard))
			f.must(err)
			if r.Verification.Err() == nil || r.Verification.Violations[want] == 0 {
				t.Fatalf("the verification is %+v", r.Verification)
			}
		})
	}
}

func TestADirectorySyncIsVerified(t *testing.T) {
	f := start(t, "quillhouse")
	for want, spoil := range map[verify.Violation]func([]*v1.RelationshipUpdate) []*v1.RelationshipUpdate{
		"":              func(all []*v1.RelationshipUpdate) []*v1.RelationshipUpdate { return all },
		verify.BadWrite: func(all []*v1.RelationshipUpdate) []*v1.RelationshipUpdate { return all[1:] },
		verify.LostWrite: func(all []*v1.RelationshipUpdate) []*v1.RelationshipUpdate {
			all[0].Operation = v1.RelationshipUpdate_OPERATION_DELETE
			return all[:1]
		},
	} {
		f.lie.Store(new(func(request, _ any, call func() error) error {
			if write, ok := request.(*v1.WriteRelationshipsRequest); ok && len(write.Updates) == 100 {
				write.Updates = spoil(write.Updates)
			}
			return call()
		}))
		config := f.config(driver.Standard)
		config.SyncRate = 200
		r, err := f.Run(t.Context(), config)
		f.must(err)
		v := r.Verification
		if r.Synced.UpdatesPerSecond != 200 || v.Checks["directory sync"] != 4 || (want == "") != (v.Broken() == 0) ||
			(want != "" && v.Violations[want] != 2) || (want == verify.LostWrite && v.Violations[verify.WrongAnswer] != 2) {
			t.Errorf("wanting %q, the sync saved %+v, and the verification is %+v", want, r.Synced, v)
		}
	}
}

func TestWritesOfUnknownOutcomeArePlaced(t *testing.T) {
	f := start(t, "quillhouse")
	var writes, applied atomic.Int64
	f.lie.Store(new(func(request, _ any, call func() error) error {
		if _, write := request.(*v1.WriteRelationshipsRequest); !write {
			return call()
		}
		switch writes.Add(1) % 3 {
		case 0:
			return call()
		case 1:
			if call() == nil {
				applied.Add(1)
			}
		}
		return status.Error(codes.Unavailable, "the outcome is unknown")
	}))
	if v := f.clean(f.config(driver.Lean)).Verification; v.Placed == 0 || v.Placed != int(applied.Load()) || v.Unacknowledged <= v.Placed {
		t.Fatalf("%d unacknowledged writes were applied, and the verification is %+v", applied.Load(), v)
	}
}

func TestARunAfterAnUnverifiedOneCatchesUp(t *testing.T) {
	f := start(t, "quillhouse")
	unverified := f.config(driver.Lean)
	unverified.Sample, unverified.WriteRate = 0, 150
	_, err := f.Run(t.Context(), unverified)
	f.must(err)
	f.Session, err = bench.Open(f.dir, f.World.Spec(), f.Target, io.Discard)
	f.must(err)
	f.must(f.Load(t.Context(), []string{workload.HugeGroup}, target.Part{Of: 1}, 2))
	f.clean(f.config(driver.Lean))
}

// runParts runs two generators at once, and returns their records.
func (f *fixture) runParts(t *testing.T, verified bool) (paths []string) {
	var running sync.WaitGroup
	defer running.Wait()
	for part := range 2 {
		config, path := f.config(driver.Lean), filepath.Join(f.dir, fmt.Sprint(part))
		if config.Generators, config.Part, paths = 2, part, append(paths, path); !verified {
			config.Sample = 0
		}
		running.Go(func() {
			result, err := driver.Run(t.Context(), f.World, f.Target, config)
			if err == nil {
				err = result.Save(path)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	return paths
}

func TestMergeCatchesUpWithAnUnverifiedFirstRun(t *testing.T) {
	f, state := start(t, "quillhouse"), t.TempDir()
	_, err := bench.Merge(t.Context(), state, nil, f.runParts(t, false))
	f.must(err)
	r, err := bench.Merge(t.Context(), state, f.Target, f.runParts(t, true))
	f.must(err)
	f.must(r.Verification.Err())
	if r.Verification.Compared() == 0 {
		t.Fatalf("nothing was compared: %+v", r.Verification)
	}
}

func TestSeveralGeneratorsAreVerifiedTogether(t *testing.T) {
	f := start(t, "quillhouse")
	paths := f.runParts(t, true)
	if _, err := bench.Merge(t.Context(), f.dir, nil, paths[:1]); err == nil || !strings.Contains(err.Error(), "2 generators") {
		t.Fatalf("merging one part of two: %v", err)
	}
	r, err := bench.Merge(t.Context(), f.dir, nil, paths)
	f.must(err)
	f.must(r.Verification.Err())
	if r.Checks.Answered == 0 || r.Verification.Compared() != int(r.Checks.Answered) {
		t.Fatalf("%d checks were answered, and the verification is %+v", r.Checks.Answered, r.Verification)
	}
	f.Session, err = bench.Open(f.dir, f.World.Spec(), f.Target, io.Discard)
	f.must(err)
	f.clean(f.config(driver.Lean))
}

func TestSeveralMachinesLoadEveryTupleOnce(t *testing.T) {
	f := start(t, "quillhouse")
	world, err := workload.New(workload.Spec{Workload: "quillhouse", Seed: 4, Tuples: 10_000})
	f.must(err)
	const machines = 10 // More than the data has parts.
	var sent atomic.Int64
	var loads errgroup.Group
	for i := range machines {
		load := target.Load{World: world, Part: target.Part{Index: i, Of: machines}, Streams: 1, Progress: func(tuples int) { sent.Add(int64(tuples)) }}
		loads.Go(func() error { return f.Target.LoadAtOnce(t.Context(), load) })
	}
	f.must(loads.Wait())
	client, tuples := f.cluster.Nodes[0].Client(), slices.Collect(world.Part("", 0, 1))
	for i := 0; i < len(tuples); i += 97 {
		if row := world.Spell(tuples[i]); row.Subject.ID != "*" && !client.MustAllow(wire.Latest(), row.String()) {
			t.Fatalf("%v was not loaded", row)
		}
	}
	if int(sent.Load()) != len(tuples) {
		t.Errorf("%d tuples were sent, of %d", sent.Load(), len(tuples))
	}
}

func TestLoadingRefusesAServerThatIsInUse(t *testing.T) {
	f := start(t, "quillhouse")
	for want, spec := range map[string]workload.Spec{
		"already has this data set": f.World.Spec(),
		"already has a schema":      {Workload: "roles", Tuples: 10_000},
	} {
		other, err := bench.Open(t.TempDir(), spec, f.Target, io.Discard)
		f.must(err)
		if err := other.Load(t.Context(), nil, target.Part{Of: 1}, 1); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestARunAfterOneThatWasNeverMergedIsVerified(t *testing.T) {
	f := start(t, "quillhouse")
	f.runParts(t, true)
	f.clean(f.config(driver.Lean))
	f.runParts(t, true)
	if r := f.clean(f.config(driver.Lean)); r.Verification.Unread || r.Verification.Adopted == 0 {
		t.Errorf("the verifier did not read the other run's writes: %+v", r.Verification)
	}
}

// An earlier run's writes may have been held up in the network, and commit during this one.
func TestWritesThatNoRecordHoldsAreReadBeforeAnswersAreJudged(t *testing.T) {
	f := start(t, "quillhouse")
	held, config := f.config(driver.Lean), f.config(driver.Standard)
	held.Sample, held.WriteRate = 0, 300
	var released atomic.Bool
	f.lie.Store(new(func(request, _ any, call func() error) error {
		if _, write := request.(*v1.WriteRelationshipsRequest); write && !released.Swap(true) {
			if _, err := driver.Run(t.Context(), f.World, f.Target, held); err != nil {
				t.Error(err)
			}
		}
		return call()
	}))
	if r := f.clean(config); r.Verification.Adopted == 0 {
		t.Errorf("the verifier did not read the other run's writes: %+v", r.Verification)
	}
}

func TestAWriteThatIsAppliedTwiceFailsTheVerifier(t *testing.T) {
	f := start(t, "quillhouse")
	f.lie.Store(new(func(request, _ any, call func() error) error {
		if _, write := request.(*v1.WriteRelationshipsRequest); write {
			_ = call() // The second says how it went.
		}
		return call()
	}))
	f.clean(f.config(driver.Standard)) // Each write's idempotency key makes its repeat harmless.
	f.dropKeys.Store(true)
	r, err := f.Run(t.Context(), f.config(driver.Standard))
	f.must(err)
	if r.Verification.Violations[verify.BadWrite] == 0 {
		t.Errorf("the verification is %+v", r.Verification)
	}
}

func TestLatenciesAreReportedIfTheServerDoesNotAnswerTheVerifier(t *testing.T) {
	f := start(t, "quillhouse")
	f.lie.Store(new(func(request, _ any, call func() error) error {
		err := call()
		if _, write := request.(*v1.WriteRelationshipsRequest); write {
			f.refuseWatches.Store(uint32(codes.Unavailable))
			return status.Error(codes.Unavailable, "the outcome is unknown")
		}
		return err
	}))
	f.Patience = 4 * time.Second
	r, err := f.Run(t.Context(), f.config(driver.Standard))
	f.must(err)
	if r.Checks.Answered == 0 || r.Verification != nil || r.Err() == nil || !strings.Contains(r.Line(), "UNVERIFIED") {
		t.Fatalf("the report says %q, and its error is %v", r.Line(), r.Err())
	}
	f.lie.Store(nil)
	f.refuseWatches.Store(0)
	f.Patience = bench.DefaultPatience
	f.clean(f.config(driver.Lean))
}

func TestLeanWritesAreVerified(t *testing.T) {
	for _, name := range []string{"quillhouse", "conditional"} { // Only a workload with caveats builds messages.
		t.Run(name, func(t *testing.T) { leanWritesAreVerified(t, start(t, name)) })
	}
}

func leanWritesAreVerified(t *testing.T, f *fixture) {
	var standard atomic.Uint64
	f.lie.Store(new(func(request, _ any, call func() error) error {
		if _, isWrite := request.(*v1.WriteRelationshipsRequest); isWrite {
			standard.Add(1)
		}
		return call()
	}))
	config := f.config(driver.Stream)
	config.LeanWrites = true
	if r := f.clean(config); r.Writes.Answered == 0 || r.Writes.Failed > 0 || standard.Load() > 0 {
		t.Errorf("%d writes were answered, %d failed, and %d went through grpc-go", r.Writes.Answered, r.Writes.Failed, standard.Load())
	}
}

func TestALoadNotesItsScenariosToo(t *testing.T) {
	f := start(t, "quillhouse", workload.HugeGroup)
	state, err := history.ReadState(f.dir)
	f.must(err)
	// The head is no measure, since the log goes on while it is idle. The scenario's tuples come in one commit.
	for first := range f.World.Part(workload.HugeGroup, 0, 1) {
		if row := f.World.Spell(first); !f.cluster.Nodes[0].Client().MustAllow(wire.Exactly(&v1.ZedToken{Token: state.At.Token}), row.String()) {
			t.Errorf("the state is at revision %d, which lacks %v, so the first run has to read the scenario", state.At.Revision, row)
		}
		return
	}
	t.Error("the scenario has no tuples")
}
