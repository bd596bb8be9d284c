package router

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/checkstream"
)

// censusSize is how many connections a census makes. A balancer that chooses at random between two clusters of one size
// gives them all to a given one once in 65,536 times.
const censusSize = 16

// census finds out, with no key, what is behind an endpoint at which another history has greeted.
// Its connections stay open until it ends, so that a balancer which counts connections spreads them too.
type census struct {
	history string
	done    chan struct{}
	// The group's mutex guards these, until done is closed. sightings stays nil if the census's router was closed.
	sightings []sighting
	ended     time.Time
}

// sighting is what one connection reached.
type sighting struct {
	// history is empty unless a node answered. A proxy answers for itself.
	history           string
	answered, serving bool
}

// awaitCensus returns nil if the link ends first. The census then goes on, for the next try and for other keys.
func (l *link) awaitCensus(began time.Time) []sighting {
	n, g := l.node, l.node.router.group
	g.mu.Lock()
	c := g.censuses[n.addr]
	if c == nil || c.history != l.history || (!c.ended.IsZero() && began.Sub(c.ended) > 2*maxRedial) {
		c = &census{history: l.history, done: make(chan struct{})}
		g.censuses[n.addr] = c
		isRestore := l.cluster != g.directory.cluster
		n.router.running.Go(func() { c.take(n, isRestore, healthTimeout+time.Since(began)) })
	}
	g.mu.Unlock()
	select {
	case <-c.done:
	case <-l.life.Done():
		return nil
	}
	for _, s := range c.sightings {
		l.noteOther(s.history)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.censuses[n.addr] == c {
		delete(g.censuses, n.addr)
	}
	return c.sightings
}

// take hurries after what may be a cold start. Silence counts against a restore, so there it makes a few connections
// at a time: all of a cluster's clients come at once, and a node takes only so many handshakes in a second.
// With single connections or regular pauses, two clients could take turns at a balancer, and each see one cluster.
func (c *census) take(n *node, isRestore bool, hurry time.Duration) {
	defer close(c.done)
	ctx, cancel := context.WithCancel(n.router.ctx)
	defer cancel()
	sightings := make([]sighting, censusSize)
	burstSize, patience := censusSize, hurry
	if isRestore {
		burstSize, patience = 4, greetTimeout
	}
	var took time.Duration
	for burst := range slices.Chunk(sightings, burstSize) {
		pause.For(ctx, rand.N(took+1))
		began := time.Now()
		var asking sync.WaitGroup
		for i := range burst {
			asking.Go(func() { burst[i] = n.sight(ctx, patience) })
		}
		if asking.Wait(); slices.Contains(burst, sighting{}) {
			break
		}
		took = time.Since(began)
	}
	n.router.group.mu.Lock()
	defer n.router.group.mu.Unlock()
	if c.ended = time.Now(); ctx.Err() == nil {
		c.sightings = sightings
	}
}

// sight makes a connection that lasts as long as ctx.
func (n *node) sight(ctx context.Context, patience time.Duration) sighting {
	conn, err := n.router.group.dial(n.addr, new(atomic.Int64))
	if err != nil {
		return sighting{}
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	header, serving, err := askHealth(ctx, conn, anyChallenge)
	code := status.Code(err)
	return sighting{history: valueOf(header, checkstream.HistoryHeader), answered: code != codes.Unavailable && code != codes.DeadlineExceeded, serving: serving}
}

// noteOther takes the history that another connection to the link's address has reached. If that is a new heir, the link
// is renewed, since only a greeting shows that the address still leads to the group's own cluster too.
func (l *link) noteOther(history string) {
	g := l.node.router.group
	g.mu.Lock()
	defer g.mu.Unlock()
	if l.node.endpoint && history != "" && history != l.history && history != g.directory.history && !g.meet(l.node, history, time.Now()).stray {
		pause.Wake(l.renew)
	}
}

// nameStray asks which history a standard call has reached. gRPC keeps the connection that it made for that.
func (l *link) nameStray() {
	ctx, cancel := context.WithTimeout(l.ctx, l.node.patience())
	defer cancel()
	header, _, _ := askHealth(ctx, l.conn, anyChallenge)
	l.noteOther(valueOf(header, checkstream.HistoryHeader))
}
