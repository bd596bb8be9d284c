package driver

import (
	"math"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/report"
)

func TestOnlyALargeAndOldBacklogIsShedAndAllOfItCountsAsFailed(t *testing.T) {
	for _, test := range []struct {
		name     string
		rate     float64
		behind   time.Duration
		wantShed float64
	}{
		{"a long stall at a low rate", 1000, 5 * time.Second, 0},
		{"a short stall at a high rate", 1e6, 50 * time.Millisecond, 0},
		{"a long stall at a high rate", 1e6, 200 * time.Millisecond, 200_000},
	} {
		t.Run(test.name, func(t *testing.T) {
			settings := report.Settings{Rate: test.rate, Seconds: 10, Generators: 1}
			r := &run{
				Config: Config{Settings: settings}, meter: report.NewMeter(settings, []string{"here"}),
				acks: newAcks(history.Snapshot{}, 0, 1), length: 10 * time.Second, items: 1,
			}
			s := &sender{run: r, random: r.random(0), perSecond: test.rate, window: window{acks: r.acks}, home: []*line{{}}}

			next := s.shed(0, test.behind)

			got := report.New(r.meter.Measurement(0), nil)
			if math.Abs(float64(got.Shed)-test.wantShed) > test.wantShed/50 || got.Checks.Failed != got.Shed {
				t.Errorf("%d checks were shed and %d failed, want about %.0f", got.Shed, got.Checks.Failed, test.wantShed)
			}
			shed := got.Shed > 0
			if caughtUp := next > test.behind; caughtUp != shed {
				t.Errorf("the next call is due at %v", next)
			}
			if strings.Contains(got.Line(), "SHED") != shed {
				t.Errorf("the report says %q", got.Line())
			}
		})
	}
}
