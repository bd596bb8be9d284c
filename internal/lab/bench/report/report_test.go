package report

import (
	"encoding/json"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/bench/history"
)

func TestABucketsEdgeIsJustAboveItsLatencies(t *testing.T) {
	for latency := time.Microsecond; latency < 30*time.Second; latency += latency/50 + 1 {
		ms := Millis(latency) / Millis(time.Millisecond)
		if edge := upperEdge(bucketOf(latency)); edge <= ms || edge > ms*1.032+0.01 || (edge <= targetMillis) != (latency < Target) {
			t.Fatalf("%v is counted as below %v ms", latency, edge)
		}
	}
}

func TestOneSlowClassInOneRegionMissesTheTarget(t *testing.T) {
	settings := Settings{Warmup: 1, Seconds: 2, Generators: 2}
	total := &Measurement{}
	for part, failures := range []int{0, 3} {
		m := NewMeter(settings, []string{"east", "west"})
		m.Answered(Call{}, time.Minute, 1_000_000, 0) // The warm-up does not count.
		for region := range 2 {
			m.Answered(Call{Due: time.Second, Region: region}, time.Second+time.Millisecond, 10_000, 7_000)
		}
		fresh := Call{Due: 2 * time.Second, Region: 1, Series: Series(history.FreshToken)}
		m.Answered(fresh, fresh.Due+time.Millisecond, 100, 70)
		m.Failed(fresh, "west-1", codes.Unavailable, failures)
		if err := total.Add(m.Measurement(part)); err != nil {
			t.Fatal(err)
		}
		if r := New(total, nil); r.Held != (failures == 0) {
			t.Fatalf("with %d failures, held is %t", failures, r.Held)
		}
	}
	r := New(total, nil)
	if r.Checks.PerSecond != 20_100 || r.Checks.P99 > 1.1 || !math.IsInf(float64(r.Checks.WorstSecond), 1) || r.AllowedShare != 0.7 {
		t.Errorf("got %+v, with %v allowed", r.Checks, r.AllowedShare)
	}
	if text, err := json.Marshal(r); err != nil || !strings.Contains(string(text), `"p99_ms":null`) {
		t.Errorf("got %s, %v", text, err)
	}
	if err := total.Add(NewMeter(settings, nil).Measurement(1)); err == nil {
		t.Error("one generator was counted twice")
	}
}

func TestRecoveryCountsTheSecondsBeforeTheFirstThatHolds(t *testing.T) {
	m := NewMeter(Settings{Flood: 300, Warmup: 1, Seconds: 4, Generators: 1}, []string{"east"})
	for second, ms := range []int{900, 500, 1, 20, 1} {
		due := time.Duration(second) * time.Second
		m.Answered(Call{Due: due}, due+time.Duration(ms)*time.Millisecond, 100, 0)
	}
	if got := New(m.Measurement(0), nil).recovery(); got != "of a flood of 300/s, 100/s answered; recovered within 1 s, with 1 slow seconds later" {
		t.Error(got)
	}
}

func TestALongRunReportsEachMinute(t *testing.T) {
	m := NewMeter(Settings{Warmup: 5, Seconds: 150, Generators: 1}, []string{"east"})
	for second := range 155 {
		due := time.Duration(second) * time.Second
		m.Answered(Call{Due: due}, due+time.Millisecond, 100, 0)
		m.Answered(Call{Due: due, Series: Writes}, due+time.Millisecond, 1+max(0, second-5)/60, 0)
	}
	m.Failed(Call{Due: 65 * time.Second}, "east-1", codes.Unavailable, 7)
	minutes := New(m.Measurement(0), nil).Minutes
	if len(minutes) != 3 || minutes[0].Checks.Failed != 0 || minutes[1].Checks.Failed != 7 || minutes[2].Checks.PerSecond != 100 || minutes[2].Writes.PerSecond != 3 {
		t.Errorf("got %+v", minutes)
	}
}

func TestWritesResumeWithTheFirstAcknowledgementOfALaterOne(t *testing.T) {
	settings, total := Settings{Seconds: 4, Generators: 2}, &Measurement{}
	for part, writes := range []map[int]int{{125: 250, 875: 1125, 1250: 2750}, {250: 500, 2125: 2500}} {
		meter := NewMeter(settings, []string{"east"})
		for due, done := range writes {
			meter.Acknowledged(Call{Due: time.Duration(due) * time.Millisecond, Series: Writes}, time.Duration(done)*time.Millisecond)
		}
		if err := total.Add(meter.Measurement(part)); err != nil {
			t.Fatal(err)
		}
	}
	if got := New(total, nil).WriteResumption; !slices.Equal(got, []Millis{250, 1500, 500, Millis(math.Inf(1))}) {
		t.Errorf("got %v", got)
	}
}

func TestOneSlowClassInOneMinuteMissesTheTarget(t *testing.T) {
	m := NewMeter(Settings{Seconds: 600, Generators: 1}, []string{"east", "west"})
	for second := range 600 {
		for region := range 2 {
			due := time.Duration(second) * time.Second
			m.Answered(Call{Due: due, Region: region}, due+time.Millisecond, 1000, 0)
			m.Answered(Call{Due: due, Region: region, Series: Series(history.FreshToken)}, due+time.Millisecond, 100, 0)
		}
		if due := 200 * time.Second; second == 200 {
			m.Answered(Call{Due: due, Region: 1, Series: Series(history.FreshToken)}, due+time.Second/2, 100, 0)
		}
	}
	measurement := m.Measurement(0)
	measurement.MinuteUsage = [][]Usage{{{Role: RoleNode, Seconds: 30}}, {{Role: RoleNode, Seconds: 60}, {Role: RoleOther, Seconds: 15}}}
	r := New(measurement, nil)
	if r.Judged.Worst().P99 > targetMillis || r.Held || r.Worst().Name != "west, fresh token, minute 4" || !r.Minutes[2].Held {
		t.Errorf("held is %t, and the worst row is %+v", r.Held, r.Worst())
	}
	if first, second := r.Minutes[0].CPU, r.Minutes[1].CPU; first.ServerCores != 0.5 || second.ServerCores != 1.25 || second.NodeCores != 1 {
		t.Errorf("the first minutes took %+v and %+v", first, second)
	}
}

func TestAMeterKeepsOnlyItsLatestSecondsAndLosesNoCall(t *testing.T) {
	const seconds = 3600
	m, total := NewMeter(Settings{Seconds: seconds, Generators: 1, ListSlow: true}, []string{"east"}), &Measurement{}
	for second := range seconds {
		due := time.Duration(second) * time.Second
		m.Answered(Call{Due: due}, due+time.Millisecond, second+1, 0)
		closed, _ := m.Take(nil)
		total.Cells = append(total.Cells, closed...)
	}
	m.Answered(Call{Due: time.Second}, seconds*time.Second, 7, 0) // Its second was closed long ago.
	rest := m.Measurement(0)
	if err := total.Add(rest); err != nil || len(rest.Cells) > openSeconds {
		t.Fatalf("the meter kept %d seconds: %v", len(rest.Cells), err)
	}
	r := New(total, nil)
	for second, got := range r.Checks.Series {
		if want := uint64(second + 1); got.Answered != want && (second != seconds-openSeconds || got.Answered != want+7) {
			t.Fatalf("second %d has %d calls", second, got.Answered)
		}
	}
	if want := []SlowChecks{{time.Second, "east", 7, (seconds - 1) * time.Second}}; r.Checks.Answered != seconds*(seconds+1)/2+7 || !slices.Equal(r.Slow, want) {
		t.Errorf("%d calls were counted, and the slow ones are %v", r.Checks.Answered, r.Slow)
	}
}
