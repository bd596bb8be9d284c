package fresh

import (
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
)

// DriftTime is how long the clocks' rates are compared for. It is long beside a probe's trip.
const DriftTime = 5 * time.Second

// drift compares this node's clock with the log's time, to find out whether it has stopped or runs slow.
// It only ever shortens proofs, so safety does not depend on the voters' clocks.
type drift struct {
	// last is the latest reading, and first the one that began the present period.
	last, first reading
	// shortfalls holds the share of each of the last two periods that the clock missed. One alone may be a step of the log's time.
	shortfalls [2]float64
}

// reading says that the log's time was logTime at some moment after asked.
type reading struct {
	asked   time.Time
	logTime tuple.Time
}

// missedUntil returns the least that this node's clock has missed between a reading and one that has just come.
func (r reading) missedUntil(next reading) time.Duration {
	return max(time.Duration(next.logTime-r.logTime)*time.Microsecond-time.Since(r.asked), 0)
}

// note takes a reading that has just come, and returns the time that the clock has lost since the last.
func (d *drift) note(r reading) (lost time.Duration) {
	if r.logTime == 0 || r.asked.Before(d.last.asked) {
		return 0
	}
	if d.last.logTime == 0 {
		d.first, d.last = r, r
	}
	if period := time.Since(d.first.asked); period >= DriftTime {
		missed := d.first.missedUntil(r)
		d.first, d.shortfalls = r, [2]float64{d.shortfalls[1], float64(missed) / float64(missed+period)}
	}
	lost, d.last = d.last.missedUntil(r), r
	return lost
}

// lossIn returns how much of a period of true time the clock is likely to miss.
func (d *drift) lossIn(period time.Duration) time.Duration {
	return time.Duration(min(d.shortfalls[0], d.shortfalls[1]) * float64(period))
}
