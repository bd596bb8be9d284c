package client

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

// callTimeout bounds one try of a standard call. It is longer than a node waits for the log.
const callTimeout = 30 * time.Second

// repeatable lists the standard unary calls that only read.
var repeatable = []string{
	"CheckPermission", "CheckBulkPermissions", "ExpandPermissionTree",
	"ReadSchema", "ReflectSchema", "DiffSchema", "ComputablePermissions", "DependentRelations",
}

// Invoke makes a standard unary call on a node that is up. One that only reads is tried elsewhere if it is
// refused or its node goes down. So is a write, under an idempotency key.
func (c *Client) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	send := func(ctx context.Context, conn *grpc.ClientConn) error {
		return conn.Invoke(ctx, method, request, reply, options...)
	}
	if slices.Contains(keyed, path.Base(method)) {
		return c.write(ctx, send)
	}
	onlyReads, grace := slices.Contains(repeatable, path.Base(method)), callTimeout
	if onlyReads {
		grace = 0
	}
	for refusals := 0; ; refusals++ {
		l, err := c.awaitLink(ctx, refusals)
		if err != nil {
			return err
		}
		if err := l.try(ctx, grace, send); !onlyReads || status.Code(err) != codes.Unavailable || refusals+1 == maxRefusals {
			return err
		}
	}
}

// try makes a call once. If its node goes down, it waits for the answer only a grace longer.
func (l *link) try(ctx context.Context, grace time.Duration, send func(context.Context, *grpc.ClientConn) error) error {
	try, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	stop := context.AfterFunc(l.ctx, func() {
		pause.For(try, grace)
		cancel()
	})
	l.addStandard(1)
	err := send(try, l.node.conn)
	l.addStandard(-1)
	if !stop() && ctx.Err() == nil && status.Code(err) == codes.Canceled {
		return status.Errorf(codes.Unavailable, "%s went down", l.node.addr)
	}
	return err
}

// NewStream starts a standard streaming call on a node that is up. If it fails, resume it from its last cursor.
func (c *Client) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	l, err := c.awaitLink(ctx, 0)
	if err != nil {
		return nil, err
	}
	return l.node.conn.NewStream(ctx, desc, method, options...)
}

func (c *Client) awaitLink(ctx context.Context, refusals int) (*link, error) {
	for expires := time.Now().Add(checkTimeout); ctx.Err() == nil; pause.For(ctx, waitForNode) {
		for l := range c.routes.Load().preferred(rand.IntN(1<<20), refusals) {
			return l, nil
		}
		if err := c.hopeless(expires); err != nil {
			return nil, err
		}
	}
	return nil, c.gaveUp(ctx.Err())
}
