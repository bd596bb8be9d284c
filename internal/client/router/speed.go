package router

import (
	"slices"
	"time"
)

const (
	// Nodes are compared once in each speedPeriod in which checks are answered.
	speedPeriod = 250 * time.Millisecond
	// An answer is late if it takes lateFactor times as long as is usual on the other nodes, and lateMargin more.
	lateFactor, lateMargin = 4, 50 * time.Millisecond
	// A period is bad if one answer in lateShare is late.
	lateShare = 4
	// A bad period adds strikePoints and a good one takes one away. A node is slow at slowPoints.
	strikePoints, slowPoints = 4, 12
	// It must then have firstProbation good periods in a row. That doubles each time, until it has had longestProbation.
	firstProbation, longestProbation = 20, 320
	// A node is no standard for the others after stalePeriods without an answer.
	stalePeriods = 40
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
	limit                          time.Duration
	slow                           bool
	points, goodPeriods, probation int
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
			s.limit = lateFactor*means[len(means)/2] + lateMargin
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
	if t.late*lateShare >= t.answers {
		s.strike()
		return
	}
	s.points = max(s.points-1, 0)
	s.goodPeriods++
	s.slow = s.slow && s.goodPeriods < s.probation
	if s.goodPeriods > longestProbation {
		s.probation = 0
	}
}

func (s *speed) strike() {
	s.points, s.goodPeriods = min(s.points+strikePoints, slowPoints), 0
	if s.points == slowPoints && !s.slow {
		s.slow, s.probation = true, min(max(2*s.probation, firstProbation), longestProbation)
	}
}
