// Package recovery decides when a restarted voter may take part in Raft again.
//
// A voter cannot tell a restart from a rollback of its disk, and Raft loses writes if a voter forgets a vote
// or an entry that it acknowledged. So every voter starts as a suspect, and surveys the others. Any quorum
// that it belonged to has another member among any n-quorum+1 of them (three of four), so the highest term
// and log position that those witnesses report are a floor under all that it may have forgotten. From then
// on it acts as if its log reached the floor: it votes for no candidate below it, and is none itself.
//
// Witnesses may be suspects too, or no cluster could start cold. But any minority of disks may be old, so the
// voters that may have forgotten must be too few, with those that are missing, to have been a quorum. Thus a cold
// start of five needs all five.
//
// A suspect that has resumed (see package life) has shown that it forgot nothing, and counts as a sound voter does.
// So a majority of sound and resumed voters is always enough.
//
// The survey cannot see a quorum that is completed after it, from a message sent before the restart.
// The voter package closes that gap by telling every leader and candidate of the restart first.
package recovery

// Position is the end of a Raft log.
type Position struct{ Term, Index uint64 }

// Before reports whether Raft considers p less up to date than q.
func (p Position) Before(q Position) bool {
	if p.Term != q.Term {
		return p.Term < q.Term
	}
	return p.Index < q.Index
}

// Founding is where every log starts.
var Founding = Position{Term: 1, Index: 1}

// Standing says how far a voter's disk can be trusted.
type Standing uint8

// The standings, from worst to best.
const (
	// Lossy is a voter whose disk was empty, or older than others saw it, and that has not caught up.
	// One whose disk belongs at another address reports this too, since that may be part of a copy of the cluster.
	Lossy Standing = iota
	// Suspect is a voter that has restarted and has not reached its floor.
	Suspect
	// Sound is a voter that holds all that it ever acknowledged and that mattered.
	Sound
)

// Report is what one voter says of itself.
type Report struct {
	Term     uint64
	Last     Position
	Standing Standing
	// Resumed is set if the voter is a Suspect that has shown that it forgot nothing in its restart.
	Resumed bool `cbor:",omitempty"`
}

func (r Report) forgotNothing() bool {
	return r.Standing == Sound || (r.Standing == Suspect && r.Resumed)
}

// Survey is what a suspect has heard since it started.
type Survey struct {
	Self Report
	// Others holds a recent report from each other voter that answers.
	Others []Report
	// Voters is the size of the group, and IsVoter whether the suspect is counted in it.
	Voters  int
	IsVoter bool
	// OneDemoted is set if the group has one more member, which has lost its vote for a while.
	OneDemoted bool
}

// Verdict is what a survey allows.
type Verdict uint8

// The verdicts.
const (
	// Wait means that too few can vouch for the suspect.
	Wait Verdict = iota
	// Rejoin means that the floor is safe.
	Rejoin
	// Found means that no voter has ever held an entry, so this is the first start of the cluster.
	Found
)

// Quorum returns the size of a majority.
func (s Survey) Quorum() int { return s.Voters/2 + 1 }

// Present returns the number of voters heard from, the suspect included.
func (s Survey) Present() int {
	if s.IsVoter {
		return len(s.Others) + 1
	}
	return len(s.Others)
}

// Needed returns the number of sound witnesses that are enough for a suspect.
func (s Survey) Needed() int {
	if s.IsVoter && s.Voters == 1 {
		return 0
	}
	return s.Voters - s.Quorum() + 1
}

// Witnesses returns the number of other voters with at least the given standing.
func (s Survey) Witnesses(least Standing) (n int) {
	for _, r := range s.Others {
		if r.Standing >= least {
			n++
		}
	}
	return n
}

// Intact returns the number of voters heard from, the suspect included, that are not known to have lost entries.
func (s Survey) Intact() int {
	if s.IsVoter && s.Self.Standing != Lossy {
		return s.Witnesses(Suspect) + 1
	}
	return s.Witnesses(Suspect)
}

// Floor returns the highest term and log position that anyone reported.
func (s Survey) Floor() (term uint64, last Position) {
	term, last = s.Self.Term, s.Self.Last
	for _, r := range s.Others {
		term = max(term, r.Term)
		if last.Before(r.Last) {
			last = r.Last
		}
	}
	return term, last
}

// unaccounted returns the most voters that could have acknowledged something which no report shows: those that are
// missing, those known to have lost entries, and as many suspects as could have old disks besides.
func (s Survey) unaccounted() int {
	sound := 0
	for _, r := range s.Others {
		if r.forgotNothing() {
			sound++
		}
	}
	if s.IsVoter && s.Self.forgotNothing() {
		sound++
	}
	lossy, suspects := s.Present()-s.Intact(), s.Intact()-sound
	return s.Voters - s.Present() + max(lossy, min(lossy+suspects, s.losable()))
}

// losable returns the number of disks that may be old or empty at once: a minority, or one of two. A demoted voter
// counts, so that two of five may be old though only four vote.
func (s Survey) losable() int {
	if s.Voters == 2 || s.OneDemoted {
		return s.Voters / 2
	}
	return (s.Voters - 1) / 2
}

// Verdict says what the suspect may do.
func (s Survey) Verdict() Verdict {
	switch _, last := s.Floor(); {
	case s.Present() == s.Voters && s.IsVoter && !Founding.Before(last):
		return Found
	case s.unaccounted() < s.Quorum():
		return Rejoin
	default:
		return Wait
	}
}
