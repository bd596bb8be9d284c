package router

import (
	"context"
	"slices"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/model/succession"
)

const (
	// surveyTimeout leaves a link the time to finish its greeting.
	surveyTimeout = 2 * time.Second
	// surveyedNodes is the most that one survey asks.
	surveyedNodes = 8
)

// survey refuses a link whose history continues the group's, if a node that the group has used still
// answers for the group's own. The new history is then a copy. Links would show that too, but a proxy
// whose keys have all expired has none, and nor has a client that was paused until they ended.
func (l *link) survey() error {
	if l.relation != succession.Continues {
		return nil
	}
	g := l.node.router.group
	known, addrs := l.node.router.unheard()
	if known.history == l.history { // The group has moved there meanwhile.
		return nil
	}
	ctx, cancel := context.WithTimeout(l.ctx, surveyTimeout)
	defer cancel()
	var asking sync.WaitGroup
	answers := make([]bool, len(addrs))
	for i, addr := range addrs {
		asking.Go(func() {
			if other := g.askGreeting(ctx, addr, &known); other != nil && other.history == known.history {
				answers[i] = true
				g.takeGreeting(other) // Its token shows the copy for what it is from now on.
				cancel()
			}
		})
	}
	if asking.Wait(); slices.Contains(answers, true) {
		return errOldAnswers
	}
	return nil
}

// unheard returns the group's directory, and some addresses of nodes that the group has used and
// that the router has not just failed to use. hasUntriedRival covers the endpoints.
func (r *Router) unheard() (known directory, addrs []string) {
	g := r.group
	g.mu.Lock()
	defer g.mu.Unlock()
	for addr := range g.admitted { // A map gives them in a new order each time.
		n := r.nodes[addr]
		if len(addrs) < surveyedNodes && !slices.Contains(g.config.Endpoints, addr) && (n == nil || n.lastFailure == nil) {
			addrs = append(addrs, addr)
		}
	}
	return g.directory, addrs
}
