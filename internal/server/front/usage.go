package front

import "time"

// usage measures how many cores the workers keep busy, and with how many calls.
type usage struct {
	cores float64
	// perSecond is smoothed over a few samples.
	perSecond float64
	// busy adds up the slices that have ended since, when so many calls had arrived.
	busy  time.Duration
	since time.Time
	calls int
}

// update takes the count of all calls so far, and reports whether it has taken a new sample.
func (u *usage) update(now time.Time, calls int) bool {
	elapsed := now.Sub(u.since)
	if elapsed < sampleTime {
		return false
	}
	weight := min(float64(elapsed)/float64(8*sampleTime), 1)
	perSecond := u.perSecond + weight*(float64(calls-u.calls)/elapsed.Seconds()-u.perSecond)
	*u = usage{cores: float64(u.busy) / float64(elapsed), perSecond: perSecond, since: now, calls: calls}
	return true
}

// recentWork is for Traffic. The load rises with the first sample of a flood.
func (l *loop) recentWork() (perSecond, load float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.usage.since) > callingTime {
		return 0, 0
	}
	return l.usage.perSecond, max(l.ticker.load, l.usage.cores/float64(l.maxWorkers))
}
