package node

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/server/console"
)

// These are the thresholds of deploy/alerts.yaml.
const (
	leastFreeShare      = 0.15
	slowP99Millis       = 10
	warnAfterSeconds    = 600
	certificateLeadTime = 14 * 24 * time.Hour
)

// lookout finds what would fire an alert although nothing has failed yet.
type lookout struct {
	expiries console.Expiries
	// These count the latest samples in a row at which the disk was filling, and checks were slow.
	fillingSeconds, slowSeconds atomic.Int64
}

// sample is called once a second.
func (l *lookout) sample(freeBytes, totalBytes uint64, p99Millis float64) {
	countRun(&l.fillingSeconds, float64(freeBytes) < leastFreeShare*float64(totalBytes))
	countRun(&l.slowSeconds, p99Millis > slowP99Millis)
}

func countRun(seconds *atomic.Int64, goesOn bool) {
	if goesOn {
		seconds.Add(1)
	} else {
		seconds.Store(0)
	}
}

func (l *lookout) warnings() (found []string) {
	if l.fillingSeconds.Load() >= warnAfterSeconds {
		found = append(found, "The disk is over 85% full, and a node stops when it cannot write")
	}
	if l.slowSeconds.Load() >= warnAfterSeconds {
		found = append(found, "Checks have taken over 10 ms at p99 for ten minutes, as fully consistent ones always do")
	}
	for _, use := range slices.Sorted(maps.Keys(l.expiries)) {
		if time.Until(l.expiries[use]()) < certificateLeadTime {
			found = append(found, "The "+use+" certificate ends within two weeks")
		}
	}
	return found
}
