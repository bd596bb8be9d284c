package meter

import (
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
)

func TestLoadDescribesTheLastSecondAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m Meter
		m.Sample()
		checks, writes := m.Method("/service/CheckPermission"), m.Method("/service/WriteRelationships")
		for range 98 {
			checks.Observe(codes.OK, 70*time.Microsecond)
		}
		m.Checked(0, 90)
		m.Checked(7, 8)
		checks.Observe(codes.Unavailable, 6*time.Millisecond)
		checks.Observe(codes.DeadlineExceeded, 9*time.Millisecond) // The client's own deadline is no refusal.
		writes.Observe(codes.OK, time.Minute)

		time.Sleep(time.Second)
		m.Sample()
		got := m.Load()
		if got.ChecksPerSecond != 98 || got.WritesPerSecond != 1 || got.RefusalsPerSecond != 1 || got.P99Millis <= 5 || got.P99Millis > 10 {
			t.Errorf("the busy second gave %+v", got)
		}
		time.Sleep(time.Second)
		m.Sample()
		if got := m.Load(); got != (Load{}) {
			t.Errorf("the idle second gave %+v", got)
		}
		if got := m.Totals().ByRounds; got != [4]uint64{90, 0, 0, 8} {
			t.Errorf("checks by rounds are %v", got)
		}
	})
}

func TestP99IsCloseBelowWhatChecksTook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m Meter
		m.Sample()
		checks := m.Method("/service/CheckPermission")
		for took := 20 * time.Microsecond; took < 6*time.Second; took += took / 7 {
			for range 1000 {
				checks.Observe(codes.OK, took)
			}
			checks.Observe(codes.OK, time.Minute)
			time.Sleep(time.Second)
			m.Sample()
			if got, want := m.Load().P99Millis, took.Seconds()*1000; got > want || got < 0.8*want {
				t.Errorf("the p99 of checks that took %v is %.3f ms", took, got)
			}
		}
	})
}
