package pace

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A prompt echo leaves room for a queue of one slack. So a rate is taken over provingSlacks, and is then at most
	// a twentieth too high. It is remembered for rememberedSlacks, which is a second within a region.
	provingSlacks, rememberedSlacks = 20, 500
)

// progress is how much a link had sent by some time.
type progress struct {
	at        time.Time
	sentBytes int
}

// carried is what a wire has been proved to carry. An echo that is prompt proves that all that was sent before it has passed.
type carried struct {
	sentBytes int
	// proofs has the progress at the beginning of each recent round of echoes that was prompt.
	proofs []progress
}

func (c *carried) now() progress { return progress{time.Now(), c.sentBytes} }

func (c *carried) add(p progress, slack time.Duration) {
	c.proofs = slices.DeleteFunc(append(c.proofs, p), func(old progress) bool { return p.at.Sub(old.at) > rememberedSlacks*slack })
}

// bestRate returns the most bytes a second that have passed between two proofs, or zero.
func (c *carried) bestRate(slack time.Duration) (best float64) {
	later := c.proofs
	for _, from := range c.proofs {
		for len(later) > 0 && later[0].at.Sub(from.at) < provingSlacks*slack {
			later = later[1:]
		}
		if len(later) > 0 {
			best = max(best, float64(later[0].sentBytes-from.sentBytes)/later[0].at.Sub(from.at).Seconds())
		}
	}
	return best
}

const (
	// A round of echoes that is late by stallSlacks, or 16 ms within a region, has met a stall. The link's own queue is shorter.
	stallSlacks = 8
	// Stalls are added up for each stallPeriod. They are too many if they take causedShare of it, beyond ambientFactor
	// times the share that they take with no copy. Each period keeps ambientKept of the highest such share.
	stallPeriod                             = 500 * time.Millisecond
	causedShare, ambientFactor, ambientKept = 0.15, 1.5, 0.98
	// The ceiling halves when the copy has caused too many. That may have been chance, so each later period raises it
	// by ceilingStep more than the last did.
	ceilingStep = 0.03
)

// stallGuard slows a link that causes stalls. Some small virtual machines stall every connection between the two once it
// carries a few megabytes a second. Hosts that are shared stall whatever is sent. Only sending nothing tells the two apart.
type stallGuard struct {
	// began is when the period did or will, and stalled the sum of its stalls.
	began   time.Time
	stalled time.Duration
	// shares holds the part that was stalled of the last two periods of copying, and ambient that of the periods of quiet.
	shares  [2]float64
	ambient float64
	// ceiling bounds the rate, unless it is zero, and rise is the part by which it last rose.
	ceiling, rise float64
	// A period of quiet follows too many stalls. The link has its least rate then, and rateBefore is what it had.
	isQuiet    bool
	rateBefore float64
}

// add takes how much longer than a round trip the echoes of a round went unanswered.
func (g *stallGuard) add(late, slack time.Duration) {
	if late > stallSlacks*slack && time.Now().After(g.began) {
		g.stalled += late
	}
}

// limit takes the rate that a link would choose after a prompt echo, and returns the one that it may have.
func (g *stallGuard) limit(bytesPerSecond float64) float64 {
	if length := time.Since(g.began); length >= stallPeriod {
		bytesPerSecond = g.endPeriod(bytesPerSecond, min(g.stalled.Seconds()/length.Seconds(), 1))
		if g.began, g.stalled = time.Now(), 0; g.isQuiet {
			g.began = g.began.Add(stallPeriod / 2) // What has been sent may yet cause one.
		}
	}
	switch {
	case g.isQuiet:
		return leastLinkRate
	case g.ceiling != 0:
		return min(bytesPerSecond, g.ceiling)
	default:
		return bytesPerSecond
	}
}

func (g *stallGuard) endPeriod(bytesPerSecond, share float64) float64 {
	g.ambient *= ambientKept
	if g.isQuiet {
		if g.isQuiet, g.ambient = false, max(g.ambient, share); g.areTooMany() {
			g.ceiling, g.rise = max(g.rateBefore/2, leastLinkRate), 0
		}
		return g.rateBefore
	}
	if g.shares = [2]float64{g.shares[1], share}; g.areTooMany() {
		g.isQuiet, g.rateBefore = true, min(bytesPerSecond, cmp.Or(g.ceiling, bytesPerSecond))
	} else if g.ceiling != 0 {
		g.rise += ceilingStep
		if g.ceiling *= 1 + g.rise; g.ceiling > 2*bytesPerSecond {
			g.ceiling = 0
		}
	}
	return bytesPerSecond
}

// areTooMany needs two periods in a row, since one stall shows nothing, however long it is.
func (g *stallGuard) areTooMany() bool {
	return min(g.shares[0], g.shares[1]) > causedShare+ambientFactor*g.ambient
}
