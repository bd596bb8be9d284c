package store

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	formats "quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pace"
)

func ended(t *testing.T) context.Context {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	return ctx
}

func TestTheLimitOnWritesFallsWithTheDebtAndMergesLiftIt(t *testing.T) {
	s := groupsStore(t)
	s.deltaBytes = 64 << 10
	var limits []int
	for n := 0; s.AwaitRoom(ended(t)) == nil; n++ {
		writeRange(s, fmt.Sprintf("doc:%d#viewer@user:0", n), 0, 10, false)
		if limit, debt := s.WriteLimit(), s.debt(s.Layers()); limit > 0 != (debt > slowingDebt) {
			t.Fatalf("at a debt of %v the limit is %d", debt, limit)
		} else if limit > 0 {
			limits = append(limits, limit)
		}
	}
	if first, last := limits[0], limits[len(limits)-1]; last > first/128 || s.Layers().DeltaBytes() > (stoppingDebt+1)*s.deltaBytes {
		t.Errorf("the limit went from %d to %d, and the delta to %d bytes", first, last, s.Layers().DeltaBytes())
	}
	// No merge can help slots that are being copied, and the copying needs the log.
	if s.Hold(ident.SlotSet{}, allSlots); s.WriteLimit() != 0 || s.AwaitRoom(ended(t)) != nil {
		t.Error("rows that cannot be merged count as debt")
	}
	s.Hold(allSlots, ident.SlotSet{})
	for must.Get(s.merger.mergeOnce(t.Context(), false)) != unneeded {
	}
	if s.WriteLimit() != 0 || s.debt(s.Layers()) > neededDebt {
		t.Errorf("merges left a debt of %v", s.debt(s.Layers()))
	}
}

// flooded is a process whose processors are never free.
type flooded struct{}

func (flooded) Idle() bool { return false }

func (flooded) AwaitRest(time.Duration) {}

func (flooded) Await(limit time.Duration) bool {
	time.Sleep(limit)
	return false
}

func TestWritesAreLimitedButNotStoppedWhileChecksQueue(t *testing.T) {
	s := groupsStore(t)
	synctest.Test(t, func(t *testing.T) {
		s.governor = pace.New(flooded{})
		s.governor.SetBusy(true)
		if limit := s.WriteLimit(); limit != 0 {
			t.Errorf("checks that have not queued set a limit of %d", limit)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		must.Do(s.governor.Run(ctx))
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
		for cores, wantMiB := range map[int]int{1: 32, 4: 32, 8: 48, 16: 96, 32: 192} { // A sixteenth of the cores, or a third of one.
			runtime.GOMAXPROCS(cores)
			if limit := s.WriteLimit(); limit != wantMiB<<20 {
				t.Errorf("on %d cores a flood of checks leaves a limit of %d, want %d MiB", cores, limit, wantMiB)
			}
		}
	})
	s.governor = pace.New(nil)
}

func TestAMergeThatBeganAsRoutineHealsOnceTheDebtIsOverdue(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	s := groupsStore(t)
	s.deltaBytes = 64 << 10
	synctest.Test(t, func(t *testing.T) {
		s.governor = pace.New(flooded{})
		go func() { must.Do(s.governor.Run(t.Context())) }()
		t.Cleanup(func() { time.Sleep(time.Second) })
		s.merger.stopwatch.Store(pace.StartStopwatch())
		step := s.merger.pacer(needed, true)
		stepsInASecond := func() (steps int) {
			for began := time.Now(); time.Since(began) < time.Second; steps++ {
				time.Sleep(100 * time.Microsecond)
				step()
			}
			return steps
		}
		routine := stepsInASecond()
		for n := 0; s.debt(s.Layers()) <= overdueDebt; n++ {
			writeRange(s, fmt.Sprintf("doc:%d#viewer@user:0", n), 0, 10, false)
		}
		if overdue := stepsInASecond(); routine > 2000 || overdue < 9000 {
			t.Errorf("in a flood of checks it took %d steps a second, and then %d", routine, overdue)
		}
	})
	s.governor = pace.New(nil)
}

func TestANodeHasRoomForTheWritesThatAreOnTheirWayWhenItAsksForFewer(t *testing.T) {
	s := groupsStore(t)
	s.deltaBytes, s.mergeRowsAtLeast = 4<<20, DefaultMergeRows
	payload, docs := tuple.Payload{Caveat: "padded", Context: strings.Repeat("x", 16<<10)}, 0
	write := func(sizeBytes int) {
		updates := make([]tuple.Update, sizeBytes/len(payload.Context))
		for i := range updates {
			docs++
			updates[i].Key, updates[i].Payload = tuple.MustParse(fmt.Sprintf("doc:%d#viewer@user:0", docs)).Key, payload
		}
		applyOne(s, change.Body{Kind: change.Write, Updates: updates})
	}
	for s.WriteLimit() == 0 {
		write(1 << 20)
	}
	for range 2 { // A window of the medium lane, and one of the large.
		if write(16 << 20); s.AwaitRoom(ended(t)) != nil {
			t.Fatalf("the node stops following the log at a debt of %.1f", s.debt(s.Layers()))
		}
	}
	if write(32 << 20); s.AwaitRoom(ended(t)) == nil {
		t.Errorf("the node still follows the log at a debt of %.1f", s.debt(s.Layers()))
	}
}

func TestImportsWaitForMergesOnlyWhileTheNodeIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, nil)
		s := w.store
		admit := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 20*debtPause)
			defer cancel()
			done, err := s.AdmitImport(ctx)
			if err == nil {
				done()
			}
			return err
		}
		for range importDepth + 1 {
			must.Do(admit())
			w.load([][]tuple.Tuple{filler(3)}, s)
			w.applyAll()
		}
		must.Do(admit())
		if s.governor.SetBusy(true); !errors.Is(admit(), context.DeadlineExceeded) {
			t.Fatal("an import was admitted above all those layers")
		}
		for must.Get(s.merger.mergeOnce(t.Context(), false)) != unneeded {
		}
		for range 2 * importsAtOnce {
			must.Get(s.AdmitImport(t.Context()))()
		}
	})
}

// watchedProcessors count how often work asks whether it may go on.
type watchedProcessors struct{ asked atomic.Int32 }

func (p *watchedProcessors) Idle() bool { return p.asked.Add(1) > 0 }

func (*watchedProcessors) AwaitRest(time.Duration) {}

func (*watchedProcessors) Await(time.Duration) bool { return true }

// This needs the real clock, since work gives way only once it has taken some time.
func TestRowsThatTheLogWaitsForAreWrittenWithoutGivingWay(t *testing.T) {
	s, processors := groupsStore(t), new(watchedProcessors)
	s.deltaBytes, s.mergeRowsAtLeast = 8<<20, DefaultMergeRows
	s.governor = pace.New(processors)
	writeRange(s, viewer, 0, 50_000, false)
	if _, _, written := s.files.Span(); processors.asked.Load() > 0 || written == 0 {
		t.Errorf("%d bytes were written, and %d slices would have waited", written, processors.asked.Load())
	}
}

func TestASteadyFlowOfWritesNeverWaitsForALookAtTheDisk(t *testing.T) {
	s := groupsStore(t)
	synctest.Test(t, func(t *testing.T) {
		s.lookAtDisk()
		for range 200 {
			if time.Sleep(5 * time.Millisecond); !s.KnowsRoom() {
				t.Fatal("the last look is too old")
			}
		}
		if time.Sleep(time.Second); s.KnowsRoom() {
			t.Error("a look still serves after a pause")
		}
	})
}

func TestMergesThatOnlySubjectsListsNeedHealOnlyOnceChecksQueue(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	s := groupsStore(t)
	writeRange(s, viewer, 0, 10, false)
	must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
	text := groupsSchema + "\ndefinition attachment { relation doc: doc\n permission view = doc->viewer }"
	applyOne(s, change.Body{Kind: change.Schema, Text: change.MarkSchema(change.WithRetained(text, []string{"doc#viewer@user"}), formats.Newest)})
	level := s.merger.backlogs(s.Layers(), s.Applied(), 0)[0].urgency
	synctest.Test(t, func(t *testing.T) {
		s.governor = pace.New(flooded{})
		go func() { must.Do(s.governor.Run(t.Context())) }()
		t.Cleanup(func() { time.Sleep(time.Second) })
		s.merger.stopwatch.Store(pace.StartStopwatch())
		step := s.merger.pacer(level, false)
		stepsInASecond := func() (steps int) {
			for began := time.Now(); time.Since(began) < time.Second; steps++ {
				time.Sleep(100 * time.Microsecond)
				step()
			}
			return steps
		}
		patient := stepsInASecond()
		s.governor.SetBusy(true) // Only a node that has checks is ever saturated.
		time.Sleep(time.Second)
		if healing := stepsInASecond(); level < needed || patient > 2000 || healing < 9000 {
			t.Errorf("at urgency %d it took %d steps a second, and then %d", level, patient, healing)
		}
	})
	s.governor = pace.New(nil)
}
