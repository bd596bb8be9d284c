// Package peers has the rules by which a process judges others of one kind: when an answer is late, so that a second peer
// is asked; when a peer is slow, so that it is asked last; and when it has proved itself again.
//
// Each rule compares a peer with its alternatives, so a load that slows them all moves nothing. The package has no clock.
package peers

import (
	"cmp"
	"math"
	"sync"
	"time"
)

// Patience allows a peer Factor times as long as others take, and Margin more, within Least and Most. Most may be zero.
type Patience struct {
	Factor              int
	Margin, Least, Most time.Duration
}

// Beside returns how long a peer may take for what others do in the given time.
func (p Patience) Beside(others time.Duration) time.Duration {
	return min(max(time.Duration(p.Factor)*others+p.Margin, p.Least), cmp.Or(p.Most, math.MaxInt64))
}

// Usual follows what a Patience allows beside the median of some peers' answers. A peer that is paused or dead gives no
// answers, so it does not move that.
type Usual struct{ allowed time.Duration }

// Allowed returns how long an answer may take.
func (u *Usual) Allowed(p Patience) time.Duration { return max(u.allowed, p.Least) }

// Note moves the estimate by a sixteenth, towards an answer.
func (u *Usual) Note(p Patience, took time.Duration) {
	old := u.Allowed(p)
	u.allowed = min(old+time.Duration(cmp.Compare(time.Duration(p.Factor)*took+p.Margin, old))*old/16, p.Most)
}

// A slow peer must be timely for firstProbation on end. That doubles each time that it is slow again within relapseTime.
const firstProbation, longestProbation, relapseTime = 5 * time.Second, 80 * time.Second, time.Minute

// Rule finds a peer slow once it has been late for the Verdict's time. That count falls Forgiveness times more slowly
// than it rises, so that repeated stalls add up.
type Rule struct {
	Verdict     time.Duration
	Forgiveness int
}

// Standing is what is thought of one peer. The zero value is a peer that has never been late.
type Standing struct {
	// Slow is set until TimelyFor, which starts again whenever the peer is late, reaches its probation.
	Slow                           bool
	TimelyFor                      time.Duration
	lateFor, probation, trustedFor time.Duration
}

// Note counts some time in which the peer was measured.
func (s *Standing) Note(rule Rule, elapsed time.Duration, late bool) {
	switch s.trustedFor += elapsed; {
	case s.Slow && late:
		s.TimelyFor, s.trustedFor = 0, 0
	case s.Slow:
		s.TimelyFor, s.trustedFor = s.TimelyFor+elapsed, 0
		s.Slow = s.TimelyFor < s.probation
	case late:
		if s.lateFor += elapsed; s.lateFor >= rule.Verdict {
			s.FindSlow()
		}
	default:
		s.lateFor = max(s.lateFor-elapsed/time.Duration(rule.Forgiveness), 0)
	}
}

// FindSlow begins a probation, unless one has begun.
func (s *Standing) FindSlow() {
	if s.trustedFor >= relapseTime {
		s.probation = 0
	}
	if !s.Slow {
		*s = Standing{Slow: true, probation: min(max(2*s.probation, firstProbation), longestProbation)}
	}
}

// Suspects holds the names of the peers that have lately left work waiting. The zero value is empty, and safe for concurrent use.
type Suspects struct{ until sync.Map }

// Has reports whether a peer is suspected.
func (s *Suspects) Has(name string, now time.Time) bool {
	until, found := s.until.Load(name)
	return found && now.Before(until.(time.Time))
}

// Add suspects a peer for some time. It prolongs nothing, so every peer is trusted again in the end.
func (s *Suspects) Add(name string, now time.Time, length time.Duration) {
	if !s.Has(name, now) {
		s.until.Store(name, now.Add(length))
	}
}

// Clear trusts a peer again.
func (s *Suspects) Clear(name string) { s.until.Delete(name) }
