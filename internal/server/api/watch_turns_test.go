package api_test

import (
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/write"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// otherWatches takes the overdraft, and returns a grant in the account of the test's watches.
func otherWatches(t *testing.T, node *testcluster.Process) *budget.Grant {
	withoutOverdraft(t, node, budget.Watches)
	client, _ := node.Node.API.Identify("Bearer " + testcluster.Key)
	grant := node.Node.Budget.Open(client, budget.Watches)
	t.Cleanup(grant.Close)
	return grant
}

// crowdWatches leaves the test's key room for some watches to begin, but not to work on a large batch.
func crowdWatches(t *testing.T, node *testcluster.Process) (release func()) {
	grant := otherWatches(t, node)
	for grant.Spare(1<<20) == nil {
		continue
	}
	grant.Return(2 << 20)
	return grant.Close
}

// longRows is a write of about 1 MiB.
func longRows(name string) []string {
	return numbered("doc:"+strings.Repeat(name, 1000)+"%d#viewer@user:bob", 1000)
}

func TestWatchersWaitTheirTurnAtALargeDeletion(t *testing.T) {
	simulate(t, testcluster.Options{RequestBytes: budget.LeastRoomFor(0)}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		const deletions = 40_000
		node := cluster.Nodes[0]
		before := deleteMany(t, node, c, deletions)
		var watchers sync.WaitGroup
		for range 6 {
			reader := testcluster.Connect(t, node.API, testcluster.Key, grpc.WithContextDialer(node.Dial), grpc.WithStaticStreamWindowSize(64<<10))
			watch := must.Get(reader.Watch(t.Context(), &v1.WatchRequest{OptionalStartCursor: before}))
			watchers.Go(func() {
				for seen := 0; seen < deletions; {
					time.Sleep(6 * time.Second) // The application's work.
					message, err := watch.Recv()
					if seen += len(message.GetUpdates()); err != nil || seen > deletions {
						t.Errorf("after %d rows: %v", seen, err)
						return
					}
				}
			})
		}
		watchers.Wait()
	})
}

func TestWatchersThatWaitReadNothingFromAVoterAndSkipNothing(t *testing.T) {
	alone(t, func(t *testing.T, node *testcluster.Process, c *testcluster.Client) {
		before := c.MustWrite(testcluster.Touch(anaViews))
		var written []*v1.ZedToken
		for _, name := range []string{"a", "b", "c", "d"} {
			written = append(written, c.MustWrite(testcluster.Touch(append(longRows(name)[1:], "doc:"+name+"#banned@user:ana")...)))
		}
		node.Stop() // It forgets its window on the log.
		node.Start()
		time.Sleep(5 * time.Second)
		c = node.Client()
		release := crowdWatches(t, node)

		bans := []*v1.RelationshipFilter{{ResourceType: "doc", OptionalRelation: "banned"}}
		watches := make([]grpc.ServerStreamingClient[v1.WatchResponse], 20)
		var start, end runtime.MemStats
		runtime.ReadMemStats(&start)
		for i := range watches {
			watches[i] = must.Get(c.Watch(t.Context(), &v1.WatchRequest{OptionalStartCursor: before, OptionalRelationshipFilters: bans}))
		}
		time.Sleep(20 * time.Second)
		if runtime.ReadMemStats(&end); end.TotalAlloc-start.TotalAlloc > 40<<20 {
			t.Errorf("watchers without room allocated %d MiB", (end.TotalAlloc-start.TotalAlloc)>>20)
		}
		release()
		for i, watch := range watches {
			for _, token := range written {
				if message, err := watch.Recv(); message.GetChangesThrough().GetToken() != token.Token {
					t.Fatalf("watcher %d got %v and %v", i, message, err)
				}
			}
		}
	})
}

func TestAWatcherThatWaitsLearnsThatItsNodeIsCutOff(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		node, voter := cluster.Nodes[0], cluster.Voters[0]
		watch := must.Get(c.Watch(t.Context(), &v1.WatchRequest{OptionalStartCursor: c.MustWrite(testcluster.Touch(anaViews))}))
		crowdWatches(t, node)
		c.MustWrite(testcluster.Touch(longRows("a")...))
		time.Sleep(15 * time.Second)
		cluster.Network.Cut(voter.Name, node.Name)
		defer cluster.Network.Heal(voter.Name, node.Name)
		_, err := watch.Recv()
		wantError(t, err, codes.Unavailable, "", "has not heard from the log")
	})
}

func TestSteadyWatchersOfAnImportLetAnotherThrough(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		const rows = 40_000
		node, before := cluster.Nodes[0], c.MustWrite(nil)
		must.Get(importAll(t, c, numbered("doc:%d#viewer@user:ana", rows)...))
		banned := c.MustWrite(testcluster.Touch("doc:plan#banned@user:ana"))
		must.Do(otherWatches(t, node).Spare(46 << 20)) // That leaves room for one watcher in the import.

		reader := testcluster.Connect(t, node.API, testcluster.Key, grpc.WithContextDialer(node.Dial), grpc.WithStaticStreamWindowSize(64<<10))
		watch := must.Get(reader.Watch(t.Context(), &v1.WatchRequest{OptionalStartCursor: before}))
		var steady sync.WaitGroup
		defer steady.Wait()
		steady.Go(func() {
			seen := map[string]bool{}
			for len(seen) < rows {
				message, err := watch.Recv()
				for _, u := range message.GetUpdates() {
					seen[textOf(u.GetRelationship())] = true
				}
				if err != nil || message.GetChangesThrough().GetToken() == banned.Token {
					t.Errorf("after %d rows: %v", len(seen), err)
					return
				}
				time.Sleep(time.Duration(len(message.GetUpdates())) * 3 * time.Millisecond)
			}
		})
		time.Sleep(time.Second)

		began, bans := time.Now(), []*v1.RelationshipFilter{{ResourceType: "doc", OptionalRelation: "banned"}}
		message, err := must.Get(c.Watch(t.Context(), &v1.WatchRequest{OptionalStartCursor: before, OptionalRelationshipFilters: bans})).Recv()
		if message.GetChangesThrough().GetToken() != banned.Token {
			t.Errorf("after %v, the prompt watcher got %v and %v", time.Since(began), message, err)
		}
	})
}

func TestAWatcherThatWaitsAtAnImportLearnsThatItsNodeIsCutOff(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		node, voter := cluster.Nodes[0], cluster.Voters[0]
		watch := must.Get(c.Watch(t.Context(), &v1.WatchRequest{OptionalStartCursor: c.MustWrite(nil)}))
		must.Do(otherWatches(t, node).Spare(50 << 20)) // That leaves room for the import's record, but not for a page.
		must.Get(importAll(t, c, numbered("doc:%d#viewer@user:ana", 2*loading.SmallRelationships)...))
		time.Sleep(15 * time.Second)
		cluster.Network.Cut(voter.Name, node.Name)
		defer cluster.Network.Heal(voter.Name, node.Name)
		_, err := watch.Recv()
		wantError(t, err, codes.Unavailable, "", "has not heard from the log")
	})
}

func TestALargeWriteReachesAWatcherBesideManyConnections(t *testing.T) {
	simulate(t, testcluster.Options{RequestBytes: budget.LeastRoomFor(0)}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		node, before := cluster.Nodes[0], c.MustWrite(nil)
		updates := testcluster.Delete(numbered("doc:"+strings.Repeat("a", 1000)+"%d#viewer@user:bob", 15_000)...)
		must.Get(write.New(node.Node.Replica, node.Node.Feed).Write(t.Context(), write.Request{Updates: updates}))
		const othersBytes = 90 << 20 // As much as 700 watchers hold, each with its connection.
		if !node.Node.Budget.Connect(othersBytes) {
			t.Fatal("no room for the connections")
		}
		defer node.Node.Budget.Disconnect(othersBytes)
		if _, err := must.Get(c.Watch(t.Context(), &v1.WatchRequest{OptionalStartCursor: before})).Recv(); err != nil {
			t.Error(err)
		}
	})
}

func TestTheLargestWriteReachesWatchersOnTheMostConnections(t *testing.T) {
	expectBesideTheMostWatchers(t, testcluster.Delete(numbered("doc:"+strings.Repeat("a", 1000)+"%d#viewer@user:bob", 16_200)...), "")
}

func TestTheLargestChangeReachesWatchersOnTheMostConnections(t *testing.T) {
	long := strings.Repeat("a", 1000)
	dense := must.Get(wire.TupleOf(manyValues(1).Relationships[0])).Payload
	large := tuple.MustParse(`doc:a#viewer@user:ana[any_set:{"note":"` + strings.Repeat("n", tuple.MaxContextBytes-20) + `"}]`).Payload
	written := testcluster.Touch(numbered("doc:new%d"+long+"#viewer@user:"+long, 1000)...)
	for i := range written {
		if written[i].Payload = large; i < 50 {
			written[i].Payload = dense
		}
	}
	deleted := testcluster.Delete(numbered("doc:old%d"+long+"#viewer@user:bob", 8000)...)
	expectBesideTheMostWatchers(t, append(written, deleted...), "", "old", "old1")
}

// expectBesideTheMostWatchers commits the updates as one record, and watches those under each prefix of ids.
func expectBesideTheMostWatchers(t *testing.T, updates []tuple.Update, prefixes ...string) {
	simulate(t, testcluster.Options{RequestBytes: budget.LeastRoomFor(0)}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		n := cluster.Nodes[0].Node
		before := c.MustWriteSchema(`caveat any_set(flags list<bool>, note string) { true in flags || note == "" }
			definition user {} definition doc { relation viewer: user | user with any_set }`)
		written := must.Get(write.New(n.Replica, n.Feed).Write(t.Context(), write.Request{Updates: updates}))
		const connectionBytes = 96 << 10
		others, count := n.Budget.Open("others", budget.Watches), 0
		defer others.Close()
		for ; n.Budget.Connect(connectionBytes); count++ {
			must.Do(others.Take(budget.CallBytes + budget.StreamBytes))
		}
		defer n.Budget.Disconnect(count * connectionBytes)
		others.TakeTurns()
		for _, prefix := range prefixes {
			want := slices.DeleteFunc(slices.Clone(updates), func(u tuple.Update) bool { return !strings.HasPrefix(u.Resource.ID, prefix) })
			fitsOne := len(want) < 2000
			watch := must.Get(c.Watch(t.Context(), &v1.WatchRequest{
				OptionalStartCursor: before, OptionalRelationshipFilters: []*v1.RelationshipFilter{{ResourceType: "doc", OptionalResourceIdPrefix: prefix}},
			}))
			for len(want) > 0 {
				reply, err := watch.Recv()
				if err != nil || count < 1000 {
					t.Fatalf("beside %d watchers, got %v", count, err)
				}
				for _, u := range reply.Updates {
					if got := (tuple.Update{Tuple: must.Get(wire.TupleOf(u.Relationship)), Delete: u.Operation == v1.RelationshipUpdate_OPERATION_DELETE}); got != want[0] {
						t.Fatalf("under %q, got %.20v; want %.20v", prefix, got.Key, want[0].Key)
					}
					want = want[1:]
				}
				if isLast := testcluster.Revision(reply.ChangesThrough) == written; isLast != (len(want) == 0) || (fitsOne && !isLast) {
					t.Fatalf("under %q, %d updates are left, and the message names their revision: %v", prefix, len(want), isLast)
				}
			}
		}
	})
}
