package client_test

import (
	"context"
	"io"
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/listing"
)

var anasDocs = client.Resources{Type: "doc", Permission: "view", Subject: client.Object{Type: "user", ID: "ana"}, Context: map[string]any{"day": 1}}

func TestListsReflectTheRevocationWhoseTokenTheyAreGiven(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 5, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster, _ *client.Client) {
		far, admin, of := connect(t, cluster, cluster.Nodes[4], testcluster.Key), cluster.Nodes[0].Client(), anasDocs
		must.Get(far.Check(t.Context(), view(0)))
		revoke := func(id string) {
			of.Token = client.Token(admin.MustWrite(testcluster.Delete("doc:" + id + "#viewer@user:ana")).Token)
		}
		revoke("0")
		if cover := must.Get(far.Cover(t.Context(), of)); !cover.Exact || slices.Contains(cover.IDs, "0") || !slices.Contains(cover.IDs, "rota") {
			t.Errorf("the cover is %+v", cover)
		}
		revoke("2")
		if kept := must.Get(far.Filter(t.Context(), of, []string{"rota", "2", "4"})); !slices.Equal(kept.IDs, []string{"rota", "4"}) {
			t.Errorf("the filter gives %+v", kept)
		}
		revoke("rota")
		if count := must.Get(far.Count(t.Context(), of, 0)); count.Allowed != docs/2-2 || count.More {
			t.Errorf("the count is %+v", count)
		}
	})
}

// cutCover ends a cover after a part that is not its last.
type cutCover struct {
	grpc.ClientStream
	cut bool
}

func (s *cutCover) RecvMsg(m any) error {
	if s.cut {
		return io.EOF
	}
	err := s.ClientStream.RecvMsg(m)
	s.cut, m.(*listing.CoverResponse).Last = true, false
	return err
}

func TestACoverThatIsCutShortIsAskedForAgainAndNeverReturned(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, _ *client.Client) {
		cuts := 0
		c := connect(t, cluster, cluster.Nodes[0], testcluster.Key, grpc.WithChainStreamInterceptor(
			func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
				stream, err := open(ctx, desc, conn, method, options...)
				if err != nil || method != listing.ListService_Cover_FullMethodName || cuts == 0 {
					return stream, err
				}
				cuts--
				return &cutCover{ClientStream: stream}, nil
			}))
		cuts = 2
		if cover, err := c.Cover(t.Context(), anasDocs); err != nil || len(cover.IDs) != docs/2+1 {
			t.Errorf("after two cuts: %+v, %v", cover, err)
		}
		cuts = 3
		if cover, err := c.Cover(t.Context(), anasDocs); status.Code(err) != codes.Unavailable || cover.IDs != nil {
			t.Errorf("after three cuts: %+v, %v", cover, err)
		}
	})
}
