package check_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
)

const callerPatience = 50 * time.Millisecond

func TestACheckEndsAtItsNodeOnceItsCallerHasGivenUp(t *testing.T) {
	abandonChecks(t, func(ctx context.Context) (context.Context, context.CancelFunc) {
		return context.WithTimeout(ctx, callerPatience)
	})
}

func TestACheckEndsAtItsNodeOnceItsCallerHasCancelledIt(t *testing.T) {
	abandonChecks(t, func(parent context.Context) (context.Context, context.CancelFunc) {
		ctx, cancel := context.WithCancel(parent)
		time.AfterFunc(callerPatience, cancel)
		return ctx, cancel
	})
}

// IDs on the stream are reused all through this, as the node replies to the checks that were cancelled.
func TestCancellingSomeChecksOfAGoClientEndsThoseAndNoOthers(t *testing.T) {
	withCostlyChecks(t, func(t *testing.T, _ *testcluster.Cluster, p *testcluster.Process) {
		c := must.Get(client.New(client.Config{
			Endpoints: []string{"node:1"}, Key: testcluster.Key, Plaintext: true, DialOptions: []grpc.DialOption{grpc.WithContextDialer(p.Dial)},
		}))
		defer c.Close()
		const kept, cancelledForEach = 20, 10
		costly := client.Check{Resource: client.Object{Type: "doc", ID: "costly"}, Permission: "viewer", Subject: client.Object{Type: "user", ID: "ana"}}
		var callers sync.WaitGroup
		for range kept {
			callers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				if _, err := c.Check(ctx, costly); status.Code(err) != codes.DeadlineExceeded {
					t.Errorf("a check that was not cancelled ended with %v", err)
				}
			})
			for range cancelledForEach {
				ctx, cancel := context.WithCancel(t.Context())
				time.AfterFunc(callerPatience, cancel)
				callers.Go(func() { _, _ = c.Check(ctx, costly) })
			}
			time.Sleep(callerPatience)
		}
		time.Sleep(time.Second)
		name, _ := p.Node.API.Identify("Bearer " + testcluster.Key)
		if _, running := p.Node.Engine.Backlog(name); running != kept {
			t.Errorf("the node still runs %d checks, of which %d are wanted", running, kept)
		}
		callers.Wait()
	})
}

// withCostlyChecks runs a test in which checks of doc:costly wait for ever for their long passes.
func withCostlyChecks(t *testing.T, test func(*testing.T, *testcluster.Cluster, *testcluster.Process)) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		p := cluster.Nodes[0]
		p.Client().MustWriteSchema(`caveat slow(text string) { text.matches("a{0,1000}a{0,600}!") }
				definition user {} definition doc { relation viewer: user with slow }`)
		p.Client().MustWrite(testcluster.Touch(fmt.Sprintf(`doc:costly#viewer@user:ana[slow:{"text":"%0500d"}]`, 0)))
		name, _ := p.Node.API.Identify("Bearer " + testcluster.Key)
		p.Node.Engine.OccupyLongPasses(name)
		test(t, cluster, p)
	})
}

func abandonChecks(t *testing.T, begin func(context.Context) (context.Context, context.CancelFunc)) {
	withCostlyChecks(t, func(t *testing.T, cluster *testcluster.Cluster, p *testcluster.Process) {
		key := tuple.MustParse("doc:costly#viewer@user:ana")
		direct, proxied := p.Client(), cluster.StartProxy("proxy", p, "").Client(testcluster.Key)
		proxied.MustAllow(nil, "doc:cheap#viewer@user:ana") // The proxy's stream then holds its own memory in both cases.
		time.Sleep(time.Second)
		heldAfter := func(c *testcluster.Client) int {
			for range 100 {
				ctx, cancel := begin(t.Context())
				_, _, _ = c.Check(ctx, nil, reference.Query{Resource: key.Resource, Permission: key.Relation, Subject: key.Subject})
				cancel()
			}
			time.Sleep(2 * time.Second)
			return p.Node.Budget.Usage().HeldBytes[budget.Checks]
		}
		const tenChecksBytes = 40 << 10
		if usual, held := heldAfter(direct), heldAfter(proxied); held > usual+tenChecksBytes {
			t.Errorf("checks that were sent through a proxy still hold %d bytes, and those sent directly %d", held, usual)
		}
	})
}
