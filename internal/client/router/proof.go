package router

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/stats"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/protocol/checkstream"
)

// From this machine, an address that the caller never gave may well name something else, and may come to at any time.
// Unless TLS vouches for it, each connection there is challenged before it carries a key.

func (n *node) mustProve() bool { return !n.endpoint && !n.router.group.verifies(n.addr) }

// challenge makes whoever is at the end of a new connection show that it is the cluster's node there.
// It is given a function that makes a health check on that connection, and returns the response's headers.
func (n *node) challenge(askHealth func(challenge string) (metadata.MD, error)) error {
	if !n.mustProve() {
		return nil
	}
	g, challenge := n.router.group, rand.Text()
	header, err := askHealth(challenge)
	if err != nil {
		return fault.Unavailable("%v", err) // Its code is not the cluster's verdict on the key.
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	d, history := &g.directory, valueOf(header, checkstream.HistoryHeader)
	proof := checkstream.Proof(d.secret, challenge, history, n.addr)
	proved := d.secret != "" && hmac.Equal([]byte(proof), []byte(valueOf(header, checkstream.ProofHeader)))
	mayBeACopy := history != d.history && !g.hasAdmitted(n.addr)
	if !proved || mayBeACopy {
		return fault.Unavailable("it has not shown that it is this cluster's node, so it was not sent the key")
	}
	return nil
}

// linkKey is an authorization header as gRPC's credentials. gRPC connects again by itself, with no challenge.
// So where one is needed, the key is also a stats.Handler that counts the connections, and goes only on the first.
type linkKey struct {
	authorization string
	connections   atomic.Int32
}

func newLinkKey(n *node) (*linkKey, []grpc.DialOption) {
	key := &linkKey{authorization: n.router.authorization}
	if !n.mustProve() {
		return key, nil
	}
	return key, []grpc.DialOption{grpc.WithStatsHandler(key)}
}

func (k *linkKey) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	switch {
	case k.connections.Load() > 1:
		return nil, checkstream.ErrUnproved
	case k.authorization == "":
		return map[string]string{}, nil
	}
	return map[string]string{"authorization": k.authorization}, nil
}

func (*linkKey) RequireTransportSecurity() bool { return false }

// TagConn is called for each connection, before it takes a call.
func (k *linkKey) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context {
	k.connections.Add(1)
	return ctx
}

func (*linkKey) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context { return ctx }
func (*linkKey) HandleRPC(context.Context, stats.RPCStats)                       {}
func (*linkKey) HandleConn(context.Context, stats.ConnStats)                     {}
