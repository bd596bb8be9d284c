package budget

import "time"

const (
	// Patience is how long a call may hold memory while it waits for a client that does nothing.
	Patience = 30 * time.Second
	// A client that was sent more than firstBytes gets a second for each slowBytes of the rest, up to maxPatience.
	firstBytes  = 64 << 10
	slowBytes   = 256
	maxPatience = 12 * time.Hour
)

// Abandoned reports whether to give up on a client that was sent so much of a response, and has since asked for no more.
//
// A client's library may take in megabytes, and say nothing until the application has worked through half of them.
// That looks just like one that has stopped. So it gets the time to do so, unless others need the memory.
func (g *Grant) Abandoned(sentBytes int, silence time.Duration) bool {
	reading := min(time.Duration((sentBytes-firstBytes)/slowBytes)*time.Second, maxPatience)
	return silence >= Patience && (silence >= reading || g.crowded())
}

// crowded reports whether the grant's account has over half of what it may hold, or the grant has the only overdraft.
func (g *Grant) crowded() bool {
	if g == nil {
		return true
	}
	b := g.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.overdrawn[g.account.kind] == g || 2*g.account.heldBytes > b.limitBytes-b.usedBytes
}
