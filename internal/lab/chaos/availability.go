package chaos

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/chaos/witness"
)

const (
	// maxSlowPause is how long a slow part may keep the log from taking writes. It is inside a proof of freshness.
	maxSlowPause = 3500 * time.Millisecond
	// maxElection is the same for any other fault of a minority, which must cost no check.
	maxElection = history.MaxStaleness
	// recoveryTime is how long after convergence a fault still counts, as in the simulation. The lead may be handed back in it.
	recoveryTime = 10 * time.Second
	// maxRefusalsShown bounds the examples.
	maxRefusalsShown = 20
)

// judgeAvailability holds each fault to what docs/promises.md lets it cost.
func (r *Report) judgeAvailability() {
	for i := range r.Episodes {
		e, limit := &r.Episodes[i], maxElection
		if e.Slowness != "" {
			limit = maxSlowPause
			if e.Refused > 0 {
				e.Broken = append(e.Broken, fmt.Sprintf("sound regions refused %d of %d checks (%s)", e.Refused, e.Refused+e.Answered, e.Slowness))
			}
		}
		if e.WritePause > limit && !e.MostVoters && (e.Slowness != "" || len(e.Spared) > 0) {
			e.Broken = append(e.Broken, fmt.Sprintf("writes paused for %s (%s)", seconds(e.WritePause), cmp.Or(e.Slowness, fmt.Sprint(e.Victims))))
		}
	}
	for _, refusal := range r.refusals {
		if slices.ContainsFunc(r.Episodes, func(e Episode) bool { return e.excuses(refusal) }) {
			continue
		}
		if r.Unexcused++; r.Unexcused <= maxRefusalsShown {
			r.UnexcusedExamples = append(r.UnexcusedExamples, refusal.String())
		}
	}
}

// excuses reports whether the fault may have cost a call. Outside the regions that it struck, it may cost only
// those that need the log, while it leaves that no majority or causes an election.
func (e *Episode) excuses(r witness.Refusal) bool {
	meets := func(from, until time.Duration) bool { return r.Done >= from && r.Sent <= until }
	switch {
	case !meets(e.Struck, e.Converged+recoveryTime):
		return false
	case e.MostVoters || len(e.Spared) == 0 || (r.Region != "" && !slices.Contains(e.Spared, r.Region)):
		return true
	}
	return r.NeedsLog && e.SomeVoters && (meets(e.Struck, e.Struck+maxElection) || meets(e.Repaired, e.Converged+recoveryTime))
}
