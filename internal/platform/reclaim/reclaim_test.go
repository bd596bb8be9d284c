package reclaim

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

// Each piece remembers the pins that were held when it was retired.
func TestAPieceComesBackOnlyAfterThePinsThatWereHeldAtItsRetiring(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		var d Domain
		var queues [2]Queue[[]*Pin]
		var held []*Pin
		retired := 0
		reuse := func(holders []*Pin) {
			if retired--; slices.ContainsFunc(holders, (*Pin).IsHeld) {
				t.Fatalf("with seed %d, a piece came back while a reader could hold it", seed)
			}
		}
		for range 200 {
			switch q := &queues[random.IntN(2)]; random.IntN(5) {
			case 0:
				held = append(held, new(d.Pin()))
			case 1:
				q.Retire(slices.Clone(held), math.MaxInt)
				retired++
			case 2:
				q.Collect(&d, reuse)
			default:
				if len(held) > 0 {
					i := random.IntN(len(held))
					held[i].Release()
					held = slices.Delete(held, i, i+1)
				}
			}
		}
		for _, p := range held {
			p.Release()
		}
		for i := range queues {
			queues[i].Collect(&d, reuse)
		}
		if retired != 0 || d.Pins() != 0 {
			t.Fatalf("with seed %d and no reader left, %d pieces and %d pins remain", seed, retired, d.Pins())
		}
	}
}

func TestReadersThatAlwaysOverlapDoNotStopReuse(t *testing.T) {
	var d Domain
	var q Queue[int]
	reused, older := 0, d.Pin()
	for i := range 100 {
		newer := d.Pin()
		older.Release()
		older = newer
		q.Retire(i, math.MaxInt)
		q.Collect(&d, func(int) { reused++ })
	}
	if reused < 90 {
		t.Errorf("%d of 100 pieces came back", reused)
	}
}

func TestAPinThatIsNeverReleasedFillsAQueueOnlyToItsLimit(t *testing.T) {
	var d Domain
	var q Queue[int]
	pin, reused := d.Pin(), 0
	for i := range 100 {
		q.Retire(i, 10)
		q.Collect(&d, func(int) { t.Fatal("a piece came back") })
	}
	pin.Release()
	if q.Collect(&d, func(int) { reused++ }); reused != 10 {
		t.Errorf("the queue held %d pieces", reused)
	}
}

func TestConcurrentReadersNeverSeeAReusedBlock(t *testing.T) {
	var d Domain
	var q Queue[*[8]int]
	var current atomic.Pointer[[8]int]
	var done atomic.Bool
	var readers sync.WaitGroup
	current.Store(new([8]int))
	for range 4 {
		readers.Go(func() {
			for !done.Load() {
				pin := d.Pin()
				block := current.Load()
				before := *block
				if runtime.Gosched(); *block != before {
					t.Error("a block changed under a pin")
				}
				pin.Release()
			}
		})
	}
	var free []*[8]int
	for i, reused := 1, 0; reused < 2000; i++ {
		block := new([8]int)
		if q.Collect(&d, func(b *[8]int) { free = append(free, b) }); len(free) > 0 {
			block, free, reused = free[len(free)-1], free[:len(free)-1], reused+1
		}
		*block = [8]int{0: i, 7: i}
		q.Retire(current.Swap(block), 100)
		runtime.Gosched()
	}
	done.Store(true)
	readers.Wait()
}
