package router_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/hangup"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// unreadHangUp is a caller's connection, whose close has not ended its context.
type unreadHangUp struct{}

func (unreadHangUp) CatchUp(context.Context) bool { return false }

func TestARelayedWriteIsSentAtMostOnceAndNeverAfterAHangUp(t *testing.T) {
	for name, wantTries := range map[string]int32{"waits": 1, "has hung up": 0} {
		t.Run(name, func(t *testing.T) {
			testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
				const method = v1.SchemaService_WriteSchema_FullMethodName
				var tries atomic.Int32
				breakOnce := func(ctx context.Context, called string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
					if called == method && tries.Add(1) == 1 {
						return status.Error(codes.Unavailable, "connection reset")
					}
					return invoke(ctx, called, request, reply, conn, options...)
				}
				a := newAddressesWith(t, []string{"node:1"}, grpc.WithChainUnaryInterceptor(breakOnce))
				a.nodes.Store("node:1", named(cluster, "before"))
				r := a.open()

				ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), wire.IdempotencyKey, "k"), time.Minute)
				defer cancel()
				if wantTries == 0 {
					ctx = hangup.NewContext(ctx, unreadHangUp{})
				}
				err := r.Relay(ctx, method, &v1.WriteSchemaRequest{Schema: "definition after {}"}, new(v1.WriteSchemaResponse))
				if err == nil || tries.Load() != wantTries {
					t.Errorf("the write gave %v after %d tries, want an error after %d", err, tries.Load(), wantTries)
				}
				a.expect(r, "before")
			})
		})
	}
}
