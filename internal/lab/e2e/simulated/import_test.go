package simulated

import (
	"context"
	"fmt"
	"io"
	"sync"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/storage/replica"
)

// largeImport is enough rows to be staged rather than sent through the log.
const largeImport = 10_500

// importStream is an import that has been sent, and not yet closed.
type importStream struct {
	v1.PermissionsService_ImportBulkRelationshipsClient
}

// sendImport sends rows on documents whose ids start with prefix, then the extra ones.
func sendImport(ctx context.Context, t *testing.T, c *testcluster.Client, prefix string, rows int, extra ...string) importStream {
	t.Helper()
	request := &v1.ImportBulkRelationshipsRequest{}
	for i := range rows {
		extra = append(extra, fmt.Sprintf("doc:%s%d#viewer@user:%d", prefix, i, i%100))
	}
	for _, text := range extra {
		relationship, err := wire.Relationship(tuple.MustParse(text))
		if err != nil {
			t.Fatal(err)
		}
		request.Relationships = append(request.Relationships, relationship)
	}
	stream, err := c.ImportBulkRelationships(ctx)
	if err != nil {
		t.Fatal(err)
	}
	_ = stream.Send(request) // CloseAndRecv gives the cause of a failure.
	return importStream{stream}
}

func (s importStream) commit() codes.Code {
	_, err := s.CloseAndRecv()
	return status.Code(err)
}

func wantImported(t *testing.T, c *testcluster.Client, prefix string, want int) {
	t.Helper()
	stream, err := c.ExportBulkRelationships(t.Context(), &v1.ExportBulkRelationshipsRequest{
		Consistency:                wire.Latest(),
		OptionalRelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc", OptionalResourceIdPrefix: prefix},
	})
	got := 0
	for err == nil {
		var page *v1.ExportBulkRelationshipsResponse
		page, err = stream.Recv()
		got += len(page.GetRelationships())
	}
	if err != io.EOF || got != want { //nolint:errorlint // gRPC returns io.EOF itself.
		t.Fatalf("%d relationships start with %q, want %d (%v)", got, prefix, want, err)
	}
}

func TestAnImportIsWholeOrAbsent(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3, Nodes: 2, Cells: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		c, far := cluster.Nodes[0].Client(), cluster.Nodes[5].Client()
		c.MustWriteSchema(testcluster.LedgerSchema)
		c.MustWrite(testcluster.Touch("doc:old#viewer@user:ana"))
		for _, rows := range []int{10, largeImport} {
			prefix := fmt.Sprint("n", rows, "-")
			for extra, want := range map[string]codes.Code{
				"doc:old#viewer@user:ana":           codes.AlreadyExists,
				"doc:" + prefix + "7#viewer@user:7": codes.AlreadyExists,
				"doc:new#owner@user:ana":            codes.FailedPrecondition,
			} {
				if got := sendImport(t.Context(), t, c, prefix, rows, extra).commit(); got != want {
					t.Errorf("%d rows and %s: got %v, want %v", rows, extra, got, want)
				}
			}
			ctx, cancel := context.WithCancel(t.Context())
			sendImport(ctx, t, c, prefix, rows)
			cancel()
			wantImported(t, far, prefix, 0)

			stream := sendImport(t.Context(), t, c, prefix, rows)
			if got := stream.commit(); got != codes.OK {
				t.Fatalf("%d rows: %v", rows, got)
			}
			if token := (&v1.ZedToken{Token: stream.Trailer().Get("pemba-written-at")[0]}); !far.MustAllow(wire.AtLeast(token), "doc:"+prefix+"7#viewer@user:7") {
				t.Errorf("%d rows: the import's token does not show it", rows)
			}
			wantImported(t, far, prefix, rows)
		}
		for _, node := range cluster.Nodes {
			cluster.Await("stagings to be removed", func() bool { return node.Stagings() == 0 })
		}
	})
}

func TestOfRacingCreatesExactlyOneWins(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3, Nodes: 1, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(testcluster.LedgerSchema)
		// Three imports hold the same relationship, and one has no row in common with any.
		results := make([]codes.Code, 4)
		var racing sync.WaitGroup
		for i := range results {
			stream := sendImport(t.Context(), t, cluster.Nodes[i%3].Client(), fmt.Sprint("i", i, "-"), largeImport, fmt.Sprintf("doc:prize#viewer@user:%d", i/3))
			racing.Go(func() { results[i] = stream.commit() })
		}
		racing.Wait()
		counts := map[codes.Code]int{}
		for i, result := range results {
			counts[result]++
			wantImported(t, c, fmt.Sprint("i", i, "-"), map[codes.Code]int{codes.OK: largeImport}[result])
		}
		if results[3] != codes.OK || counts[codes.OK] != 2 || counts[codes.AlreadyExists] != 2 {
			t.Fatal(results)
		}
	})
}

func TestAnImportMeetsWhatChangedWhileItWasSent(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema("definition user {}\ndefinition doc { relation viewer: user\nrelation owner: user }")
		clashing := sendImport(t.Context(), t, c, "a", largeImport)
		stranded := sendImport(t.Context(), t, c, "b", largeImport, "doc:b#owner@user:ana")
		unharmed := sendImport(t.Context(), t, c, "c", largeImport)
		c.MustWrite(testcluster.Touch("doc:a7#viewer@user:7"))
		c.MustWriteSchema(testcluster.LedgerSchema)
		if a, b, c := clashing.commit(), stranded.commit(), unharmed.commit(); a != codes.AlreadyExists || b != codes.FailedPrecondition || c != codes.OK {
			t.Fatal(a, b, c)
		}
		wantImported(t, c, "", 1+largeImport)
	})
}

func TestAnImportNeedsAMajorityOfRegionsAndReachesTheRestLater(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3, Nodes: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(testcluster.LedgerSchema)
		cluster.Nodes[1].Stop()
		cluster.Nodes[2].Stop()
		if got := sendImport(t.Context(), t, c, "a", largeImport).commit(); got != codes.Unavailable {
			t.Fatalf("with the nodes of one region in three: %v", got)
		}
		cluster.Nodes[1].Start()
		cluster.AwaitServing()
		if got := sendImport(t.Context(), t, c, "b", largeImport).commit(); got != codes.OK {
			t.Fatalf("with two: %v", got)
		}
		// The only copy left has lost whatever it had not synced.
		cluster.Nodes[0].Crash()
		cluster.Nodes[1].Crash()
		cluster.Nodes[1].Start()
		cluster.Nodes[2].Start()
		for _, node := range cluster.Nodes[1:] {
			cluster.AwaitServing()
			wantImported(t, node.Client(), "", largeImport)
		}
	})
}

func TestADeadCellCostsNoOtherNodeItsShare(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 1, Nodes: 12, Cells: 6}, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(testcluster.LedgerSchema)
		routes := map[*testcluster.Process]*replica.Routes{}
		for _, node := range cluster.Nodes {
			if r := node.Node.Replica.Routes(); r.Self.Cell == 3 {
				node.Stop()
			} else {
				routes[node] = r
			}
		}
		// The dead cell has another place in each import's tree.
		for i := range 5 {
			if got := sendImport(t.Context(), t, c, fmt.Sprint("i", i, "-"), largeImport).commit(); got != codes.OK {
				t.Fatal(got)
			}
		}
		if got := sendImport(t.Context(), t, c, "i0-", largeImport).commit(); got != codes.AlreadyExists {
			t.Fatal(got)
		}
		wantImported(t, c, "", 5*largeImport)
		for node, before := range routes {
			cluster.Await("stagings to be removed", func() bool { return node.Stagings() == 0 })
			if node.Node.Replica.Routes() != before {
				t.Errorf("%s had to copy its slots again", before.Self.Name)
			}
		}
	})
}
