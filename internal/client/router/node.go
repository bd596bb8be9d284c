package router

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// A node that is down is tried again after a pause that doubles between these.
	minRedial, maxRedial = 50 * time.Millisecond, time.Second
	// maxLinkAge makes a client follow an address that has been pointed elsewhere, even through a proxy that
	// keeps its connections for ever.
	maxLinkAge = 5 * time.Minute
)

// node keeps a link open to one address. It is up from the node's greeting until the link ends,
// as it does when the node stops, stalls or cannot prove itself fresh.
type node struct {
	router *Router
	addr   string
	// endpoint is set if the caller gave the address.
	endpoint bool
	cancel   context.CancelFunc
	// lastFailure is why the last try to connect failed, if it did. The group's mutex guards it.
	lastFailure error
	// failed repeats whether there is one, for a call that waits.
	failed atomic.Bool

	link atomic.Pointer[link] // the newest, which may have ended
	// distance is the shortest time.Duration that a round trip has taken, or zero before the first.
	distance atomic.Int64
	// overloadedAt is when it last refused a check for that reason, from the group's start, or zero.
	overloadedAt atomic.Int64

	speedMu sync.Mutex // guards speed
	speed   speed
	// slow repeats speed.Slow for routing, which takes no lock.
	slow atomic.Bool
}

// up returns the link for new calls, or nil.
func (n *node) up() *link {
	if l := n.link.Load(); l != nil && l.ctx.Err() == nil {
		return l
	}
	return nil
}

func (n *node) roundTrip() time.Duration { return time.Duration(n.distance.Load()) }

// run connects again and again until ctx ends. A link that still stands is used until the next has been greeted.
func (n *node) run(ctx context.Context) {
	for wait := minRedial; ctx.Err() == nil; wait = min(2*wait, maxRedial) {
		l, err := connectFirst(ctx, n, n.connect, func(l *link) { l.sever(errReplaced) })
		n.router.group.mu.Lock()
		n.lastFailure = err
		n.router.group.mu.Unlock()
		n.failed.Store(err != nil)
		if err == nil {
			wait = minRedial
			n.router.outage.noteTrouble(n, nil)
			n.replace(l)
			n.router.outage.noteChange()
			select {
			case <-l.ctx.Done():
				err = context.Cause(l.ctx)
			case <-l.renew:
			case <-time.After(maxLinkAge):
				l.acceptDistance()
			case <-ctx.Done():
			}
		}
		if err != nil && ctx.Err() == nil {
			n.router.outage.noteTrouble(n, err)
		}
		if wrongCluster(err) { // A balancer that deals in turn must not always pick that node.
			pause.For(ctx, rand.N(wait))
			continue
		}
		pause.For(ctx, wait)
	}
	n.replace(nil)
}

// replace leaves the last link the time to finish its calls.
func (n *node) replace(next *link) {
	if last := n.link.Swap(next); last != nil && last.ctx.Err() == nil {
		time.AfterFunc(callTimeout, func() { last.cancel(errReplaced) })
	}
}
