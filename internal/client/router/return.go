package router

import (
	"cmp"
	"time"
)

// A lost region's nodes come back one at a time, and the first would get all of its checks. Overload is usually refused,
// so that it does not spread. But the other regions have just been taking these checks, so for returnTime they keep
// those for which the home region is not ready.
const returnTime = 10 * time.Second

// noteAway notes that a check has found no node in the home region.
func (r *Router) noteAway() { r.returningUntil.Store(int64(time.Since(r.group.started) + returnTime)) }

func (r *Router) isReturning() bool {
	until := time.Duration(r.returningUntil.Load())
	return until != 0 && time.Since(r.group.started) < until
}

// unlessReturning returns the home region's link for a check, unless that is better left to another region for now.
func (r *routes) unlessReturning(home *link, t *target) *link {
	if !home.node.router.isReturning() {
		return home
	}
	lacksOwner := t.located && r.owner(t) == nil
	if lacksOwner || home.progress() == overloaded {
		return cmp.Or(r.elsewhere(t), home)
	}
	return home
}
