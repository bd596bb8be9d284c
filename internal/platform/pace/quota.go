package pace

import (
	"sync"
	"sync/atomic"
	"time"
)

// Quota is a key's own row in the table of rules. The other rows share out a busy node, and this one refuses calls
// however idle the node is. A zero means no limit.
type Quota struct {
	// Rate is in requests a second, of which a second's worth may come at once.
	Rate int
	// Concurrency is the most calls in progress.
	Concurrency int
}

// Account is what one key has asked of one node. The zero value is ready to use.
type Account struct {
	requests   [classes]atomic.Uint64
	refusals   atomic.Uint64
	inProgress atomic.Int64
	watched    atomic.Int64

	mu sync.Mutex // guards the fields below
	// owed is the requests that the rate had not yet paid for at the time settled.
	owed, rate float64
	settled    time.Time
}

// settle pays off the time that has passed. A change of rate never lengthens the wait for what was spent before it.
func (a *Account) settle(q Quota) {
	now, rate := time.Now(), float64(q.Rate)
	faster := max(a.rate, rate)
	a.owed = max(0, a.owed-faster*now.Sub(a.settled).Seconds()) * (rate / faster)
	a.rate, a.settled = rate, now
}

// Spend takes n requests from a quota, or else says how long to wait. A call may be larger than a second's worth,
// so it needs room only for its first request, and the key then waits out the rest.
func (a *Account) Spend(q Quota, n int) (wait time.Duration) {
	if q.Rate == 0 {
		return 0
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.settle(q)
	if excess := a.owed + 1 - a.rate; excess > 0 {
		a.refusals.Add(1)
		return time.Duration(excess/a.rate*float64(time.Second)).Truncate(time.Millisecond) + time.Millisecond
	}
	a.owed += float64(n)
	return 0
}

// Owe adds to what was spent, for a call that has turned out to hold more requests.
func (a *Account) Owe(q Quota, n int) {
	if q.Rate > 0 {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.settle(q)
		a.owed += float64(n)
	}
}

// Begin reports whether a quota has room for another call, which must then End.
func (a *Account) Begin(q Quota) bool {
	for {
		n := a.inProgress.Load()
		if q.Concurrency > 0 && n >= int64(q.Concurrency) {
			a.refusals.Add(1)
			return false
		}
		if a.inProgress.CompareAndSwap(n, n+1) {
			return true
		}
	}
}

// End gives back what Begin took.
func (a *Account) End() { a.inProgress.Add(-1) }

// Watch adds to the number of checks that the key's streams watch, and returns the new number.
func (a *Account) Watch(more int) int { return int(a.watched.Add(int64(more))) }

// Count notes requests that were let in.
func (a *Account) Count(class Class, n int) { a.requests[class].Add(uint64(n)) }

// Usage is a copy of an account's counts.
type Usage struct {
	// Requests is by the name of their class.
	Requests   map[string]uint64
	Refusals   uint64
	InProgress int64
}

// Usage returns the counts since the node started.
func (a *Account) Usage() Usage {
	u := Usage{Requests: map[string]uint64{}, Refusals: a.refusals.Load(), InProgress: a.inProgress.Load()}
	for class, name := range [Upkeep]string{Reads: "reads", Checks: "checks", LongChecks: "bulk_checks", Writes: "writes", Imports: "imports", Watches: "watches"} {
		u.Requests[name] = a.requests[class].Load()
	}
	return u
}
