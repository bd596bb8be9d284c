package simulated

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/storefault"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const (
	expiringSchema = "use expiration\ndefinition user {}\ndefinition doc { relation viewer: user | user with expiration }"
	expiringGrant  = "doc:plan#viewer@user:ana"
)

// grantFor lets the lead settle, and then writes expiringGrant.
func grantFor(cluster *testcluster.Cluster, life time.Duration) (expiry time.Time) {
	c := cluster.Nodes[0].Client()
	c.MustWriteSchema(expiringSchema)
	time.Sleep(10 * time.Second)
	grant := testcluster.Touch(expiringGrant)
	expiry = time.Now().Add(life)
	grant[0].Expires = tuple.TimeOf(expiry)
	c.MustWrite(grant)
	return expiry
}

// leaderFirst returns the running voters, from the one that leads.
func leaderFirst(t *testing.T, cluster *testcluster.Cluster) []*testcluster.Process {
	t.Helper()
	voters := slices.DeleteFunc(slices.Clone(cluster.Voters), func(p *testcluster.Process) bool { return !p.Running() })
	i := slices.IndexFunc(voters, func(p *testcluster.Process) bool { return p.Voter.Log.Status().Leader == p.Name })
	if i < 0 {
		t.Fatal("no voter leads")
	}
	voters[0], voters[i] = voters[i], voters[0]
	return voters
}

// watchGrant checks expiringGrant on every node for a period, and fails if it allows 5 s after its expiry.
// It returns how many checks were refused.
func watchGrant(t *testing.T, cluster *testcluster.Cluster, at *v1.Consistency, expiry time.Time, period time.Duration) (refused int) {
	grant := tuple.MustParse(expiringGrant)
	query := reference.Query{Resource: grant.Resource, Permission: grant.Relation, Subject: grant.Subject}
	var mu sync.Mutex
	var nodes sync.WaitGroup
	for _, node := range cluster.Nodes {
		c := node.Client()
		nodes.Go(func() {
			for end := time.Now().Add(period); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				late := time.Since(expiry)
				result, _, err := c.Check(t.Context(), at, query)
				if err != nil {
					mu.Lock()
					refused++
					mu.Unlock()
				} else if result.Answer == reference.Yes && late > 5*time.Second {
					t.Errorf("%s allowed a check with {%v}, %v after the expiry", node.Name, at, late)
					return
				}
			}
		})
	}
	nodes.Wait()
	return refused
}

func wantWrite(t *testing.T, node *testcluster.Process, limit time.Duration, updates []tuple.Update) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	if _, err := node.Client().Write(ctx, updates); err != nil {
		t.Errorf("a write through %s: %v", node.Name, err)
	}
}

func TestNoGrantOutlivesItsExpiryWhileTheLogCannotCommit(t *testing.T) {
	shapes := map[string]testcluster.Options{"one voter": {}, "three voters": {Regions: 3, Delays: true}}
	onEachShape(t, shapes, func(t *testing.T, cluster *testcluster.Cluster) {
		expiry := grantFor(cluster, time.Second)
		// The last tick before the stall comes just before the expiry.
		time.Sleep(time.Until(expiry) - 10*time.Millisecond)
		voters := leaderFirst(t, cluster)
		majority := voters[len(voters)/2:]
		for _, v := range majority {
			v.SyncDelay.Store(int64(storefault.Hang))
		}
		var consistent sync.WaitGroup
		consistent.Go(func() { watchGrant(t, cluster, wire.Latest(), expiry, 12*time.Second) })
		watchGrant(t, cluster, nil, expiry, 12*time.Second)
		consistent.Wait()
		if status := majority[0].Voter.Log.Status(); status.Serving || cluster.Nodes[0].Node.API.Serving() {
			t.Errorf("a node or its voter says that it serves: %+v", status)
		}
		for _, v := range majority {
			v.SyncDelay.Store(0)
		}
		cluster.AwaitServing()
		if cluster.Nodes[0].Client().MustAllow(nil, expiringGrant) {
			t.Error("the grant allows after the stall")
		}
	})
}

func TestALeaderWhoseDiskHangsGivesWay(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 5, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster) {
		expiry := grantFor(cluster, 2*time.Second)
		hung := leaderFirst(t, cluster)[0]
		hung.SyncDelay.Store(int64(storefault.Hang))
		if refused := watchGrant(t, cluster, nil, expiry, 15*time.Second); refused > 0 {
			t.Errorf("%d checks were refused", refused)
		}
		if leaderFirst(t, cluster)[0] == hung {
			t.Error("the voter with the hung disk leads")
		}
		for _, node := range cluster.Nodes {
			wantWrite(t, node, time.Second, testcluster.Touch("doc:plan#viewer@user:ben"))
		}
	})
}

func TestAVoterWhoseDiskHasJustHungKeepsNoLeadThatItWins(t *testing.T) {
	for i, name := range []string{"first", "second", "third", "fourth"} {
		t.Run(name, func(t *testing.T) {
			testcluster.Simulate(t, testcluster.Options{Regions: 5, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster) {
				expiry := grantFor(cluster, 2*time.Second)
				voters := leaderFirst(t, cluster)
				voters[0].Crash()
				time.Sleep(190 * time.Millisecond)
				// Its pre-vote is under way, which needs no sync, and the votes of three others can elect it.
				voters[1+i].SyncDelay.Store(int64(storefault.Hang))
				if refused := watchGrant(t, cluster, nil, expiry, 8*time.Second); refused > 0 {
					t.Errorf("%d checks were refused", refused)
				}
				wantWrite(t, cluster.Nodes[0], time.Second, testcluster.Touch("doc:plan#viewer@user:ben"))
			})
		})
	}
}

// Of the three voters that can vote, only the one with the longest log can win, and it is the last in line.
func TestAVoterWhoseDiskHangsBacksNoCandidateThatCannotWin(t *testing.T) {
	for i, name := range []string{"first", "second", "third"} {
		t.Run(name, func(t *testing.T) {
			testcluster.Simulate(t, testcluster.Options{Regions: 5, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster) {
				grantFor(cluster, time.Hour)
				voters := leaderFirst(t, cluster)
				for _, behind := range voters[1:4] {
					cluster.Network.Cut(voters[0].Name, behind.Name)
				}
				ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
				defer cancel()
				if _, err := voters[0].Voter.Log.Propose(ctx, change.Proposal{ReadAt: voters[0].Voter.Log.Checkpoint().Revision, Body: change.Body{Kind: change.Tick}}); ctx.Err() == nil {
					t.Fatalf("two voters of five answered a proposal: %v", err)
				}
				voters[0].Crash()
				voters[1+i].SyncDelay.Store(int64(storefault.Hang))
				wantWrite(t, cluster.Nodes[0], 4*time.Second, testcluster.Touch("doc:plan#viewer@user:ben"))
			})
		})
	}
}

func TestAnElectionWaitsForASlowVote(t *testing.T) {
	for _, sync := range []time.Duration{1200 * time.Millisecond, 4 * time.Second} {
		t.Run(sync.String(), func(t *testing.T) {
			testcluster.Simulate(t, testcluster.Options{Regions: 3, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster) {
				grantFor(cluster, time.Hour)
				voters := leaderFirst(t, cluster)
				voters[1].SyncDelay.Store(int64(sync))
				time.Sleep(10 * time.Second)
				voters[0].Crash()
				cluster.Await("a leader", func() bool {
					leader := voters[2].Voter.Log.Status().Leader
					return leader != "" && leader != voters[0].Name
				})
				time.Sleep(3 * sync)
				wantWrite(t, cluster.Nodes[0], 4*sync, testcluster.Touch("doc:plan#viewer@user:ben"))
			})
		})
	}
}

func TestASlowDiskDoesNotSplitTheVote(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 5, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster) {
		grantFor(cluster, time.Hour)
		voters := leaderFirst(t, cluster)
		voters[2].SyncDelay.Store(int64(1400 * time.Millisecond))
		for range 25 { // Its disk is never idle.
			wantWrite(t, cluster.Nodes[0], time.Second, testcluster.Touch("doc:plan#viewer@user:ben"))
		}
		before := voters[1].Voter.Log.Status().Testimony.Term
		voters[0].Crash()
		voters[4].Crash()
		cluster.Await("a leader", func() bool {
			leader := voters[1].Voter.Log.Status().Leader
			return leader != "" && leader != voters[0].Name
		})
		if elections := voters[1].Voter.Log.Status().Testimony.Term - before; elections != 1 {
			t.Errorf("it took %d elections", elections)
		}
	})
}

func TestTheLeadIsNotMovedNearerWhileAnElectionNeedsASlowDisk(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 5, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster) {
		nearest := cluster.Voters[0]
		nearest.Crash()
		cluster.Voters[4].Crash()
		time.Sleep(10 * time.Second)
		others := leaderFirst(t, cluster)
		for _, v := range others[1:] {
			v.SyncDelay.Store(int64(time.Second))
		}
		nearest.Start()
		time.Sleep(20 * time.Second)
		if now := nearest.Voter.Log.Status(); now.Leader != others[0].Name || !now.Serving {
			t.Errorf("the lead went from %s to %q: %s", others[0].Name, now.Leader, now.Problem)
		}
		others[1].SyncDelay.Store(0)
		cluster.Await("the lead to move", func() bool { return nearest.Voter.Log.Status().Leader == nearest.Name })
	})
}

func TestARegionWhoseVoterHangsAsItIsElectedWritesSoon(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 5, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster) {
		grantFor(cluster, time.Hour)
		voters := leaderFirst(t, cluster)
		voters[0].Crash()
		time.Sleep(90 * time.Millisecond)
		hung, began := voters[2], time.Now()
		hung.SyncDelay.Store(int64(storefault.Hang))
		node := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(n *testcluster.Process) bool { return n.Region == hung.Region })]
		wantWrite(t, node, 10*time.Second, testcluster.Touch("doc:plan#viewer@user:ben"))
		if took := time.Since(began); took > 3*time.Second { // The election and the handover take 2 s.
			t.Errorf("its region's write took %v", took)
		}
	})
}

func TestAPreconditionIsJudgedAtItsWritesOwnTime(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster) {
		expiry := grantFor(cluster, time.Second)
		updates, err := wire.Updates(testcluster.Touch("doc:plan#viewer@user:eve"))
		if err != nil {
			t.Fatal(err)
		}
		c := cluster.Nodes[0].Client()
		for _, v := range cluster.Voters {
			v.Crash()
		}
		time.Sleep(time.Until(expiry) + 10*time.Second)
		var sharing sync.WaitGroup
		sharing.Go(func() {
			_, err = c.WriteRelationships(t.Context(), &v1.WriteRelationshipsRequest{
				Updates: updates,
				OptionalPreconditions: []*v1.Precondition{{
					Operation: v1.Precondition_OPERATION_MUST_MATCH, Filter: &v1.RelationshipFilter{ResourceType: "doc", OptionalResourceId: "plan"},
				}},
			})
		})
		for _, v := range cluster.Voters {
			v.Start()
		}
		sharing.Wait()
		if status.Code(err) != codes.FailedPrecondition {
			t.Errorf("a write that needs the expired grant gave %v", err)
		}
	})
}
