package front

import (
	"testing"
	"time"
)

// drive plays two seconds of reads, a millisecond and 100 calls each, in which a ping waits behind
// queued calls. It reports whether any read of the second second was late.
func drive(b *backlog, now *time.Time, queued int) (late bool) {
	ahead := 0
	for i := range 2000 {
		*now = now.Add(time.Millisecond)
		if b.read(*now, true) {
			ahead = queued
		}
		late, b.calls = i > 1000 && (late || b.late), b.calls+100
		if ahead -= 100; ahead < 0 && !b.pinged.IsZero() {
			b.answered(*now)
		}
	}
	return late
}

func TestOnlyAFloodIsRefused(t *testing.T) {
	var b backlog
	now := time.Unix(1, 0)
	for _, step := range []struct {
		queued  int
		refused bool
	}{{0, false}, {2000, false}, {maxStreams, true}, {2000, false}} {
		if drive(&b, &now, step.queued) != step.refused {
			t.Errorf("with %d calls queued, want refused to be %v", step.queued, step.refused)
		}
	}
}

func TestOnlyAConnectionBusyWithChecksMayHaveMoreCallsOpen(t *testing.T) {
	var l streamLimit
	now := time.Unix(1, 0)
	for i, step := range []struct {
		calls int
		after time.Duration
		want  uint32
	}{
		{100, streamsPeriod, 0}, {maxStreams - 1, 0, 0}, {1, 0, wideStreams}, {maxStreams, streamsPeriod, 0},
		{100, streamsPeriod / 2, 0}, {100, streamsPeriod / 2, maxStreams},
	} {
		l.inlined, now = l.inlined+step.calls, now.Add(step.after)
		if got := l.update(now); got != step.want {
			t.Errorf("step %d: got %d, want %d", i, got, step.want)
		}
	}
}
