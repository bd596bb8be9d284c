package bench

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/tuple"
)

// An hour's run, on a log that keeps one minute and whose watches often break.
func TestTheFollowerReadsEveryGapBeforeItIsTrimmedAndLittleElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const start, perSecond, seconds, keptSeconds = 1000, 2000, 3600, 60
		random, began := rand.New(rand.NewPCG(1, 1)), time.Now()
		var watches, read int
		f := newFollower(nil, func(_ context.Context, _ *workload.World, after, through history.Snapshot, visit func(history.Change)) error {
			if int(after.Revision) < start+perSecond*(int(time.Since(began).Seconds())-keptSeconds) {
				return status.Error(codes.OutOfRange, "trimmed")
			}
			watches++
			for revision := after.Revision + 1; revision <= through.Revision; revision++ {
				read++
				if visit(history.Change{Revision: revision}); watches%3 == 0 && revision == through.Revision {
					return status.Error(codes.Unavailable, "broken")
				}
			}
			return nil
		}, history.Snapshot{Revision: start})
		ctx, stop := context.WithCancel(t.Context())
		go f.follow(ctx)

		var gaps, got []tuple.Revision
		head := tuple.Revision(start)
		for range seconds {
			var writes []history.Write
			for range perSecond {
				if head++; random.IntN(50_000) == 0 {
					gaps = append(gaps, head)
				} else {
					writes = append(writes, history.Write{Revision: head})
				}
			}
			f.note(writes, history.Snapshot{Revision: writes[len(writes)-1].Revision})
			time.Sleep(time.Second)
		}
		stop()
		synctest.Wait()
		for f.advance(t.Context(), head) != nil {
		}

		err := f.changes(t.Context(), nil, history.Snapshot{}, history.Snapshot{Revision: head}, func(c history.Change) { got = append(got, c.Revision) })
		if err != nil || len(gaps) < 100 || !slices.Equal(got, gaps) {
			t.Errorf("it found %d changes in %d gaps: %v", len(got), len(gaps), err)
		}
		if read > perSecond*seconds/10 || len(f.acknowledged)*64 > perSecond*keptSeconds || len(f.cursors) > keptSeconds {
			t.Errorf("it read %d revisions, and remembers %d, and %d cursors", read, len(f.acknowledged)*64, len(f.cursors))
		}
	})
}
