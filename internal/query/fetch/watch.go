package fetch

import (
	"time"

	"quillhouse.example/pemba/internal/platform/pause"
)

// watch hedges the requests of a peer that has become slow, and reports whether the link still needs watching.
// Requests that are late for other reasons, such as a stuck disk, are found by a rarer sweep.
func (l *link) watch(now time.Time, pingGap time.Duration) bool {
	l.mu.Lock()
	if len(l.unanswered) > 0 && now.Sub(l.unanswered[0]) > l.patience() {
		l.state.CompareAndSwap(int32(good), int32(slow))
	}
	l.silent.Store(len(l.unanswered) > 0 && now.Sub(l.unanswered[0]) > regionPatience)
	isSlow := l.health() == slow
	if isSlow && len(l.unanswered) == 0 && now.Sub(l.lastDue) > pingGap {
		l.makeDue(now)
	}
	var late, lost []*flight
	if isSlow && !l.wasSlow || now.Sub(l.lastSweep) > regionPatience {
		l.lastSweep = now
		for id, r := range l.pending.all() {
			switch age := now.Sub(r.sent); {
			case age > flightTimeout:
				l.pending.take(id)
				lost = append(lost, r.flight)
			case isSlow || age > l.patience()+regionPatience:
				late = append(late, r.flight)
			}
		}
	}
	l.wasSlow = isSlow
	busy := isSlow || l.pending.open > 0 || len(l.unanswered) > 0
	l.mu.Unlock()
	for _, fl := range late {
		l.fetcher.hedge(fl, now)
	}
	for _, fl := range lost {
		l.fetcher.missed(fl, errSilent)
	}
	return busy
}

// watchLinks sleeps while no link has anything outstanding.
func (f *Fetcher) watchLinks() {
	for {
		select {
		case <-f.active:
		case <-f.ctx.Done():
			return
		}
		for busy := true; busy && pause.For(f.ctx, watchEvery); {
			var links []*link
			for _, l := range f.links.Range {
				links = append(links, l.(*link))
			}
			busy = false
			var pingGap time.Duration
			for _, l := range links {
				if l.health() == slow {
					pingGap += pingEvery
				}
			}
			for _, l := range links {
				busy = l.watch(time.Now(), max(pingEvery, pingGap)) || busy
			}
		}
	}
}
