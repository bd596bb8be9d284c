package router

import (
	"testing/synctest"
	"time"
)

// LoseTime adds to the clock that each link expects, as if its node's had stood still for that long.
func (r *Router) LoseTime(lost time.Duration) {
	synctest.Wait()
	for l := range r.routes.Load().preferred(0, 0) {
		l.mu.Lock()
		l.clock = l.clock.Add(lost)
		l.mu.Unlock()
	}
}

// LoseTimeOverHTTP is LoseTime for the other nodes that a link's HTTP has reached.
func (r *Router) LoseTimeOverHTTP(lost time.Duration) {
	for l := range r.routes.Load().preferred(0, 0) {
		l.webClocks.mu.Lock()
		for i, g := range l.webClocks.greetings {
			l.webClocks.greetings[i].clock = g.clock.Add(lost)
		}
		l.webClocks.mu.Unlock()
	}
}
