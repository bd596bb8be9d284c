package api_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/storage/store"
)

func TestALoadsMessagePaysForItsValuesBeforeItIsDecoded(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		withoutOverdraft(t, cluster.Nodes[0], budget.Imports)
		for method, message := range map[string]*wrapperspb.BytesValue{
			loading.JoinMethod:   wrapperspb.Bytes([]byte(`{"verdict": {"offers": [` + strings.Repeat("{},", 500_000) + `{}]}}`)),
			loading.CommitMethod: must.Get(loading.Encode(loading.Commit{Small: bytes.Repeat([]byte{0x0a, 0}, 1_000_000)})),
		} {
			if err := c.Conn.Invoke(t.Context(), method, message, new(wrapperspb.BytesValue)); err == nil || status.Code(err) == codes.InvalidArgument {
				t.Errorf("%s was decoded on a node with no room for it: %v", method, err)
			}
		}
	})
}

func TestAPartThatIsNamedManyTimesCountsAsTwice(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		c.MustWriteSchema(flagsSchema)
		loader := loading.Client{Conn: c.Conn}
		part := must.Get(loader.Stage(t.Context(), func(send func([]*v1.Relationship) error) error { return send(manyValues(1).GetRelationships()) }))
		commit := loading.Commit{Load: part, Parts: slices.Repeat([]loading.ID{part}, 1000)}
		if _, err := loader.Commit(t.Context(), commit); status.Code(err) != codes.AlreadyExists {
			t.Errorf("a repeated part got %v", err)
		}
		commit.Overwrite = true
		at := testcluster.Revision(&v1.ZedToken{Token: must.Get(loader.Commit(t.Context(), commit)).WrittenAt})
		must.Do(cluster.Nodes[0].Node.Feed.Replay(t.Context(), at-1, at, func(records []change.Record) error {
			if parts := must.Get(store.LoadOf(&records[0])).Parts; len(parts) != 2 {
				t.Errorf("the load was committed with %d parts", len(parts))
			}
			return nil
		}))
	})
}
