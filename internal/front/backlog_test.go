package front

import (
	"testing"
	"time"
)

// drive plays a second of reads, a millisecond and 100 calls each, from a socket that is never empty
// and in which a ping waits behind queued calls. It reports whether any read was late.
func drive(b *backlog, now *time.Time, queued int) (late bool) {
	ahead := 0
	for range 1000 {
		*now = now.Add(time.Millisecond)
		if b.read(*now, false) {
			ahead = queued
		}
		late, b.calls = late || b.late, b.calls+100
		if ahead -= 100; ahead < 0 {
			b.answered()
		}
	}
	return late
}

func TestOnlyAFloodIsRefused(t *testing.T) {
	var b backlog
	now := time.Unix(1, 0)
	b.read(now, true)
	if drive(&b, &now, 1000) {
		t.Error("a client that keeps 1,000 calls open was refused")
	}
	if !drive(&b, &now, maxStreams) {
		t.Error("a client at its limit of calls was not refused")
	}
	b.answered()
	if b.read(now, true); b.late {
		t.Error("requests that have not waited were refused")
	}
	now = now.Add(calmTime)
	if b.read(now, true); drive(&b, &now, 1000) {
		t.Error("the flood was not forgotten")
	}
}
