package fitness

import "time"

// A follower sends little, so nothing shows how wide its links are until it tries them. Without a trial, links that
// are all too narrow for the load would pass the lead round for ever, since only the leader's are ever full.

const (
	// trialTime is how much longer than a ping a trial may take.
	trialTime = time.Second / 3
	// A leader that delivers over maxTrialBytes in a second has no narrow link, so nobody tries to beat that.
	maxTrialBytes = 4 << 20
	// briefTrialBytes is enough if the leader's pings are slow too. It rules out links so narrow that a full queue does that.
	briefTrialBytes = 128 << 10
	// maxAttempts are made in a row before a trial has failed, since TCP begins slowly on an idle connection.
	maxAttempts = 3
	// attemptTimeout ends an attempt whose bytes or answers were lost.
	attemptTimeout = 3 * time.Second
	// passTime is how long a pass counts.
	passTime = 3 * time.Second
	// After a failure the links rest for restFactor times as long as it took, up to maxRestTime.
	restFactor  = 10
	maxRestTime = time.Minute
)

// Trial asks for a ping to each of some peers, padded with bytes that do not compress. Each answer goes to Judge.Answered.
type Trial struct {
	Number       uint64
	Peers        []uint64
	PaddingBytes int
}

// trials is the state of one term's trials.
type trials struct {
	// number is that of the last attempt, which needs so many more answers by dueAt.
	number         uint64
	awaited        int
	sizeBytes      int
	beganAt, dueAt time.Duration
	// attempts counts the late ones of the present trial, which took spent in all.
	attempts int
	spent    time.Duration
	// failed is the outcome of the last trial that ended.
	failed                 bool
	passedUntil, restUntil time.Duration
}

func (t *trials) passed(now time.Duration) bool { return now < t.passedUntil }

// failedBytes is the size of the last attempt, if that was late and recent. A full link delivers less and less to each
// follower as more nodes turn to it, and so would any other that took its place. So the next trial is no easier.
func (t *trials) failedBytes(now time.Duration) int {
	if now-t.beganAt > 2*maxRestTime {
		return 0
	}
	return t.sizeBytes
}

// begin returns the next attempt, or nil if it is too soon. In all it sends what a leader would, to give every
// follower sizeBytes. pace is how long the answers would take with no padding.
func (t *trials) begin(v View, excluded uint64, sizeBytes int, pace time.Duration) *Trial {
	if t.awaited > 0 && v.Now-t.beganAt >= attemptTimeout {
		t.end(v.Now)
	}
	if t.awaited > 0 || v.Now < t.restUntil {
		return nil
	}
	if t.attempts > 0 { // The last attempt has itself held up pings, which must not buy this one more time.
		pace = min(pace, t.dueAt-t.beganAt-trialTime)
	}
	t.number++
	t.sizeBytes = sizeBytes
	t.awaited, t.beganAt, t.dueAt = v.quorum()-1, v.Now, v.Now+pace+trialTime
	next := &Trial{Number: t.number}
	for _, p := range v.Peers {
		if p.ID != excluded {
			next.Peers = append(next.Peers, p.ID)
		}
	}
	next.PaddingBytes = sizeBytes * len(v.Peers) / len(next.Peers)
	return next
}

// Answered notes that a peer has answered a trial's ping.
func (j *Judge) Answered(number uint64, now time.Duration) {
	t := &j.trials
	if number != t.number || t.awaited == 0 {
		return
	}
	if t.awaited--; t.awaited == 0 {
		t.end(now)
	}
}

func (t *trials) end(now time.Duration) {
	t.awaited, t.attempts, t.spent = 0, t.attempts+1, t.spent+now-t.beganAt
	switch {
	case now <= t.dueAt:
		*t = trials{number: t.number, passedUntil: now + passTime, restUntil: now + passTime}
	case t.attempts == maxAttempts:
		*t = trials{number: t.number, failed: true, sizeBytes: t.sizeBytes, beganAt: t.beganAt, restUntil: now + min(restFactor*t.spent, maxRestTime)}
	}
}
