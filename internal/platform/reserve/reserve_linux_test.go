package reserve

import (
	"runtime"
	"sync"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/platform/pause"
)

const processors = 4

// holding returns a reserve that has just begun to hold every other processor.
func holding(t *testing.T) *Reserve {
	before := runtime.GOMAXPROCS(processors)
	r := must.Get(Open())
	t.Cleanup(func() {
		must.Do(r.Close())
		runtime.GOMAXPROCS(before)
	})
	for r.held.Load() < processors-1 {
		r.restInTime()
	}
	return r
}

// restInTime is a rest that the policy takes to be punctual, however busy the machine is.
func (r *Reserve) restInTime() {
	if r.policy.restedAt.IsZero() {
		r.policy.restedAt = time.Now()
	}
	r.Rested(r.policy.restedAt.Add(postponeGap))
	runtime.Gosched()
}

// holdingForAnHour is holding, with the alarm put off.
func holdingForAnHour(t *testing.T) *Reserve {
	r := holding(t)
	t.Cleanup(func() { r.alarm.set(lateAfter, releaseGap) })
	for ; ; r.restInTime() {
		r.alarm.set(time.Hour, releaseGap)
		if r.held.Load() == processors-1 {
			return r
		}
	}
}

func TestEveryProcessorComesBackWhenTheLoopStalls(t *testing.T) {
	r := holding(t)
	// The runtime is not told of these sleeps, as it is not of a wait for a mapped page.
	for nap := unix.NsecToTimespec(int64(time.Millisecond)); r.held.Load() > 0; {
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&nap)), 0, 0)
	}
}

func TestTheRuntimeGoesOnWhileProcessorsAreHeld(t *testing.T) {
	holdingForAnHour(t)
	var sleepers sync.WaitGroup
	for i := range 20 {
		sleepers.Go(func() { time.Sleep(time.Duration(i) * time.Millisecond) })
	}
	runtime.GC()
	runtime.Stack(make([]byte, 1<<16), true)
	sleepers.Wait()
}

func TestHeldProcessorsAreSpareAndAreFreedOnDemand(t *testing.T) {
	r := holdingForAnHour(t)
	for !r.Spare() {
		runtime.Gosched() // The collector may be using them.
	}
	for r.held.Load() == processors-1 {
		time.Sleep(time.Millisecond)
	}
}

func TestSocketsTimersAndTheCollectorGoOnBetweenNaps(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(processors))
	r := must.Get(Open())
	r.naps.until = time.Now().Add(time.Hour)
	r.holders.Go(r.takeNaps)
	var poller pause.Pipe
	defer poller.Close()
	for range 20 {
		for r.held.Load() < processors-1 {
			time.Sleep(napTime)
		}
		must.Do(poller.Yield())
		runtime.GC()
	}
	if must.Do(r.Close()); r.held.Load() != 0 {
		t.Errorf("%d processors are still held", r.held.Load())
	}
}
