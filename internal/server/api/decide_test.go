package api_test

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/config"
	"quillhouse.example/pemba/internal/protocol/listing"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/decisions"
	"quillhouse.example/pemba/internal/server/node"
)

// logReader returns, in short, the decisions that a node has logged since it was last called. Each
// must bear the name of one of the given keys.
type logReader func(p *testcluster.Process, keys ...string) []string

// logging gives each node a decision log.
func logging(t *testing.T, o testcluster.Options) (*testcluster.Cluster, logReader) {
	dir, read := t.TempDir(), map[string]int{}
	configure := o.Configure
	o.Configure = func(c *node.Config) {
		if configure != nil {
			configure(c)
		}
		c.Decisions = must.Get(decisions.Open(config.DecisionLog{File: filepath.Join(dir, "{node}")}, c.Self.Name, t.TempDir(), slog.New(slog.DiscardHandler)))
		t.Cleanup(c.Decisions.Close)
	}
	cluster := testcluster.Start(t, o)
	cluster.Nodes[0].Client().MustWriteSchema(documents)
	return cluster, func(p *testcluster.Process, keys ...string) (lines []string) {
		time.Sleep(time.Second)
		text := string(must.Get(os.ReadFile(filepath.Join(dir, p.Name))))
		if strings.Contains(text, testcluster.Key) || strings.Contains(text, "private") {
			t.Errorf("the log has a secret or a context:\n%s", text)
		}
		for line := range strings.Lines(text[read[p.Name]:]) {
			var e decisions.Event
			must.Do(json.Unmarshal([]byte(line), &e))
			if d := e.Data; d.Outcome != "" {
				if !slices.Contains(keys, d.Key) || (d.Token == "" && d.Outcome != decisions.Failed) {
					t.Errorf("a key of %q or the snapshot is missing from %s", keys, line)
				}
				lines = append(lines, strings.Join(strings.Fields(fmt.Sprintln(path.Base(e.Type), d.ResourceType+":"+d.ResourceID, d.Permission,
					d.SubjectType+":"+d.SubjectID, d.Outcome, strings.Join(d.Missing, ","), strings.TrimPrefix(fmt.Sprint(d.Results), "0"), d.Code, d.RequestID,
					map[bool]string{true: "exact"}[d.Exact], map[bool]string{true: "replay"}[d.Replay])), " "))
			}
		}
		read[p.Name] = len(text)
		return lines
	}
}

func TestEveryPathLogsWhatItsClientWasToldOnce(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	synctest.Test(t, func(t *testing.T) {
		cluster, logged := logging(t, testcluster.Options{})
		p, ctx := cluster.Nodes[0], t.Context()
		c, lists := p.Client(), listing.NewListServiceClient(p.Client().Conn)
		written := c.MustWrite(testcluster.Touch(anaViews, "doc:memo#viewer@user:ana[office]"))
		own := must.Get(client.New(client.Config{Endpoints: []string{"127.0.0.1:1"}, Key: testcluster.Key, Plaintext: true, DialOptions: []grpc.DialOption{grpc.WithContextDialer(p.Dial)}}))
		defer own.Close()
		expect := func(want ...string) {
			t.Helper()
			if got := logged(p, "default"); strings.Join(got, "\n") != strings.Join(want, "\n") {
				t.Errorf("logged %q, want %q", got, want)
			}
		}
		expect()

		asked := []string{anaMayView, "doc:plan#view@user:bo", "doc:memo#view@user:ana", "doc:plan#edit@user:ana"}
		told := []string{"doc:plan view user:ana allowed", "doc:plan view user:bo denied", "doc:memo view user:ana conditional floor", "doc:plan edit user:ana error FAILED_PRECONDITION"}
		each := func(method, suffix string) (lines []string) {
			for _, line := range told {
				lines = append(lines, method+" "+line+suffix)
			}
			return lines
		}
		arguments := map[string]any{"note": "private"}
		for _, at := range []*v1.Consistency{wire.AtLeast(written), wire.Latest()} { // The first takes the fast paths.
			bulk := &v1.CheckBulkPermissionsRequest{Consistency: at}
			for _, text := range asked {
				r := checkRequest(at, text)
				r.Context = must.Get(structpb.NewStruct(arguments))
				_, _ = c.CheckPermission(metadata.AppendToOutgoingContext(ctx, "x-request-id", "r1"), r)
				bulk.Items = append(bulk.Items, &v1.CheckBulkPermissionsRequestItem{Resource: r.Resource, Permission: r.Permission, Subject: r.Subject, Context: r.Context})
			}
			expect(each("CheckPermission", " r1")...)
			must.Get(c.CheckBulkPermissions(ctx, bulk))
			expect(each("CheckBulkPermissions", "")...)
			for _, item := range bulk.Items {
				_, _ = own.Check(ctx, client.Check{
					Resource: client.Object{Type: "doc", ID: item.Resource.ObjectId}, Permission: item.Permission,
					Subject: client.Object{Type: "user", ID: item.Subject.Object.ObjectId}, Context: arguments, FullyConsistent: at.GetFullyConsistent(),
				})
				synctest.Wait()
			}
			expect(each("CheckPermission", "")...)
		}

		past := checkRequest(wire.Exactly(written), anaMayView)
		for _, past.WithTracing = range []bool{false, true} {
			must.Get(c.CheckPermission(ctx, past))
		}
		expect("CheckPermission "+told[0]+" exact", "CheckPermission "+told[0]+" exact replay")

		_, body := webOf(t, p, false).post("/access/v1/evaluation",
			strings.NewReader(`{"subject": {"type": "user", "id": "ana"}, "action": {"name": "view"}, "resource": {"type": "doc", "id": "plan"}}`))
		must.Get(io.ReadAll(body))
		expect("CheckPermission " + told[0])

		r := relationship(anaMayView)
		must.Get(lists.Filter(ctx, &listing.FilterRequest{ResourceObjectType: "doc", Permission: "view", Subject: r.Subject, Ids: []string{"none", "plan", "memo", "plan"}}))
		expect("Filter doc:none view user:ana denied", "Filter "+told[0], "Filter doc:memo view user:ana conditional", "Filter "+told[0])

		must.Get(drain(c.LookupResources(ctx, &v1.LookupResourcesRequest{ResourceObjectType: "doc", Permission: "view", Subject: r.Subject})))
		must.Get(drain(c.LookupSubjects(ctx, &v1.LookupSubjectsRequest{Resource: r.Resource, Permission: "banned", SubjectObjectType: "user"})))
		must.Get(lists.Count(ctx, &listing.CountRequest{ResourceObjectType: "doc", Permission: "view", Subject: r.Subject}))
		must.Get(lists.Grants(ctx, &listing.GrantsRequest{Resource: r.Resource, Permission: "view"}))
		_, _ = drain(lists.Cover(ctx, &listing.CoverRequest{ResourceObjectType: "doc", Permission: "edit", Subject: r.Subject}))
		expect("LookupResources doc: view user:ana listed 2", "LookupSubjects doc:plan banned user: listed", "Count doc: view user:ana listed 2",
			"Grants doc:plan view : listed 1", "Cover doc: edit user:ana error FAILED_PRECONDITION")
	})
}

func TestACheckThatAPeerAnswersIsLoggedOnlyWhereItWasAsked(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	synctest.Test(t, func(t *testing.T) {
		cluster, logged := logging(t, testcluster.Options{Nodes: 2, Cells: 2})
		handedOver := false
		for i, lagging := range cluster.Nodes { // Which node relays the log to the other is not fixed.
			other := cluster.Nodes[1-i]
			cluster.Network.Delay(cluster.Voters[0].Name, lagging.Name, 300*time.Millisecond)
			time.Sleep(time.Second)
			written := other.Client().MustWrite(testcluster.Touch(anaViews))
			lagging.Client().MustAllow(wire.AtLeast(written), anaMayView)
			handedOver = handedOver || lagging.Node.Replica.Head().Revision < testcluster.Revision(written)
			if here, there := logged(lagging, "default"), logged(other, "default"); len(here) != 1 || len(there) != 0 {
				t.Errorf("the node that was asked logged %q, and its peer %q", here, there)
			}
			cluster.Network.Delay(cluster.Voters[0].Name, lagging.Name, 0)
		}
		if !handedOver {
			t.Error("no check was handed over")
		}
	})
}
