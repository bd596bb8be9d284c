package node

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/meter"
	"quillhouse.example/pemba/internal/server/console"
)

// These are the thresholds of deploy/alerts.yaml.
const (
	leastFreeShare   = 0.15
	slowCheckTime    = 10 * time.Millisecond
	warnAfterSeconds = 600
	worryingLag      = 2 * time.Second
	lagForSeconds    = 120
	// calmSeconds without a refusal end the warning of them, though its window still holds an outage that is over.
	calmSeconds         = 15
	certificateLeadTime = 14 * 24 * time.Hour
)

// rateAlerts are those of its alerts that fire once bad events have been over a share of a window's for some time.
var rateAlerts = [...]struct {
	count                     func(meter.Totals, budget.Usage) tally
	share                     float64
	windowSeconds, forSeconds int
	// recentSeconds must have had a bad event too.
	recentSeconds int
	warning       string
}{
	{slowChecks, 0.01, 300, 600, 300, "Checks have taken over 10 ms at p99 for ten minutes, as fully consistent ones always do"},
	{failedCalls, 0.01, 120, 120, calmSeconds, "Over 1% of the calls of the last two minutes were refused, or have run out of time"},
	{refusedMemory, 0, 120, 300, 120, "For five minutes, some calls have found no memory. A client sends too many at once, or --memory is too low"},
}

// tally counts events since the node started.
type tally struct{ bad, all uint64 }

func (t *tally) add(events uint64, areBad bool) {
	if t.all += events; areBad {
		t.bad += events
	}
}

func slowChecks(totals meter.Totals, _ budget.Usage) (t tally) {
	for bucket, n := range totals.Methods[v1.PermissionsService_CheckPermission_FullMethodName].ByBucket {
		t.add(n, bucket > 0 && meter.Bounds[bucket-1] >= slowCheckTime)
	}
	return t
}

func failedCalls(totals meter.Totals, _ budget.Usage) (t tally) {
	for name := range totals.Methods {
		for code, n := range totals.Methods[name].ByCode {
			t.add(n, codes.Code(code) == codes.Unavailable || codes.Code(code) == codes.DeadlineExceeded)
		}
	}
	return t
}

func refusedMemory(_ meter.Totals, memory budget.Usage) (t tally) {
	for _, n := range memory.Refusals {
		t.add(n, true)
	}
	return t
}

// lookout finds what would fire an alert although nothing is failing now.
type lookout struct {
	expiries console.Expiries
	// windows has the latest tallies of each of the rateAlerts. Only sample uses it.
	windows [len(rateAlerts)][]tally
	// These count the latest samples in a row at which the disk was filling, the node lagged, and each rate was too high.
	fillingSeconds, laggingSeconds atomic.Int64
	highSeconds                    [len(rateAlerts)]atomic.Int64
	// goesOn is set for each alert that has had a recent bad event.
	goesOn [len(rateAlerts)]atomic.Bool
}

// sample is called once a second.
func (l *lookout) sample(freeBytes, totalBytes uint64, totals meter.Totals, memory budget.Usage) {
	countRun(&l.fillingSeconds, float64(freeBytes) < leastFreeShare*float64(totalBytes))
	for i, alert := range rateAlerts {
		now := alert.count(totals, memory)
		l.windows[i] = append(l.windows[i][max(len(l.windows[i])+1-alert.windowSeconds, 0):], now)
		first, recent := l.windows[i][0], l.windows[i][max(len(l.windows[i])-alert.recentSeconds, 0)]
		countRun(&l.highSeconds[i], float64(now.bad-first.bad) > alert.share*float64(now.all-first.all))
		l.goesOn[i].Store(now.bad > recent.bad)
	}
}

// sampleLag takes how far the newest record is behind the node's own clock, once a second.
func (l *lookout) sampleLag(lag time.Duration, fresh bool) {
	countRun(&l.laggingSeconds, fresh && lag > worryingLag) // Status has worse to say of a node that is not fresh.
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
		found = append(found, "The disk is over 85% full, and a node refuses writes when it has no room")
	}
	if l.laggingSeconds.Load() >= lagForSeconds {
		found = append(found, "For two minutes, the node's newest record has been over 2 s behind its clock. Unless it lags, correct its clock or the voters'")
	}
	for i, alert := range rateAlerts {
		if l.highSeconds[i].Load() >= int64(alert.forSeconds) && l.goesOn[i].Load() {
			found = append(found, alert.warning)
		}
	}
	for _, use := range slices.Sorted(maps.Keys(l.expiries)) {
		if time.Until(l.expiries[use]()) < certificateLeadTime {
			found = append(found, "The "+use+" certificate ends within two weeks")
		}
	}
	return found
}
