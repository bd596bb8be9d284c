package archive

import (
	"context"
	"slices"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/testcluster"
)

// restarting is a node whose exports have pages of one row, and break off after as many as pages says.
type restarting struct {
	grpc.ClientConnInterface
	pages func() int
}

func (r restarting) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	stream, err := r.ClientConnInterface.NewStream(ctx, desc, method, options...)
	return &brokenOff{stream, r.pages()}, err
}

type brokenOff struct {
	grpc.ClientStream
	pages int
}

func (b *brokenOff) SendMsg(request any) error {
	request.(*v1.ExportBulkRelationshipsRequest).OptionalLimit = 1
	return b.ClientStream.SendMsg(request)
}

func (b *brokenOff) RecvMsg(page any) error {
	if b.pages == 0 {
		return status.Error(codes.Unavailable, "the node is restarting")
	}
	b.pages--
	return b.ClientStream.RecvMsg(page)
}

func TestAnExportGivesUpOnlyAfterARoundOfTriesThatBroughtNothing(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		f, rows := through(t, cluster.Nodes[0], testSchema), viewers(10)
		at := f.client.MustWrite(testcluster.Touch(rows...))
		tries := 0
		f.Nodes = []grpc.ClientConnInterface{restarting{f.client.Conn, func() int {
			tries++
			return []int{1, 0, 0}[tries%3]
		}}}
		f.want(rows)

		pages := slices.Concat([]int{1}, make([]int, 2*maxAttempts-1))
		f.Nodes[0] = restarting{f.client.Conn, func() (next int) {
			if len(pages) == 0 {
				t.Fatal("it goes on after a round that brought nothing")
			}
			next, pages = pages[0], pages[1:]
			return next
		}}
		if err := export(t.Context(), f.Nodes, at, func([]byte, int) error { return nil }); status.Code(err) != codes.Unavailable {
			t.Errorf("the export gave %v", err)
		}
	})
}
