package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"

	pemba "quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/overhttp"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// TestWaySeeds has the faults of TestSeeds, and clients that take every way in.
func TestWaySeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		run(t, fmt.Sprint(seed), &world{seed: seed, takesEveryWay: true, judgesRefusals: true})
	}
}

func (w *world) startClientsOfEveryWay(ctx context.Context, running *sync.WaitGroup) {
	var overHTTP, byAuthZEN []*testcluster.Client
	add := func(to string, targets ...*testcluster.Client) {
		asJSON, asAuthZEN := w.way("HTTP to "+to), w.way("AuthZEN to "+to)
		for _, like := range targets {
			conn := overhttp.Conn{Addr: strings.TrimPrefix(like.Conn.Target(), "passthrough:///"), Key: testcluster.Key, Dial: w.Network.Host(testcluster.ClientHost).Dial}
			overHTTP, byAuthZEN = append(overHTTP, asJSON(conn, like)), append(byAuthZEN, asAuthZEN(overhttp.AuthZEN{Conn: conn}, like))
		}
	}
	add("the proxy", w.proxied, w.proxied, w.proxied) // as often as a region's nodes
	add("a node", w.clients...)
	proxied, routed := w.way("the proxy")(w.proxied.Conn, w.proxied), w.way("the Go client")(w.goClient(0), w.proxied)
	retrying := w.way("the Go client's retries")(w.goClient(3*time.Second), w.proxied) // The faults alone seldom leave its writes in doubt.

	for i, call := range []func(random *rand.Rand, receipt int){
		func(random *rand.Rand, receipt int) { w.writeRelationships(random, pick(random, overHTTP...), receipt) },
		func(random *rand.Rand, receipt int) { w.writePatiently(random, retrying, receipt) },
		func(random *rand.Rand, receipt int) { w.writePatiently(random, proxied, receipt) },
		func(random *rand.Rand, _ int) { w.checkSomething(random, pick(random, overHTTP...)) },
		func(random *rand.Rand, _ int) { w.checkSomething(random, routed) },
		func(random *rand.Rand, _ int) {
			w.check(&check{query: randomQuery(random), consistency: pick(random, nil, wire.AtLeast(w.record.token(random, 1)))}, pick(random, byAuthZEN...), callTimeout)
		},
		func(random *rand.Rand, _ int) { w.auditSomething(random, pick(random, w.clients...)) },
		func(random *rand.Rand, _ int) {
			w.check(&check{query: randomQuery(random), consistency: w.randomConsistency(random), mayBeCut: true}, retrying, callTimeout)
		},
	} {
		random := rand.New(rand.NewPCG(w.seed, 1<<34+uint64(i)))
		running.Go(func() {
			for n := 0; pause.For(ctx, between(random, time.Millisecond, 400*time.Millisecond)); n++ {
				call(random, 1e9+i*1e6+n)
			}
		})
	}
}

// counted is a way in that counts its answers.
type counted struct {
	grpc.ClientConnInterface
	answers *atomic.Int64
}

func (c counted) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	err := c.ClientConnInterface.Invoke(ctx, method, request, reply, options...)
	if err == nil {
		c.answers.Add(1)
	}
	return err
}

// way returns what makes the clients of one way in, which must answer some call. The refusals of each are judged like another client's.
func (w *world) way(name string) func(grpc.ClientConnInterface, *testcluster.Client) *testcluster.Client {
	answers := new(atomic.Int64)
	w.Cleanup(func() {
		if answers.Load() == 0 {
			w.Errorf("no call was answered by way of %s", name)
		}
	})
	return func(conn grpc.ClientConnInterface, like *testcluster.Client) *testcluster.Client {
		return &testcluster.Client{PermissionsServiceClient: v1.NewPermissionsServiceClient(counted{conn, answers}), Conn: like.Conn}
	}
}

// goClient loses each of its connections after a lifetime, unless that is zero.
func (w *world) goClient(lifetime time.Duration) *pemba.Client {
	const noPort = ":80" // An endpoint must have one, and the addresses of a network in memory have none.
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := w.Network.Host(testcluster.ClientHost).Dial(ctx, strings.TrimSuffix(addr, noPort))
		if err == nil && lifetime > 0 {
			time.AfterFunc(lifetime, func() { conn.Close() })
		}
		return conn, err
	}
	client := must.Get(pemba.New(pemba.Config{
		Endpoints: []string{pick(w.random, w.Nodes...).API + noPort}, Key: testcluster.Key, Plaintext: true, DialOptions: []grpc.DialOption{grpc.WithContextDialer(dial)},
	}))
	w.Cleanup(client.Close)
	return client
}

// writePatiently gives a write the time to be retried until a fault has ended.
func (w *world) writePatiently(random *rand.Rand, client *testcluster.Client, receipt int) {
	op, request := w.randomWrite(random, receipt)
	w.send(op, client, pick(random, callTimeout, 20*time.Second), func(ctx context.Context) (*v1.ZedToken, error) {
		reply, err := client.WriteRelationships(ctx, request)
		return reply.GetWrittenAt(), err
	})
}
