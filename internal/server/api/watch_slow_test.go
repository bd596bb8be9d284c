package api_test

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/mutation/write"
)

// deleteMany makes one record of deletions, and returns the token before it.
func deleteMany(t *testing.T, node *testcluster.Process, c *testcluster.Client, count int) *v1.ZedToken {
	before := c.MustWrite(testcluster.Touch(anaViews))
	updates := testcluster.Delete(numbered("doc:d%d#viewer@user:bob", count)...)
	must.Get(write.New(node.Node.Replica, node.Node.Feed).Write(t.Context(), write.Request{Updates: updates}))
	return before
}

func TestASlowWatcherDoesNotKeepOthersFromALargeDeletion(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		node := cluster.Nodes[0]
		before := deleteMany(t, node, c, write.MaxDeleteCount)
		banned := c.MustWrite(testcluster.Touch("doc:plan#banned@user:ana"))
		slow := testcluster.Connect(t, node.API, testcluster.Key, grpc.WithContextDialer(node.Dial), grpc.WithStaticStreamWindowSize(64<<10))
		must.Get(slow.Watch(t.Context(), &v1.WatchRequest{OptionalStartCursor: before}))
		time.Sleep(time.Second)

		bans := []*v1.RelationshipFilter{{ResourceType: "doc", OptionalRelation: "banned"}}
		message, err := must.Get(c.Watch(t.Context(), &v1.WatchRequest{OptionalStartCursor: before, OptionalRelationshipFilters: bans})).Recv()
		if message.GetChangesThrough().GetToken() != banned.Token {
			t.Errorf("the other watcher got %v and %v", message, err)
		}
	})
}

func TestASteadyReaderOfALongMessageIsNotCutOff(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		const deletions, bytesPerSecond = 30_000, 30 << 10
		events := webOf(t, cluster.Nodes[0], false).watch(deleteMany(t, cluster.Nodes[0], c, deletions))
		var text bytes.Buffer
		for ended := false; !ended; time.Sleep(time.Second) {
			piece := make([]byte, bytesPerSecond)
			n, err := io.ReadAtLeast(events, piece, 1)
			if err != nil {
				t.Fatalf("after %d bytes: %v", text.Len(), err)
			}
			text.Write(piece[:n])
			ended = piece[n-1] == '\n'
		}
		if got := strings.Count(text.String(), "OPERATION_DELETE"); got != deletions {
			t.Errorf("got %d deletions", got)
		}
	})
}

func TestAWatchResumesToTheDeletionsOfADroppedRelation(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		const guest = "doc:plan#guest@user:bob"
		with := func(relation string) string {
			return strings.Replace(documents, "relation banned", "relation "+relation+": user\nrelation banned", 1)
		}
		watch := func(cursor *v1.ZedToken, relations ...string) (*v1.WatchResponse, error) {
			req := &v1.WatchRequest{OptionalStartCursor: cursor}
			for _, name := range relations {
				req.OptionalRelationshipFilters = append(req.OptionalRelationshipFilters, &v1.RelationshipFilter{ResourceType: "doc", OptionalRelation: name})
			}
			return must.Get(c.Watch(t.Context(), req)).Recv()
		}
		c.MustWriteSchema(with("guest"))
		cursor := c.MustWrite(testcluster.Touch(guest))
		c.MustWrite(testcluster.Delete(guest))
		dropped := c.MustWriteSchema(with("visitor"))

		message, err := watch(cursor, "guest", "visitor")
		if err != nil || textOf(message.Updates[0].Relationship) != guest {
			t.Errorf("got %v and %v", message, err)
		}
		_, err = watch(cursor, "guest", "gust")
		wantError(t, err, codes.FailedPrecondition, "UNKNOWN_RELATION_OR_PERMISSION", "gust")
		_, err = watch(dropped, "guest")
		wantError(t, err, codes.FailedPrecondition, "UNKNOWN_RELATION_OR_PERMISSION", "guest")
	})
}

func TestManyPromptWatchersDoNotStarveEachOther(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		bans := []*v1.RelationshipFilter{{ResourceType: "doc", OptionalRelation: "banned"}}
		req := &v1.WatchRequest{OptionalStartCursor: c.MustWrite(testcluster.Touch(anaViews)), OptionalRelationshipFilters: bans}
		watches := make([]grpc.ServerStreamingClient[v1.WatchResponse], 500)
		for i := range watches {
			watches[i] = must.Get(c.Watch(t.Context(), req))
		}
		time.Sleep(time.Second)
		// One copy of this for each watcher fills their account, and decoding it is too little for an overdraft.
		c.MustWrite(testcluster.Touch(numbered("doc:"+strings.Repeat("d", 250)+"%d#viewer@user:bob", 1000)...))
		banned := c.MustWrite(testcluster.Touch("doc:plan#banned@user:ana"))
		for i, watch := range watches {
			if message, err := watch.Recv(); message.GetChangesThrough().GetToken() != banned.Token {
				t.Fatalf("watcher %d got %v and %v", i, message, err)
			}
		}
	})
}
