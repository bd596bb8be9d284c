// Package client is the Go client of Pemba.
//
// Any authzed.api.v1 client works with Pemba. This one adds what only a client can: it batches
// concurrent checks, sends each to the node best placed to answer, moves to other nodes and regions
// when one fails, and keeps tokens (see [Session]). A failure is always an error, and never an answer.
package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"sync"
	"sync/atomic"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/client/router"
)

// Config says how to reach a cluster.
type Config struct {
	// Endpoints are the HOST:PORT of one or more nodes, and the client learns of the others from them.
	// The first that has answered decides which region is home.
	Endpoints []string
	Key       string
	// KeyFile takes the place of Key, for a secret or an OIDC token that is replaced while the client runs.
	KeyFile string
	// RoutingKey, if set, is the secret of a key with route access. The client then knows the node that holds each
	// resource, and need not learn that one resource at a time. There is none by default, since its holder can choose
	// ids that all land on one node. Set it on machines that you trust, if many checks are of resources that are new
	// to the client. See docs/proxy.md, and journal/client-routing.md for the gain.
	RoutingKey string
	// Cluster, if set, is the ID that `pemba status` shows. The client then starts only with that cluster, or with one
	// that has been promoted in its place. Otherwise it takes the first that answers, unless that awaits a promotion.
	Cluster string
	// TLS configures encryption. If it is nil, loopback addresses are reached in plaintext, and all
	// others over TLS with the system's authorities.
	TLS *tls.Config
	// Plaintext turns TLS off for every address.
	Plaintext bool
	// DialOptions are added to the client's own.
	DialOptions []grpc.DialOption
}

// Client is a connection to a cluster. Make one, and share it between goroutines.
//
// It is also a [grpc.ClientConnInterface], so the generated authzed.api.v1 clients work on top of it.
type Client struct {
	// router is under the present key.
	router atomic.Pointer[router.Router]
	// stop ends the goroutines of tending, which close the routers of earlier keys.
	stop    context.CancelFunc
	tending sync.WaitGroup
	// idleWaits holds empty waits, whose checks have ended.
	idleWaits sync.Pool
}

// New returns a client. It connects in the background.
func New(config Config) (*Client, error) {
	group, err := router.NewGroup(router.Config{
		Endpoints: config.Endpoints, RoutingKey: config.RoutingKey, Cluster: config.Cluster,
		TLS: config.TLS, Plaintext: config.Plaintext, DialOptions: config.DialOptions,
	})
	if err != nil {
		return nil, fmt.Errorf("pemba: %w", err)
	}
	key, err := config.readKey()
	if err != nil {
		return nil, fmt.Errorf("pemba: %w", err)
	}
	c := new(Client)
	c.router.Store(group.Open("Bearer " + key))
	var ctx context.Context
	ctx, c.stop = context.WithCancel(context.Background())
	c.tending.Go(func() { group.FollowWithoutKey(ctx) })
	if config.KeyFile != "" {
		c.tending.Go(func() { c.rereadKey(ctx, group, config, key) })
	}
	return c, nil
}

// Close ends the client's connections. Calls in flight fail.
func (c *Client) Close() {
	c.stop()
	c.tending.Wait()
	c.router.Load().Close()
}

// RoutingKeyRefusal returns why the nodes refuse the routing key, or nil. The client then works as it does without one.
func (c *Client) RoutingKeyRefusal() error { return c.router.Load().RoutingKeyRefusal() }

// Invoke makes a standard unary call on a node that is up. One that only reads is tried elsewhere if it is
// refused or its node goes down. So is a write, under an idempotency key.
func (c *Client) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	invoke := func(ctx context.Context) error {
		return c.router.Load().Invoke(ctx, method, request, reply, options...)
	}
	if deleted, ok := reply.(*v1.DeleteRelationshipsResponse); ok {
		return inRound(ctx, deleted, invoke)
	}
	return invoke(ctx)
}

// NewStream starts a standard streaming call on a node that is up. One with a single request, which only reads, is
// tried elsewhere if it is refused or its node goes down before it has begun to answer. So CloseSend waits for that.
// If it fails later, resume it from its last cursor.
func (c *Client) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	return c.router.Load().NewStream(ctx, desc, method, options...)
}
