package proxy_test

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/proxy"
)

// lapsing is a context that stays in the moment when its deadline has passed, and its children have not been told.
type lapsing struct {
	context.Context
	lapsed atomic.Bool
}

func (c *lapsing) Err() error {
	if c.lapsed.Load() {
		return context.DeadlineExceeded
	}
	return nil
}

// lateCaller runs out of time before its first message.
type lateCaller struct {
	grpc.ServerStream
	ctx *lapsing
}

func (c lateCaller) Context() context.Context { return c.ctx }
func (lateCaller) SetTrailer(metadata.MD)     {}

func (c lateCaller) RecvMsg(any) error {
	c.ctx.lapsed.Store(true)
	return status.FromContextError(c.ctx.Err()).Err()
}

func TestAStreamThatRunsOutOfTimeIsNotCalledCancelled(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		p := must.Get(proxy.New(proxy.Config{
			Nodes: router.Config{Endpoints: []string{"node:1"}, Plaintext: true, Dial: w.Nodes[0].Dial}, Logger: slog.New(slog.DiscardHandler),
		}))
		defer p.Stop(w.Context())
		ctx := metadata.NewIncomingContext(w.Context(), metadata.Pairs("authorization", "Bearer "+testcluster.Key))
		err := p.PassStream(lateCaller{ctx: &lapsing{Context: ctx}}, v1.PermissionsService_ImportBulkRelationships_FullMethodName)
		if status.Code(err) != codes.DeadlineExceeded {
			w.Error(err)
		}
	})
}
