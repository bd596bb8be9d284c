package client

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/platform/pause"
)

// A node that is down is tried again after a pause that doubles between these.
const minRedial, maxRedial = 50 * time.Millisecond, time.Second

// node keeps a stream open to one address. It is up from the node's greeting until the stream fails,
// as it does when the node stops, stalls or cannot prove itself fresh.
type node struct {
	client *Client
	addr   string
	conn   *grpc.ClientConn
	cancel context.CancelFunc
	region string // once it has greeted; guarded by the client's mutex

	link atomic.Pointer[link] // nil while down
	// distance is the shortest time.Duration that a greeting has taken, or zero before the first.
	distance atomic.Int64
}

// run connects again and again until ctx ends.
func (n *node) run(ctx context.Context) {
	for wait := minRedial; ctx.Err() == nil; wait = min(2*wait, maxRedial) {
		greeted, err := newLink(ctx, n).run()
		if ctx.Err() == nil {
			trouble := status.Errorf(status.Code(err), "%s: %s", n.addr, status.Convert(err).Message())
			n.client.trouble.Store(&trouble)
		}
		if greeted {
			wait = minRedial
		}
		pause.For(ctx, wait)
	}
	pause.For(n.client.ctx, callTimeout) // The node has left the routes, but may have writes to finish.
	_ = n.conn.Close()
}
