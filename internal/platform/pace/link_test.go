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
	return fillWatched(t, bytesPerSecond, 5, extra, func(time.Duration) {})
}

const frameBytes = 16 << 10

// fillWatched is fill for some seconds, and calls sent with the time since the start at each frame.
func fillWatched(
	t *testing.T, bytesPerSecond, seconds int, extra func(time.Duration) time.Duration, sent func(time.Duration),
) (used float64, wait time.Duration) {
	const echoBytes = 64
	synctest.Test(t, func(t *testing.T) {
		w, began := &wire{bytesPerSecond: bytesPerSecond, roundTrip: 300 * time.Microsecond}, time.Now()
		link := NewLink(func(context.Context) error {
			time.Sleep(w.roundTrip + w.send(echoBytes) + extra(time.Since(began)))
			return nil
		})
		var waits []time.Duration
		for time.Since(began) < time.Duration(seconds)*time.Second {
			waits = append(waits, w.send(frameBytes))
			sent(time.Since(began))
			must.Do(link.Sent(t.Context(), frameBytes))
			time.Sleep(time.Nanosecond) // An echo and a frame never race, so every run is the same.
		}
		slices.Sort(waits)
		used, wait = float64(len(waits)*frameBytes)/float64(seconds*bytesPerSecond), waits[len(waits)*98/100]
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

// Past 4 MB a second, the machines stall for 30 ms in every 100, and go on so until a whole period has carried less.
func TestALinkYieldsToLongStallsThatItCauses(t *testing.T) {
	const period, harmlessBytes = 100 * time.Millisecond, 400_000
	var mu sync.Mutex
	sentIn := map[time.Duration]int{}
	used, _ := fillWatched(t, 100<<20, 20, func(elapsed time.Duration) time.Duration {
		mu.Lock()
		defer mu.Unlock()
		if sentIn[elapsed/period-1] <= harmlessBytes {
			return 0
		}
		return stalls(30*time.Millisecond, period)(elapsed)
	}, func(elapsed time.Duration) {
		mu.Lock()
		defer mu.Unlock()
		sentIn[elapsed/period] += frameBytes
	})
	harmful := 0
	for _, sizeBytes := range sentIn {
		if sizeBytes > harmlessBytes {
			harmful++
		}
	}
	if used > 0.1 || harmful > len(sentIn)/2 {
		t.Errorf("it used %.2f of the wire, and caused a stall in %d of %d periods", used, harmful, len(sentIn))
	}
}

func TestStallsThatALinkDoesNotCauseCostLittleMoreThanTheirLength(t *testing.T) {
	for _, length := range []time.Duration{15 * time.Millisecond, 30 * time.Millisecond} {
		if used, wait := fill(t, 100<<20, stalls(length, 100*time.Millisecond)); used < 0.4 || wait > 8*time.Millisecond {
			t.Errorf("with stalls of %v it used %.2f of the wire, and queued for %v", length, used, wait)
		}
	}
}

// Half a second in, one end's processors become saturated, and from then on it takes 4 to 8 ms to notice an echo.
func TestALinkDoesNotTakeABusyPeerForAQueue(t *testing.T) {
	used, wait := fill(t, 100<<20, func(elapsed time.Duration) time.Duration {
		if elapsed < time.Second/2 {
			return 0
		}
		return 4*time.Millisecond + time.Duration(rand.New(rand.NewPCG(1, uint64(elapsed))).Int64N(int64(4*time.Millisecond)))
	})
	if used < 0.5 || wait > 8*time.Millisecond {
		t.Errorf("it used %.2f of the wire, and queued for %v", used, wait)
	}
}

func TestManySendersOnOneLinkMakeNoLongerQueueThanOne(t *testing.T) {
	const senders, bytesPerSecond, seconds = 8, 8 << 20, 5
	synctest.Test(t, func(t *testing.T) {
		w, began := &wire{bytesPerSecond: bytesPerSecond}, time.Now()
		link := NewLink(func(context.Context) error {
			time.Sleep(w.send(0))
			return nil
		})
		waits := make([][]time.Duration, senders)
		var sending sync.WaitGroup
		for i := range senders {
			sending.Go(func() {
				for time.Since(began) < seconds*time.Second {
					must.Do(link.Sent(t.Context(), frameBytes))
					waits[i] = append(waits[i], w.send(frameBytes))
				}
			})
		}
		sending.Wait()
		all := slices.Sorted(slices.Values(slices.Concat(waits...)))
		if used, wait := float64(len(all)*frameBytes)/seconds/bytesPerSecond, all[len(all)*98/100]; used < 0.6 || wait > 8*time.Millisecond {
			t.Errorf("they used %.2f of the wire, and queued for %v", used, wait)
		}
		time.Sleep(time.Second)
	})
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
