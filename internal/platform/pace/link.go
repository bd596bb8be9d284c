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
	// A link's round trip is taken once in each echoInterval. Its rate is then multiplied by linkCut if that was late,
	// and otherwise by linkGain, or by firstLinkGain until the first cut.
	echoInterval                     = 10 * time.Millisecond
	linkCut, linkGain, firstLinkGain = 0.7, 1.04, 1.15
	// That round trip is the shortest of up to echoCount echoes, which begin echoGap apart. It is late if all are
	// delayed by over queueDelay. A queue or a long stall does that, and jitter seldom does (journal/refill-jitter.md).
	echoCount, echoGap = 8, time.Millisecond
	queueDelay         = 2 * time.Millisecond
	// A round trip is forgotten after one to two shortestWindows, since a route may grow longer for good.
	shortestWindow = 10 * time.Second
	// A sleep takes at least a millisecond, so a link may send what it has saved up in burstTime, and always one frame.
	burstTime       = 2 * time.Millisecond
	leastBurstBytes = 32 << 10
)

// Link paces bulk data to one peer, so that it leaves the network to checks as slices leave them the processors. It sends
// as fast as it can without lengthening the round trip of a small call. Small virtual machines need that: from a few
// megabytes a second, they stall every connection between the two.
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
	// limited is set if the rate has held a sender back since the last echo. Otherwise there is no reason to raise it.
	limited bool
	gain    float64
}

// NewLink returns a link to the peer that echo makes a small call to.
func NewLink(echo func(context.Context) error) *Link {
	return &Link{echo: echo, limiter: rate.NewLimiter(leastLinkRate, leastBurstBytes), gain: firstLinkGain}
}

// Sent waits for as long as the link needs to carry some bytes. It is safe for concurrent use.
func (l *Link) Sent(ctx context.Context, sizeBytes int) error {
	sizeBytes = min(sizeBytes, leastBurstBytes)
	l.mu.Lock()
	l.limited = l.limited || l.limiter.Tokens() < float64(sizeBytes)
	if !l.echoing && !time.Now().Before(l.echoAt) {
		l.echoing = true
		go l.measure(ctx, l.prompt())
	}
	l.mu.Unlock()
	return l.limiter.WaitN(ctx, sizeBytes)
}

// prompt returns the longest round trip that shows no queue. The caller holds mu.
func (l *Link) prompt() time.Duration {
	return l.shortest + max(queueDelay, l.shortest/4) // Between regions, the round trip varies by itself.
}

// shortestEcho returns the shortest round trip of echoCount echoes, or the first that is prompt. The echoes overlap,
// since a queue would grow while each waited for the last.
func (l *Link) shortestEcho(ctx context.Context, prompt time.Duration) (time.Duration, error) {
	type reply struct {
		took time.Duration
		err  error
	}
	replies := make(chan reply, echoCount)
	for i := range echoCount {
		timer := time.AfterFunc(time.Duration(i)*echoGap, func() {
			began := time.Now()
			err := l.echo(ctx)
			replies <- reply{time.Since(began), err}
		})
		defer timer.Stop()
	}
	shortest := <-replies
	for left := echoCount - 1; left > 0 && shortest.err == nil && shortest.took > prompt; left-- {
		if next := <-replies; next.took < shortest.took {
			shortest = next
		}
	}
	return shortest.took, shortest.err
}

func (l *Link) measure(ctx context.Context, prompt time.Duration) {
	began := time.Now()
	took, err := l.shortestEcho(ctx, prompt)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.echoing, l.echoAt = false, began.Add(echoInterval)
	if err != nil {
		return
	}
	if began.After(l.windowEnd) {
		l.shortest, l.shortestLately, l.windowEnd = cmp.Or(l.shortestLately, took), took, began.Add(shortestWindow)
	}
	l.shortest, l.shortestLately = min(l.shortest, took), min(l.shortestLately, took)
	bytesPerSecond := float64(l.limiter.Limit())
	switch {
	case took > l.prompt():
		bytesPerSecond, l.gain = max(bytesPerSecond*linkCut, leastLinkRate), linkGain
	case l.limited:
		bytesPerSecond *= l.gain
	}
	l.limited = false
	l.limiter.SetLimit(rate.Limit(bytesPerSecond))
	l.limiter.SetBurst(max(int(bytesPerSecond*burstTime.Seconds()), leastBurstBytes))
}
