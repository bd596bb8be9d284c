package router_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/succession"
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

// unpromoted is in every refusal of a cluster that the operator could declare to be the successor.
const unpromoted = "run `pemba promote --endpoint "

// drill has a router that uses the live cluster, and can reach only a balancer, which deals in turn.
type drill struct {
	*addresses
	cluster, other *testcluster.Cluster
	live, drilled  *testcluster.Process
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
	d.drilled = named(d.other, "drill")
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

// The drill gets every new connection, as from a balancer that prefers the machine with the fewest.
func TestAGroupDoesNotFollowADrillOfItsOwnCluster(t *testing.T) {
	eachDrill(t, func(d *drill) {
		d.deal(d.drilled)
		second := d.open()
		time.Sleep(time.Second)
		d.expect(d.router, "definition live")
		time.Sleep(6 * time.Minute) // The node now takes no new call on the first connection.
		d.expect(d.router, unpromoted)
		d.expect(second, unpromoted)
		d.deal(d.live)
		d.expect(d.router, "definition live")
		d.expect(second, "definition live")
	})
}

func TestAGroupWithNoLinkFindsItsClusterBesideADrill(t *testing.T) {
	eachDrill(t, func(d *drill) {
		d.live.Crash()
		d.router.Close()
		d.live.Start()
		d.cluster.AwaitServing()
		d.deal(d.drilled, d.drilled, d.drilled, d.live)
		d.expect(d.open(), "definition live")
	})
}

func TestADrillThatHasSharedAnEndpointIsNotFollowedInAnOutage(t *testing.T) {
	eachDrill(t, func(d *drill) {
		d.deal(d.drilled, d.live)
		d.expect(d.open(), "definition live")
		d.deal(d.drilled)
		coldStart(d.cluster, func() { d.expect(d.router, unpromoted) })
		d.deal(d.drilled, d.live)
		d.expect(d.router, "definition live")
	})
}

func TestADrillIsRefusedHoweverItWasMet(t *testing.T) {
	for name, meet := range map[string]func(*drill){
		"over HTTP": func(d *drill) {
			d.deal(d.drilled, d.live, d.live, d.live, d.live)
			expectSchemaOverHTTP(d.Context(), d.T, d.router)
		},
		"in a cold start": func(d *drill) {
			d.router.Close()
			coldStart(d.cluster, func() {})
			d.deal(d.live, d.live, d.live, d.drilled)
			d.router = d.open()
		},
	} {
		t.Run(name, func(t *testing.T) {
			testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
				d := newDrill(t, cluster, restoreOf)
				meet(d)
				time.Sleep(time.Second)
				d.deal(d.drilled)
				cluster.CrashAll()
				d.expect(d.router, unpromoted)
			})
		})
	}
}

// Another client takes one turn between any two moments at which this one connects.
func TestADrillThatGetsEveryFirstConnectionIsNotFollowed(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		d := newDrill(t, cluster, restoreOf)
		d.router.Close()
		d.other.Network.Delay(testcluster.ClientHost, d.drilled.Name, 10*time.Millisecond)
		d.deal(d.drilled, d.live)
		r := d.open()
		for range 3000 {
			time.Sleep(time.Millisecond + time.Nanosecond)
			d.deal(d.drilled, d.live)
		}
		d.deal(d.live)
		d.expect(r, "definition live")
	})
}

// The balancer takes five connections in a second, as a node takes only so many handshakes.
func TestClientsFollowARestoreThatTakesConnectionsSlowly(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		d := newDrill(t, cluster, restoreOf)
		d.other.Promote()
		d.accepts.SetLimit(5)
		d.deal(d.drilled)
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
		restored := restoreOf(t, cluster)
		behind.Store(named(restored, "restored"))
		cluster.CrashAll()
		a.expect(r, unpromoted)
		restored.Promote()
		time.Sleep(5 * time.Second)
		a.expect(r, "definition restored")
	})
}

func TestACopyIsStillRefusedAfterItHasRestarted(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		d := newDrill(t, cluster, copyOf)
		d.deal(d.drilled, d.live)
		d.expect(d.open(), "definition live")
		for range 2 { // The second time, the copy is of an epoch that the live cluster has left.
			d.deal(d.live)
			coldStart(d.other, func() {})
			d.deal(d.drilled)
			coldStart(cluster, func() {
				coldStart(d.other, func() {})
				d.expect(d.router, unpromoted)
			})
			d.deal(d.drilled, d.live)
			d.expect(d.router, "definition live")
		}
	})
}

func TestARestoreIsStillRefusedAfterItHasRestarted(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		d := newDrill(t, cluster, restoreOf)
		d.deal(d.drilled, d.live)
		d.expect(d.open(), "definition live")
		d.deal(d.drilled)
		coldStart(d.other, cluster.CrashAll)
		d.expect(d.router, unpromoted)
	})
}

func TestAColdStartBesideADrillNeverLeadsToTheDrill(t *testing.T) {
	eachDrill(t, func(d *drill) {
		d.router.Close()
		coldStart(d.cluster, func() {})
		d.deal(d.drilled, d.live)
		r := d.open()
		time.Sleep(10 * time.Second)
		d.deal(d.live)
		d.expect(r, "definition live")
	})
}

func TestAMoveEndsTheStreamsOfAClusterThatHasFallenSilent(t *testing.T) {
	eachDrill(t, func(d *drill) {
		watch := must.Get(v1.NewWatchServiceClient(d.router).Watch(d.Context(), &v1.WatchRequest{}))
		d.other.Promote()
		d.deal(d.drilled)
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

func TestADrillThatHasRunBesideTheOriginalIsNotFollowedInAnOutage(t *testing.T) {
	eachDrill(t, func(d *drill) {
		time.Sleep(sideBySide)
		d.deal(d.drilled)
		coldStart(d.cluster, func() { d.expect(d.router, unpromoted) })
		d.deal(d.drilled, d.live)
		time.Sleep(10 * time.Second)
		d.deal(d.live)
		d.expect(d.router, "definition live")
	})
}

func TestAClusterThatHasRunBesideTheOriginalIsFollowedOnlyOnceItIsPromoted(t *testing.T) {
	eachDrill(t, func(d *drill) {
		time.Sleep(sideBySide)
		d.deal(d.drilled)
		d.cluster.CrashAll()
		d.expect(d.router, unpromoted)
		d.drilled.Crash()
		d.drilled.Start()
		d.other.AwaitServing()
		d.expect(d.router, unpromoted)
		d.other.Promote()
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
			d.other.Promote()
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

// The other cluster has only just been made. So until the live one is back, the router sees just what it sees after a disaster.
func TestADrillThatIsFirstMetInAnOutageIsNotFollowed(t *testing.T) {
	eachDrill(t, func(d *drill) {
		d.deal(d.drilled)
		coldStart(d.cluster, func() { time.Sleep(time.Second) })
		d.deal(d.drilled, d.live)
		d.expect(d.router, "definition live")
	})
}

// The copy has every write that the router has seen, and only the operator knows that the original is not lost.
func TestAMovedCopyOfAStoppedClusterIsFollowedOnlyOnceItIsPromoted(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		a := newAddresses(t, "balancer:1")
		a.nodes.Store("balancer:1", named(cluster, "live"))
		r := a.open()
		a.expect(r, "definition live")
		cluster.Promote() // The copy must not inherit this.
		cluster.CrashAll()
		staging := cluster.StartMovedCopy("-staging")
		a.nodes.Store("balancer:1", named(staging, "staging"))
		a.expect(r, unpromoted)
		coldStart(staging, func() {})
		a.expect(r, unpromoted)
		staging.Promote()
		a.expect(r, "definition staging")
	})
}

func TestAClusterThatHasAcceptedALossIsFollowedOnlyOnceItIsPromoted(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		a := newAddresses(t, "balancer:1")
		a.nodes.Store("balancer:1", named(cluster, "live"))
		r := a.open()
		a.expect(r, "definition live")
		for _, p := range cluster.Nodes {
			p.Stop()
		}
		time.Sleep(time.Second) // So the survivor has all that the nodes have.
		cluster.CrashAll()
		cluster.Voters[1].Disk, cluster.Voters[2].Disk = vfs.NewCrashableMem(), vfs.NewCrashableMem()
		for _, p := range cluster.Voters {
			p.Start()
		}
		time.Sleep(5 * time.Second)
		must.Get(cluster.Admin().Override(t.Context(), true))
		for _, p := range cluster.Nodes {
			p.Start()
		}
		cluster.AwaitServing()
		a.expect(r, unpromoted)
		cluster.Promote()
		a.expect(r, "definition live")
	})
}

func TestARollbackToAnEarlierEpochIsFollowedOnceItIsPromoted(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		d := newDrill(t, cluster, restoreOf)
		node, voter := d.live.CopyDisk(), cluster.Voters[0].CopyDisk()
		coldStart(cluster, func() {})
		d.expect(d.router, "definition live")
		coldStart(cluster, func() { d.live.Disk, cluster.Voters[0].Disk = node, voter })
		d.expect(d.router, "it lacks writes that this client has seen")
		cluster.Promote()
		d.expect(d.router, "definition live")
	})
}

// The copy is made after the router's last call.
func TestACopyWithAllThatWasSeenIsNotFollowedWhileTheOriginalAnswers(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		d := newDrill(t, cluster, restoreOf)
		d.deal(named(copyOf(t, cluster), "copy"))
		d.expect(d.open(), "that cluster still answers")
		d.expect(d.router, "definition live")
	})
}

// A proxy's group has no links once its keys have expired. The endpoint then comes to lead to a copy.
func TestAGroupWithNoLinksFollowsNoCopyWhileANodeOfTheOriginalAnswers(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		a, live := newAddresses(t, "balancer:1"), named(cluster, "live")
		a.nodes.Store("balancer:1", live)
		a.nodes.Store(live.API, live)
		r := a.open()
		a.expect(r, "definition live")
		time.Sleep(3 * time.Second)
		r.Close()
		a.nodes.Store("balancer:1", named(copyOf(t, cluster), "copy"))
		r = a.open()
		time.Sleep(5 * time.Second)
		a.expect(r, "definition live")
	})
}

// The router cannot tell this copy from the original after a power cut.
func TestACopyWithAllThatWasSeenIsNotFollowedInAnOutage(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "stray-taken-for-successor", "definition copy", func(t *testing.T) {
		testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
			d := newDrill(t, cluster, restoreOf)
			d.deal(named(copyOf(t, cluster), "copy"))
			cluster.CrashAll()
			d.expect(d.router, unpromoted)
		})
	})
}

func TestAPinnedGroupStartsOnlyWithItsClusterOrASuccessor(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		live, pin := named(cluster, "live"), cluster.Nodes[0].Node.ClusterID()
		restored := restoreOf(t, cluster)
		expect := func(pin succession.ID, met *testcluster.Process, want string) {
			t.Helper()
			a := &addresses{T: t, group: must.Get(router.NewGroup(router.Config{Endpoints: []string{"node:1"}, Cluster: string(pin), Plaintext: true, Dial: met.Dial}))}
			a.expect(a.open(), want)
		}
		expect(pin, live, "definition live")
		expect(pin, named(restored, "restored"), "this client is pinned to "+string(pin))
		promoted := restored.Promote()
		expect(pin, restored.Nodes[0], "definition restored")
		expect(promoted, restored.Nodes[0], "definition restored")
		expect(promoted, live, unpromoted)
		returned := cluster.Promote(promoted)
		expect(returned, restored.Nodes[0], "this client is pinned to "+string(returned))
		restored.Promote(returned)
		expect(returned, restored.Nodes[0], "definition restored")
		if _, err := router.NewGroup(router.Config{Endpoints: []string{"node:1"}, Cluster: "production"}); err == nil {
			t.Error("a pin that is no ID is accepted")
		}
	})
}
