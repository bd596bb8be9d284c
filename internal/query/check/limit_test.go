package check_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/node"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// writeClique makes each of some folders of one owner a parent of all. View follows all those links for each of many permissions,
// in whose body %[1]d is the permission's number. So it passes the limit on work with few relationships.
func writeClique(owner *testcluster.Process, body string) (at *v1.ZedToken, folder string) {
	c := owner.Client()
	const folders, permissions = 100, 450
	var rows, parts []string
	text := "definition user {}\ndefinition folder {\nrelation parent: folder\nrelation viewer: user\n"
	for i := range permissions {
		text, parts = text+fmt.Sprintf("permission part%[1]d = "+body+"\n", i), append(parts, fmt.Sprint("part", i))
	}
	c.MustWriteSchema(text + "permission view = " + strings.Join(parts, " + ") + "\n}")
	own := ownObjects(owner, "folder", folders)
	for _, child := range own {
		rows = append(rows, child+"#viewer@user:ana")
		for _, parent := range own {
			rows = append(rows, child+"#parent@"+parent)
		}
	}
	for some := range slices.Chunk(rows, 1000) {
		at = c.MustWrite(testcluster.Touch(some...))
	}
	time.Sleep(time.Minute)
	return at, own[0]
}

func ownObjects(owner *testcluster.Process, typeName string, count int) (own []string) {
	for i := 0; len(own) < count; i++ {
		if o := (tuple.Object{Type: typeName, ID: fmt.Sprint(i)}); owner.Owns(o) {
			own = append(own, o.String())
		}
	}
	return own
}

func errorOf(t *testing.T, c *testcluster.Client, at *v1.ZedToken, text string) *status.Status {
	asked := tuple.MustParse(text)
	_, _, err := c.Check(t.Context(), wire.Exactly(at), reference.Query{Resource: asked.Resource, Permission: asked.Relation, Subject: asked.Subject})
	return status.Convert(err)
}

func TestACheckPastTheLimitOnWorkIsAnErrorAndNotAnAnswer(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		at, folder := writeClique(cluster.Nodes[0], "viewer & parent.all(part%[1]d)")
		if c.MustAllow(wire.Exactly(at), folder+"#part0@user:ana") {
			t.Error("a cycle alone allows")
		}
		if s := errorOf(t, c, at, folder+"#view@user:ana"); s.Code() != codes.FailedPrecondition || fault.ReasonOf(s) != "MAXIMUM_DEPTH_EXCEEDED" {
			t.Errorf("the check of all parts gave %v", s)
		}
	})
}

func expectStrangerIsDenied(t *testing.T, o testcluster.Options) {
	testcluster.Simulate(t, o, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		_, folder := writeClique(cluster.Nodes[0], "viewer + parent->part%[1]d")
		if s := errorOf(t, c, c.MustWrite(nil), folder+"#view@user:bob"); s.Code() != codes.OK {
			t.Errorf("the check gave %v", s)
		}
	})
}

func TestASearchAnswersPastTheLimitOfAWalk(t *testing.T) {
	expectStrangerIsDenied(t, testcluster.Options{})
}

func TestANodeWithoutASkeletonAnswersWhatASearchDoes(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "depth-depends-on-node", "the answer depends on more than", func(t *testing.T) {
		expectStrangerIsDenied(t, testcluster.Options{Configure: func(c *node.Config) { c.Thresholds.SkeletonBytes = 1 }})
	})
}

func TestANodeThatIsReadingItsSkeletonDoesNotRefuseALongCheckForGood(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	testcluster.Simulate(t, testcluster.Options{Nodes: 2, Cells: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		asker := cluster.Nodes[0]
		at, folder := writeClique(asker, "viewer + parent->part%[1]d")
		q := tuple.MustParse(folder + "#view@" + ownObjects(asker, "user", 1)[0])
		asker.Stop()
		asker.LoseFile(skeleton.FileName)
		cluster.Network.Delay(cluster.Nodes[1].Name, asker.Name, 500*time.Millisecond)
		asker.Start()
		head := must.Get(asker.Node.Replica.Await(t.Context(), testcluster.Revision(at)))
		request := check.Request{Resource: q.Resource, Permission: q.Relation, Subject: q.Subject}
		if _, err := asker.Node.Engine.Check(t.Context(), head, request); status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "too long to walk") {
			t.Errorf("at the start, the check gave %v", err)
		}
		time.Sleep(time.Minute)
		must.Get(asker.Node.Engine.Check(t.Context(), asker.Node.Replica.Head(), request))
	})
}
