package api_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// withoutOverdraft holds a call to its account: 64 MiB for checks, and 40 MiB for an import.
func withoutOverdraft(t *testing.T, node *testcluster.Process, kind budget.Kind) {
	overdraft := node.Node.Budget.Open("other", kind)
	t.Cleanup(overdraft.Close)
	must.Do(overdraft.Take(1 << 30))
}

const flagsSchema = "caveat any_set(flags list<bool>) { true in flags } definition user {} definition doc { relation viewer: user with any_set }"

// manyValues returns rows of 16 KB, each of whose contexts takes 400 KB once it is decoded.
func manyValues(rows int) *v1.ImportBulkRelationshipsRequest {
	context := must.Get(structpb.NewStruct(map[string]any{"flags": slices.Repeat([]any{true}, 4000)}))
	request := new(v1.ImportBulkRelationshipsRequest)
	for _, update := range must.Get(wire.Updates(testcluster.Touch(numbered("doc:%d#viewer@user:ana", rows)...))) {
		update.Relationship.OptionalCaveat = &v1.ContextualizedCaveat{CaveatName: "any_set", Context: context}
		request.Relationships = append(request.Relationships, update.Relationship)
	}
	return request
}

func TestALargeMessageOfAnImportIsDecodedInPieces(t *testing.T) {
	for _, protocol := range []string{"gRPC", "JSON"} {
		t.Run(protocol, func(t *testing.T) {
			simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
				c.MustWriteSchema(flagsSchema)
				withoutOverdraft(t, cluster.Nodes[0], budget.Imports)
				request := manyValues(110)
				if protocol == "JSON" {
					status, body := webOf(t, cluster.Nodes[0], false).post("/v1/relationships/importbulk", strings.NewReader(string(must.Get(protojson.Marshal(request)))))
					if status != http.StatusOK {
						t.Fatalf("got %d: %s", status, must.Get(io.ReadAll(body)))
					}
				} else {
					stream := must.Get(c.ImportBulkRelationships(t.Context()))
					_ = stream.Send(request) // The reply has any failure.
					if _, err := stream.CloseAndRecv(); err != nil {
						t.Fatal(err)
					}
				}
				var want, got []string
				for _, row := range request.Relationships {
					want = append(want, row.Resource.ObjectId)
				}
				for _, row := range must.Get(drain(c.ReadRelationships(t.Context(), &v1.ReadRelationshipsRequest{
					Consistency: wire.Latest(), RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"},
				}))) {
					got = append(got, row.Relationship.Resource.ObjectId)
				}
				if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
					t.Errorf("%d rows of %d were imported", len(got), len(want))
				}
			})
		})
	}
}

func TestABadRowInALaterPieceImportsNothing(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		const row = `{"resource": {"objectType": "doc", "objectId": "%s"}, "relation": "viewer", "subject": {"object": {"objectType": "user", "objectId": "ana"}}}`
		good := `{"relationships": [ ` + fmt.Sprintf(row, "plan") + " ,\n" + strings.Join(numbered(fmt.Sprintf(row, "%d"), 4999), " ,\n")
		for end, want := range map[string]string{
			"," + fmt.Sprintf(row, "a b") + "]}": "relationships[5000]",
			`, {"colour": 1}]}`:                  "unknown field",
			`], "colour": 1}`:                    "unknown field",
			`], "relationships": []}`:            "duplicate field",
		} {
			status, body := webOf(t, cluster.Nodes[0], false).post("/v1/relationships/importbulk", strings.NewReader(good+end))
			if text := string(must.Get(io.ReadAll(body))); status != http.StatusBadRequest || !strings.Contains(text, want) || c.MustAllow(wire.Latest(), anaMayView) {
				t.Errorf("ending in %s, it got %d: %s", end, status, text)
			}
		}
	})
}

func TestALargeJSONReplyTakesThePlaceOfItsRequest(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
		withoutOverdraft(t, cluster.Nodes[0], budget.Checks)
		long := strings.Repeat("x", 1000)
		check := checkRequest(wire.Latest(), "doc:"+long+"#view@user:"+long)
		item := &v1.CheckBulkPermissionsRequestItem{Resource: check.Resource, Permission: check.Permission, Subject: check.Subject}
		request := must.Get(protojson.Marshal(&v1.CheckBulkPermissionsRequest{Consistency: wire.Latest(), Items: slices.Repeat([]*v1.CheckBulkPermissionsRequestItem{item}, 2500)}))
		status, body := webOf(t, cluster.Nodes[0], false).post("/v1/permissions/checkbulk", strings.NewReader(string(request)))
		if text := string(must.Get(io.ReadAll(body))); strings.Count(text, "NO_PERMISSION") != 2500 {
			t.Errorf("got %d: %.200s", status, text)
		}
	})
}

func TestAWriteOfManyValuesFitsAloneOnTheSmallestNode(t *testing.T) {
	knownbug.Expect(t, "requests-pass-memory-limit", "the call needs over", func(t *testing.T) {
		simulate(t, testcluster.Options{RequestBytes: budget.LeastRoomFor(0)}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
			c.MustWriteSchema(flagsSchema)
			request := new(v1.WriteRelationshipsRequest)
			for _, row := range manyValues(400).Relationships {
				request.Updates = append(request.Updates, &v1.RelationshipUpdate{Operation: v1.RelationshipUpdate_OPERATION_TOUCH, Relationship: row})
			}
			if _, err := c.WriteRelationships(t.Context(), request); err != nil {
				t.Error(err)
			}
		})
	})
}

func TestAWatchDeliversDenseContextsInLittleMemory(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		before := c.MustWriteSchema(flagsSchema)
		var updates []tuple.Update
		for _, row := range manyValues(200).Relationships {
			updates = append(updates, tuple.Update{Tuple: must.Get(wire.TupleOf(row))})
		}
		written := c.MustWrite(updates)
		withoutOverdraft(t, cluster.Nodes[0], budget.Watches)
		watch := must.Get(c.Watch(t.Context(), &v1.WatchRequest{OptionalStartCursor: before}))
		for seen := 0; seen < len(updates); {
			message, err := watch.Recv()
			if err != nil {
				t.Fatalf("after %d rows: %v", seen, err)
			}
			seen += len(message.Updates)
			if whole := message.ChangesThrough.Token == written.Token; whole != (seen == len(updates)) {
				t.Errorf("after %d rows, the write's own token has come: %t", seen, whole)
			}
		}
	})
}
