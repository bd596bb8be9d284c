package api_test

import (
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestAMalformedLoadIsRefusedAndAnUnknownPartIsLost(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		client, name, parts := loading.Client{Conn: c.Conn}, loading.ID{1}, []loading.ID{{2}}
		for _, request := range []loading.Commit{{Load: name}, {Parts: parts}, {Load: name, Parts: parts, Small: []byte{0xff}}} {
			_, err := client.Commit(t.Context(), request)
			wantError(t, err, codes.InvalidArgument, "", "a load needs")
		}
		if outcome := must.Get(client.Commit(t.Context(), loading.Commit{Load: name, Parts: parts})); len(outcome.Lost) != 1 || outcome.WrittenAt != "" {
			t.Fatalf("%+v", outcome)
		}
	})
}

func TestAnImportUnderAKeyIsAppliedOnce(t *testing.T) {
	for _, size := range []int{3, loading.SmallRelationships + 1} {
		t.Run(strconv.Itoa(size), func(t *testing.T) {
			simulate(t, sharded, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
				ctx := metadata.AppendToOutgoingContext(t.Context(), wire.IdempotencyKey, "job-7")
				rows, tokens := numbered("doc:%d#viewer@user:ana", size), make([]string, len(cluster.Nodes))
				var copies sync.WaitGroup
				for i, p := range cluster.Nodes {
					client := p.Client()
					copies.Go(func() {
						token, err := importIn(ctx, t, client, rows)
						tokens[i] = fmt.Sprint(token.GetToken(), err)
					})
				}
				copies.Wait()
				must.Get(c.DeleteRelationships(t.Context(), &v1.DeleteRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}}))
				token, err := importIn(ctx, t, c, rows)
				if tokens = append(tokens, fmt.Sprint(token.GetToken(), err)); err != nil || len(slices.Compact(tokens)) != 1 {
					t.Errorf("the copies gave %q", tokens)
				}
				if c.MustAllow(wire.Latest(), rows[0]) {
					t.Error("the repeat undid a revocation")
				}
				rows[1] += "2"
				_, err = importIn(ctx, t, c, rows)
				wantError(t, err, codes.InvalidArgument, fault.From(change.ErrKeyReused).Reason, "used for a different request")
			})
		})
	}
}
