package reserve

import (
	"runtime"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// A process that takes naps looks at its sockets once in each napTime.
	napTime = 2 * time.Millisecond
	// Naps begin once samplePackets have come within sampleTime, so that each gathers at least three. They go on for napsTime after that.
	samplePackets, sampleTime, napsTime = 120, 80 * time.Millisecond, 200 * time.Millisecond
	// Go runs the timers of held processors only when another has nothing to do. So a short ordinary sleep follows each napsPerSleep.
	napsPerSleep, sleepTime = 8, 50 * time.Microsecond
	// A process has no time for a nap if other goroutines are still at work after mostYields.
	mostYields = 4
)

// naps says when a process sleeps through the arrival of packets.
//
// A node of a wide cell gets thousands of small packets a second, each from another peer, so no sender can gather them.
// Waking for one costs more than answering it. In a nap all processors but one are held, and that one sleeps in the kernel
// too, so nothing watches the sockets. journal/naps.md has the figures.
type naps struct {
	packets atomic.Uint64
	// The reserve's lock guards these. until is zero unless a goroutine is taking naps.
	sampledAt, until time.Time
}

// sample follows each samplePackets, and reports whether naps are to begin.
func (n *naps) sample(now time.Time) (begins bool) {
	if now.Sub(n.sampledAt) <= sampleTime {
		begins, n.until = n.until.IsZero(), now.Add(napsTime)
	}
	n.sampledAt = now
	return begins
}

// NotePacket says that a packet has come which would be cheaper to take with others.
func (r *Reserve) NotePacket() {
	if r.naps.packets.Add(1)%samplePackets != 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.alarm != nil && runtime.GOMAXPROCS(0) <= maxProcessors && r.naps.sample(time.Now()) {
		r.holders.Go(r.takeNaps)
	}
}

func (r *Reserve) takeNaps() {
	var poller pause.Pipe
	defer poller.Close()
	for count := 1; r.keepsNapping(); count++ {
		woke := time.Now()
		// The first trip through the poller brings the packets, and the second the goroutines that have gone there meanwhile.
		err := poller.Yield()
		runtime.Gosched()
		if count%napsPerSleep == 0 {
			time.Sleep(sleepTime)
		}
		if err == nil && poller.Yield() == nil && r.holdAll() {
			sleepUntold(napTime - time.Since(woke))
		} else {
			time.Sleep(napTime / 4)
		}
	}
}

func (r *Reserve) keepsNapping() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.alarm == nil || time.Now().After(r.naps.until) {
		r.naps.until = time.Time{}
	}
	return !r.naps.until.IsZero()
}

// holdAll lets the goroutines that are ready run first. If none is left then, it holds all processors but the caller's.
func (r *Reserve) holdAll() (ok bool) {
	for yields := 0; yields < mostYields && !ok; yields++ {
		runtime.Gosched()
		r.mu.Lock()
		if ok = r.alarm != nil && r.demand() <= 1; ok {
			r.alarm.set(napTime+lateAfter, releaseGap)
			r.hold(runtime.GOMAXPROCS(0) - 1 - int(r.held.Load()))
		}
		r.mu.Unlock()
	}
	return ok
}
