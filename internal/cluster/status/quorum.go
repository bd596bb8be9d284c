package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/log/voter/recovery"
)

// leaseTime is how long a node that has lost the log goes on answering, at most.
const leaseTime = 5 * time.Second

// quorum is the voters that count towards a majority of the log. Its methods only compute.
type quorum []*Voter

func (r *Report) quorum() quorum {
	return slices.DeleteFunc(r.voters(), func(v *Voter) bool { return !v.HasVote() })
}

// HasVote reports whether the voter counts towards a majority.
func (v *Voter) HasVote() bool { return !v.Learner && !v.Demoted }

// IsShortOfSpace reports whether the voter's disk lacks room for some writes.
func (v *Voter) IsShortOfSpace() bool { return v.impairment == voter.Full }

func (q quorum) rules() recovery.Survey {
	return recovery.Survey{Voters: len(q), IsVoter: true, OneDemoted: q.demoted() != ""}
}

// demoted names the member that these voters have left out, or returns "".
func (q quorum) demoted() string {
	for _, v := range q {
		if v.knownDemoted != "" && !slices.ContainsFunc(q, func(other *Voter) bool { return other.Name == v.knownDemoted }) {
			return v.knownDemoted
		}
	}
	return ""
}

func (q quorum) majority() int { return q.rules().Quorum() }

// names returns the names of the voters for which a test holds.
func (q quorum) names(holds func(*Voter) bool) (names []string) {
	for _, v := range q {
		if holds(v) {
			names = append(names, v.Name)
		}
	}
	return names
}

// Works reports whether the voter follows a leader, and so uses any vote that it has.
func (v *Voter) Works() bool { return v.Serving || v.copying }

// testifies reports whether a voter would answer one that has restarted, for which it must first write to its disk.
func (v *Voter) testifies() bool { return v.Reachable && v.impairment != voter.Hung && !v.stalled }

func (q quorum) serving() int { return len(q.names((*Voter).Works)) }

func (q quorum) works() bool { return q.serving() >= q.majority() }

func (q quorum) answers() bool {
	return len(q.names(func(v *Voter) bool { return v.Reachable })) >= q.majority()
}

// canElect reports whether one of the named voters is in touch with a majority that is among them.
func (q quorum) canElect(able []string) bool {
	return slices.ContainsFunc(q, func(candidate *Voter) bool {
		votes := q.names(func(v *Voter) bool {
			return slices.Contains(able, v.Name) && slices.Contains(candidate.inTouch, v.Name)
		})
		return slices.Contains(able, candidate.Name) && len(votes) >= q.majority()
	})
}

// electing reports whether the log lacks only the outcome of an election.
func (q quorum) electing() bool {
	return !q.works() && q.canElect(q.names(func(v *Voter) bool { return v.Works() || v.leaderless }))
}

// standsStill reports whether nothing has been committed for so long that no node can answer a check.
func (q quorum) standsStill() bool {
	return slices.ContainsFunc(q, func(v *Voter) bool {
		return v.stillFor > leaseTime && !slices.ContainsFunc(q, func(other *Voter) bool { return other.Revision > v.Revision })
	})
}

// remedy says what a log that lacks a majority is waiting for.
func (q quorum) remedy() string {
	silent := q.names(func(v *Voter) bool { return !v.Reachable })
	doubting := q.names(func(v *Voter) bool { return v.doubtsAddress })
	able := q.names(func(v *Voter) bool {
		return v.testifies() && !v.awaiting && !v.doubtsAddress && !v.amongCopies && (!v.Unvouched || q.couldVouchFor(v))
	})
	displaced := q.names(func(v *Voter) bool { return v.displaced })
	copies := q.names(func(v *Voter) bool { return v.amongCopies && q.couldVouchFor(v) })
	stalled := q.names(func(v *Voter) bool { return v.stalled })
	awaitsMove := fmt.Sprintf("That does not end by itself, since a disk is at a new address for %s. %s", list(displaced), voter.MoveAdvice)
	switch {
	case len(displaced) >= q.majority():
		return awaitsMove
	case len(doubting) > 0 && len(displaced) == 0:
		return fmt.Sprintf("That does not end by itself, since a voter is at an unexpected address, or has been rebooted: do as %s says.", list(doubting))
	case len(copies) >= q.majority() && len(displaced) == 0:
		return "That does not end by itself, since too many of their disks are copies. " + voter.CopyAdvice
	case len(q)-len(silent) == q.majority()-1 && q.demoted() != "":
		return fmt.Sprintf("That lasts until more of them answer: start or reconnect %s. %s is demoted, and cannot stand in. "+
			"In place of a voter that is lost, start one with its name and an empty disk. Empty no disk that still works: it may have the only copy of some writes.", list(silent), q.demoted())
	case len(q)-len(silent) < q.majority():
		return fmt.Sprintf("That lasts until more of them answer: start or reconnect %s.", list(silent))
	case len(q.names(func(v *Voter) bool { return v.leaderless })) >= q.majority() && q.standsStill():
		return mendLinks(q.names(func(v *Voter) bool { return v.leaderless }))
	case len(able) >= q.majority() && slices.ContainsFunc(q.names(q.couldLead), func(name string) bool { return slices.Contains(able, name) }):
		if apart := q.names(q.isKeptApart); len(apart) > 0 {
			return mendLinks(apart)
		}
		return "Enough of them answer, so that ends once they have reached each other, recovered and elected a leader."
	case slices.ContainsFunc(q, func(v *Voter) bool { return v.starting }):
		return "Some have only just started, and are waiting for the others: start any that are not running."
	case len(displaced) > 0 && len(silent) > 0:
		return fmt.Sprintf("That does not end by itself: start or reconnect %s. %s", list(silent), voter.MoveAdvice)
	case len(displaced) > 0:
		return awaitsMove
	case len(stalled) > 0: // An override could lose what those disks hold.
		return fmt.Sprintf("That does not end by itself: mend the disk of %s, and start or reconnect any voter that is silent.", list(stalled))
	case len(silent) == 0:
		return "That does not end by itself: see why each is not voting, and bring back the disks that have their data. " + voter.OverrideAdvice
	default:
		return fmt.Sprintf("That does not end by itself: start or reconnect %s. %s", list(silent), voter.OverrideAdvice)
	}
}

func mendLinks(between []string) string {
	return fmt.Sprintf("Enough of them answer this node, but they do not reach each other: mend the links between %s.", list(between))
}

// isKeptApart reports whether a voter is one of a pair of which one needs a witness, and has had time to hear the other in vain.
func (q quorum) isKeptApart(v *Voter) bool {
	misses := func(suspect, witness *Voter) bool {
		return suspect.Unvouched && witness.Reachable && !suspect.starting && !witness.starting && slices.Contains(suspect.unheard, witness.Name)
	}
	return slices.ContainsFunc(q, func(other *Voter) bool { return misses(v, other) || misses(other, v) })
}

// couldLead reports whether a voter needs no entries from another before it can stand.
func (q quorum) couldLead(candidate *Voter) bool {
	own := candidate.testimony
	return own.Standing == recovery.Sound || !slices.ContainsFunc(q, func(v *Voter) bool { return own.Last.Before(v.testimony.Last) })
}

// couldVouchFor reports whether a voter will recover once it has heard from the others that answer.
func (q quorum) couldVouchFor(suspect *Voter) bool {
	survey := q.rules()
	survey.Self = suspect.testimony
	for _, v := range q {
		if v.testifies() && v != suspect {
			survey.Others = append(survey.Others, v.testimony)
		}
	}
	return survey.Verdict() != recovery.Wait
}

// ifStopped returns the harm that stopping a voter would do now, or "" if the log would carry on.
//
// It carries on if one of the others can be elected by a majority that is in touch with it and keeps up. Such a
// majority is also enough to vouch for the stopped voter when it returns.
func (q quorum) ifStopped(stopped *Voter) string {
	carriers := q.names(func(v *Voter) bool { return v != stopped && v.Works() && v.LagMillis <= worryingLagMillis })
	const outage = "writes and checks would stop in every region"
	witnesses := q.names(func(v *Voter) bool { return v != stopped && v.testifies() && !v.Unvouched })
	switch {
	case q.canElect(carriers):
		return q.doubtAbout(carriers, stopped)
	case q.electing():
		return "the log is electing a leader"
	case !q.works():
		return "the log lacks a majority already"
	case len(witnesses) < q.rules().Needed():
		return outage + ", and even a clean restart would not end that without the missing voters or `pemba voter override`, " +
			"unless the voter kept its watermark, which a reboot or a new container loses"
	default:
		return outage + " until it was back"
	}
}

// doubtAbout says why writes or checks might fail if the log rested on some voters that can elect a leader, or returns "".
func (q quorum) doubtAbout(carriers []string, stopped *Voter) (doubt string) {
	able, keysAreKept := slices.Clone(carriers), false
	distrust := func(name string, why any) {
		if i := slices.Index(able, name); i >= 0 {
			able, doubt = slices.Delete(able, i, i+1), cmp.Or(doubt, fmt.Sprintf("the log would then need %s, which %s", name, why))
		}
	}
	staying := slices.DeleteFunc(slices.Clone(q), func(v *Voter) bool { return !slices.Contains(carriers, v.Name) })
	for _, v := range staying {
		if keysAreKept = keysAreKept || !v.lacksKeys; v.impairment != voter.Able {
			distrust(v.Name, v.impairment)
		} else if v.copying {
			distrust(v.Name, "has a copy to finish")
		} else if v.slowness.late {
			distrust(v.Name, "gets its commits late")
		}
	}
	// A voter with slow links may not know it, and finds all the others slow. So it takes the word of half of the others.
	complaints := map[string]int{}
	for _, v := range staying {
		for _, p := range v.impaired {
			if complaints[p.Name]++; 2*complaints[p.Name] >= len(staying)-1 {
				distrust(p.Name, p.Impairment)
			}
		}
	}
	switch {
	case slices.ContainsFunc(q, func(v *Voter) bool { return v.Works() && v.changingVotes }):
		return "the voters are being changed"
	case !q.canElect(able):
		return doubt
	case !keysAreKept:
		return "no other voter has all the idempotency keys, so writes that have a key would fail until it was back"
	}
	return ""
}

// judgeStops says of each voter whether it can be stopped.
func (r *Report) judgeStops() {
	q, learners := r.quorum(), quorum(r.voters()).names(func(v *Voter) bool { return v.Learner })
	for _, v := range r.voters() {
		if v.IfStopped = q.ifStopped(v); r.farFromLog() {
			v.IfStopped = r.SeenFrom + " hears from too few voters to judge"
		}
		if v.IfStopped == "" && v.HasVote() && v.Works() && len(learners) > 0 { // Nothing shows how one will do once it is needed.
			v.IfStopped = list(learners) + " is being added, and the log could come to need it"
		}
		v.SafeToStop = v.IfStopped == ""
	}
}

// describeStops returns a sentence for each group of running voters whose stop would have the same effect.
func (r *Report) describeStops() (sentences []string) {
	var byHarm groups
	for _, v := range r.voters() {
		if v.Reachable {
			byHarm.add(v.IfStopped, v.Name)
		}
	}
	for _, g := range byHarm {
		if names := strings.Join(g.names, ", "); g.reason == "" {
			sentences = append(sentences, fmt.Sprintf("Safe to stop now, one at a time: %s.", names))
		} else {
			sentences = append(sentences, fmt.Sprintf("Not safe to stop now: %s, since %s.", names, g.reason))
		}
	}
	return sentences
}
