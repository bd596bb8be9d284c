package pace

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// leastLinkRate is the bytes a second that copying keeps however long the queues are.
	leastLinkRate = 2 << 20
	// After a hold, a link may keep a rate of unprovedFactor times what has been proved.
	// If there was a queue, what is over the proved rate is also cut, by at most linkCut.
	unprovedFactor, linkCut = 1.5, 0.9
	// A link's round trip is taken once in each echoInterval. If that was prompt, its rate is multiplied by linkGain, or by
	// firstLinkGain until it has met a queue.
	echoInterval            = 10 * time.Millisecond
	linkGain, firstLinkGain = 1.04, 1.15
	// That round trip is the shortest of a round of echoes. It is late if all are delayed by over queueDelay.
	// A queue or a long stall does that, and jitter seldom does (journal/refill-jitter.md).
	queueDelay = 2 * time.Millisecond
	// Lateness that lasts for drainingRounds of a hold is not the link's doing, and up to mostAmbient is allowed for.
	// That allowance loses a part in ambientDecay with each prompt round.
	drainingRounds, mostAmbient, ambientDecay = 4, 16 * time.Millisecond, 128
	// A round trip is forgotten after one to two shortestWindows, since a route may grow longer for good.
	shortestWindow = 10 * time.Second
	// A sleep takes at least a millisecond, so a link may send what it has saved up in burstTime, and always one frame.
	burstTime       = 2 * time.Millisecond
	leastBurstBytes = 32 << 10
)

// Link paces bulk data to one peer, so that it leaves the network to checks as slices leave them the processors. It sends
// as fast as it can without lengthening the round trip of a small call.
//
// A late echo means a queue, or a host that has stalled. Either way the link holds back until an echo is prompt again, which
// empties any queue. After a queue it slows towards the best rate that the wire has lately been proved to carry. A stall
// costs only its own length, unless the copy is what causes the stalls.
// journal/refill-stalls.md has the rules that lost.
type Link struct {
	echo    func(context.Context) error
	limiter *rate.Limiter

	mu sync.Mutex // guards the fields below
	// echoAt is when the next echo is due, unless one is under way.
	echoAt  time.Time
	echoing bool
	// shortest is the round trip with no queue, and shortestLately the least since the window that ends at windowEnd began.
	shortest, shortestLately time.Duration
	windowEnd                time.Time
	// ambient is how late echoes have lately been while the link held back, as when either end's processors are saturated.
	ambient time.Duration
	// limited is set if the rate has held a sender back since the last echo. Otherwise there is no reason to raise it.
	limited bool
	gain    float64
	// hold is set from when echoes are late until one is prompt.
	hold    *hold
	carried carried
	stalls  stallGuard
}

// hold keeps senders to the least rate, until its context ends.
type hold struct {
	ctx     context.Context
	end     context.CancelFunc
	trickle *rate.Limiter
}

// NewLink returns a link to the peer that echo makes a small call to.
func NewLink(echo func(context.Context) error) *Link {
	return &Link{echo: echo, limiter: rate.NewLimiter(leastLinkRate, leastBurstBytes), gain: firstLinkGain}
}

// Sent waits for as long as the link needs to carry some bytes. It is safe for concurrent use.
func (l *Link) Sent(ctx context.Context, sizeBytes int) error {
	sizeBytes = min(sizeBytes, leastBurstBytes)
	l.mu.Lock()
	l.carried.sentBytes += sizeBytes
	l.limited = l.limited || l.limiter.Tokens() < float64(sizeBytes)
	if !l.echoing && !time.Now().Before(l.echoAt) {
		l.echoing = true
		go l.measure(ctx)
	}
	l.mu.Unlock()
	if err := l.limiter.WaitN(ctx, sizeBytes); err != nil {
		return err
	}
	l.mu.Lock()
	h := l.hold
	l.mu.Unlock()
	if h == nil || h.trickle.WaitN(h.ctx, sizeBytes) == nil {
		return nil
	}
	return l.limiter.WaitN(ctx, sizeBytes) // The hold has ended, and all who waited would otherwise send at once.
}

// prompt returns the longest round trip that shows no queue. The caller holds mu.
func (l *Link) prompt() time.Duration { return l.shortest + l.ambient + l.slack() }

// slack is the longest queue that is borne. The caller holds mu.
func (l *Link) slack() time.Duration {
	return max(queueDelay, l.shortest/4) // Between regions, the round trip varies by itself.
}

// measure makes rounds of echoes until one is prompt, or fails.
func (l *Link) measure(ctx context.Context) {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.goOn()
	isQueued := false
	for round, last := 0, time.Duration(0); ; round++ {
		began, prompt := l.carried.now(), l.prompt()
		l.echoAt = began.at.Add(echoInterval)
		l.mu.Unlock()
		echoes, err := sendEchoes(ctx, l.echo, prompt, l.noteOverdue)
		l.mu.Lock()
		if err != nil {
			return
		}
		took := echoes.shortest
		// A queue of the link's own would be shrinking, and a longer one than is allowed for says nothing of what follows it.
		if round >= drainingRounds && took >= last && last-l.shortest <= mostAmbient {
			l.ambient = max(l.ambient, last-l.shortest)
		}
		if last = took; l.isPrompt(took) {
			l.adjust(began, isQueued)
			return
		}
		isQueued = isQueued || (round == 0 && echoes.showQueue())
		l.holdBack()
		l.stalls.add(echoes.silence-l.shortest, l.ambient+l.slack())
	}
}

// goOn ends the echoes, and any hold. The caller holds mu.
func (l *Link) goOn() {
	if l.hold != nil {
		l.limiter.AllowN(time.Now(), max(int(l.limiter.Tokens()), 0)) // A burst would make the next echo late too.
		l.hold.end()
	}
	l.hold, l.echoing = nil, false
}

// isPrompt learns from a round trip, and judges it. The caller holds mu.
func (l *Link) isPrompt(took time.Duration) bool {
	if now := time.Now(); now.After(l.windowEnd) {
		l.shortest, l.shortestLately, l.windowEnd = cmp.Or(l.shortestLately, took), took, now.Add(shortestWindow)
	}
	l.shortest, l.shortestLately = min(l.shortest, took), min(l.shortestLately, took)
	return took <= l.prompt()
}

func (l *Link) noteOverdue() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.windowEnd.IsZero() { // Until the first reply, nothing is known to be late.
		l.holdBack()
	}
}

// holdBack begins a hold, unless there is one. The caller holds mu.
func (l *Link) holdBack() {
	if l.hold == nil {
		l.hold = &hold{trickle: rate.NewLimiter(leastLinkRate, leastBurstBytes)}
		l.hold.ctx, l.hold.end = context.WithCancel(context.Background())
		l.hold.trickle.AllowN(time.Now(), leastBurstBytes)
	}
}

// adjust sets the rate after a prompt echo. The caller holds mu.
func (l *Link) adjust(began progress, wasQueued bool) {
	l.carried.add(began, l.slack())
	bytesPerSecond := float64(l.limiter.Limit())
	switch {
	case l.hold != nil:
		proved := l.carried.bestRate(l.slack())
		if bytesPerSecond = min(bytesPerSecond, unprovedFactor*proved); wasQueued {
			bytesPerSecond, l.gain = min(bytesPerSecond, max(proved, linkCut*bytesPerSecond)), linkGain
		}
	case l.limited:
		bytesPerSecond *= l.gain
	}
	bytesPerSecond = max(l.stalls.limit(bytesPerSecond), leastLinkRate)
	l.limited, l.ambient = false, l.ambient-l.ambient/ambientDecay
	l.limiter.SetLimit(rate.Limit(bytesPerSecond))
	l.limiter.SetBurst(max(int(bytesPerSecond*burstTime.Seconds()), leastBurstBytes))
}
