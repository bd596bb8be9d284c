package router

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/platform/pause"
)

// A node answers every message at once, if only with a sign of life, so silence tells a node that has stopped
// from one with slow checks. Both limits are in addition to the node's distance.
const (
	// After silentTime a node is passed over for another owner, until it is heard again.
	silentTime = 3 * time.Millisecond
	// confirmTime then lets a router that was itself paused read what has arrived.
	confirmTime = time.Millisecond
	// After stallTime its link ends.
	stallTime     = 250 * time.Millisecond
	watchInterval = 50 * time.Millisecond
	// idlePing is well within the time after which a node ends an idle stream.
	idlePing = 10 * time.Second

	// A silent node may still be working on the checks that leave it. So only one check in moveCost may do
	// that, after the first maxMoves, and nodes that are all slow get little more to do.
	moveCost = 4
	maxMoves = 1024
)

var errStalled = status.Error(codes.Unavailable, "the node has stopped answering")

// silence is what a link knows of its node's signs of life. It is guarded by the link's mutex.
type silence struct {
	// awaited is set from a message to the next that comes back. alarm runs meanwhile, and is confirming the second time.
	awaited, confirming bool
	pingWanted          bool
	alarm               *time.Timer
	// sentAt is when the awaited message left. It is timed if the node had no others to answer.
	sentAt time.Time
	timed  bool
	// moveCredit grows by one for each check.
	moveCredit int

	watching bool
	// unheard counts watches rather than time, so that a router that was itself paused blames nobody.
	unheard time.Duration
}

func (l *link) initSilence() {
	l.moveCredit = maxMoves * moveCost
	l.alarm = time.AfterFunc(time.Hour, l.overdue)
	l.alarm.Stop()
}

// sent notes that a message is leaving with some checks. The caller holds l.mu.
func (l *link) sent(now time.Time, checks int) {
	l.moveCredit = min(l.moveCredit+checks, maxMoves*moveCost)
	if l.awaited || l.ended {
		return
	}
	l.awaited, l.confirming, l.pingWanted = true, false, false
	l.sentAt, l.timed = now, checks > 0 && checks == len(l.pending)-len(l.free)
	l.alarm.Reset(silentTime + l.node.roundTrip())
	l.startWatching()
}

// needsPing reports whether the node is due to be asked for a sign of life. The caller holds l.mu.
func (l *link) needsPing(now time.Time) bool {
	return !l.awaited && (l.pingWanted || now.Sub(l.sentAt) >= idlePing)
}

func (l *link) ping() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pingWanted = !l.awaited
	pause.Wake(l.queued)
}

func (l *link) heard() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.awaited && l.timed {
		l.node.measured(time.Since(l.sentAt))
	}
	l.awaited, l.unheard = false, 0
	l.alarm.Stop()
	l.silent.Store(false)
}

// overdue marks the node as silent, and moves the checks that have a better place to go. Each moves only once, or it might
// never stay anywhere for long enough.
func (l *link) overdue() {
	var moved []*Check
	l.mu.Lock()
	switch {
	case !l.awaited || l.ended:
	case !l.confirming:
		l.confirming = true
		l.alarm.Reset(confirmTime)
	default:
		l.silent.Store(true)
		v := l.caller.view.Load()
		moved = l.take(func(k *Check) bool {
			if other := v.usualLink(&k.target); k.moved || l.moveCredit < moveCost || other == nil || !other.prompt() {
				return false
			}
			k.moved = true
			l.moveCredit -= moveCost
			return true
		})
		if l.held.Load() > 0 {
			l.alarm.Reset(silentTime) // Another owner may be prompt by then.
		}
	}
	l.mu.Unlock()
	l.caller.resend(moved, l.node)
}

func (l *link) addStandard(delta int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.standard += delta
	l.startWatching()
}

func (l *link) startWatching() {
	if !l.watching {
		l.watching, l.unheard = true, 0
		time.AfterFunc(watchInterval, l.watch)
	}
}

// watch runs while the node owes anything. It pings a quiet node, ends the link to a stalled one, and ends expired checks.
func (l *link) watch() {
	l.mu.Lock()
	l.watching = (l.awaited || l.held.Load() > 0 || l.standard > 0) && l.ctx.Err() == nil
	if l.watching {
		time.AfterFunc(watchInterval, l.watch)
		l.unheard += watchInterval
	}
	quiet, unheard, now := l.watching && l.unheard > watchInterval, l.unheard, time.Now()
	expired := l.take(func(k *Check) bool { return now.After(k.Expires) })
	l.mu.Unlock()
	l.caller.resend(expired, l.node)
	switch {
	case !quiet:
	case unheard > stallTime+l.node.roundTrip():
		l.cancel(errStalled)
	case l.silent.Load():
		// Its whole region may be gone, and the other nodes should not be found out one after another.
		v := l.caller.view.Load()
		for _, line := range v.lines[:v.home] {
			if other := line.link.Load(); other != nil {
				other.ping()
			}
		}
	default:
		l.ping()
	}
}
