package api_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestACallWithTracingIsNotHandedOver(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2, Cells: 2}, func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
		// Which node relays the log to the other is not fixed, so both are tried.
		handedOver := map[bool]int{}
		for i, lagging := range cluster.Nodes {
			other := cluster.Nodes[1-i]
			cluster.Network.Delay(cluster.Voters[0].Name, lagging.Name, 300*time.Millisecond)
			for _, traced := range []bool{false, true} {
				time.Sleep(time.Second)
				written := other.Client().MustWrite(testcluster.Touch(anaViews))
				req := checkRequest(wire.AtLeast(written), anaMayView)
				req.WithTracing = traced
				must.Get(lagging.Client().CheckPermission(t.Context(), req))
				if lagging.Node.Replica.Head().Revision < testcluster.Revision(written) {
					handedOver[traced]++
				}
			}
			cluster.Network.Delay(cluster.Voters[0].Name, lagging.Name, 0)
		}
		if handedOver[false] == 0 || handedOver[true] > 0 {
			t.Errorf("calls answered by a peer, by whether they were traced: %v", handedOver)
		}
	})
}

func TestAPeerAnswersACheckThatIsHandedOverWithoutAskingForItsList(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2, Cells: 1}, func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
		handedOver := 0
		for i, lagging := range cluster.Nodes {
			other := cluster.Nodes[1-i]
			cluster.Network.Delay(cluster.Voters[0].Name, lagging.Name, 300*time.Millisecond)
			for n := range 24 { // Either node owns some.
				doc := fmt.Sprintf("doc:plan%d-%d", i, n)
				other.Client().MustWrite(testcluster.Touch(doc + "#viewer@user:ana"))
				time.Sleep(time.Second)
				swapped := other.Client().MustWrite(append(testcluster.Delete(doc+"#viewer@user:ana"), testcluster.Touch(doc+"#viewer@user:bob")...))
				asked := other.Node.Engine.Stats().Remote
				for user, want := range map[string]bool{"ana": false, "bob": true} {
					if lagging.Client().MustAllow(wire.AtLeast(swapped), doc+"#view@user:"+user) != want {
						t.Errorf("the answer for %s is from before the token", user)
					}
				}
				if lagging.Node.Replica.Head().Revision >= testcluster.Revision(swapped) {
					continue
				}
				handedOver++
				if more := other.Node.Engine.Stats().Remote - asked; more > 0 {
					t.Errorf("the peer asked for %d lists", more)
				}
			}
			cluster.Network.Delay(cluster.Voters[0].Name, lagging.Name, 0)
		}
		if handedOver == 0 {
			t.Error("no check was handed over")
		}
	})
}

// timeHandOver delays the log to some nodes of the second region, and returns how long the first of them takes for a check with a new token.
// It reports false if that node relays the log to the last, or gets it from there, so that the delays do not hold.
func timeHandOver(cluster *testcluster.Cluster, doc string, nodes []*testcluster.Process, delays ...time.Duration) (took time.Duration, held bool) {
	for _, voter := range cluster.Voters {
		for i, delay := range delays {
			cluster.Network.Delay(voter.Name, nodes[i].Name, delay)
			defer cluster.Network.Delay(voter.Name, nodes[i].Name, 0)
		}
	}
	time.Sleep(2 * time.Second)
	written := cluster.Nodes[0].Client().MustWrite(testcluster.Touch(doc + "#viewer@user:ana"))
	has := func(p *testcluster.Process) bool {
		return p.Node.Replica.Head().Revision >= testcluster.Revision(written)
	}
	began, wasBehind := time.Now(), !has(nodes[0])
	answered := make(chan time.Duration)
	go func() {
		must.Get(nodes[0].Client().CheckPermission(context.Background(), checkRequest(wire.AtLeast(written), doc+"#view@user:ana")))
		answered <- time.Since(began)
	}()
	time.Sleep(100 * time.Millisecond)
	held = wasBehind && !has(nodes[0]) && has(nodes[len(nodes)-1])
	return <-answered, held
}

func TestANodeThatLagsDoesNotWaitOutItsLagForARecordThatIsLateAtItsPeer(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3, Nodes: 2}, func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
		a, b, tried := cluster.Nodes[2], cluster.Nodes[3], false
		for _, nodes := range [][]*testcluster.Process{{a, b}, {b, a}} {
			took, held := timeHandOver(cluster, "doc:plan", nodes, 300*time.Millisecond, 35*time.Millisecond)
			if tried = tried || held; held && took > 40*time.Millisecond {
				t.Errorf("the check took %v", took)
			}
		}
		if !tried {
			t.Error("no node lagged behind its peer")
		}
	})
}

func TestACheckThatIsHandedToAStalledPeerSoonGoesToAnother(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3, Nodes: 3, Cells: 3}, func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
		region, tried := cluster.Nodes[3:6], 0
		for i := range 6 {
			nodes := []*testcluster.Process{region[i%3], region[(i+1+i/3)%3], region[(i+2-i/3)%3]}
			cluster.Network.Delay(nodes[1].Name, nodes[0].Name, 300*time.Millisecond)
			if took, held := timeHandOver(cluster, fmt.Sprint("doc:plan", i), nodes, 300*time.Millisecond); held {
				if tried++; took > 10*time.Millisecond {
					t.Errorf("with %s stalled, the check at %s took %v", nodes[1].Name, nodes[0].Name, took)
				}
			}
			cluster.Network.Delay(nodes[1].Name, nodes[0].Name, 0)
		}
		if tried < 2 {
			t.Errorf("a node lagged behind its peers only %d times", tried)
		}
	})
}

func TestANodeThatLaggedSomeSecondsAgoHandsACheckOverWithoutWaiting(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3, Nodes: 2}, func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
		a, b, tried := cluster.Nodes[2], cluster.Nodes[3], false
		for _, nodes := range [][]*testcluster.Process{{a, b}, {b, a}} {
			first, held := timeHandOver(cluster, "doc:plan", nodes, 300*time.Millisecond)
			second, heldAgain := timeHandOver(cluster, "doc:budget", nodes, 300*time.Millisecond)
			if tried = tried || (held && heldAgain); held && heldAgain && second > first-time.Millisecond {
				t.Errorf("the first check took %v, and the second %v", first, second)
			}
		}
		if !tried {
			t.Error("no node lagged behind its peer")
		}
	})
}
