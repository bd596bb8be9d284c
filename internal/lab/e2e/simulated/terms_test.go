package simulated

import (
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
)

// restartLeader makes another voter lead, and waits until the old one has recovered.
func restartLeader(cluster *testcluster.Cluster) {
	cluster.Await("a leader", func() bool { return leaderOf(cluster) >= 0 })
	leader := cluster.Voters[leaderOf(cluster)]
	leader.Stop()
	time.Sleep(200 * time.Millisecond)
	leader.Start()
	cluster.Await(leader.Name+" to recover", func() bool { return !leader.Voter.Log.Status().Recovering })
	time.Sleep(time.Second)
}

func shortTail(c *node.Config) { c.LogTail = 2 * time.Second }

// startFromSnapshots has a voter and a node take the list of terms from a snapshot of the log, and not from its records.
func startFromSnapshots(cluster *testcluster.Cluster) {
	cluster.AwaitTrimmed(testcluster.Revision(cluster.Nodes[0].Client().MustWrite(testcluster.Touch(sharedPlan))))
	time.Sleep(90 * time.Second)
	cluster.Voters[0].Stop()
	cluster.Voters[0].Disk = vfs.NewCrashableMem()
	cluster.Voters[0].Start()
	time.Sleep(10 * time.Second)
	cluster.Nodes[0].Stop()
	cluster.Nodes[0].Start()
	cluster.AwaitServing()
}

// tokenAt returns what a node would give, as in a Watch, for its own record at another token's revision.
func tokenAt(p *testcluster.Process, other *v1.ZedToken) *v1.ZedToken {
	r := p.Node.Replica
	return &v1.ZedToken{Token: r.Head().Lineage.Encode(r.Cluster(), p.Node.Feed.Terms().Stamp(testcluster.Revision(other)))}
}

func TestACopysTokenIsRefusedAfterAnyNumberOfElections(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3, LogLevel: quiet, Configure: shortTail}, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.Nodes[0].Client().MustWriteSchema(testcluster.LedgerSchema)
		kept := []*v1.ZedToken{cluster.Nodes[0].Client().MustWrite(testcluster.Touch(sharedPlan))}
		restartLeader(cluster) // The first term began before the format was raised.
		time.Sleep(10 * time.Second)
		i := leaderOf(cluster)
		heal := strandRecords(t, cluster, cluster.Voters[i])
		startCopy := copyDisks(cluster.Processes()...)
		cluster.Voters[i].Crash()
		replacement := cluster.Nodes[(i+1)%3].Client().MustWrite(testcluster.Touch(sharedPlan))
		startOriginal := copyDisks(cluster.Processes()...)

		startCopy()
		heal()
		cluster.AwaitServing()
		wantLost(t, cluster.Nodes[0].Client(), replacement)
		copys := tokenAt(cluster.Nodes[0], replacement)

		startOriginal()
		cluster.AwaitServing()
		kept = append(kept, replacement)
		for range token.RecentTerms + 3 {
			kept = append(kept, cluster.Nodes[0].Client().MustWrite(testcluster.Touch(sharedPlan)))
			restartLeader(cluster)
		}
		startFromSnapshots(cluster)
		for _, p := range cluster.Nodes {
			wantLost(t, p.Client(), copys)
			for i, kept := range kept {
				if !p.Client().MustAllow(wire.Exactly(kept), sharedPlan) || tokenAt(p, kept).GetToken() != kept.GetToken() {
					t.Errorf("%s denies with token %d, or gives its record another", p.Name, i)
				}
			}
		}
	})
}

func TestTokensAreToldApartAfterMoreElectionsThanTheListHolds(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3, LogLevel: quiet, Format: format.Level4, Configure: shortTail}, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(testcluster.LedgerSchema)
		var kept []*v1.ZedToken
		elect := func(times int) {
			for range times {
				kept = append(kept, c.MustWrite(testcluster.Touch(sharedPlan)))
				restartLeader(cluster)
			}
		}
		elect(3)
		lost := loseToAnUncommittedTail(t, cluster)
		elect(token.RecentTerms + 3)
		startFromSnapshots(cluster)

		for _, p := range cluster.Nodes {
			const epochs = 2
			if terms := p.Node.Feed.Terms(); len(terms) != token.RecentTerms+epochs || !terms[0].Merged || !terms[1].Merged {
				t.Errorf("%s has the terms %v", p.Name, terms)
			}
			c := p.Client()
			wantLost(t, c, lost)
			for i, token := range kept {
				if !c.MustAllow(wire.AtLeast(token), sharedPlan) || !c.MustAllow(wire.Exactly(token), sharedPlan) {
					t.Errorf("%s denies with the token of leader %d", p.Name, i)
				}
			}
		}
	})
}

func TestAnElectionChangesOnlyTokens(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		n, c := cluster.Nodes[0].Node, cluster.Nodes[0].Client()
		c.MustWriteSchema(testcluster.LedgerSchema)
		time.Sleep(10 * time.Second)
		name := func() string { return must(token.Read(c.MustWrite(testcluster.Touch(sharedPlan)).GetToken())).Name }
		before, routes, schema, history := name(), n.Replica.Routes().Revision, n.Replica.Head().Schema, cluster.Voters[0].Voter.Log.Lineage()
		restartLeader(cluster)
		if name() == before {
			t.Error("the tokens of two leaders have one name")
		}
		if n.Replica.Routes().Revision != routes || n.Replica.Head().Schema != schema || cluster.Voters[0].Voter.Log.Lineage() != history {
			t.Error("an election changed the placement, the schema or the name of the history")
		}
	})
}

// The node is 2 s from every other process, so it would take 4 s to ask the voters about a token.
func TestANodeThatLagsWaitsForTheTokenOfANewLeader(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		const lag = 2 * time.Second
		writer, lagging := cluster.Nodes[0].Client(), cluster.Nodes[1]
		writer.MustWriteSchema(testcluster.LedgerSchema)
		writer.MustWrite(testcluster.Touch(sharedPlan))
		time.Sleep(10 * time.Second)
		if leaderOf(cluster) == 1 {
			lagging = cluster.Nodes[2]
		}
		for _, v := range cluster.Voters {
			cluster.Network.Delay(v.Name, lagging.Name, lag)
			cluster.Network.Delay(lagging.Name, v.Name, lag)
		}
		cluster.Voters[leaderOf(cluster)].Stop()
		revoked := writer.MustWrite(testcluster.Delete(sharedPlan))
		if lagging.Node.Feed.Terms().Last() == cluster.Nodes[0].Node.Feed.Terms().Last() {
			t.Fatal("the node has heard of the new leader already")
		}
		asked := time.Now()
		if lagging.Client().MustAllow(wire.AtLeast(revoked), sharedPlan) {
			t.Error("the revocation's token allows")
		}
		if waited := time.Since(asked); waited >= 2*lag {
			t.Errorf("the check took %v, so it did more than wait for the record", waited)
		}
	})
}

func TestTokensOfFormat3OutlastTheRiseAndLaterOnesNameTheirLeader(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3, Format: format.Level3, LogLevel: quiet}, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(testcluster.LedgerSchema)
		kept := []*v1.ZedToken{c.MustWrite(testcluster.Touch(sharedPlan))}
		copyDisks(cluster.Voters...)()
		kept = append(kept, c.MustWrite(testcluster.Touch(sharedPlan)))
		time.Sleep(5 * time.Second)
		restartLeader(cluster)
		kept = append(kept, c.MustWrite(testcluster.Touch(sharedPlan)))
		if terms := cluster.Voters[0].Voter.Log.Checkpoint().Terms; terms != nil {
			t.Errorf("the log has the terms %v, which a program of format 3 cannot read", terms)
		}
		cluster.RaiseFormat()
		kept = append(kept, c.MustWrite(testcluster.Touch(sharedPlan)))
		lost := loseToAnUncommittedTail(t, cluster)
		c = cluster.Nodes[0].Client()
		wantLost(t, c, lost)
		for i, token := range kept {
			if !c.MustAllow(wire.Exactly(token), sharedPlan) {
				t.Errorf("token %d denies", i)
			}
		}
	})
}

// The node ends among the copy's uncommitted records, so the epochs agree.
func TestANodeOfALostTermStopsThoughTheLogIsTrimmedToItsLastRecord(t *testing.T) {
	for name, restarts := range map[string]bool{"it restarts": true, "it runs on": false} {
		t.Run(name, func(t *testing.T) {
			testcluster.Simulate(t, testcluster.Options{Regions: 3, LogLevel: quiet}, func(t *testing.T, cluster *testcluster.Cluster) {
				cluster.Nodes[0].Client().MustWriteSchema(testcluster.LedgerSchema)
				time.Sleep(10 * time.Second)
				i := leaderOf(cluster)
				sound, diverged := cluster.Nodes[i], cluster.Nodes[(i+1)%3]
				heal := strandRecords(t, cluster, cluster.Voters[i])
				putBack := copyDisks(append([]*testcluster.Process{sound, cluster.Nodes[(i+2)%3]}, cluster.Voters...)...)
				cluster.Voters[i].Crash()
				diverged.Client().MustWrite(testcluster.Touch(sharedPlan))
				time.Sleep(time.Second)
				reconnect := cutFromVoters(cluster, diverged)
				time.Sleep(5 * time.Second)
				last := diverged.Node.Replica.Head().Revision
				putBack()
				heal()
				time.Sleep(20 * time.Second)
				if err := sound.Node.Feed.Trim(t.Context(), last, sound.Node.Replica.Routes().Revision); err != nil {
					t.Fatal(err)
				}
				time.Sleep(time.Second)
				if restarts {
					diverged.Stop()
					diverged.Start()
				}
				reconnect()
				wantStopped(t, cluster, diverged, "the log has lost records")
			})
		})
	}
}

func TestALostTokenThatPassesForOneOfAComingTermIsRefusedAsLost(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{LogLevel: quiet}, func(t *testing.T, cluster *testcluster.Cluster) {
		p := cluster.Nodes[0]
		p.Client().MustWriteSchema(testcluster.LedgerSchema)
		r, terms := p.Node.Replica, p.Node.Feed.Terms()
		coming := terms.Last()
		coming.First, coming.Number = r.Head().Revision+1000, coming.Number+1
		wantLost(t, p.Client(), &v1.ZedToken{Token: r.Head().Lineage.Encode(r.Cluster(), terms.Then(coming).Stamp(coming.First))})
	})
}
