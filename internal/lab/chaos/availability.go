package chaos

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/chaos/nemesis"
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
	r.Unexcused = r.unexcused(r.refusals)
}

func (r *Report) unexcused(refusals []witness.Refusal) (found []string) {
	for _, refusal := range refusals {
		if !slices.ContainsFunc(r.Episodes, func(e Episode) bool { return e.excuses(refusal) }) {
			found = append(found, refusal.String())
		}
	}
	return found
}

// announceRefusals returns what prints, after each episode, the new refusals that no fault excuses.
// It leaves a call that ended after the episode for the next time, since the next may excuse it.
func announceRefusals(refusals func() []witness.Refusal, out io.Writer) func([]nemesis.Episode) {
	judged := 0
	return func(episodes []nemesis.Episode) {
		fresh, end := refusals()[judged:], episodes[len(episodes)-1].Converged
		if i := slices.IndexFunc(fresh, func(r witness.Refusal) bool { return r.Done > end }); i >= 0 {
			fresh = fresh[:i]
		}
		judged += len(fresh)
		for _, line := range describeRefusals(newReport(0, episodes).unexcused(fresh)) {
			fmt.Fprintln(out, "        BROKEN:", line)
		}
	}
}

func describeRefusals(unexcused []string) []string {
	if len(unexcused) == 0 {
		return nil
	}
	count := fmt.Sprintf("no fault excuses %d refusals", len(unexcused))
	return append([]string{count}, unexcused[:min(len(unexcused), maxRefusalsShown)]...)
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
