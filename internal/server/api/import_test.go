package api_test

import (
	"testing"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/loading"
)

func TestAMalformedLoadIsRefusedAndAnUnknownPartIsLost(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		client, name, parts := loading.Client{Conn: c.Conn}, loading.ID{1}, []loading.ID{{2}}
		for _, request := range []loading.Commit{{Load: name}, {Parts: parts}, {Load: name, Parts: parts, Small: []byte{0xff}}} {
			_, err := client.Commit(t.Context(), request)
			wantError(t, err, codes.InvalidArgument, "", "a load needs")
		}
		if outcome := must(client.Commit(t.Context(), loading.Commit{Load: name, Parts: parts})); len(outcome.Lost) != 1 || outcome.WrittenAt != "" {
			t.Fatalf("%+v", outcome)
		}
	})
}
