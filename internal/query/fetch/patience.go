package fetch

import (
	"sync/atomic"
	"time"
)

const (
	// A peer in this region is slow if it takes patienceFactor times the usual to answer a frame, within these bounds.
	nearPatience   = 10 * time.Millisecond
	farPatience    = 500 * time.Millisecond
	patienceFactor = 4
	// Each answer moves the estimate by this fraction of itself.
	estimateStep = 16
)

// usualWait estimates the median time in which this region's peers answer a frame.
//
// Going round a slow peer helps only if the others are faster. When all are slow, the cause is this node,
// the network or general overload, and second requests and new connections would keep it so. A peer
// that is paused or dead gives no answers, so it does not move the estimate.
type usualWait struct {
	patience atomic.Int64 // patienceFactor times the median, as a time.Duration
}

// note takes one answer's wait. A note that a concurrent one overwrites only slows the estimate.
func (u *usualWait) note(wait time.Duration) {
	old := u.allowed()
	step := old / estimateStep
	if wait*patienceFactor < old {
		step = -step
	}
	if next := min(max(old+step, nearPatience), farPatience); next != old {
		u.patience.Store(int64(next))
	}
}

// allowed returns how long a peer in this region may take before it counts as slow.
func (u *usualWait) allowed() time.Duration {
	return max(nearPatience, time.Duration(u.patience.Load()))
}

// patience returns how long the link's peer may take to answer a frame.
func (l *link) patience() time.Duration {
	if l.far {
		return farPatience
	}
	return l.fetcher.usual.allowed()
}
