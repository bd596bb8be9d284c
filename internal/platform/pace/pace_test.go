package pace

import (
	"context"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
)

const cores = 4

// queueing is a process in which a request always waits so long to be read.
type queueing struct {
	delay atomic.Int64
	// behind is set if checks queue after they have been read.
	behind atomic.Bool
}

func (q *queueing) AwaitRest(limit time.Duration) {
	if q.behind.Load() {
		time.Sleep(limit)
	}
}

func (q *queueing) Idle() bool { return false }

func (q *queueing) Await(limit time.Duration) bool {
	delay := time.Duration(q.delay.Load())
	time.Sleep(min(delay, limit))
	return delay <= limit
}

// simulate runs a governor on a simulated clock.
func simulate(t *testing.T, delay time.Duration, test func(*testing.T, *Governor, *queueing)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
	synctest.Test(t, func(t *testing.T) {
		q := new(queueing)
		q.delay.Store(int64(delay))
		g := New(q)
		go func() { must.Do(g.Run(t.Context())) }()
		test(t, g, q)
		t.Cleanup(func() { time.Sleep(probeInterval) })
	})
}

type crew struct {
	owner   Owner
	workers int
	step    time.Duration
}

// coresUsed has the crews work for a simulated second.
func coresUsed(g *Governor, crews []crew) []float64 {
	used := make([]float64, len(crews))
	var mu sync.Mutex
	var working sync.WaitGroup
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	for i, c := range crews {
		for range c.workers {
			working.Go(func() {
				ctx := g.Context(ctx, c.owner)
				Yield(ctx)
				for step := Pacer(ctx); ctx.Err() == nil; step() {
					time.Sleep(c.step)
					mu.Lock()
					used[i] += c.step.Seconds()
					mu.Unlock()
				}
			})
		}
	}
	working.Wait()
	return used
}

func TestOwnersShareWhatChecksLeaveHoweverManyTheirWorkers(t *testing.T) {
	const least = leastShare * cores
	for name, c := range map[string]struct {
		delay time.Duration
		crews []crew
		want  []float64
	}{
		"checks leave a core":     {slice, []crew{{Owner{Key: "a"}, 200, slice}}, []float64{1}},
		"a flood of checks":       {time.Second, []crew{{Owner{Key: "a"}, 200, slice}}, []float64{least}},
		"a merge among importers": {time.Second, []crew{{Owner{Class: Upkeep}, 1, slice}, {Owner{Key: "a"}, 16, slice}, {Owner{Key: "b"}, 16, slice}}, []float64{least / 2, least / 4, least / 4}},
		"a key with two classes":  {time.Second, []crew{{Owner{Reads, "a"}, 8, slice}, {Owner{Watches, "a"}, 80, slice}, {Owner{Reads, "b"}, 8, slice}}, []float64{least / 4, least / 4, least / 2}},
		"long steps in a flood":   {time.Second, []crew{{Owner{Key: "a"}, 200, 8 * slice}}, []float64{least}},
		"few workers and many":    {2 * slice, []crew{{Owner{Key: "a"}, 2, slice}, {Owner{Key: "b"}, 200, slice}}, []float64{0.25, 0.25}},
	} {
		simulate(t, c.delay, func(t *testing.T, g *Governor, _ *queueing) {
			for i, got := range coresUsed(g, c.crews) {
				if math.Abs(got-c.want[i]) > 0.01 {
					t.Errorf("%s: %v got %.3f cores, want %.3f", name, c.crews[i].owner, got, c.want[i])
				}
			}
		})
	}
}

func TestAPortThatIsBehindLeavesOnlyTheLeastShareThoughItYields(t *testing.T) {
	simulate(t, slice, func(t *testing.T, g *Governor, q *queueing) {
		q.behind.Store(true)
		if used := coresUsed(g, []crew{{Owner{Class: Upkeep}, 8, slice}}); math.Abs(used[0]-leastShare*cores) > 0.01 {
			t.Errorf("merges got %.3f cores", used)
		}
	})
}

func TestUnhurriedWorkLeavesABusyNodeSomeIdleTime(t *testing.T) {
	for busy, want := range map[bool]float64{true: cores / 8.0, false: 1} {
		simulate(t, slice/50, func(t *testing.T, g *Governor, _ *queueing) {
			g.SetBusy(busy)
			if used := coresUsed(g, []crew{{Owner{Class: Unhurried}, 1, slice}}); math.Abs(used[0]-want) > 0.03 {
				t.Errorf("on a node that is busy: %v, it got %.3f cores, want %.3f", busy, used[0], want)
			}
		})
	}
}

func TestLongStepsEarnAKeyNoMoreTime(t *testing.T) {
	simulate(t, 2*slice, func(t *testing.T, g *Governor, _ *queueing) {
		if used := coresUsed(g, []crew{{Owner{Key: "short"}, 8, slice}, {Owner{Key: "long"}, 8, 8 * slice}}); math.Abs(used[0]-used[1]) > 0.02 {
			t.Errorf("the keys got %.3f cores", used)
		}
	})
}

func TestAShortCallPassesItsKeysLongOnes(t *testing.T) {
	simulate(t, slice, func(t *testing.T, g *Governor, _ *queueing) {
		var long sync.WaitGroup
		long.Go(func() { coresUsed(g, []crew{{Owner{Key: "a"}, 200, slice}}) })
		time.Sleep(time.Second / 2)
		began := time.Now()
		Yield(g.Context(t.Context(), Owner{Key: "a"}))
		if waited := time.Since(began); waited > 2*slice {
			t.Errorf("it waited %v", waited)
		}
		long.Wait()
	})
}

func TestWritersGiveWayOnlyWhileChecksQueue(t *testing.T) {
	simulate(t, time.Millisecond, func(t *testing.T, g *Governor, q *queueing) {
		for _, phase := range []struct {
			busy         bool
			delay, lasts time.Duration
			want         float64
		}{
			{true, time.Millisecond, time.Second, math.Inf(1)},
			{true, 2 * lateDelay, time.Second, rules[Writes].leastCores},
			{true, time.Millisecond, 5 * time.Second, math.Inf(1)},
			{true, time.Second, time.Second, rules[Writes].leastCores},
			{false, time.Second, time.Second, math.Inf(1)},
		} {
			g.SetBusy(phase.busy)
			q.delay.Store(int64(phase.delay))
			time.Sleep(phase.lasts)
			if got := g.Cores(Writes); got != phase.want {
				t.Errorf("%+v: writers have %v cores", phase, got)
			}
		}
	})
}

func TestNothingWaitsForAGovernorThatHasStopped(t *testing.T) {
	scheduler := must.Get(OpenScheduler())
	defer func() { must.Do(scheduler.Close()) }()
	g := New(scheduler)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var all sync.WaitGroup
	all.Go(func() { must.Do(g.Run(ctx)) })
	for worker := range 4 * runtime.GOMAXPROCS(0) {
		all.Go(func() {
			job := g.Context(t.Context(), Owner{Class: Upkeep})
			for n := range 200 {
				if worker == 0 && n == 100 {
					stop()
				}
				Yield(job)
			}
		})
	}
	all.Wait()
	if !g.queue.empty() {
		t.Error("a slice still waits")
	}
}

func BenchmarkScheduler(b *testing.B) {
	s := must.Get(OpenScheduler())
	defer func() { must.Do(s.Close()) }()
	b.Run("Idle", func(b *testing.B) {
		for b.Loop() {
			s.Idle()
		}
	})
	b.Run("Await", func(b *testing.B) {
		for b.Loop() {
			s.Await(time.Second)
		}
	})
}

func TestAFloodOfWholeJobsIsRefusedAtTheDoorAndLeavesNothingBehind(t *testing.T) {
	const slices, perSecond = 8, int(time.Second / (8 * slice))
	simulate(t, slice, func(t *testing.T, g *Governor, _ *queueing) {
		var calls sync.WaitGroup
		var done atomic.Int64
		call := func() bool {
			ctx := g.Context(t.Context(), Owner{Key: "a"})
			if !Enter(ctx) {
				return false
			}
			began := time.Now()
			for n := 1; n <= slices; n++ {
				time.Sleep(slice)
				if n < slices {
					Step(ctx)
				}
			}
			if took := time.Since(began); took > 4*slices*slice {
				t.Errorf("a job that had begun took %v", took)
			}
			done.Add(1)
			return true
		}
		began := time.Now()
		for range 2 * 5 * perSecond {
			calls.Go(func() { call() })
			time.Sleep(time.Second / time.Duration(5*perSecond))
		}
		ended := time.Now()
		calls.Wait()
		if rate := float64(done.Load()) / time.Since(began).Seconds(); rate < 0.9*float64(perSecond) || time.Since(ended) > time.Second/2 {
			t.Errorf("%.0f of %d jobs a second were done, the last %v after the flood", rate, perSecond, time.Since(ended))
		}
		for range crowd {
			calls.Go(func() {
				for range 2 {
					if !call() {
						t.Error("a client that waits for its answers was refused")
					}
				}
			})
		}
		calls.Wait()
	})
}

func TestLongReadsEndOneAfterAnotherAndNoneStandsStill(t *testing.T) {
	const reads, slicesEach = 20, 2000
	simulate(t, 2*slice, func(t *testing.T, g *Governor, _ *queueing) {
		var reading sync.WaitGroup
		var ended [reads]time.Duration
		began := time.Now()
		for i := range reads {
			time.Sleep(time.Microsecond)
			ctx := g.Context(t.Context(), Owner{Class: Reads, Key: "a"})
			reading.Go(func() {
				step := Pacer(ctx)
				for range slicesEach {
					time.Sleep(slice)
					asked := time.Now()
					if step(); time.Since(asked) > time.Second {
						t.Errorf("read %d stood still for %v", i, time.Since(asked))
					}
				}
				ended[i] = time.Since(began)
			})
		}
		reading.Wait()
		if last := ended[reads-1]; !slices.IsSorted(ended[:]) || ended[0] > last/8 || ended[reads/2] > last*2/3 {
			t.Errorf("the reads ended at %v", ended)
		}
	})
}

func TestExemptClassesNeverWait(t *testing.T) {
	simulate(t, time.Second, func(t *testing.T, g *Governor, _ *queueing) {
		for class := range classes + 1 {
			began := time.Now()
			step := Pacer(g.Begin(t.Context(), Owner{Class: class}))
			time.Sleep(slice)
			step()
			// One worker that heals is within the guarantee.
			if waited, exempt := time.Since(began) > slice, class == Checks || class == Urgent || class == Healing; waited == exempt {
				t.Errorf("class %d took %v", class, time.Since(began))
			}
		}
	})
}

// drowsy is a machine on which a thread takes so long to wake, whatever its deadline.
type drowsy time.Duration

func (drowsy) Idle() bool { return false }

func (d drowsy) Await(time.Duration) bool {
	time.Sleep(time.Duration(d))
	return false
}

func TestTheLeastShareHoldsWhereThreadsWakeLate(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
	synctest.Test(t, func(t *testing.T) {
		const least = leastShare * cores
		g := New(drowsy(8 * time.Millisecond))
		go func() { must.Do(g.Run(t.Context())) }()
		t.Cleanup(func() { time.Sleep(probeInterval) })
		if used := coresUsed(g, []crew{{Owner{Class: LongChecks}, 4 * cores, slice}})[0]; used < 0.9*least || used > 1.1*least {
			t.Errorf("it gave %.3f cores, want %.3f", used, least)
		}
	})
}

func (drowsy) AwaitRest(time.Duration) {}

// manyCores is a machine with no checks, on which a trip through the network poller takes a fifth of a slice.
type manyCores struct {
	queueing
	// isFree is not set at first, so that slices queue.
	isFree atomic.Bool
}

func (m *manyCores) Idle() bool { return m.isFree.Load() }

func TestSlicesThatHaveQueuedGetEveryFreeCore(t *testing.T) {
	const workers = 16
	synctest.Test(t, func(t *testing.T) {
		m := new(manyCores)
		m.delay.Store(int64(slice / 5))
		g := New(m)
		go func() { must.Do(g.Run(t.Context())) }()
		t.Cleanup(func() { time.Sleep(probeInterval) })
		time.AfterFunc(10*slice, func() { m.isFree.Store(true) })
		if used := coresUsed(g, []crew{{Owner{Class: Imports}, workers, slice}})[0]; used < 0.75*workers {
			t.Errorf("%d workers got %.1f cores", workers, used)
		}
	})
}
