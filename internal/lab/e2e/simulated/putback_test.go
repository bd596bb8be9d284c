package simulated

import (
	"fmt"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// A cluster that has been put back with its memory is just as it was when the snapshot was taken. So any running cluster
// stands for one, and the forgotten writes' tokens are those that it would give next.

// forgottenToken returns the token of a revision so far past the log's head, in its present term.
func forgottenToken(cluster *testcluster.Cluster, ahead tuple.Revision) *v1.ZedToken {
	log, r := cluster.Voters[leaderOf(cluster)].Voter.Log.Checkpoint(), cluster.Nodes[0].Node.Replica
	return &v1.ZedToken{Token: r.Head().Lineage.Encode(r.Cluster(), log.AllTerms().Stamp(log.Revision+ahead))}
}

func TestTokensThatVotersForgotWithTheirMemoryAreRefusedOnceTheClockIsSet(t *testing.T) {
	for _, regions := range []int{1, 3} {
		t.Run(fmt.Sprint(regions, " regions"), func(t *testing.T) {
			testcluster.Simulate(t, testcluster.Options{Regions: regions, LogLevel: quiet}, func(t *testing.T, cluster *testcluster.Cluster) {
				c := cluster.Nodes[0].Client()
				c.MustWriteSchema(testcluster.LedgerSchema)
				var kept, lost []*v1.ZedToken
				for range 2 {
					kept = append(kept, c.MustWrite(testcluster.Touch(sharedPlan)))
					time.Sleep(20 * time.Second)
					lost = append(lost, forgottenToken(cluster, 2), forgottenToken(cluster, 100_000)) // The next may be in flight.
					for _, v := range cluster.Voters {
						v.Skew.Add(int64(time.Minute))
					}
					if regions == 1 {
						cluster.Voters[0].StepClock(0)
					}
					for range 3 {
						kept = append(kept, c.MustWrite(testcluster.Touch(sharedPlan)))
					}
				}
				for range 2 {
					time.Sleep(20 * time.Second)
					for _, p := range cluster.Nodes {
						wantLost(t, p.Client(), lost...)
						for i, token := range kept {
							if !p.Client().MustAllow(wire.AtLeast(token), sharedPlan) || tokenAt(p, token).GetToken() != token.GetToken() {
								t.Errorf("%s denies with token %d, or gives its record another", p.Name, i)
							}
						}
					}
					copyDisks(cluster.Processes()...)()
					cluster.AwaitServing()
				}
			})
		})
	}
}

func TestATokenThatVotersForgotWithTheirMemoryIsRefusedThoughTheClockGoesOnFromThen(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "reused-revisions", "the token of a lost revocation gave <nil>", func(t *testing.T) {
		testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
			c := cluster.Nodes[0].Client()
			c.MustWriteSchema(testcluster.LedgerSchema)
			lost := forgottenToken(cluster, 1)
			c.MustWrite(testcluster.Touch(sharedPlan))
			wantLost(t, c, lost)
		})
	})
}

func TestAnElectionThatIsHeldAgainGivesItsTermAnotherName(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3, LogLevel: quiet}, func(t *testing.T, cluster *testcluster.Cluster) {
		// The same disks lead to the same election, as the same memory would. Only the epochs differ, so they are left out.
		const starts = 6
		time.Sleep(10 * time.Second)
		putBack, numbers := make([]func(), starts), map[uint32]bool{}
		for i := range putBack {
			putBack[i] = copyDisks(cluster.Processes()...)
		}
		for _, start := range putBack {
			start()
			cluster.AwaitServing()
			numbers[cluster.Nodes[0].Node.Feed.Terms().Last().Number] = true
		}
		if len(numbers) < starts-2 { // One pair in 16,383 is the same by chance.
			t.Errorf("%d leaders named their terms %v", starts, numbers)
		}
	})
}

func TestOnlyALongGapAtFormat5EndsALeadersTerm(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3, Format: format.Level4, LogLevel: quiet}, func(t *testing.T, cluster *testcluster.Cluster) {
		time.Sleep(20 * time.Second)
		feed := cluster.Nodes[0].Node.Feed
		wantTerms := func(step time.Duration, want int) {
			t.Helper()
			before := len(feed.Terms())
			cluster.Voters[leaderOf(cluster)].Skew.Add(int64(step))
			time.Sleep(time.Minute)
			if got := len(feed.Terms()) - before; got != want {
				t.Errorf("a step of %v began %d terms, want %d", step, got, want)
			}
		}
		wantTerms(time.Minute, 0)
		cluster.RaiseFormat()
		time.Sleep(20 * time.Second)
		feed = cluster.Nodes[0].Node.Feed
		wantTerms(-time.Minute, 0)
		wantTerms(4*time.Second, 0)
		wantTerms(6*time.Second, 1)
	})
}

func TestAClockThatKeepsJumpingBeginsFewTerms(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 1, LogLevel: quiet}, func(t *testing.T, cluster *testcluster.Cluster) {
		for i := range 200 {
			cluster.Voters[0].Skew.Store(int64(i%2) * int64(time.Minute))
			time.Sleep(time.Second)
		}
		if terms := len(cluster.Nodes[0].Node.Feed.Terms()); terms < 20 || terms > 30 {
			t.Errorf("a hundred jumps began %d terms", terms)
		}
	})
}
