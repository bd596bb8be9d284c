package simulated

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
)

// callTrail returns a line for each relationship that a method names, or for an entry that names none, sorted.
func callTrail(t *testing.T, c *testcluster.Client, method string, request trail.Request) (lines []string, _ error) {
	message, _ := loading.Encode(request)
	stream, err := c.Conn.NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, method, grpc.WaitForReady(true))
	if err == nil {
		err = stream.SendMsg(message)
	}
	for err == nil {
		var e trail.Entry
		if e, err = loading.Receive[trail.Entry](stream.RecvMsg); err != nil {
			break
		}
		before, head := len(lines), strings.TrimSpace(e.Key+" "+string(e.Kind))
		for mark, relationships := range map[string][]string{"+": e.Touched, "-": e.Deleted} {
			for _, relationship := range relationships {
				lines = append(lines, head+" "+mark+relationship)
			}
		}
		for _, skip := range e.Skipped {
			lines = append(lines, head+" ="+skip.Relationship)
		}
		if len(lines) == before {
			lines = append(lines, head)
		}
	}
	if slices.Sort(lines); errors.Is(err, io.EOF) {
		err = nil
	}
	return lines, err
}

func expectTrail(t *testing.T, c *testcluster.Client, method string, request trail.Request, want ...string) {
	t.Helper()
	if got, err := callTrail(t, c, method, request); err != nil || !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		t.Errorf("%+v gave %v:\n%.2000s", request, err, strings.Join(got, "\n"))
	}
}

func deleteBy(t *testing.T, c *testcluster.Client, filter *v1.RelationshipFilter, limit uint32) string {
	t.Helper()
	deleted, err := c.DeleteRelationships(t.Context(), &v1.DeleteRelationshipsRequest{RelationshipFilter: filter, OptionalLimit: limit, OptionalAllowPartialDeletions: limit > 0})
	if err != nil {
		t.Fatal(err)
	}
	return deleted.GetDeletedAt().GetToken()
}

func refill(v *testcluster.Process, disk *vfs.MemFS) {
	v.Stop()
	v.Disk = disk
	v.Start()
	time.Sleep(20 * time.Second)
}

// diskThatTakesNoTrail has a file where a voter would make the folder for its copy of the trail.
func diskThatTakesNoTrail(t *testing.T) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	if err := disk.MkdirAll(testcluster.Dir, 0o700); err != nil {
		t.Fatal(err)
	}
	if err := must(disk.Create(disk.PathJoin(testcluster.Dir, "trail"), "")).Close(); err != nil {
		t.Fatal(err)
	}
	return disk
}

func TestTheTrailOutlastsTheLogsTailAndALostVoter(t *testing.T) {
	options := testcluster.Options{Regions: 3, Configure: func(c *node.Config) { c.LogTail = 10 * time.Second }}
	testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(testcluster.LedgerSchema)
		c.MustWrite(testcluster.Touch(sharedPlan, "doc:plan#viewer@user:bob", "doc:menu#viewer@user:bob"))
		time.Sleep(time.Second)
		between := time.Now()
		time.Sleep(time.Second)
		deletion := deleteBy(t, c, rowsOf("ana"), 0)
		time.Sleep(2 * time.Minute)
		cluster.AwaitTrimmed(testcluster.Revision(&v1.ZedToken{Token: deletion}))
		for _, v := range cluster.Voters {
			refill(v, vfs.NewCrashableMem())
		}
		near := cluster.Voters[0]
		refill(near, diskThatTakesNoTrail(t))
		if _, whole, err := near.Voter.Log.Since(tuple.TimeOf(between)); whole || err != nil {
			t.Fatalf("the refilled voter should lack the trail (%v)", err)
		}
		if problems := cluster.Nodes[0].Node.Status.Report(t.Context()).Problems; len(problems) != 1 || !strings.Contains(problems[0], "pemba voter skip-copy "+near.Name) {
			t.Errorf("status reports %q", problems)
		}

		const revoked = "default delete -" + sharedPlan
		expectTrail(t, c, trail.ListMethod, trail.Request{Subject: "user:ana"}, "default schema", "default write +"+sharedPlan, revoked)
		expectTrail(t, c, trail.ListMethod, trail.Request{Object: "doc:menu"}, "default schema", "default write +doc:menu#viewer@user:bob")
		expectTrail(t, c, trail.ListMethod, trail.Request{Since: between}, revoked)
		expectTrail(t, c, trail.ListMethod, trail.Request{Until: between, Subject: "user:ana"}, "default schema", "default write +"+sharedPlan)
		expectTrail(t, c, trail.ListMethod, trail.Request{First: deletion, Last: deletion, Key: "default"}, revoked)
		expectTrail(t, c, trail.ListMethod, trail.Request{Key: "another"})
		expectTrail(t, c, trail.UndoMethod, trail.Request{Since: between, Apply: true}, "undo +"+sharedPlan)

		for _, v := range cluster.Voters[1:] {
			refill(v, diskThatTakesNoTrail(t))
		}
		expectTrail(t, c, trail.ListMethod, trail.Request{Subject: "user:ana"}, "gap", "default write +"+sharedPlan)
		for _, request := range []trail.Request{{Since: between}, {First: deletion}} {
			if _, err := callTrail(t, c, trail.UndoMethod, request); status.Code(err) != codes.OutOfRange {
				t.Errorf("an undo from before the trail gave %v", err)
			}
		}
	})
}

func TestUndoingADeletionUndoesNothingThatCameAfterIt(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Nodes: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		const schema = "use expiration\ncaveat office(floor int) { floor == 3 }\ndefinition user {}\n" +
			"definition doc { relation viewer: user | user with office | user with expiration\nrelation owner: user }"
		c, row := cluster.Nodes[0].Client(), func(user string) string { return "doc:plan#viewer@user:" + user }
		c.MustWriteSchema(schema)
		conditional, lapsing := row(`cy[office:{"floor":3}]`), row("lapsing[expiration:"+time.Now().Add(time.Minute).UTC().Format(time.RFC3339)+"]")
		c.MustWrite(testcluster.Touch(row("ana"), conditional, lapsing, row("revoked"), row("offboarded"), row("changed"), row("readded"), "doc:plan#owner@user:dropped"))
		docs := &v1.RelationshipFilter{ResourceType: "doc"}
		first, last := deleteBy(t, c, docs, 5), deleteBy(t, c, docs, 5)

		c.MustWrite(testcluster.Delete(row("revoked")))
		deleteBy(t, c, rowsOf("offboarded"), 0)
		c.MustWrite(testcluster.Touch(row("changed[office]"), row("readded")))
		c.MustWriteSchema(strings.Replace(schema, "relation owner: user", "", 1))
		time.Sleep(2 * time.Minute)

		skipped := []string{"undo =" + row("revoked"), "undo =" + row("offboarded"), "undo =" + row("changed"), "undo =doc:plan#owner@user:dropped"}
		all := append([]string{"undo +" + row("ana"), "undo +" + conditional}, skipped...)
		request := trail.Request{First: first, Last: last}
		if expectTrail(t, c, trail.UndoMethod, request, all...); c.MustAllow(wire.Latest(), row("ana")) {
			t.Error("the preview wrote")
		}
		request.Apply = true
		got, err := callTrail(t, c, trail.UndoMethod, request)
		if status.Code(err) != codes.FailedPrecondition || !slices.Equal(got, slices.Sorted(slices.Values(skipped))) || c.MustAllow(wire.Latest(), row("ana")) {
			t.Errorf("an undo that may not skip gave %v and %q", err, got)
		}
		request.AllowSkips = true
		expectTrail(t, c, trail.UndoMethod, request, all...)
		expectTrail(t, c, trail.UndoMethod, request, skipped...)
		if !c.MustAllow(wire.Latest(), row("ana")) || countRows(t, cluster.Nodes[0], cluster.Nodes[0].Node.Replica.Head().Revision, tuple.Filter{ResourceType: "doc"}) != 4 {
			t.Error("the undo did not leave exactly the two rows that it restored, and the two that were written since")
		}
	})
}

func TestAnImportIsListedAndUndone(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2}, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(testcluster.LedgerSchema)
		c.MustWrite(testcluster.Touch(sharedPlan))
		time.Sleep(time.Second)
		began := time.Now()
		stream, err := c.ImportBulkRelationships(t.Context())
		var undone []string
		for batch := 0; err == nil && batch < 11; batch++ {
			var request v1.ImportBulkRelationshipsRequest
			for i := range 1000 {
				text := fmt.Sprintf("doc:%d#viewer@user:%d", batch, i)
				relationship, _ := wire.Relationship(tuple.MustParse(text))
				request.Relationships, undone = append(request.Relationships, relationship), append(undone, "undo -"+text)
			}
			err = stream.Send(&request)
		}
		if _, err := stream.CloseAndRecv(); err != nil {
			t.Fatal(err)
		}
		expectTrail(t, c, trail.ListMethod, trail.Request{}, "default schema", "default write +"+sharedPlan, "default import")
		expectTrail(t, c, trail.ListMethod, trail.Request{Object: "doc:3", Subject: "user:7"}, "default schema", "default import +doc:3#viewer@user:7")
		expectTrail(t, c, trail.UndoMethod, trail.Request{Since: began, Apply: true}, undone...)
		if !c.MustAllow(wire.Latest(), sharedPlan) {
			t.Error("the undo took a row from before the import")
		}
		if left := countRows(t, cluster.Nodes[0], cluster.Nodes[0].Node.Replica.Head().Revision, tuple.Filter{ResourceType: "doc"}); left != 1 {
			t.Errorf("%d rows are left", left)
		}
	})
}

func TestAnUndoRacingRevocationsRestoresNoneOfThem(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster) {
		c, far := cluster.Nodes[0].Client(), cluster.Nodes[2].Client()
		c.MustWriteSchema(testcluster.LedgerSchema)
		var rows []string
		for i := range 60 {
			rows = append(rows, fmt.Sprint("doc:plan#viewer@user:", i))
		}
		c.MustWrite(testcluster.Touch(append(rows, sharedPlan)...))
		deletion := deleteBy(t, c, &v1.RelationshipFilter{ResourceType: "doc"}, 0)
		var revocations sync.WaitGroup
		for i, row := range rows {
			revocations.Go(func() {
				time.Sleep(time.Duration(i) * 40 * time.Millisecond)
				c.MustWrite(testcluster.Delete(row))
			})
		}
		_, err := callTrail(t, far, trail.UndoMethod, trail.Request{First: deletion, Last: deletion, Apply: true, AllowSkips: true})
		revocations.Wait()
		if err != nil || !c.MustAllow(wire.Latest(), sharedPlan) || slices.ContainsFunc(rows, func(row string) bool { return c.MustAllow(wire.Latest(), row) }) {
			t.Errorf("the undo (%v) did not restore just the row that nobody revoked", err)
		}
	})
}

func TestAnUndoThatMayNotSkipIsWholeOrRefused(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster) {
		c, far := cluster.Nodes[0].Client(), cluster.Nodes[2].Client()
		c.MustWriteSchema(testcluster.LedgerSchema)
		const raced = "doc:plan#viewer@user:raced"
		outcomes := map[codes.Code]int{}
		for delay := time.Duration(0); delay < time.Second; delay += 25 * time.Millisecond {
			c.MustWrite(testcluster.Touch(sharedPlan, raced))
			deletion := deleteBy(t, c, &v1.RelationshipFilter{ResourceType: "doc"}, 0)
			var revocation sync.WaitGroup
			revocation.Go(func() {
				time.Sleep(delay)
				c.MustWrite(testcluster.Delete(raced))
			})
			got, err := callTrail(t, far, trail.UndoMethod, trail.Request{First: deletion, Last: deletion, Apply: true})
			revocation.Wait()
			want := []string{"undo =" + raced}
			if outcomes[status.Code(err)]++; err == nil {
				want = []string{"undo +" + sharedPlan, "undo +" + raced}
			}
			if !slices.Equal(got, want) || c.MustAllow(wire.Latest(), sharedPlan) != (err == nil) {
				t.Errorf("with a revocation after %s, the undo gave %v and %q", delay, err, got)
			}
		}
		if len(outcomes) != 2 || outcomes[codes.OK] == 0 || outcomes[codes.FailedPrecondition] == 0 {
			t.Errorf("the outcomes were %v", outcomes)
		}
	})
}
