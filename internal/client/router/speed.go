package router

import (
	"slices"
	"time"

	"quillhouse.example/pemba/internal/platform/peers"
)

const (
	// Nodes are compared once in each speedPeriod in which checks are answered.
	speedPeriod = 250 * time.Millisecond
	// A node is late in a period if one answer in lateShare is.
	lateShare = 4
	// A node is no standard for the others after stalePeriods without an answer.
	stalePeriods = 40
)

var (
	answerPatience = peers.Patience{Factor: 4, Margin: 50 * time.Millisecond}
	slowRule       = peers.Rule{Verdict: 3 * speedPeriod, Forgiveness: 4}
)

// tally sums up how long some answers took.
type tally struct {
	answers, late int
	total         time.Duration
}

// add reports whether the answer was timely, as any is if the limit is zero.
func (t *tally) add(took, limit time.Duration) bool {
	t.answers++
	t.total += took
	if limit > 0 && took > limit {
		t.late++
		return false
	}
	return true
}

// speed is what a client thinks of one node's answers.
type speed struct {
	period tally
	// mean is that of the last period with answers. It is a standard for validFor more periods.
	mean     time.Duration
	validFor int
	// limit is how long an answer may take, or zero if there is no other node to compare with.
	limit time.Duration
	peers.Standing
}

// compareSpeeds ends a period for the nodes of one region. Each is held to the median of the others,
// so a load that slows most of them moves nothing.
func compareSpeeds(nodes []*speed) {
	for _, s := range nodes {
		s.endPeriod()
	}
	for _, s := range nodes {
		var means []time.Duration
		for _, other := range nodes {
			if other != s && other.validFor > 0 {
				means = append(means, other.mean)
			}
		}
		s.limit = 0
		if len(means) > 0 {
			slices.Sort(means)
			s.limit = answerPatience.Beside(means[len(means)/2])
		}
	}
}

func (s *speed) endPeriod() {
	t := s.period
	s.period = tally{}
	if t.answers == 0 {
		s.validFor = max(s.validFor-1, 0)
		return
	}
	s.mean, s.validFor = t.total/time.Duration(t.answers), stalePeriods
	s.Note(slowRule, speedPeriod, t.late*lateShare >= t.answers)
}
