package hugepage

import (
	"sync"
	"time"
)

const (
	// The kernel clears a huge page in about 0.1 ms. But if a virtual machine has never used that memory, its host
	// first finds 512 small pages, and the thread stands still for 10 ms or more.
	slowPageTime = 2 * time.Millisecond
	// What such pages take beyond that may be one part in slowPageShare of a busy process's time. A busy node needs
	// several times a stall's length to catch up, so only that little keeps them out of its p99.9.
	slowPageShare = 30_000
	// mostPause bounds the cost of a page that was slow for another reason, such as a paused process.
	mostPause = 10 * time.Minute
)

// ration says when the process must do without new huge pages. The zero value never does.
type ration struct {
	mu sync.Mutex // guards the fields below
	// delaysChecks reports whether checks would wait for a thread that stands still. It may be nil.
	delaysChecks func() bool
	resumeAt     time.Time
}

// newPages is the process's ration, since the cost of a page is the machine's.
var newPages ration

func (r *ration) apply(delaysChecks func() bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.delaysChecks = delaysChecks
}

// take calls a function that gets one huge page, or else reports false.
func (r *ration) take(get func()) bool {
	r.mu.Lock()
	began, applies := time.Now(), r.delaysChecks != nil && r.delaysChecks()
	isSpent := applies && began.Before(r.resumeAt)
	r.mu.Unlock()
	if isSpent {
		return false
	}
	get()
	if took := time.Since(began); applies && took > slowPageTime {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.resumeAt = began.Add(min(slowPageShare*(took-slowPageTime), mostPause))
	}
	return true
}
