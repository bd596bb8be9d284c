package pace

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
)

// wire carries so many bytes a second, and queues the rest without limit.
type wire struct {
	bytesPerSecond int
	roundTrip      time.Duration

	mu      sync.Mutex
	emptyAt time.Time
}

// send returns how long the bytes wait.
func (w *wire) send(sizeBytes int) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	queued := max(time.Until(w.emptyAt), 0)
	w.emptyAt = time.Now().Add(queued + time.Duration(sizeBytes)*time.Second/time.Duration(w.bytesPerSecond))
	return queued
}

// fill sends through a link for five seconds. Each echo is also delayed by what extra returns for the time since the start.
// It returns the share of the wire that was used, and how long the frames queued at the 98th percentile.
func fill(t *testing.T, bytesPerSecond int, extra func(elapsed time.Duration) time.Duration) (used float64, wait time.Duration) {
	const frameBytes, echoBytes, seconds = 16 << 10, 64, 5
	synctest.Test(t, func(t *testing.T) {
		w, began := &wire{bytesPerSecond: bytesPerSecond, roundTrip: 300 * time.Microsecond}, time.Now()
		link := NewLink(func(context.Context) error {
			time.Sleep(w.roundTrip + w.send(echoBytes) + extra(time.Since(began)))
			return nil
		})
		var waits []time.Duration
		for time.Since(began) < seconds*time.Second {
			waits = append(waits, w.send(frameBytes))
			must.Do(link.Sent(t.Context(), frameBytes))
			time.Sleep(time.Nanosecond) // An echo and a frame never race, so every run is the same.
		}
		slices.Sort(waits)
		used, wait = float64(len(waits)*frameBytes)/seconds/float64(bytesPerSecond), waits[len(waits)*98/100]
		time.Sleep(time.Second)
	})
	return used, wait
}

// stalls holds everything for the first part of each period.
func stalls(length, period time.Duration) func(time.Duration) time.Duration {
	return func(elapsed time.Duration) time.Duration { return max(length-elapsed%period, 0) }
}

func TestALinkFillsAWireOfAnySpeedWithoutALongQueue(t *testing.T) {
	for name, jitter := range map[string]func(time.Duration) time.Duration{
		"no jitter":    func(time.Duration) time.Duration { return 0 },
		"short stalls": stalls(5*time.Millisecond, 13*time.Millisecond),
		// A round trip has a median of 2 ms and a p99 of 7.8, as it had between virtual machines.
		"random jitter": func(elapsed time.Duration) time.Duration {
			random := rand.New(rand.NewPCG(1, uint64(elapsed)))
			return time.Duration(float64(1700*time.Microsecond) * math.Exp(0.64*random.NormFloat64()))
		},
	} {
		for _, bytesPerSecond := range []int{6 << 20, 100 << 20} {
			used, wait := fill(t, bytesPerSecond, jitter)
			if used < 0.7 || wait > 8*time.Millisecond {
				t.Errorf("with %s, at %d bytes a second it used %.2f of the wire, and queued for %v", name, bytesPerSecond, used, wait)
			}
		}
	}
}

func TestALinkYieldsToLongStalls(t *testing.T) {
	if used, _ := fill(t, 100<<20, stalls(30*time.Millisecond, 100*time.Millisecond)); used > 0.1 {
		t.Errorf("it used %.2f of the wire", used)
	}
}

func TestALinkRecoversOnceItsRouteHasGrownLonger(t *testing.T) {
	const frameBytes, bytesPerSecond = 32 << 10, 20 << 20
	synctest.Test(t, func(t *testing.T) {
		w, began := &wire{bytesPerSecond: bytesPerSecond}, time.Now()
		link := NewLink(func(context.Context) error {
			route := 4 * time.Millisecond
			if time.Since(began) > time.Second {
				route *= 3
			}
			time.Sleep(route + w.send(0))
			return nil
		})
		sendFor := func(length time.Duration) (sentBytes int) {
			for end := time.Now().Add(length); time.Now().Before(end); sentBytes += frameBytes {
				w.send(frameBytes)
				must.Do(link.Sent(t.Context(), frameBytes))
				time.Sleep(time.Nanosecond)
			}
			return sentBytes
		}
		sendFor(25 * time.Second)
		if used := float64(sendFor(time.Second)) / bytesPerSecond; used < 0.6 {
			t.Errorf("it uses %.2f of the wire", used)
		}
		time.Sleep(time.Second)
	})
}
