package pace

import "time"

// A guarantee that was not claimed in time may be claimed for a while afterwards. Otherwise only
// leastArrears is saved up, so that work which comes in bursts never takes every processor.
// Making up for a stall doubles it, so on a node whose checks are on time that while is short.
const leastArrears, briefArrears, mostArrears = 2 * slice, 8 * slice, probeInterval

// share is what the guarantee comes to now.
type share struct {
	cores float64
	// arrears is the longest lateness that is made up for.
	arrears time.Duration
}

// guarantee is the account of the slices that begin although checks are waiting. It uses no clock.
//
// A share that is given only by waking workers is far less than it says: on a saturated node each
// waking takes milliseconds, and buys one slice. So a worker goes on without waiting for as long as
// the share has not been used up.
type guarantee struct {
	// usedUntil is the time up to which the share has been used.
	usedUntil time.Duration
	// makeUpUntil is when those that were woken late have had time to make up for it.
	makeUpUntil time.Duration
}

// take charges for some work, if the share allows another slice now.
// It hasWaited if it asked earlier, and was refused.
func (g *guarantee) take(worked time.Duration, s share, hasWaited bool, now time.Duration) bool {
	arrears := leastArrears
	if hasWaited || now < g.makeUpUntil {
		arrears = s.arrears
	}
	if g.usedUntil = max(g.usedUntil, now-arrears); g.usedUntil > now {
		return false
	}
	if hasWaited {
		g.makeUpUntil = max(g.makeUpUntil, now+2*(now-g.usedUntil))
	}
	g.usedUntil += time.Duration(float64(max(worked, slice)) / s.cores)
	return true
}
