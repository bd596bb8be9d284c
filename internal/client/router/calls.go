package router

import (
	"context"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/platform/pause"
)

// repeatable lists the standard unary calls that only read.
var repeatable = []string{
	"CheckPermission", "CheckBulkPermissions", "BulkCheckPermission", "ExpandPermissionTree",
	"ReadSchema", "ReflectSchema", "DiffSchema", "ComputablePermissions", "DependentRelations",
}

// Invoke makes a standard unary call on a node that is up. One that only reads is tried elsewhere if it is
// refused or its node goes down. Any other is sent once.
func (c *Caller) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	onlyReads := slices.Contains(repeatable, path.Base(method))
	for tries := c.NewTries(); ; {
		if err := tries.Next(ctx); err != nil {
			return err
		}
		if !onlyReads {
			return tries.invoke(ctx, method, request, reply, options)
		}
		err := tries.Invoke(ctx, 0, method, request, reply, options...)
		if status.Code(err) != codes.Unavailable || tries.refusals+1 == maxRefusals {
			return err
		}
	}
}

// NewStream starts a standard streaming call on a node that is up. It is never resumed.
func (c *Caller) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	tries := c.NewTries()
	if err := tries.Next(ctx); err != nil {
		return nil, err
	}
	return tries.link.node.bulk.NewStream(ctx, desc, method, append(slices.Clip(options), c.key)...)
}

// Tries takes one call from node to node.
type Tries struct {
	caller *Caller
	target
	// link is to the node of the current try.
	link *link
}

// NewTries returns the state of a call that has not been tried.
func (c *Caller) NewTries() *Tries { return &Tries{caller: c, target: target{hash: rand.Uint64()}} }

// Next waits for a node to be up, and chooses another than the last if it can.
func (t *Tries) Next(ctx context.Context) error {
	c := t.caller
	if t.link != nil {
		t.refusedBy(t.link.node)
	}
	for expires := time.Now().Add(CheckTimeout); ctx.Err() == nil; {
		changed := c.nextChange()
		if t.link = c.view.Load().choose(&t.target); t.link != nil {
			return nil
		}
		if err := c.hopeless(expires); err != nil {
			return err
		}
		awaitChange(ctx, changed)
	}
	return c.Explain(ctx.Err())
}

// Invoke makes the current try. If its node goes down, it waits for the answer only a grace longer.
func (t *Tries) Invoke(ctx context.Context, grace time.Duration, method string, request, reply any, options ...grpc.CallOption) error {
	try, cancel := context.WithCancel(ctx)
	defer cancel()
	stop := context.AfterFunc(t.link.ctx, func() {
		pause.For(try, grace)
		cancel()
	})
	err := t.invoke(try, method, request, reply, options)
	if !stop() && ctx.Err() == nil && status.Code(err) == codes.Canceled {
		return status.Errorf(codes.Unavailable, "%s went down", t.link.node.addr)
	}
	return err
}

func (t *Tries) invoke(ctx context.Context, method string, request, reply any, options []grpc.CallOption) error {
	t.link.addStandard(1)
	defer t.link.addStandard(-1)
	return t.link.node.conn.Invoke(ctx, method, request, reply, append(slices.Clip(options), t.caller.key)...)
}
