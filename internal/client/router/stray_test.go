package router_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

func copyOf(t *testing.T, cluster *testcluster.Cluster) *testcluster.Cluster {
	copied := testcluster.Start(t, testcluster.Options{})
	coldStart(copied, func() {
		copied.Voters[0].Disk, copied.Nodes[0].Disk = cluster.Voters[0].CopyDisk(), cluster.Nodes[0].CopyDisk()
	})
	return copied
}

func restoreOf(t *testing.T, cluster *testcluster.Cluster) *testcluster.Cluster {
	restored := testcluster.Start(t, testcluster.Options{})
	restored.RestoreFrom(cluster)
	return restored
}

func coldStart(cluster *testcluster.Cluster, meanwhile func()) {
	cluster.CrashAll()
	meanwhile()
	for _, p := range cluster.Processes() {
		p.Start()
	}
	cluster.AwaitServing()
}

// drill has a router that uses the live cluster, and can reach only a balancer, which deals in turn.
type drill struct {
	*addresses
	cluster, other *testcluster.Cluster
	live, stray    *testcluster.Process
	router         *router.Router
	behind         atomic.Pointer[[]*testcluster.Process]
	turn           atomic.Int32
	accepts        *rate.Limiter
}

func (d *drill) deal(to ...*testcluster.Process) {
	d.behind.Store(&to)
	d.turn.Store(-1)
}

func newDrill(t *testing.T, cluster *testcluster.Cluster, derive func(*testing.T, *testcluster.Cluster) *testcluster.Cluster) *drill {
	d := &drill{addresses: &addresses{T: t}, cluster: cluster, live: named(cluster, "live"), accepts: rate.NewLimiter(rate.Inf, 1)}
	d.other = derive(t, cluster)
	d.stray = named(d.other, "drill")
	d.deal(d.live)
	d.group = must.Get(router.NewGroup(router.Config{Endpoints: []string{"balancer:1"}, Plaintext: true, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		if addr != "balancer:1" {
			return nil, errors.New("no route to host")
		}
		if err := d.accepts.Wait(ctx); err != nil {
			return nil, err
		}
		behind := *d.behind.Load()
		return behind[int(d.turn.Add(1))%len(behind)].Dial(ctx, addr)
	}}))
	d.router = d.open()
	d.expect(d.router, "definition live")
	time.Sleep(3 * time.Second)
	return d
}

func eachDrill(t *testing.T, test func(*drill)) {
	for name, derive := range map[string]func(*testing.T, *testcluster.Cluster) *testcluster.Cluster{"a restore": restoreOf, "a copy": copyOf} {
		t.Run(name, func(t *testing.T) {
			testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) { test(newDrill(t, cluster, derive)) })
		})
	}
}

// The stray gets every new connection, as from a balancer that prefers the machine with the fewest.
func TestAGroupDoesNotFollowAStrayRestoreOfItsOwnCluster(t *testing.T) {
	eachDrill(t, func(d *drill) {
		d.deal(d.stray)
		second := d.open()
		time.Sleep(time.Second)
		d.expect(d.router, "definition live")
		time.Sleep(6 * time.Minute) // The node now takes no new call on the first connection.
		d.expect(d.router, "stop the one in use")
		d.expect(second, "stop the one in use")
		d.deal(d.live)
		d.expect(d.router, "definition live")
		d.expect(second, "definition live")
	})
}

func TestAGroupWithNoLinkFindsItsClusterBesideAStray(t *testing.T) {
	eachDrill(t, func(d *drill) {
		d.live.Crash()
		d.router.Close()
		d.live.Start()
		d.cluster.AwaitServing()
		d.deal(d.stray, d.stray, d.stray, d.live)
		d.expect(d.open(), "definition live")
	})
}

func TestAStrayThatHasSharedAnEndpointIsNotFollowedInAnOutage(t *testing.T) {
	eachDrill(t, func(d *drill) {
		d.deal(d.stray, d.live)
		d.expect(d.open(), "definition live")
		d.deal(d.stray)
		coldStart(d.cluster, func() { d.expect(d.router, "has shared an endpoint") })
		d.deal(d.stray, d.live)
		d.expect(d.router, "definition live")
	})
}

func TestAStrayIsRememberedHoweverItWasMet(t *testing.T) {
	for name, meet := range map[string]func(*drill){
		"over HTTP": func(d *drill) {
			d.deal(d.stray, d.live, d.live, d.live, d.live)
			expectSchemaOverHTTP(d.Context(), d.T, d.router)
		},
		"in a census": func(d *drill) {
			d.router.Close()
			coldStart(d.cluster, func() {})
			d.deal(d.live, d.live, d.live, d.stray)
			d.router = d.open()
		},
	} {
		t.Run(name, func(t *testing.T) {
			testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
				d := newDrill(t, cluster, restoreOf)
				meet(d)
				time.Sleep(time.Second)
				d.deal(d.stray)
				cluster.CrashAll()
				d.expect(d.router, "has shared an endpoint")
			})
		})
	}
}

// Another client takes one turn between any two moments at which this one connects.
func TestACensusDoesNotFallInStepWithAnotherClients(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		d := newDrill(t, cluster, restoreOf)
		d.router.Close()
		d.other.Network.Delay(testcluster.ClientHost, d.stray.Name, 10*time.Millisecond)
		d.deal(d.stray, d.live)
		r := d.open()
		for range 3000 {
			time.Sleep(time.Millisecond + time.Nanosecond)
			d.deal(d.stray, d.live)
		}
		d.deal(d.live)
		d.expect(r, "definition live")
	})
}

// The balancer takes five connections in a second, as a node takes only so many handshakes.
func TestClientsFollowARestoreThatTakesConnectionsSlowly(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		d := newDrill(t, cluster, restoreOf)
		d.accepts.SetLimit(5)
		d.deal(d.stray)
		cluster.CrashAll()
		d.expect(d.router, "definition drill")
	})
}

func TestAClientOfAProxyFollowsARestore(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		var behind atomic.Pointer[testcluster.Process]
		behind.Store(named(cluster, "old"))
		sidecar := cluster.StartProxyOf("sidecar", router.Config{Endpoints: []string{"node:1"}, Plaintext: true, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			return behind.Load().Dial(ctx, addr)
		}})
		a := &addresses{T: t, group: must.Get(router.NewGroup(router.Config{Endpoints: []string{"sidecar:1"}, Plaintext: true, Dial: sidecar.Dial}))}
		r := a.open()
		a.expect(r, "definition old")
		behind.Store(named(restoreOf(t, cluster), "restored"))
		cluster.CrashAll()
		time.Sleep(5 * time.Second)
		a.expect(r, "definition restored")
	})
}

func TestAStrayCopyIsStillKnownAfterItHasRestarted(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		d := newDrill(t, cluster, copyOf)
		d.deal(d.stray, d.live)
		d.expect(d.open(), "definition live")
		for range 2 { // The second time, the copy is of an epoch that the live cluster has left.
			d.deal(d.live)
			coldStart(d.other, func() {})
			d.deal(d.stray)
			coldStart(cluster, func() {
				coldStart(d.other, func() {})
				d.expect(d.router, "has shared an endpoint")
			})
			d.deal(d.stray, d.live)
			d.expect(d.router, "definition live")
		}
	})
}

func TestAStrayRestoreIsStillKnownAfterItHasRestarted(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		d := newDrill(t, cluster, restoreOf)
		d.deal(d.stray, d.live)
		d.expect(d.open(), "definition live")
		d.deal(d.stray)
		coldStart(d.other, cluster.CrashAll)
		d.expect(d.router, "has shared an endpoint")
	})
}

func TestAColdStartBesideAStrayNeverLeadsToTheStray(t *testing.T) {
	eachDrill(t, func(d *drill) {
		d.router.Close()
		coldStart(d.cluster, func() {})
		d.deal(d.stray, d.live)
		r := d.open()
		time.Sleep(10 * time.Second)
		d.deal(d.live)
		d.expect(r, "definition live")
	})
}

func TestAMoveEndsTheStreamsOfAClusterThatHasFallenSilent(t *testing.T) {
	eachDrill(t, func(d *drill) {
		watch := must.Get(v1.NewWatchServiceClient(d.router).Watch(d.Context(), &v1.WatchRequest{}))
		d.deal(d.stray)
		d.cluster.Network.Cut(testcluster.ClientHost, d.live.Name)
		defer d.cluster.Network.Heal(testcluster.ClientHost, d.live.Name)
		began := time.Now()
		d.expect(d.open(), "definition drill")
		if _, err := watch.Recv(); status.Code(err) != codes.Unavailable || time.Since(began) > 7*time.Second {
			d.Errorf("after %v, the watch of the first cluster gave %v", time.Since(began), err)
		}
	})
}

// sideBySide is long enough for the router to have greeted the live cluster again.
const sideBySide = 7 * time.Minute

func TestAStrayThatHasRunBesideTheOriginalIsNotFollowedInAnOutage(t *testing.T) {
	eachDrill(t, func(d *drill) {
		time.Sleep(sideBySide)
		d.deal(d.stray)
		coldStart(d.cluster, func() { d.expect(d.router, "has run beside") })
		d.deal(d.stray, d.live)
		time.Sleep(10 * time.Second)
		d.deal(d.live)
		d.expect(d.router, "definition live")
	})
}

func TestAClusterThatHasRunBesideTheOriginalIsFollowedOnceItsNodeHasRestarted(t *testing.T) {
	eachDrill(t, func(d *drill) {
		time.Sleep(sideBySide)
		d.deal(d.stray)
		d.cluster.CrashAll()
		d.expect(d.router, "has run beside")
		d.stray.Crash()
		d.stray.Start()
		d.other.AwaitServing()
		d.expect(d.router, "definition drill")
	})
}

func TestASuccessorIsFollowedHoweverLongItHasRunSinceTheOriginalStopped(t *testing.T) {
	for name, succeed := range map[string]func(*drill){
		"a cold start": func(d *drill) { coldStart(d.cluster, func() {}) },
		"a cold start that the node outlasts": func(d *drill) {
			d.cluster.Voters[0].Crash()
			d.cluster.Voters[0].Start()
		},
		"a restore into a cluster that has stood by": func(d *drill) {
			d.other.RestoreFrom(d.cluster)
			d.cluster.CrashAll()
			d.deal(d.other.Nodes[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
				d := newDrill(t, cluster, restoreOf)
				d.other.CrashAll()
				d.other = testcluster.Start(t, testcluster.Options{})
				time.Sleep(sideBySide)
				d.router.Close()
				succeed(d)
				time.Sleep(2 * time.Minute)
				d.expect(d.open(), "definition live")
			})
		})
	}
}

// The stray has only just been restored. So until the live cluster is back, the router has seen just what it sees in a real restore.
func TestAStrayThatIsFirstMetInAnOutageIsNotFollowed(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "stray-taken-for-successor", "definition drill", func(t *testing.T) {
		testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
			d := newDrill(t, cluster, restoreOf)
			d.deal(d.stray)
			coldStart(cluster, func() { time.Sleep(time.Second) })
			d.deal(d.stray, d.live)
			d.expect(d.router, "definition live")
		})
	})
}
