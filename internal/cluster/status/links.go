package status

import (
	"fmt"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/log/voter/fitness"
)

const (
	// slowRoundTrip is several times that between any two places on earth.
	slowRoundTrip = time.Second
	// cutSilence is long enough for every voter to have missed one that has stopped.
	cutSilence = 5 * time.Second
)

// linkState is how one voter reaches another, from best to worst.
type linkState uint8

const (
	// linkUnknown is that of a voter that did not answer, or has not had time to tell.
	linkUnknown linkState = iota
	linkSound
	linkSlow
	linkCut
)

// link is what a voter says of its way to another.
type link struct {
	state     linkState
	roundTrip time.Duration
}

func linksOf(s *voter.Status) map[string]link {
	links := map[string]link{}
	for _, p := range s.Peers {
		switch {
		case p.Name == s.Name:
		case p.Impairment == voter.Absent && p.Silence >= cutSilence:
			links[p.Name] = link{state: linkCut}
		case p.Impairment == voter.Absent:
		case p.RoundTrip > slowRoundTrip:
			links[p.Name] = link{linkSlow, p.RoundTrip}
		default:
			links[p.Name] = link{linkSound, p.RoundTrip}
		}
	}
	return links
}

// between returns the worse of what two voters say of each other.
func between(a, b *Voter) link {
	there, back := a.links[b.Name], b.links[a.Name]
	if back.state > there.state {
		return back
	}
	return there
}

// isConnected reports whether a voter has a sound link to any other.
func (q quorum) isConnected(v *Voter) bool {
	return slices.ContainsFunc(q, func(other *Voter) bool { return between(v, other).state == linkSound })
}

// blamesLink reports whether the link between two voters is bad, and neither voter is at fault. One
// that reaches no other well is named as silent or slow. One that has just started may not be heard yet.
func (q quorum) blamesLink(a, b *Voter) bool {
	isSound := func(v *Voter) bool { return q.isConnected(v) && q.weaknessOf(v) == fitness.None && !v.starting }
	return between(a, b).state >= linkSlow && isSound(a) && isSound(b)
}

// isBeyondBadLink reports whether a voter did not answer, and a bad link explains that.
func (q quorum) isBeyondBadLink(v *Voter) bool {
	return !v.Reachable && slices.ContainsFunc(q, func(other *Voter) bool { return q.blamesLink(v, other) })
}

func diagnoseLinks(q quorum) (problems []string) {
	for i, a := range q {
		for _, b := range q[i+1:] {
			if !q.blamesLink(a, b) {
				continue
			}
			finding := "is cut, or so slow that they do not hear each other"
			if l := between(a, b); l.state == linkSlow {
				finding = fmt.Sprintf("is slow: a round trip takes %.1f s", l.roundTrip.Seconds())
			}
			problems = append(problems, fmt.Sprintf("The link between voters %s and %s %s. Each reaches other voters well, "+
				"but the log has less to spare until you mend it.", a.Name, b.Name, finding))
		}
	}
	return problems
}

// nearRegions names the other regions of which some process answered the asking node promptly.
func (r *Report) nearRegions() (names []string) {
	for _, region := range r.Regions {
		if region.Name != r.region && r.isNear(region) {
			names = append(names, region.Name)
		}
	}
	return names
}

// blameFarVoters finds the voters that are slow to reach, though too few others are left to outvote
// their word that the rest are. The asking node's own links are sound if another region is near.
func (r *Report) blameFarVoters() {
	q := r.quorum()
	far := slices.DeleteFunc(slices.Clone(q), func(v *Voter) bool { return !v.Reachable || v.prompt || q.isConnected(v) })
	if len(far) == 0 || len(far) >= q.majority() || len(r.nearRegions()) == 0 {
		return
	}
	for _, v := range far {
		if slices.ContainsFunc(q, func(other *Voter) bool { return between(v, other).state == linkSlow }) {
			v.slowness.weakness, v.isFar = fitness.SlowTrips, true
		}
	}
}
