package api_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/listing"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestBatchesHoldALookupsResultsInOrderAndResumeIt(t *testing.T) {
	simulate(t, sharded, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		at, ana := wire.Exactly(c.MustWrite(testcluster.Touch(append(numbered("doc:%d#viewer@user:ana", 24), "doc:rota#viewer@user:ana[office]")...))), relationship(anaViews).Subject
		var want []string
		for _, r := range must.Get(drain(c.LookupResources(t.Context(), &v1.LookupResourcesRequest{Consistency: at, ResourceObjectType: "doc", Permission: "view", Subject: ana}))) {
			want = append(want, fmt.Sprint(r.ResourceObjectId, r.Permissionship, r.PartialCaveatInfo))
		}
		request := &listing.BatchedLookupRequest{Consistency: at, ResourceObjectType: "doc", Permission: "view", Subject: ana, OptionalResponseBatchSize: 10}
		lookUp := func() ([]*listing.BatchedLookupResponse, error) {
			stream := must.Get(c.Conn.NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, v1.PermissionsService_LookupResources_FullMethodName))
			return drain(&grpc.GenericClientStream[listing.BatchedLookupRequest, listing.BatchedLookupResponse]{ClientStream: stream}, stream.SendMsg(request))
		}
		expect := func(want []string, wantSizes ...int) (first *listing.LookupBatch) {
			var got []string
			var sizes []int
			messages := must.Get(lookUp())
			for _, m := range messages {
				sizes = append(sizes, len(m.GetBatched().GetResults()))
				for _, r := range m.GetBatched().GetResults() {
					got = append(got, fmt.Sprint(r.ResourceObjectId, r.Permissionship, r.PartialCaveatInfo))
				}
			}
			if !slices.Equal(got, want) || !slices.Equal(sizes, wantSizes) {
				t.Fatalf("got %q in batches of %v; want %q in %v", got, sizes, want, wantSizes)
			}
			return messages[0].Batched
		}
		request.OptionalCursor = expect(want, 10, 10, 5).AfterCursor
		request.OptionalLimit = 12
		expect(want[10:22], 10, 2)
		request.OptionalResponseBatchSize = 1001
		wantError(t, errorOf(lookUp()), codes.InvalidArgument, "EXCEEDS_MAXIMUM_ALLOWABLE_LIMIT", "batch size is 1001")
	})
}

func TestALookupOverHTTPTakesABatchSize(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		c.MustWrite(testcluster.Touch(numbered("doc:d%d#viewer@user:ana", 3)...))
		for size, batches := range map[int]int{0: 0, 2: 2, 100: 1} {
			code, text := overHTTP(t.Context(), cluster.Nodes[0], testcluster.Key, http.MethodPost, "/v1/permissions/resources", fmt.Sprintf(`{%s, "optionalResponseBatchSize": %d}`, anaJSON, size))
			got := [3]int{strings.Count(text, `"resourceObjectId":"d`), strings.Count(text, `"batched":{"results":[`), strings.Count(text, `"afterCursor":{"token"`)}
			if code != http.StatusOK || got != [3]int{3, batches, batches} {
				t.Errorf("a size of %d gives %d %s", size, code, text)
			}
		}
	})
}
