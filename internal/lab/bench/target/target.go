// Package target is the server under test, seen through the ordinary authzed.api.v1 client.
package target

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
)

// Node is one address that serves the API.
type Node struct {
	Name, Region, Addr string
	// Security holds the transport security and the credentials for Addr, and TLS is nil unless they encrypt.
	// The Go client makes its own from TLS. Every connection gets Options too.
	Security, Options []grpc.DialOption
	TLS               *tls.Config

	conn *grpc.ClientConn
}

// Dial returns a further connection to the node. Each attempt looks its name up, which may not exist at first.
func (n *Node) Dial(options ...grpc.DialOption) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+n.Addr, slices.Concat(n.Security, n.Options, options)...)
}

// Conn returns the connection that is shared by everything but the measured checks.
func (n *Node) Conn() *grpc.ClientConn { return n.conn }

// Target is a set of nodes that serve the same data.
type Target struct {
	Nodes []*Node
	// Key is the client key, and RoutingKey the Go client's routing key, if it has one.
	Key, RoutingKey string

	turn atomic.Uint64
}

const windowBytes = 16 << 20

// Open prepares a connection to each node, which is made on first use.
func Open(nodes []*Node, key string) (*Target, error) {
	if len(nodes) == 0 {
		return nil, errors.New("there is no node to send to")
	}
	t := &Target{Key: key}
	for _, n := range nodes {
		var err error
		// With windows that it may resize, grpc-go follows nearly every reply with a ping and a window update.
		if n.conn, err = n.Dial(grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes)); err != nil {
			t.Close()
			return nil, fmt.Errorf("%s: %w", n.Addr, err)
		}
		t.Nodes = append(t.Nodes, n)
	}
	return t, nil
}

// Close closes the shared connections.
func (t *Target) Close() {
	for _, n := range t.Nodes {
		n.conn.Close()
	}
}

// Regions lists the nodes' regions, in order of appearance.
func (t *Target) Regions() []string {
	var regions []string
	for _, n := range t.Nodes {
		if !slices.Contains(regions, n.Region) {
			regions = append(regions, n.Region)
		}
	}
	return regions
}

// In returns the nodes of the given regions, or all if none is given.
func (t *Target) In(regions ...string) []*Node {
	return slices.DeleteFunc(slices.Clone(t.Nodes), func(n *Node) bool {
		return len(regions) > 0 && !slices.Contains(regions, n.Region)
	})
}

const (
	attempts    = 40
	retryPause  = 250 * time.Millisecond
	callTimeout = 15 * time.Second
)

// retry makes a call on the nodes in turn, for as long as they are unavailable, up to a bound.
func (t *Target) retry(ctx context.Context, nodes []*Node, timeout time.Duration, call func(context.Context, *grpc.ClientConn) error) error {
	for attempt := 1; ; attempt++ {
		node := nodes[t.turn.Add(1)%uint64(len(nodes))]
		bounded, cancel := context.WithTimeout(ctx, timeout)
		err := call(bounded, node.conn)
		cancel()
		if err == nil {
			return nil
		}
		if code := status.Code(err); attempt == attempts || (code != codes.Unavailable && code != codes.DeadlineExceeded) {
			return fmt.Errorf("%s: %w", node.Addr, err)
		}
		if !pause.For(ctx, retryPause) {
			return ctx.Err()
		}
	}
}

// Head returns the newest snapshot, from any of the given nodes.
func (t *Target) Head(ctx context.Context, nodes ...*Node) (head history.Snapshot, err error) {
	err = t.retry(ctx, nodes, callTimeout, func(ctx context.Context, conn *grpc.ClientConn) error {
		reply, err := v1.NewSchemaServiceClient(conn).ReadSchema(ctx, &v1.ReadSchemaRequest{})
		head = SnapshotOf(reply.GetReadAt())
		return err
	})
	return head, err
}

// SnapshotOf reads a token.
func SnapshotOf(token *v1.ZedToken) history.Snapshot {
	return history.Snapshot{Token: token.GetToken(), Revision: RevisionOf(token.GetToken())}
}

// RevisionOf returns the revision in a token, or zero if the token is opaque.
func RevisionOf[T ~string | []byte](token T) tuple.Revision {
	// A first byte below 8 is a format version, since it cannot start a protobuf message such as SpiceDB's token.
	const chars, maxFormat = 12, 7
	var raw [9]byte
	if len(token) < chars {
		return 0
	}
	if _, err := base64.RawURLEncoding.Decode(raw[:], []byte(token[:chars])); err != nil || raw[0] > maxFormat {
		return 0
	}
	return tuple.Revision(binary.BigEndian.Uint64(raw[1:]))
}
