package client_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const schema = `
definition user {}
caveat weekday(day int) { day < 5 }
definition doc {
	relation viewer: user | user with weekday
	permission view = viewer
}`

const docs = 40

// simulate runs a test on a cluster with fake time, in which ana may view the even documents.
// The client is told of one node.
func simulate(t *testing.T, o testcluster.Options, test func(*testing.T, *testcluster.Cluster, *client.Client)) {
	testcluster.Simulate(t, o, func(t *testing.T, cluster *testcluster.Cluster) {
		admin := cluster.Nodes[0].Client()
		admin.MustWriteSchema(schema)
		relationships := []string{"doc:rota#viewer@user:ana[weekday]"}
		for i := 0; i < docs; i += 2 {
			relationships = append(relationships, fmt.Sprintf("doc:%d#viewer@user:ana", i))
		}
		admin.MustWrite(testcluster.Touch(relationships...))
		c := connect(t, cluster, cluster.Nodes[0], testcluster.Key)
		time.Sleep(2 * time.Second)
		test(t, cluster, c)
	})
}

func connect(t *testing.T, cluster *testcluster.Cluster, seed *testcluster.Process, key string, options ...grpc.DialOption) *client.Client {
	c, err := client.New(client.Config{
		Endpoints: []string{seed.API + ":1"}, Key: key, Plaintext: true,
		DialOptions: append(options, grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			return cluster.Network.Host("client").Dial(ctx, strings.TrimSuffix(addr, ":1"))
		})),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func view(doc any) client.Check {
	return client.Check{
		Resource: client.Object{Type: "doc", ID: fmt.Sprint(doc)}, Permission: "view", Subject: client.Object{Type: "user", ID: "ana"},
	}
}

// keepChecking starts a check every 10 ms, and fails the test on any error or wrong answer. Stopping
// it returns the longest that one took.
func keepChecking(t *testing.T, c *client.Client) (stop func() time.Duration) {
	var stopped atomic.Bool
	var checks sync.WaitGroup
	var mu sync.Mutex
	var longest time.Duration
	checks.Go(func() {
		for i := 0; !stopped.Load(); i++ {
			checks.Go(func() {
				start := time.Now()
				if result, err := c.Check(t.Context(), view(i%docs)); err != nil || result.Allowed != (i%2 == 0) {
					t.Errorf("doc %d: %+v, %v", i%docs, result, err)
				}
				mu.Lock()
				defer mu.Unlock()
				longest = max(longest, time.Since(start))
			})
			time.Sleep(10 * time.Millisecond)
		}
	})
	return func() time.Duration {
		stopped.Store(true)
		checks.Wait()
		return longest
	}
}

func TestEachCheckOfABatchHasItsOwnAnswer(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2, Cells: 1}, func(t *testing.T, _ *testcluster.Cluster, c *client.Client) {
		type want struct {
			allowed bool
			missing []string
			code    codes.Code
		}
		with := func(doc any, edit func(*client.Check)) client.Check {
			check := view(doc)
			edit(&check)
			return check
		}
		cases := []struct {
			client.Check
			want
		}{
			{view(0), want{allowed: true}},
			{view(1), want{}},
			{view("rota"), want{missing: []string{"day"}}},
			{with("rota", func(c *client.Check) { c.Context = map[string]any{"day": 1} }), want{allowed: true}},
			{with("rota", func(c *client.Check) { c.Context = map[string]any{"day": 6} }), want{}},
			{with(0, func(c *client.Check) { c.FullyConsistent = true }), want{allowed: true}},
			{with(0, func(c *client.Check) { c.Token = "garbled" }), want{code: codes.InvalidArgument}},
			{with(0, func(c *client.Check) { c.Permission = "unknown" }), want{code: codes.FailedPrecondition}},
			{with(0, func(c *client.Check) { c.Subject.ID = "*" }), want{code: codes.InvalidArgument}},
			{with(0, func(c *client.Check) { c.Context = map[string]any{"day": t} }), want{code: codes.InvalidArgument}},
			{view("not an id"), want{code: codes.InvalidArgument}},
			{view(strings.Repeat("x", 1<<20)), want{code: codes.InvalidArgument}},
		}
		var checks sync.WaitGroup
		for i := range 12_000 { // More than a stream lets wait.
			test := cases[i%len(cases)]
			checks.Add(1)
			c.Start(t.Context(), test.Check, func(got client.Result, err error) {
				defer checks.Done()
				if status.Code(err) != test.code || got.Allowed != test.allowed || !slices.Equal(got.Missing, test.missing) || (got.Token == "") != (err != nil) {
					t.Errorf("case %d: %+v, %v", i%len(cases), got, err)
				}
			})
		}
		checks.Wait()
		time.Sleep(time.Minute) // Longer than a node lets a stream idle.
		if result, err := c.Check(t.Context(), view(0)); !result.Allowed {
			t.Errorf("after idling: %v", err)
		}
	})
}

func TestARepeatedResourceGoesToItsOwner(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 4, Cells: 1}, func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
		for doc := range docs {
			check := func() {
				if _, err := c.Check(t.Context(), view(doc)); err != nil {
					t.Fatal(err)
				}
			}
			check()
			replica := cluster.Nodes[0].Node.Replica
			name := replica.Routes().Owners(ident.Of(replica.Cluster(), "doc", fmt.Sprint(doc)).Slot())[0].Name
			owner := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(p *testcluster.Process) bool { return p.Name == name })]
			before := owner.Node.Meter.Totals().ByRounds
			if check(); owner.Node.Meter.Totals().ByRounds == before {
				t.Errorf("the second check of doc %d did not go to %s", doc, name)
			}
		}
	})
}

func TestNoCheckFailsWhileNodesRestartCrashOrPause(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 4, Cells: 2}, func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
		stop := keepChecking(t, c)
		for _, p := range cluster.Nodes {
			for _, end := range []func(){p.Stop, p.Crash} {
				end()
				time.Sleep(500 * time.Millisecond)
				p.Start()
				cluster.AwaitServing()
				time.Sleep(time.Second)
			}
			cluster.Network.Cut(p.Name, "client")
			time.Sleep(time.Second)
			cluster.Network.Heal(p.Name, "client")
		}
		if longest := stop(); longest > time.Second {
			t.Errorf("a check took %v of simulated time", longest)
		}
	})
}

func TestAStandardReadLeavesAPausedNode(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2}, func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
		cluster.Network.Cut(cluster.Nodes[0].Name, "client")
		defer cluster.Network.Heal(cluster.Nodes[0].Name, "client")
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		for range 30 { // Each goes to either node.
			if _, err := v1.NewSchemaServiceClient(c).ReadSchema(ctx, &v1.ReadSchemaRequest{}); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestChecksMoveToAnotherRegionAndBack(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
		home := cluster.Nodes[0]
		for _, far := range cluster.Nodes[1:] {
			cluster.Network.Delay(far.Name, "client", 100*time.Millisecond)
		}
		stop := keepChecking(t, c)
		for _, v := range cluster.Voters {
			cluster.Network.Cut(v.Name, home.Name)
		}
		time.Sleep(8 * time.Second)
		if longest := stop(); longest < 100*time.Millisecond {
			t.Fatalf("no check left the region that was cut off")
		}
		for _, v := range cluster.Voters {
			cluster.Network.Heal(v.Name, home.Name)
		}
		time.Sleep(8 * time.Second)
		stop = keepChecking(t, c)
		time.Sleep(time.Second)
		if longest := stop(); longest >= 100*time.Millisecond {
			t.Errorf("checks still leave the region")
		}
	})
}

func TestASessionCarriesItsTokenToALaggingRegion(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
		lagging := cluster.Nodes[2]
		for _, v := range cluster.Voters {
			cluster.Network.Delay(v.Name, lagging.Name, 300*time.Millisecond)
		}
		elsewhere := connect(t, cluster, lagging, testcluster.Key)
		updates, err := wire.Updates(testcluster.Delete("doc:0#viewer@user:ana"))
		if err != nil {
			t.Fatal(err)
		}
		session := c.Session("")
		revoked, err := session.Write(t.Context(), &v1.WriteRelationshipsRequest{Updates: updates})
		if err != nil || session.Token() != revoked {
			t.Fatalf("after a write at %q, the session has %q: %v", revoked, session.Token(), err)
		}
		stale, err := elsewhere.Check(t.Context(), view(0))
		if !stale.Allowed {
			t.Fatalf("the node does not lag: %v", err)
		}
		check := view(0)
		check.Token = stale.Token
		if result, err := elsewhere.Session(session.Token()).Check(t.Context(), check); result.Allowed || err != nil {
			t.Fatalf("the session missed its revocation: %+v, %v", result, err)
		}
	})
}

func TestFailuresAreErrorsThatNameTheirCause(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
		expect := func(c *client.Client, code codes.Code, cause string) {
			t.Helper()
			if result, err := c.Check(t.Context(), view(0)); result.Allowed || status.Code(err) != code || !strings.Contains(err.Error(), cause) {
				t.Errorf("got %+v, %v; want %v because of %q", result, err, code, cause)
			}
		}
		expect(connect(t, cluster, cluster.Nodes[0], "wrong"), codes.PermissionDenied, "invalid key")
		cluster.Nodes[0].Stop()
		expect(c, codes.Unavailable, "connection refused")
		time.AfterFunc(time.Second, c.Close)
		expect(c, codes.Canceled, "closed")
	})
}
