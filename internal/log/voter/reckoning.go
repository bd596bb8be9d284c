package voter

import (
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// agreeTime is how far apart two clocks may be and still agree. Sound ones differ by less than soundTime.
	agreeTime, soundTime = time.Second, 250 * time.Millisecond
	// maxSlack is the most that a time which is trusted may be behind.
	maxSlack = agreeTime + 2*soundTime
)

// estimate is what another voter's clock shows now. A report may have been held up, which makes likely too early,
// but the clock cannot be past latest.
type estimate struct{ likely, latest tuple.Time }

// distance returns how far a time is outside the estimate.
func (e estimate) distance(t tuple.Time) tuple.Time { return max(e.likely-t, t-e.latest, 0) }

// bound returns the nearest time that is within the estimate.
func (e estimate) bound(t tuple.Time) tuple.Time { return min(max(t, e.likely), e.latest) }

// witness is what one voter says of the time.
type witness struct {
	clock estimate
	// reckoned is zero unless it is another voter, whose reckoning is settled.
	reckoned  estimate
	slack     tuple.Time
	contested bool
	// isNew is set while it has not settled on a time. If its machine has not restarted, it has then remembered one.
	isNew      bool
	remembered estimate
	// stopped is set while its clock may lack the time of a pause. See paused.go.
	stopped bool
}

// reckoning says how far a voter can trust the time that it keeps by its monotonic clock.
//
// Most of all the voters' clocks are right, so any majority of them includes a right one. The true time is therefore
// no earlier than one that a majority has reached, and no later than one that a majority has not passed. A voter that
// is not heard counts for neither. Every voter keeps its own time within those bounds, whether it leads or not, so
// that only ever moves towards the true time, and an election loses none of it.
//
// While the bounds are far apart, they do not say which clock is right. Only a time that has been kept since they
// last agreed does.
type reckoning struct {
	// settled is set once a majority's clocks have agreed in this run, or in that of a voter that has told this one.
	// Until then, nobody knows for how long the log stood still.
	settled bool
	// contested is set if another voter has kept a different time since then, so that one of the two monotonic clocks has
	// stopped or drifted. It outlasts that voter's restart.
	contested bool
	// slack is how far the true time may be ahead of the one that is kept. Two clocks that agree do not say which is right.
	slack tuple.Time
}

// correct returns the time that was kept, as far as the witnesses correct it, and reports whether it can be trusted.
func (r *reckoning) correct(kept tuple.Time, witnesses []witness, majority int) (_ tuple.Time, trusted bool) {
	bounds, notPassed := boundsOf(witnesses, majority)
	if notPassed-bounds.likely <= micros(agreeTime) {
		kept = bounds.bound(kept)
		*r = reckoning{settled: true, slack: max(notPassed-kept, 0)}
		return kept, true
	}
	wasSettled := r.settled
	if !wasSettled {
		kept, r.slack, r.settled = borrowTime(kept, witnesses)
	}
	latest := kept + r.slack
	kept = bounds.bound(kept)
	if !r.settled {
		return kept, false
	}
	// The right clock is among those that are near. Holding to them keeps small errors from adding up.
	near := slices.DeleteFunc(slices.Clone(witnesses), func(w witness) bool { return Offset(w.clock.distance(kept)).TooLarge() })
	if len(near) == 0 {
		r.settled = false
		return kept, false
	}
	among, _ := boundsOf(near, len(near))
	kept = bounds.bound(among.bound(kept))
	r.slack = max(min(latest, among.latest)-kept, 0)
	if slices.ContainsFunc(witnesses, witness.isSettled) {
		r.contested = slices.ContainsFunc(witnesses, func(w witness) bool { return w.isSettled() && w.reckoned.distance(kept) > micros(agreeTime) })
	}
	keepers := len(slices.DeleteFunc(slices.Clone(witnesses), func(w witness) bool { return w.isNew })) // A majority cannot all be wrong.
	if keepers < majority && slices.ContainsFunc(witnesses, func(w witness) bool { return w.contradicts(kept) }) {
		r.settled, r.contested = wasSettled, true
	}
	return kept, !r.contested && r.slack <= micros(maxSlack)
}

// contradicts reports whether a voter that has restarted shows that those who kept a time may have been frozen meanwhile,
// with their clocks. What it remembers cannot vouch for a time, since its own machine may have been.
func (w witness) contradicts(kept tuple.Time) bool {
	if w.remembered != (estimate{}) {
		return w.remembered.distance(kept) > micros(maxSlack)
	}
	return w.isNew && w.clock.likely-kept > micros(maxSlack)
}

func (w witness) isSettled() bool { return w.reckoned != estimate{} }

// boundsOf returns the latest time that so many of the clocks have reached and the earliest that as many have not
// passed. It returns the likely reading of the second as well.
func boundsOf(witnesses []witness, count int) (_ estimate, notPassed tuple.Time) {
	if invariants.Enabled {
		invariants.Assert(count <= len(witnesses) && len(witnesses) < 2*count, "%d clocks are no majority of %d", count, len(witnesses))
	}
	likely, latest := make([]tuple.Time, len(witnesses)), make([]tuple.Time, len(witnesses))
	for i, w := range witnesses {
		likely[i], latest[i] = w.clock.likely, w.clock.latest
	}
	slices.Sort(likely)
	slices.Sort(latest)
	return estimate{likely[len(likely)-count], latest[count-1]}, likely[count-1]
}

// borrowTime returns the time of a voter whose reckoning is beyond doubt, or else the one that was kept.
//
// The right clock is among those that fit that voter's time. So it takes the slowest of them, and the rest as slack.
// Nothing is then lost by handing the time to and fro, and a wrong clock that happens to be nearer cannot lead it away.
func borrowTime(kept tuple.Time, witnesses []witness) (_, slack tuple.Time, found bool) {
	i := slices.IndexFunc(witnesses, witness.isSettled)
	if i < 0 || slices.ContainsFunc(witnesses, func(w witness) bool { return w.contested }) {
		return kept, 0, false
	}
	told := estimate{witnesses[i].reckoned.likely, witnesses[i].reckoned.latest + witnesses[i].slack}
	var fitting []tuple.Time
	for _, w := range witnesses {
		if w.clock.latest >= told.likely-micros(soundTime) && w.clock.likely <= told.latest+micros(soundTime) {
			fitting = append(fitting, w.clock.likely)
		}
	}
	if len(fitting) == 0 {
		return told.likely, told.latest - told.likely, true
	}
	return slices.Min(fitting), slices.Max(fitting) - slices.Min(fitting), true
}
