package router

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/checkstream"
)

const (
	keylessInterval = 10 * time.Second
	// keylessNodes is how many are asked besides the endpoints.
	keylessNodes = 3
)

// FollowWithoutKey keeps the group's newest token recent while it has no key that the nodes accept,
// as when its callers' tokens have expired. Otherwise it could not tell an old copy of the disks
// from the cluster. It returns when the context ends.
//
// A node greets a health check that shows the cluster's secret, which an earlier greeting gave.
func (g *Group) FollowWithoutKey(ctx context.Context) {
	for pause.For(ctx, keylessInterval) {
		if !slices.ContainsFunc(g.siblings(), (*Router).mayHaveKey) {
			g.greetWithoutKey(ctx)
		}
	}
}

// mayHaveKey is false for a router that is too new to have been refused, since such may come and go for ever.
func (r *Router) mayHaveKey() bool {
	r.group.mu.Lock()
	defer r.group.mu.Unlock()
	return r.usesDirectory && r.Refusal() == nil
}

// greetWithoutKey moves to another history only if no node answers for the group's own.
func (g *Group) greetWithoutKey(ctx context.Context) {
	g.mu.Lock()
	known, others := g.directory, slices.Collect(maps.Keys(g.admitted)) // A map gives them in a new order each time.
	g.mu.Unlock()
	if known.secret == "" {
		return
	}
	others = slices.DeleteFunc(others, func(addr string) bool { return slices.Contains(g.config.Endpoints, addr) })
	var elsewhere []*link
	for _, addr := range slices.Concat(g.config.Endpoints, others[:min(len(others), keylessNodes)]) {
		switch l := g.askGreeting(ctx, addr, &known); {
		case l == nil:
		case l.history == known.history:
			g.takeGreeting(l)
			return
		default:
			elsewhere = append(elsewhere, l)
		}
	}
	_ = slices.ContainsFunc(elsewhere, g.takeGreeting)
}

// askGreeting returns a link that has only a greeting, or nil.
func (g *Group) askGreeting(ctx context.Context, addr string, known *directory) *link {
	ctx, cancel := context.WithTimeout(ctx, greetTimeout)
	defer cancel()
	conn, err := g.dial(addr, addr, new(atomic.Int64))
	if err != nil {
		return nil
	}
	defer conn.Close()
	challenge, asked := rand.Text(), g.position()
	l := &link{conn: conn, asked: asked, node: &node{addr: addr, endpoint: slices.Contains(g.config.Endpoints, addr), router: &Router{group: g}}}
	l.ctx = metadata.AppendToOutgoingContext(ctx, checkstream.PositionHeader, asked.String(), checkstream.ProofHeader, checkstream.ClientProof(known.secret, challenge))
	header, err := l.askHealth(challenge)
	if err != nil {
		return nil
	}
	l.greeting = greetingOf(header, known.cluster)
	proved := hmac.Equal([]byte(checkstream.Proof(known.secret, challenge, l.history, addr)), []byte(valueOf(header, checkstream.ProofHeader)))
	if _, isOwn := (checkstream.Position{History: l.history}).EpochOf(known.cluster); !isOwn || l.head == "" || (l.node.mustProve() && !proved) {
		return nil
	}
	l.secret = known.secret
	return l
}

// takeGreeting judges a greeting as any link's, and reports whether it was admitted.
func (g *Group) takeGreeting(l *link) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	defer delete(g.links, l)
	return g.admit(l) == nil
}
