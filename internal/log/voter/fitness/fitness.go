// Package fitness judges whether the log's leader is too slow to keep the lead, and when a voter that lost it may
// have it again. It uses no disk, clock or network: each voter gives its Judge a View on every tick.
//
// The followers judge, so nothing rests on a slow leader noticing. A follower objects to the leader if both of these hold:
//
//  1. Commits are late. The measure is what nodes need from the log, which is the age of the last proof of freshness.
//     If the leader is slow to answer this follower, it is enough that they are late for another.
//  2. The follower would do much better, with a majority that leaves the leader out. That majority answers pings
//     and syncs much sooner than the leader does, or too soon to explain the lateness. It also passes a trial: it takes
//     from this follower, in a third of a second, as many bytes as the leader delivered in the last second.
//
// Load that slows every voter meets the first condition and not the second, so it moves nothing. Once a majority of
// the voters object, they dismiss the leader and elect another.
//
// A leader that loses the lead unwillingly is on probation until it has been quick for a while. That only puts it
// last in line, so it is still elected if it alone has the whole log.
//
// Only speed depends on this package. Whatever it decides, Raft keeps every committed write.
package fitness

import (
	"slices"
	"time"
)

const (
	// MaxLateness is the age at which a proof is late. Between five continents a sound log's reach 0.8 s.
	MaxLateness = 1250 * time.Millisecond
	// excusedTime is allowed besides at the start of a term, and while a large record travels.
	excusedTime = time.Second
	// objectionTime is how long an objection stands. Loss stalls each follower at another moment, and they must add up.
	objectionTime = 5 * time.Second
	// After calmTime of timely commits an overload is over, and the trials that failed in it say nothing of the next fault.
	calmTime = 10 * time.Second
	// A dismissed leader is passed over for noticeTime, by when it has put itself on probation.
	noticeTime = 10 * time.Second
)

// View is what a voter knows at one moment. Every time in this package is on that voter's monotonic clock.
type View struct {
	Now  time.Duration
	Term uint64
	// Leader is zero while none is known.
	Self, Leader uint64
	// Voters counts the log's voters, heard or not.
	Voters int
	// SyncTime is how long this voter's disk is likely to take.
	SyncTime time.Duration
	// SendingLarge is set while the leader is sending a large record.
	SendingLarge bool
	// Peers holds the other voters that are connected and have recovered.
	Peers []Peer
}

func (v View) quorum() int { return v.Voters/2 + 1 }

// Peer is another voter.
type Peer struct {
	ID uint64
	// Delay is the round trip of a ping to it, and then a sync of its disk.
	Delay time.Duration
	// Pace is its own Judge.Pace, or zero if it does not say.
	Pace time.Duration
	// ReceivedBytes counts all that has come from it, as it was on the wire.
	ReceivedBytes int64
	// Objects is set if it objects to the present leader.
	Objects bool
}

// Action is what a step asks the voter to do.
type Action struct {
	// Dismiss asks it to end the leader's term.
	Dismiss bool
	// Trial, unless it is nil, asks it to begin one.
	Trial *Trial
}

// Judge is one voter's judgement of the leader, of its peers and of itself. The zero value is ready for use.
type Judge struct {
	// leader is that of term. It stays while the voter has merely ceased to hear it.
	term, leader uint64
	// provedAt is the last moment as of which this voter is known to have had all commits.
	provedAt     time.Duration
	late         bool
	lateAt       time.Duration
	objectsUntil time.Duration
	objects      bool

	peers    map[uint64]*record
	syncTime peak
	// pace and tripToMajority are this voter's, and usualPace is the median of all the voters' paces.
	pace, tripToMajority, usualPace time.Duration
	// passedOver says until when each dismissed leader is.
	passedOver map[uint64]time.Duration
	trials     trials
	probation  probation
}

// Proved notes that this voter has applied all that the log should have committed by a moment.
func (j *Judge) Proved(at time.Duration) { j.provedAt = max(j.provedAt, at) }

// Step brings the judgement up to date.
func (j *Judge) Step(v View) (act Action) {
	j.followTerm(v)
	j.measure(v)
	lateness, limit := v.Now-j.provedAt, MaxLateness
	if v.SendingLarge {
		limit += excusedTime
	}
	j.late = v.Voters > 1 && j.leader != 0 && lateness > limit
	if j.late {
		j.lateAt = v.Now
	} else if j.trials.failed && !j.probation.active && v.Now-j.lateAt > calmTime {
		j.trials = trials{number: j.trials.number}
	}
	if j.peers[j.leader] != nil {
		act.Trial = j.compare(v, lateness)
	}
	if j.probation.active && act.Trial == nil {
		act.Trial = j.prove(v)
	}
	j.objects = v.Now < j.objectsUntil
	// A leader that is not heard at all is being replaced already, and a dismissal would only disturb that election.
	act.Dismiss = j.objects && v.Leader != 0 && j.majorityObjects(v)
	return act
}

func (j *Judge) followTerm(v View) {
	if v.Term != j.term {
		j.term, j.leader, j.objectsUntil = v.Term, 0, 0
		j.trials = trials{number: j.trials.number}
	}
	if j.leader == 0 {
		j.leader, j.provedAt = v.Leader, v.Now+excusedTime
	}
}

// compare objects to a late leader if this voter would do much better. It needs a trial to tell.
func (j *Judge) compare(v View, lateness time.Duration) *Trial {
	leader := j.peers[j.leader]
	alternative, possible := j.paceWithout(v, j.leader)
	sluggish := muchSlower(leader.delay.get(), alternative)
	lateSomewhere := j.late || slices.ContainsFunc(v.Peers, func(p Peer) bool { return p.Objects })
	unexplained := j.late && lateness > stepsInProof*alternative+noiseTime
	explainsLateness := sluggish && lateSomewhere
	suspected := unexplained || explainsLateness
	sizeBytes := max(leader.intake.lastSecond(), j.trials.failedBytes(v.Now))
	switch {
	case !possible || !suspected:
	case j.trials.passed(v.Now):
		j.objectsUntil = v.Now + objectionTime
	case sluggish:
		return j.trials.begin(v, j.leader, min(sizeBytes, briefTrialBytes), alternative)
	case sizeBytes <= maxTrialBytes:
		return j.trials.begin(v, j.leader, sizeBytes, alternative)
	}
	return nil
}

// majorityObjects counts this voter as objecting.
func (j *Judge) majorityObjects(v View) bool {
	objections := 1
	for _, p := range v.Peers {
		if p.ID != j.leader && p.Objects {
			objections++
		}
	}
	return objections >= v.quorum()
}

// Late reports whether commits reach this voter late, whoever is at fault.
func (j *Judge) Late() bool { return j.late }

// Overloaded reports whether commits are late, and a trial has shown that this voter's links would be as full as the leader's.
func (j *Judge) Overloaded() bool { return j.late && j.trials.failed }

// Objection returns the term to whose leader this voter objects, or zero.
func (j *Judge) Objection() uint64 {
	if !j.objects {
		return 0
	}
	return j.term
}

// Leader returns the leader of the last step's term, even if it is no longer heard, or zero.
func (j *Judge) Leader() uint64 { return j.leader }

// Dismissed notes that a leader has been dismissed.
func (j *Judge) Dismissed(leader uint64, now time.Duration) {
	if j.passedOver == nil {
		j.passedOver = map[uint64]time.Duration{}
	}
	j.passedOver[leader] = now + noticeTime
}

// PassesOver reports whether a peer is last in line, whatever it says of itself.
func (j *Judge) PassesOver(peer uint64, now time.Duration) bool { return now < j.passedOver[peer] }
