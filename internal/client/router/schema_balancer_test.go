package router_test

import (
	"context"
	"errors"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestNoSchemaIsWrittenThroughABalancerThatDropsItsCondition(t *testing.T) {
	drop := func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		md, _ := metadata.FromOutgoingContext(ctx)
		delete(md, wire.SchemaReadAtHeader)
		return invoke(metadata.NewOutgoingContext(ctx, md), method, request, reply, conn, options...)
	}
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		node := cluster.Nodes[0]
		direct := node.Client()
		stale := direct.MustWriteSchema("definition user {}")
		direct.MustWriteSchema("definition robot {}")
		c := must.Get(client.New(client.Config{
			Endpoints: []string{"node:1"}, Key: testcluster.Key, Plaintext: true,
			DialOptions: []grpc.DialOption{grpc.WithContextDialer(node.Dial), grpc.WithChainUnaryInterceptor(drop)},
		}))
		defer c.Close()
		ctx := metadata.AppendToOutgoingContext(t.Context(), wire.SchemaReadAtHeader, stale.GetToken())
		_, err := v1.NewSchemaServiceClient(c).WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: "definition team {}"})
		if text := must.Get(direct.ReadSchema(t.Context(), &v1.ReadSchemaRequest{})).GetSchemaText(); !errors.Is(err, router.ErrConditionIgnored) || text != "definition robot {}" {
			t.Errorf("the write gave %v, and left the schema %q", err, text)
		}
	})
}
