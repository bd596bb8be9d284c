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
