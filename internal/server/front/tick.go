package front

import (
	"math"
	"time"
)

const (
	tick = time.Millisecond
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
	// slack is the share of its workers' time that the loop has lately been seen to spare.
	slack float64
}

// noteLoad takes the share that it used in one sampleTime. It is smoothed, so that one stall does not bring trustTime of ticks.
func (t *ticker) noteLoad(load float64) { t.slack += (max(1-load, 0) - t.slack) / 8 }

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
		needless := t.callsEach >= gatheredCalls && messages <= maxGatheredRate*elapsed.Seconds() && 1-t.slack < busyShare
		t.on = t.freeRate >= minTickRate && !fewMessages && !needless && !now.Before(t.retryAt)
		t.onTrial = t.on
	case t.onTrial && (clearlySlowed || fewMessages || elapsed >= trialTime):
		t.onTrial = false
		if calls >= (1-trialLoss)*expected && !fewMessages {
			return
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
