package router

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestCompareSpeeds(t *testing.T) {
	// For so many periods, each node gives one answer in so many milliseconds, or none for zero.
	type phase struct {
		periods int
		millis  [4]int
	}
	sound, firstIsSlow := [4]int{1, 1, 2, 1}, [4]int{300, 1, 2, 1}
	for name, test := range map[string]struct {
		script []phase
		want   []string
	}{
		"one is slow, and recovers":    {[]phase{{5, sound}, {10, firstIsSlow}, {30, sound}}, []string{"8: 0 slow true", "35: 0 slow false"}},
		"a relapse doubles probation":  {[]phase{{5, sound}, {3, firstIsSlow}, {20, sound}, {3, firstIsSlow}, {50, sound}}, []string{"8: 0 slow true", "28: 0 slow false", "31: 0 slow true", "71: 0 slow false"}},
		"silence proves nothing":       {[]phase{{5, sound}, {3, firstIsSlow}, {100, [4]int{0, 1, 1, 1}}}, []string{"8: 0 slow true"}},
		"repeated stalls add up":       {[]phase{{5, sound}, {2, firstIsSlow}, {2, sound}, {2, firstIsSlow}}, []string{"11: 0 slow true"}},
		"rare stalls do not":           {script: []phase{{5, sound}, {2, firstIsSlow}, {8, sound}, {2, firstIsSlow}}},
		"slower, but still quick":      {script: []phase{{50, [4]int{40, 1, 1, 1}}}},
		"all are overloaded":           {script: []phase{{5, sound}, {50, [4]int{900, 300, 500, 400}}}},
		"most are, and spare the last": {script: []phase{{5, sound}, {50, [4]int{900, 300, 500, 1}}}},
		"it is the only one":           {script: []phase{{50, [4]int{900, 0, 0, 0}}}},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := []*speed{{}, {}, {}, {}}
			var slow [4]bool
			var got []string
			period := 0
			for _, p := range test.script {
				for range p.periods {
					for i, s := range nodes {
						if p.millis[i] > 0 {
							s.period.add(time.Duration(p.millis[i])*time.Millisecond, s.limit)
						}
					}
					compareSpeeds(nodes)
					period++
					for i, s := range nodes {
						if s.Slow != slow[i] {
							slow[i], got = s.Slow, append(got, fmt.Sprintf("%d: %d slow %t", period, i, s.Slow))
						}
					}
				}
			}
			if !slices.Equal(got, test.want) {
				t.Errorf("got %q, want %q", got, test.want)
			}
		})
	}
}
