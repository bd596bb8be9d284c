package front

import (
	"math"
	"time"
)

const (
	// A tick's packets and wake-ups cost the same however many calls it has. So a busy loop has longer ticks, of up to
	// longestTick: each leaves restTime for the log, the peers and upkeep. journal/longer-ticks.md has the figures.
	// The Go client takes a node for stalled if it reads a message much later than longestTick.
	tick, longestTick = time.Millisecond, 2 * time.Millisecond
	restTime          = 400 * time.Microsecond
	// Below minTickRate calls a second, a tick would gather too few to pay for their wait.
	minTickRate = 4000
	// Below minMessageRate, a tick finds hardly more than one message, and so saves nothing. One client that gathers its own calls stays below it.
	minMessageRate = 1250
	// Messages of gatheredCalls or more have been gathered once already. Up to maxGatheredRate of them
	// a second, ticks save so little that only a loop which is busy for busyShare of its time needs them.
	gatheredCalls, maxGatheredRate = 4, 8000
	busyShare                      = 0.3
	// The rate is measured without ticks for at least sampleTime. Ticks are then on trial for trialTime, and last for trustTime.
	sampleTime = 20 * time.Millisecond
	trialTime  = 100 * time.Millisecond
	trustTime  = 2 * time.Second
	// Something else may have slowed the callers during a sample. So a trial counts only if another has passed within confirmTime.
	confirmTime = 4 * trustTime
	// The trial fails if the rate falls by trialLoss. Ticks end at any time if it falls by clearLoss, beyond chance.
	trialLoss, clearLoss = 0.03, 0.2
)

// arrivals counts what has been served inline. A request is one message and one call, and a stream's message may hold many calls.
type arrivals struct{ messages, calls int }

func (a *arrivals) add(more arrivals) {
	a.messages += more.messages
	a.calls += more.calls
}

// ticker decides whether the loop waits for ticks.
//
// Calls that arrive whatever happens lose half a tick each, and cost a fraction of the CPU. But callers
// that each wait for an answer would make one call a tick. The two look alike until a tick is tried, so it is
// tried, and given up as soon as it lowers the rate of calls.
type ticker struct {
	on, onTrial bool
	// The present state began at since, after so many arrivals.
	since  time.Time
	before arrivals
	// freeRate is the calls a second before the ticks began, when a message held callsEach.
	freeRate, callsEach float64
	// After a trial that failed, the next waits for backoff, until retryAt. One that passes may have been lucky, so it only shortens backoff.
	backoff time.Duration
	retryAt time.Time
	// passedAt is when a trial last passed.
	passedAt time.Time
	// load is the share of its workers' time that the loop has lately used.
	load float64
}

// noteLoad takes the share that it used in one sampleTime. It is smoothed, so that one stall does not bring trustTime of ticks.
func (t *ticker) noteLoad(load float64) { t.load += (min(load, 1) - t.load) / 8 }

// period returns the time from one tick to the next. Without ticks, a loop that has a queue looks at its sockets that often.
func (t *ticker) period() time.Duration {
	if !t.on {
		return tick
	}
	return max(tick, time.Duration(min(float64(restTime)/(1-t.load), float64(longestTick))))
}

// update takes all that had arrived by a time.
func (t *ticker) update(now time.Time, total arrivals) {
	elapsed, calls := now.Sub(t.since), float64(total.calls-t.before.calls)
	messages := float64(total.messages - t.before.messages)
	fewMessages := elapsed >= sampleTime && messages < minMessageRate*elapsed.Seconds()
	expected := t.freeRate * elapsed.Seconds()
	clearlySlowed := calls < (1-clearLoss)*expected-3*math.Sqrt(expected*t.callsEach) // Three deviations of random arrivals.
	switch {
	case !t.on && elapsed >= sampleTime:
		t.freeRate, t.callsEach = calls/elapsed.Seconds(), calls/max(messages, 1)
		needless := t.callsEach >= gatheredCalls && messages <= maxGatheredRate*elapsed.Seconds() && t.load < busyShare
		t.on = t.freeRate >= minTickRate && !fewMessages && !needless && !now.Before(t.retryAt)
		t.onTrial = t.on
	case t.onTrial && (clearlySlowed || fewMessages || elapsed >= trialTime):
		t.onTrial = false
		if calls >= (1-trialLoss)*expected && !fewMessages {
			isSecond := now.Sub(t.passedAt) < confirmTime
			if t.passedAt, t.on = now, isSecond; isSecond {
				return
			}
			break
		}
		t.backoff = min(2*t.backoff+sampleTime/2, trustTime)
		t.on, t.retryAt = false, now.Add(t.backoff)
	case t.on && (clearlySlowed || elapsed >= trustTime):
		t.on, t.backoff = false, t.backoff/4
	default:
		return
	}
	t.before, t.since = total, now
}
