// Package lag decides when a node should leave a voter for being slow, and when it may return.
//
// A voter is judged by what a node needs from it. Its lag is the time from sending it a probe until the node has both
// the answer and the records that the answer names. Delay, loss, a narrow link and a slow disk or CPU all show there.
// The lag is only ever compared with another voter's, so a load that slows them all moves nothing.
//
// The package uses no clock, network or goroutine.
package lag

import (
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/peers"
)

const (
	// tolerated is a lag that is not worth comparing. A sound voter on another continent than the leader has about half.
	tolerated = 500 * time.Millisecond
	// doubtTime is how long the comparing goes on after a longer lag, so that the next stall counts from its start.
	doubtTime = 3 * time.Second
	// currentTime is how long a measurement or an excuse counts for.
	currentTime = time.Second
	// longestStep is the most that one step counts for, so that a node that was itself paused blames nobody.
	longestStep = 300 * time.Millisecond
)

var (
	// A voter is outpaced while it lags by more than this allows beside another.
	patience = peers.Patience{Factor: 2, Margin: 100 * time.Millisecond, Least: tolerated}
	// As an election ends, every follower is outpaced for a round trip.
	slowRule = peers.Rule{Verdict: 600 * time.Millisecond, Forgiveness: 8}
)

// Judge holds one node's measurements of the voters, by address. The zero value is ready for use.
type Judge struct {
	voters map[string]*voter
	// received is the newest revision that any stream has delivered.
	received  tuple.Revision
	excuse    time.Duration
	excusedAt time.Time
	steppedAt time.Time
	trial     trial
}

type voter struct {
	meter
	// laggedAt is when its lag was last over what is tolerated.
	laggedAt time.Time
	peers.Standing
}

func (j *Judge) voter(addr string) *voter {
	if j.voters[addr] == nil {
		if j.voters == nil {
			j.voters = map[string]*voter{}
		}
		j.voters[addr] = &voter{meter: meter{head: j.received}}
	}
	return j.voters[addr]
}

// Asked notes that a probe has been sent.
func (j *Judge) Asked(now time.Time, addr string) { j.voter(addr).ask(now) }

// Answered notes the revision that a probe's answer names.
func (j *Judge) Answered(now time.Time, addr string, asked time.Time, revision tuple.Revision) {
	j.voter(addr).answer(now, asked, revision)
}

// Failed forgets a probe. A voter that refuses is not slow.
func (j *Judge) Failed(addr string, asked time.Time) {
	v := j.voter(addr)
	v.pending = slices.DeleteFunc(v.pending, func(p probe) bool { return p.asked.Equal(asked) })
}

// Subscribed says which voters the node has streams from. Each of those must deliver the records itself.
// For any other voter, records count from wherever they come.
func (j *Judge) Subscribed(addrs []string) {
	for _, addr := range addrs {
		j.voter(addr)
	}
	for addr, v := range j.voters {
		v.subscribed = slices.Contains(addrs, addr)
	}
}

// Delivered notes how far the stream from a voter or a relay has come.
func (j *Judge) Delivered(now time.Time, from string, head tuple.Revision) {
	j.received = max(j.received, head)
	for addr, v := range j.voters {
		switch {
		case !v.subscribed:
			v.deliver(now, j.received)
		case addr == from:
			v.deliver(now, head)
		}
	}
}

// Outrun notes that another voter has been much quicker with the very same proposal.
func (j *Judge) Outrun(addr string) { j.voter(addr).FindSlow() }

// Excuse notes a voter's word that a large record may make every voter so much later than usual.
func (j *Judge) Excuse(now time.Time, delay time.Duration) {
	if delay > 0 {
		j.excuse, j.excusedAt = delay, now
	}
}

// Excused returns the delay that is excused at present.
func (j *Judge) Excused(now time.Time) time.Duration {
	if now.Sub(j.excusedAt) > currentTime {
		return 0
	}
	return j.excuse
}

// Doubts reports whether a voter lags enough that the others should be probed too, for comparison.
func (j *Judge) Doubts(now time.Time, addr string) bool {
	v := j.voter(addr)
	return v.lag(now) > tolerated || now.Sub(v.laggedAt) < doubtTime
}

// Slow reports whether a voter has been found slow, and has not proved itself since.
func (j *Judge) Slow(addr string) bool { return j.voter(addr).Slow }

// StillSlow is Slow, but false for a voter that has fallen silent or has begun to keep up.
func (j *Judge) StillSlow(now time.Time, addr string) bool {
	v := j.voter(addr)
	return v.Slow && v.TimelyFor < doubtTime && now.Sub(v.answeredAt) < doubtTime
}

// Step judges the chosen voter and those that the node would prefer to it. The voters are listed nearest first.
// It should be called a few times a second.
func (j *Judge) Step(now time.Time, addrs []string, chosen string) {
	elapsed := min(now.Sub(j.steppedAt), longestStep)
	j.steppedAt = now
	for addr := range j.voters {
		if !slices.Contains(addrs, addr) {
			delete(j.voters, addr)
		}
	}
	rank := slices.Index(addrs, chosen)
	for i, addr := range addrs {
		v := j.voter(addr)
		if v.lag(now) > tolerated {
			v.laggedAt = now
		}
		best, compared := j.leastLag(now, j.alternatives(addrs, addr))
		// The bar for returning is higher than that for staying, so a voter between the two moves nobody.
		keepsUp := v.measured(now) && v.lag(now) <= patience.Beside(best)*3/4
		leftInVain := i == rank || j.voter(chosen).lag(now) > patience.Beside(v.lag(now))
		switch {
		case i > rank: // It is no longer measured, and is judged afresh if it is needed.
			v.Standing = peers.Standing{}
		case v.Slow && keepsUp && leftInVain: // A slow leader makes its followers look slower than itself.
			v.Standing = peers.Standing{}
		case v.Slow:
			v.Note(slowRule, elapsed, !keepsUp)
		default:
			v.Note(slowRule, elapsed, compared && v.lag(now) > patience.Beside(best)+j.Excused(now))
		}
	}
	j.stepTrial(now, addrs, chosen)
}

// alternatives returns the voters that could take one's place.
func (j *Judge) alternatives(addrs []string, to string) []string {
	return slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return addr == to || j.Slow(addr) })
}

func (j *Judge) leastLag(now time.Time, addrs []string) (least time.Duration, found bool) {
	var lags []time.Duration
	for _, addr := range addrs {
		if v := j.voter(addr); v.measured(now) {
			lags = append(lags, v.lag(now))
		}
	}
	if len(lags) == 0 {
		return 0, false
	}
	return slices.Min(lags), true
}
