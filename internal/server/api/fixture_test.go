package api_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const documents = `use expiration

caveat office(floor int, note string) { floor == 3 && note != "" }

definition user {}

definition doc {
	relation viewer: user | user:* | user with office | user with expiration
	relation banned: user
	permission view = viewer - banned
}`

const anaViews, anaMayView = "doc:plan#viewer@user:ana", "doc:plan#view@user:ana"

// sharded has each node hold only part of the graph.
var sharded = testcluster.Options{Nodes: 3}

// simulate runs a test on a fake clock, with a client of the first node of a cluster that has the schema.
func simulate(t *testing.T, o testcluster.Options, test func(*testing.T, *testcluster.Cluster, *testcluster.Client)) {
	testcluster.Simulate(t, o, func(t *testing.T, cluster *testcluster.Cluster) {
		client := cluster.Nodes[0].Client()
		client.MustWriteSchema(documents)
		test(t, cluster, client)
	})
}

func relationship(text string) *v1.Relationship {
	return must.Get(wire.Relationship(tuple.MustParse(text)))
}

func textOf(r *v1.Relationship) string { return must.Get(wire.TupleOf(r)).String() }

func update(operation v1.RelationshipUpdate_Operation, text string) *v1.RelationshipUpdate {
	return &v1.RelationshipUpdate{Operation: operation, Relationship: relationship(text)}
}

func checkRequest(at *v1.Consistency, text string) *v1.CheckPermissionRequest {
	r := relationship(text)
	return &v1.CheckPermissionRequest{Consistency: at, Resource: r.Resource, Permission: r.Relation, Subject: r.Subject}
}

// numbered returns the format filled in with 0 to n-1.
func numbered(format string, n int) []string {
	texts := make([]string, n)
	for i := range texts {
		texts[i] = fmt.Sprintf(format, i)
	}
	return texts
}

// drain returns a stream's messages, and its error unless it ended normally.
func drain[T any](stream grpc.ServerStreamingClient[T], err error) (all []*T, _ error) {
	for err == nil {
		var message *T
		if message, err = stream.Recv(); err == nil {
			all = append(all, message)
		}
	}
	if errors.Is(err, io.EOF) {
		return all, nil
	}
	return all, err
}

// everything returns the newest relationships, sorted.
func everything(t *testing.T, c *testcluster.Client) (texts []string) {
	for _, page := range must.Get(drain(c.ExportBulkRelationships(t.Context(), &v1.ExportBulkRelationshipsRequest{Consistency: wire.Latest()}))) {
		for _, r := range page.Relationships {
			texts = append(texts, textOf(r))
		}
	}
	slices.Sort(texts)
	return texts
}

func importAll(t testing.TB, c *testcluster.Client, texts ...string) (*v1.ZedToken, error) {
	return importIn(t.Context(), t, c, texts)
}

func importIn(ctx context.Context, t testing.TB, c *testcluster.Client, texts []string) (*v1.ZedToken, error) {
	var trailer metadata.MD
	stream := must.Get(c.ImportBulkRelationships(ctx, grpc.Trailer(&trailer)))
	for batch := range slices.Chunk(texts, 1000) {
		req := &v1.ImportBulkRelationshipsRequest{}
		for _, text := range batch {
			req.Relationships = append(req.Relationships, relationship(text))
		}
		if stream.Send(req) != nil {
			break
		}
	}
	reply, err := stream.CloseAndRecv()
	if err != nil {
		return nil, err
	}
	if reply.NumLoaded != uint64(len(texts)) {
		t.Errorf("loaded %d of %d", reply.NumLoaded, len(texts))
	}
	return &v1.ZedToken{Token: trailer.Get(wire.WrittenAtTrailer)[0]}, nil
}

func infoOf(err error) *errdetails.ErrorInfo {
	for _, detail := range status.Convert(err).Details() {
		if info, ok := detail.(*errdetails.ErrorInfo); ok {
			return info
		}
	}
	return nil
}

// wantError checks an error's code, its reason and a part of its message.
func wantError(t *testing.T, err error, code codes.Code, reason, cause string) {
	t.Helper()
	gotReason := strings.TrimPrefix(infoOf(err).GetReason(), "ERROR_REASON_")
	if status.Code(err) != code || gotReason != reason || !strings.Contains(status.Convert(err).Message(), cause) {
		t.Errorf("got %.300v with reason %q; want %v with reason %q, about %q", err, gotReason, code, reason, cause)
	}
}

func wantSame(t *testing.T, got, want []string) {
	t.Helper()
	if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		t.Errorf("got %d relationships, want %d:\n%.300s\n%.300s", len(got), len(want), fmt.Sprint(got), fmt.Sprint(want))
	}
}
