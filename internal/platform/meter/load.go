package meter

import (
	"strings"
	"time"

	"google.golang.org/grpc/codes"
)

// Load is what a node did in one recent second.
type Load struct {
	ChecksPerSecond float64 `json:"checks_per_second"`
	WritesPerSecond float64 `json:"writes_per_second"`
	// RefusalsPerSecond counts calls of any kind that ended in UNAVAILABLE. A deadline is the client's own choice, and is no refusal.
	RefusalsPerSecond float64 `json:"refusals_per_second"`
	// P99Millis is of calls that check, as timed inside the node. It is rounded down, by a fifth at most.
	P99Millis float64 `json:"p99_ms"`
	// BackupAgeSeconds is the meter's BackupAge, or zero if that is unknown.
	BackupAgeSeconds float64 `json:"backup_age_seconds,omitempty"`
}

// BackupAge is BackupAgeSeconds as a duration.
func (l Load) BackupAge() time.Duration {
	return time.Duration(l.BackupAgeSeconds * float64(time.Second))
}

// Load returns the load between the last two samples, or zero before there are two.
func (m *Meter) Load() Load {
	if last := m.load.Load(); last != nil {
		return *last
	}
	return Load{}
}

// Sample brings Load up to date. One goroutine should call it about once a second. It returns the counts that it took.
func (m *Meter) Sample() Totals {
	totals, now := m.Totals(), time.Now()
	if !m.sampledAt.IsZero() {
		load := loadBetween(m.sampled, totals, now.Sub(m.sampledAt))
		age, _ := m.BackupAge()
		load.BackupAgeSeconds = age.Seconds()
		m.load.Store(&load)
	}
	m.sampled, m.sampledAt = totals, now
	return totals
}

func loadBetween(before, after Totals, elapsed time.Duration) Load {
	rate := func(from, to uint64) float64 { return float64(to-from) / elapsed.Seconds() }
	var l Load
	for i := range after.ByRounds {
		l.ChecksPerSecond += rate(before.ByRounds[i], after.ByRounds[i])
	}
	var checkCalls [len(Bounds)*parts + 1]uint64
	for name, to := range after.Methods {
		from := before.Methods[name]
		l.RefusalsPerSecond += rate(from.ByCode[codes.Unavailable], to.ByCode[codes.Unavailable])
		switch {
		case strings.Contains(name, "/Write"), strings.Contains(name, "/Delete"):
			l.WritesPerSecond += rate(from.ByCode[codes.OK], to.ByCode[codes.OK])
		case strings.HasSuffix(name, "/CheckPermission"), strings.HasSuffix(name, "/CheckBulkPermissions"):
			for i := range checkCalls {
				checkCalls[i] += to.byPart[i] - from.byPart[i]
			}
		}
	}
	l.P99Millis = quantile(checkCalls[:], 0.99).Seconds() * 1000
	return l
}

// quantile returns where the part of a bucket begins in which the quantile lies, so some call really took that long.
func quantile(byPart []uint64, q float64) time.Duration {
	rank := 0.0
	for _, n := range byPart {
		rank += q * float64(n)
	}
	for part, n := range byPart[:len(Bounds)*parts] {
		if rank -= float64(n); rank <= 0 {
			lower := lowerBound(part / parts)
			return lower + (Bounds[part/parts]-lower)*time.Duration(part%parts)/parts
		}
	}
	return lowerBound(len(Bounds))
}
