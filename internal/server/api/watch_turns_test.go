package api_test

import (
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/budget"
)

// crowdWatches leaves the test's key room for some watches to begin, but not to work on a large batch.
func crowdWatches(t *testing.T, node *testcluster.Process) (release func()) {
	withoutOverdraft(t, node, budget.Watches)
	client, _ := node.Node.API.Identify("Bearer " + testcluster.Key)
	grant := node.Node.Budget.Open(client, budget.Watches)
	t.Cleanup(grant.Close)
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
