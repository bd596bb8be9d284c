package fetch

import (
	"sync"
	"time"
)

// gathering holds the links that have requests to send. The zero value is empty.
type gathering struct {
	mu    sync.Mutex // Guards links. It is taken after a link's lock.
	links []*link
}

func (g *gathering) add(l *link) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.links = append(g.links, l)
}

// Flush sends what Fetch has asked of peers, so that a batch of checks costs each peer one frame.
// A link that has only just sent one waits for a later Flush, or for its peer's acknowledgement.
func (f *Fetcher) Flush() {
	var room [32]*link
	g := &f.gathering
	g.mu.Lock()
	links := append(room[:0], g.links...)
	g.links = g.links[:0]
	g.mu.Unlock()
	if len(links) == 0 {
		return
	}
	now := time.Now()
	for _, l := range links {
		l.flush(now)
	}
}
