package pace

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// used has workers of each class work for a simulated second, and returns the part of the cores that each class got.
func used(g *Governor, workers [2]int) (shares [2]float64) {
	const step = slice / 5
	var steps [2]atomic.Int64
	var working sync.WaitGroup
	end := time.Now().Add(time.Second)
	for class, n := range workers {
		for range n {
			working.Go(func() {
				for pace := g.Pacer(Class(class)); time.Now().Before(end); pace() {
					time.Sleep(step)
					steps[class].Add(1)
				}
			})
		}
	}
	working.Wait()
	for class := range shares {
		shares[class] = float64(steps[class].Load()) * step.Seconds() / float64(runtime.GOMAXPROCS(0))
	}
	return shares
}

func TestBackgroundWorkGetsWhatChecksLeaveHoweverManyItsWorkers(t *testing.T) {
	const cores = 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
	for name, c := range map[string]struct {
		busy    bool
		taken   float64
		workers [2]int
		want    [2]float64
	}{
		"an idle node":            {false, 0, [2]int{0, 4}, [2]float64{0, 1}},
		"a few checks":            {true, 0.05, [2]int{0, 16}, [2]float64{0, mostShare}},
		"half of the cores":       {true, 0.5, [2]int{0, 16}, [2]float64{0, fullShare - 0.5}},
		"all of the cores":        {true, 1, [2]int{1, 0}, [2]float64{leastShare, 0}},
		"a merge among importers": {true, 1, [2]int{1, 16}, [2]float64{leastShare / 2, leastShare / 2}},
	} {
		synctest.Test(t, func(t *testing.T) {
			var g Governor
			for second := range 30 {
				time.Sleep(time.Second)
				g.sample(c.busy, time.Duration(float64(second)*c.taken*cores*float64(time.Second)))
			}
			got := used(&g, c.workers)
			if math.Abs(got[0]-c.want[0]) > 0.01 || math.Abs(got[1]-c.want[1]) > 0.01 {
				t.Errorf("%s: the classes got %.3f of the cores, want %.3f", name, got, c.want)
			}
		})
	}
}

func TestPacedWorkIsNotTakenForChecks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g Governor
		for second := range 30 {
			time.Sleep(time.Second)
			all := time.Duration(runtime.GOMAXPROCS(0)) * time.Second
			g.charge(Upkeep, all)
			g.sample(true, time.Duration(second)*all)
		}
		if got := g.Cores() / float64(runtime.GOMAXPROCS(0)); got != mostShare {
			t.Errorf("its share fell to %v", got)
		}
	})
}
