package mesh

import (
	"slices"
	"sync"
	"time"
)

// stallTime is twice the longest round trip between regions.
const stallTime = time.Second

// lobby holds the connections that have yet to show credentials. Anybody can open those, so when it is full a newcomer
// takes the place of one whose handshake has not begun or has stalled, or else of one from a host that has more. It takes
// no other's, since peers that all connect at once would then keep each other from finishing.
type lobby struct {
	limit int

	mu sync.Mutex // guards guests
	// guests is in order of arrival.
	guests []*guest
}

// enter reports whether there was room.
func (l *lobby) enter(g *guest) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.guests) >= l.limit {
		i := l.displaced(g.host)
		if i < 0 {
			return false
		}
		_ = l.guests[i].Close()
		l.guests = slices.Delete(l.guests, i, i+1)
	}
	l.guests = append(l.guests, g)
	g.inLobby.Store(true)
	return true
}

// displaced returns the index of the guest that gives way to one from a host, or -1.
func (l *lobby) displaced(host string) int {
	now := time.Now()
	isIdle := func(g *guest) bool {
		since := g.awaitedSince.Load()
		return !g.spoke.Load() || g.isAt(queued) || (since != nil && (!g.answered.Load() || now.Sub(*since) > stallTime))
	}
	if i := slices.IndexFunc(l.guests, isIdle); i >= 0 {
		return i
	}
	counts, most := map[string]int{}, 0
	for _, g := range l.guests {
		counts[g.host]++
		most = max(most, counts[g.host])
	}
	if most <= 2*(counts[host]+1) {
		return -1
	}
	return slices.IndexFunc(l.guests, func(g *guest) bool { return counts[g.host] == most })
}

func (l *lobby) leave(g *guest) {
	g.inLobby.Store(false)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.guests = slices.DeleteFunc(l.guests, func(other *guest) bool { return other == g })
}
