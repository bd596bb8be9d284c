package check_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/checkstream"
)

func TestACheapCheckPassesAStreamsCostlyOnesOnANodeWithNoTime(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	processors := new(testcluster.Processors)
	testcluster.Simulate(t, testcluster.Options{Configure: processors.Configure}, func(t *testing.T, cluster *testcluster.Cluster) {
		const cheap, costly = "doc:cheap#viewer@user:ana", "doc:costly#viewer@user:ana"
		c, n := cluster.Nodes[0].Client(), cluster.Nodes[0].Node
		c.MustWriteSchema(`caveat slow(text string) { text.matches("a{0,1000}a{0,600}!") }
			definition user {} definition doc { relation viewer: user | user with slow }`)
		c.MustWrite(testcluster.Touch(cheap, fmt.Sprintf(`%s[slow:{"text":"%0500d"}]`, costly, 0)))
		keepChecking := func(lasting time.Duration) {
			for range lasting / (5 * time.Millisecond) {
				c.MustAllow(nil, cheap)
				time.Sleep(5 * time.Millisecond)
			}
		}
		processors.UsedUp.Store(true)
		defer processors.UsedUp.Store(false)
		if keepChecking(4 * time.Second); !n.Replica.Store().Governor().Saturated() {
			t.Fatal("the node has time")
		}
		client, _ := n.API.Identify("Bearer " + testcluster.Key)
		n.Engine.OccupyLongPasses(client)
		stream := must.Get(c.Conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, checkstream.Method))
		must.Do(stream.RecvMsg(new(wrapperspb.BytesValue))) // The directory.
		send := func(check string, count int) {
			var batch []byte
			for range count {
				batch = checkstream.AppendQuery(batch, &checkstream.Query{Key: tuple.MustParse(check).Key})
			}
			must.Do(stream.SendMsg(wrapperspb.Bytes(batch)))
			keepChecking(5 * time.Millisecond)
		}
		for range 9 {
			send(costly, 100)
		}
		send(cheap, 1)
		var isAnswered atomic.Bool
		go func() { isAnswered.Store(stream.RecvMsg(new(wrapperspb.BytesValue)) == nil) }()
		if keepChecking(200 * time.Millisecond); !isAnswered.Load() || !n.Engine.Crowded(client) {
			t.Errorf("the costly checks wait: %v, and the cheap one was answered: %v", n.Engine.Crowded(client), isAnswered.Load())
		}
	})
}
