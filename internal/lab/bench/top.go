package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"quillhouse.example/pemba/internal/lab/bench/driver"
	"quillhouse.example/pemba/internal/lab/bench/report"
)

const (
	// precision is how near the lowest rate that missed is to the highest that held, when the search ends.
	precision = 1.05
	stride    = 1.5
	maxSteps  = 16
)

// Top searches for the highest rate that holds the latency target, from a first guess: it raises or
// lowers the rate by half as much again, then bisects. It returns the run at that rate; or the first that broke a promise or could not be verified; or,
// if no rate held, the slowest.
func (s *Session) Top(ctx context.Context, guess float64, at func(rate float64) driver.Config) (*report.Report, error) {
	var held, missed *report.Report
	rate := guess
	for step := range maxSteps {
		r, err := s.Run(ctx, at(rate))
		if err != nil {
			return nil, err
		}
		fmt.Fprintln(s.Progress, r.Line())
		if r.Err() != nil {
			return r, nil
		}
		if r.Held {
			held = r
		} else if step == 0 {
			continue // The first run may only have filled caches.
		} else {
			missed = r
		}
		switch {
		case missed == nil:
			rate = math.Ceil(rate * stride)
		case held == nil && rate < guess/16:
			return missed, nil
		case held == nil:
			rate = math.Ceil(rate / stride)
		case missed.Settings.Rate <= held.Settings.Rate*precision:
			return held, nil
		default:
			rate = math.Round(math.Sqrt(held.Settings.Rate * missed.Settings.Rate))
		}
	}
	return cmp.Or(held, missed), nil
}
