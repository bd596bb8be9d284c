package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/platform/pause"
)

// unusedType holds a relation that no relationship uses.
const unusedType = "\ndefinition onboarding_draft {\n\trelation author: user\n}\n"

// onboard imports new customers until stop is closed: a small one every 2 s and a large one every minute. Each is
// a data set of another seed, which shares no object with the run's. Soon after the start it drops an unused relation.
func (s *Session) onboard(ctx context.Context, stop <-chan struct{}) error {
	schema := s.World.Schema()
	if err := s.Target.ReplaceSchema(ctx, schema+unusedType); err != nil {
		return err
	}
	var group errgroup.Group
	group.Go(func() error {
		pause.For(ctx, 10*time.Second)
		return s.Target.ReplaceSchema(context.WithoutCancel(ctx), schema)
	})
	group.Go(func() error { return s.importEvery(ctx, stop, 2*time.Second, 50_000) })
	group.Go(func() error { return s.importEvery(ctx, stop, time.Minute, 5_000_000) })
	return group.Wait()
}

// importEvery notes how many imports it made, since one that takes longer than the gap delays the next.
func (s *Session) importEvery(ctx context.Context, stop <-chan struct{}, gap time.Duration, tuples int64) error {
	ticks, began := time.NewTicker(gap), time.Now()
	defer ticks.Stop()
	for imports := 1; ; imports++ {
		customer, err := workload.New(workload.Spec{Workload: s.World.Spec().Workload, Seed: rand.Uint64(), Tuples: tuples})
		if err == nil {
			load := target.Load{World: customer, Part: target.Part{Of: 1}, Streams: 4, FewStreams: true, Progress: func(int) {}}
			err = s.Target.Import(ctx, load)
		}
		if err != nil {
			return fmt.Errorf("onboard a customer of %d tuples: %w", tuples, err)
		}
		select {
		case <-stop:
		case <-ticks.C:
		}
		select {
		case <-stop:
		default:
			continue
		}
		fmt.Fprintf(s.Progress, "onboarded %d customers of %d tuples in %s\n", imports, tuples, time.Since(began).Round(time.Second))
		return nil
	}
}
