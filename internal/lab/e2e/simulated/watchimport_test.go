package simulated

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
)

const importsSchema = `use expiration
caveat near(miles int) { miles < 3 }
definition user {}
definition group { relation member: user | group#member }
definition folder {
	relation parent: folder
	relation viewer: user | group#member
	permission view = viewer + parent->view
}
definition doc {
	relation parent: folder
	relation viewer: user | user with near | user with expiration | group#member
	relation banned: user
	permission view = (viewer + parent->view) - banned
}
definition tag { relation owner: user }`

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// numbered gives each number below n to the form.
func numbered(form string, n int) (rows []string) {
	for i := range n {
		rows = append(rows, fmt.Sprintf(form, i))
	}
	return rows
}

func importRows(t *testing.T, c *testcluster.Client, rows ...string) *v1.ZedToken {
	t.Helper()
	stream := sendImport(t.Context(), t, c, "", 0, rows...)
	if code := stream.commit(); code != codes.OK {
		t.Fatalf("the import gave %v", code)
	}
	return &v1.ZedToken{Token: stream.Trailer().Get("pemba-written-at")[0]}
}

func stagePart(t *testing.T, c *testcluster.Client, rows ...string) loading.ID {
	return must(loading.Client{Conn: c.Conn}.Stage(t.Context(), func(send func([]*v1.Relationship) error) error {
		var relationships []*v1.Relationship
		for _, text := range rows {
			relationships = append(relationships, must(wire.Relationship(tuple.MustParse(text))))
		}
		return send(relationships)
	}))
}

func overwriteWith(t *testing.T, c *testcluster.Client, parts ...loading.ID) *v1.ZedToken {
	outcome := must(loading.Client{Conn: c.Conn}.Commit(t.Context(), loading.Commit{Load: parts[0], Parts: parts, Overwrite: true}))
	return &v1.ZedToken{Token: outcome.WrittenAt}
}

// committed is what one revision changed.
type committed struct {
	token   *v1.ZedToken
	updates []tuple.Update
}

// watchThrough compares a watch with the commits, and returns a token from the middle of one, if it was given any.
func watchThrough(t *testing.T, p *testcluster.Process, request *v1.WatchRequest, wanted func(tuple.Key) bool, commits []committed) (inside *v1.ZedToken) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	return wantCommits(t, p, must(p.Client().Watch(ctx, request)), wanted, commits)
}

func wantCommits(t *testing.T, p *testcluster.Process, watch v1.WatchService_WatchClient, wanted func(tuple.Key) bool, commits []committed) (inside *v1.ZedToken) {
	t.Helper()
	for _, commit := range commits {
		var got, want []string
		for _, u := range commit.updates {
			if wanted(u.Key) {
				want = append(want, u.String())
			}
		}
		revision := testcluster.Revision(commit.token)
		for done := len(want) == 0; !done; {
			message, err := watch.Recv()
			if err != nil {
				t.Fatalf("%s, before revision %d: %v", p.Name, revision, err)
			}
			for _, u := range message.Updates {
				got = append(got, tuple.Update{Tuple: must(wire.TupleOf(u.Relationship)), Delete: u.Operation == v1.RelationshipUpdate_OPERATION_DELETE}.String())
			}
			through := testcluster.Revision(message.ChangesThrough)
			if done = through == revision; !done {
				inside = message.ChangesThrough
			}
			if size := proto.Size(message); size > 300<<10 || !done && through != revision-1 {
				t.Fatalf("%s: a message of revision %d has %d bytes, and the token of %d", p.Name, revision, size, through)
			}
		}
		if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
			t.Fatalf("%s: the %d updates of revision %d are not the %d that match", p.Name, len(got), revision, len(want))
		}
	}
	return inside
}

func anyKey(tuple.Key) bool { return true }

func TestWatchListsImports(t *testing.T) {
	for name, o := range map[string]struct {
		testcluster.Options
		merged bool
	}{
		"one node, as layers": {},
		"one node, merged":    {merged: true},
		"sharded, as layers":  {Options: testcluster.Options{Nodes: 5, Cells: 2}},
		"sharded, merged":     {Options: testcluster.Options{Nodes: 5, Cells: 2}, merged: true},
	} {
		o.Configure = func(c *node.Config) { c.MergeRows = map[bool]int{true: 1, false: 1 << 20}[o.merged] }
		t.Run(name, func(t *testing.T) {
			simulate(t, o.Options, func(t *testing.T, cluster *testcluster.Cluster) { watchImports(t, cluster, o.merged) })
		})
	}
}

func watchImports(t *testing.T, cluster *testcluster.Cluster, merged bool) {
	c, last := cluster.Nodes[0].Client(), cluster.Nodes[len(cluster.Nodes)-1]
	start := c.MustWriteSchema(importsSchema)
	var commits []committed
	write := func(updates []tuple.Update) { commits = append(commits, committed{c.MustWrite(updates), updates}) }
	docs, tags := numbered("doc:%d#viewer@user:%[1]d", largeImport), numbered("tag:%d#owner@user:7", 300)
	write(testcluster.Touch("doc:old#viewer@user:7"))
	commits = append(commits, committed{importRows(t, c, slices.Concat(docs, tags)...), testcluster.Touch(slices.Concat(docs, tags)...)})
	write(testcluster.Delete(docs[:200]...))
	// Enough loads that their layers are merged with each other. The second part counts, and each load replaces the last.
	for i := range 8 {
		second := append(numbered(fmt.Sprintf(`doc:%%d#viewer@user:%%[1]d[near:{"miles":%d}]`, i), 50), "doc:old#viewer@user:7")
		commits = append(commits, committed{
			overwriteWith(t, c, stagePart(t, c, docs[:400]...), stagePart(t, c, second...)),
			testcluster.Touch(slices.Concat(docs[50:400], second)...),
		})
	}
	write(testcluster.Delete(docs[300:500]...))
	write(testcluster.Touch("tag:last#owner@user:7", "doc:7#viewer@user:7"))
	for _, p := range cluster.Nodes {
		cluster.Await("merges", func() bool { return !merged || p.Node.Replica.Store().Layers().Memory().Depth == 1 })
	}

	inside := watchThrough(t, last, &v1.WatchRequest{OptionalStartCursor: start}, anyKey, commits)
	if len(cluster.Nodes) > 1 {
		cluster.Nodes[1].Crash()
	}
	watchThrough(t, cluster.Nodes[0], &v1.WatchRequest{OptionalStartCursor: inside}, anyKey, commits[1:])
	watchThrough(t, last, &v1.WatchRequest{OptionalStartCursor: start, OptionalObjectTypes: []string{"tag", "absent"}},
		func(k tuple.Key) bool { return k.Resource.Type == "tag" }, commits)
	watchThrough(t, last, &v1.WatchRequest{OptionalStartCursor: start, OptionalRelationshipFilters: []*v1.RelationshipFilter{
		{OptionalSubjectFilter: &v1.SubjectFilter{SubjectType: "user", OptionalSubjectId: "7"}},
		{ResourceType: "doc", OptionalResourceIdPrefix: "7"},
		{ResourceType: "doc", OptionalResourceId: "31"},
	}}, func(k tuple.Key) bool {
		return k.Subject.ID == "7" || k.Resource.Type == "doc" && (k.Resource.ID[0] == '7' || k.Resource.ID == "31")
	}, commits)
}

func TestWatchNeverSkipsAnImport(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		p, c := cluster.Nodes[0], cluster.Nodes[0].Client()
		c.MustWriteSchema(importsSchema)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		live := must(c.Watch(ctx, &v1.WatchRequest{}))
		must(live.Header())
		small, large := numbered("doc:small%d#viewer@user:ana", 20), numbered("doc:large%d#viewer@user:ana", largeImport)
		last := testcluster.Touch("doc:last#viewer@user:ana")
		commits := []committed{
			{importRows(t, c, small...), testcluster.Touch(small...)},
			{importRows(t, c, large...), testcluster.Touch(large...)},
			{c.MustWrite(last), last},
		}
		wantCommits(t, p, live, anyKey, commits)
		watchThrough(t, p, &v1.WatchRequest{OptionalStartCursor: commits[1].token}, anyKey, commits[2:])
	})
}

func TestWatchEndsAtAnImportThatTheHistoryHasDropped(t *testing.T) {
	simulate(t, testcluster.Options{Configure: func(c *node.Config) { c.MergeRows = 1 }}, func(t *testing.T, cluster *testcluster.Cluster) {
		replica, c := cluster.Nodes[0].Node.Replica, cluster.Nodes[0].Client()
		start, rows := c.MustWriteSchema(importsSchema), numbered("doc:%d#viewer@user:ana", largeImport)
		importRows(t, c, rows...)
		c.MustWrite(testcluster.Delete(rows[:200]...))
		time.Sleep(time.Minute)
		if err := replica.Store().CollectGarbage(t.Context(), replica.DiskRevision()); err != nil {
			t.Fatal(err)
		}
		if message, err := must(c.Watch(t.Context(), &v1.WatchRequest{OptionalStartCursor: start})).Recv(); status.Code(err) != codes.OutOfRange {
			t.Fatalf("got %d updates and %v", len(message.GetUpdates()), err)
		}
	})
}

func TestWatchEndsAtAnImportThatItCannotListWhole(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2, Cells: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		c, rows := cluster.Nodes[0].Client(), numbered("doc:%d#viewer@user:ana", largeImport)
		request := &v1.WatchRequest{OptionalStartCursor: c.MustWriteSchema(importsSchema)}
		imported := importRows(t, c, rows...)
		cluster.Nodes[1].Crash()
		watch := must(c.Watch(t.Context(), request))
		message, err := watch.Recv()
		for ; err == nil; message, err = watch.Recv() {
			request.OptionalStartCursor = message.ChangesThrough
		}
		if status.Code(err) != codes.Unavailable {
			t.Fatal(err)
		}
		cluster.Nodes[1].Start()
		cluster.AwaitSettled()
		watchThrough(t, cluster.Nodes[0], request, anyKey, []committed{{imported, testcluster.Touch(rows...)}})
	})
}
