package check_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/knownbug"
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
	knownbug.Expect(t, "abandoned-checks-run-on", "sent through a proxy still hold", func(t *testing.T) {
		abandonChecks(t, func(parent context.Context) (context.Context, context.CancelFunc) {
			ctx, cancel := context.WithCancel(parent)
			time.AfterFunc(callerPatience, cancel)
			return ctx, cancel
		})
	})
}

func abandonChecks(t *testing.T, begin func(context.Context) (context.Context, context.CancelFunc)) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		p, key := cluster.Nodes[0], tuple.MustParse("doc:costly#viewer@user:ana")
		direct, proxied := p.Client(), cluster.StartProxy("proxy", p, "").Client(testcluster.Key)
		direct.MustWriteSchema(`caveat slow(text string) { text.matches("a{0,1000}a{0,600}!") }
				definition user {} definition doc { relation viewer: user with slow }`)
		direct.MustWrite(testcluster.Touch(fmt.Sprintf(`%s[slow:{"text":"%0500d"}]`, key.Key, 0)))
		proxied.MustAllow(nil, "doc:cheap#viewer@user:ana") // The proxy's stream then holds its own memory in both cases.
		time.Sleep(time.Second)
		client, _ := p.Node.API.Identify("Bearer " + testcluster.Key)
		p.Node.Engine.OccupyLongPasses(client)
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
