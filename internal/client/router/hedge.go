package router

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/protocol/checkstream"
)

// A node acknowledges every message at once, so a late acknowledgement tells a node that has stalled from one with
// slow checks. Such a node is behind. New checks then go to another owner, and those that it holds are hedged:
// they are sent to the other owner too, and the first answer counts.
const (
	// lateTime, beyond the node's distance, is how long a message may go unacknowledged.
	lateTime = 3 * time.Millisecond
	// confirmTime then lets a router that was itself paused read what has arrived.
	confirmTime = time.Millisecond
	// After a link's first maxHedges, it may hedge only one check in hedgeCost. So nodes that are all slow get little more to do.
	hedgeCost = 8
	maxHedges = 1024
)

func (l *link) progress() progress {
	p := progress(l.lastProgress.Load())
	if l.flooded.Load() && l.timeForEach.Load() > 0 {
		// To wait until the oldest message was young would be to wait until the node had nothing left to do.
		if p = min(p, behind); l.expectedWait() > maxExpectedWait {
			p = overloaded
		}
	}
	if p == overloaded && max(l.held.Load(), l.unread.Load()) < leastBacklog && !l.busy.Load() {
		return behind
	}
	return p
}

// noteRead takes the node's count of the messages that it has read. The caller holds l.mu.
func (l *link) noteRead(read uint16, now time.Time) {
	counts, messages := &l.node.router.group.Counts, l.queue.newlyRead(read)
	for _, sent := range l.queue.unread[:messages] {
		counts.Trips.Add(1)
		counts.TripNanos.Add(uint64(max(now.Sub(sent), 0)))
	}
	p := l.queue.update(read, now, l.node.roundTrip())
	// This node is getting an overloaded one's checks too, so its wait would be far too long by the time that it had been seen to grow.
	if waitsLong := l.queue.last.Equal(now); waitsLong && p == behind && l.node.router.routes.Load().anyOverloaded() {
		p, l.queue.grew = overloaded, true
	}
	l.lastProgress.Store(int32(p))
	l.busy.Store(l.queue.isBusy(now))
	flooded, unread := l.queue.grew && l.queue.isLong(now), l.unread.Add(-int32(l.intake.read(messages)))
	l.flooded.Store(flooded)
	queues := unread >= leastBacklog && (flooded || l.queue.lastWait > lateTime)
	l.timeForEach.Store(int64(l.intake.update(now, queues)))
	l.setAlarm(now)
}

func (r *routes) anyOverloaded() bool {
	return slices.ContainsFunc(r.usual, func(n *node) bool {
		l := n.up()
		return l != nil && l.progress() == overloaded
	})
}

// setAlarm times the oldest message that is unacknowledged. The caller holds l.mu.
func (l *link) setAlarm(now time.Time) {
	l.confirming = false
	if len(l.queue.unread) == 0 {
		l.alarm.Stop()
		return
	}
	l.alarm.Reset(l.queue.unread[0].Sub(now) + l.node.roundTrip() + lateTime)
}

// ring is what the alarm does.
func (l *link) ring() {
	r := l.node.router
	for _, h := range l.fallBehind() {
		if h.to.enqueue(&h.second, nil) {
			r.group.Counts.Hedged.Add(1)
		}
	}
}

// fallBehind marks the node as behind, once that is confirmed, and returns hedges for the checks that have a better place to go.
func (l *link) fallBehind() (hedges []*hedge) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue.unread) == 0 || l.ended {
		return nil
	}
	if !l.confirming {
		l.confirming = true
		l.alarm.Reset(confirmTime)
		return nil
	}
	l.lastProgress.CompareAndSwap(int32(keepingUp), int32(behind))
	if l.busy.Load() && l.awaitBusyNode(time.Now()) {
		return nil
	}
	if l.queue.isLong(time.Now()) { // The other owner has had this one's new checks meanwhile, and needs no more.
		return nil
	}
	hedges, unhedged := l.hedgePending()
	if unhedged { // Another owner may catch up. The longer that takes, the less often it is worth looking.
		l.alarm.Reset(max(confirmTime, time.Since(l.queue.unread[0])/4))
	}
	return hedges
}

// hedgePending also reports whether some checks had no better place to go. In a flood none has, and
// it would look at thousands of them after each message. The caller holds l.mu.
func (l *link) hedgePending() (hedges []*hedge, unhedged bool) {
	r := l.node.router
	routes := r.routes.Load()
	if best := routes.anyAtHome(&target{desperate: true}); best == nil || best.progress() != keepingUp {
		return nil, l.hedgeCredit >= hedgeCost && l.held.Load() > 0
	}
	for id, k := range l.pending.all() {
		if l.hedgeCredit < hedgeCost {
			break
		}
		if k.hedged || k.extra {
			continue
		}
		if other := routes.atHome(&k.target); other != nil && other.progress() == keepingUp {
			h := newHedge(r, k, other)
			l.pending.set(id, &h.first)
			hedges = append(hedges, h)
			l.hedgeCredit -= hedgeCost
		} else {
			unhedged = true
		}
	}
	return hedges, unhedged
}

// awaitBusyNode marks the node as overloaded once a message has waited too long. A busy node reads all of a small client's
// messages at once, so its acknowledgements never show a queue. It reports false if the node is no longer busy. The caller holds l.mu.
func (l *link) awaitBusyNode(now time.Time) bool {
	if !l.queue.isBusy(now) {
		return false
	}
	if left := l.queue.unread[0].Sub(now) + l.node.roundTrip() + maxQueueTime; left > 0 {
		l.alarm.Reset(left)
	} else {
		l.lastProgress.Store(int32(overloaded))
	}
	return true
}

// hedge stands between a caller's check and two copies of it, which are on different links.
type hedge struct {
	router *Router
	// original is nil once it has been ended.
	original      atomic.Pointer[Check]
	first, second Check
	// to is the second's link.
	to *link

	// ending keeps the original from being ended while its receiver is asked, and guards cancelled.
	ending    sync.Mutex
	cancelled bool
}

func newHedge(r *Router, k *Check, to *link) *hedge {
	h := &hedge{router: r, first: *k, second: *k, to: to}
	h.original.Store(new(*k))
	h.first.Query = *k.Query.Clone() // Either copy may outlast the caller's check.
	h.second.Query = h.first.Query
	h.first.hedged, h.first.Receiver = true, h
	h.second.hedged, h.second.extra, h.second.Receiver = true, true, answersOnly{h}
	return h
}

// Checked ends the caller's check, unless the other copy has.
func (h *hedge) Checked(answer *checkstream.Reply, err error) {
	h.ending.Lock()
	k := h.original.Swap(nil)
	h.ending.Unlock()
	if k != nil {
		h.router.finish(k, answer, err)
	}
}

// isDecided reports whether a check is the first copy of one that the second has answered.
func isDecided(k *Check) bool {
	h, ok := k.Receiver.(*hedge)
	return ok && h.original.Load() == nil
}

// answersOnly keeps the failure of a second copy from failing a check that the first may yet answer.
type answersOnly struct{ *hedge }

func (a answersOnly) Checked(answer *checkstream.Reply, err error) {
	if err == nil {
		a.hedge.Checked(answer, nil)
	}
}
