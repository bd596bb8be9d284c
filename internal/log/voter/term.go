package voter

import (
	"math/rand/v2"
	"time"

	"quillhouse.example/pemba/internal/model/format"
)

const (
	// termGap is less than it takes to put a machine back, and so long that a log which wrote nothing in it has had an outage.
	termGap = 5 * time.Second
	// Terms are listed for ever. So after about gapTermBurst of them, a clock that keeps jumping begins one in each gapTermInterval.
	gapTermBurst, gapTermInterval = 24, time.Hour
)

// endTermAtGap has the next batch begin a term if the wall clock has gone far ahead since the last. That is the only sign
// that a leader has of being put back with its memory, and the revisions from here on may then have tokens already.
func (c *core) endTermAtGap() {
	if c.gapTermsPaidAt > c.clockReadAt+gapTermBurst*gapTermInterval {
		return // The next look takes in any gap.
	}
	last := c.batchedByWall
	c.batchedByWall = c.wallAtStart + micros(c.clockReadAt)
	if last != 0 && c.batchedByWall-last > micros(termGap) && c.machine.Format() >= format.Level5 {
		c.gapTermsPaidAt = max(c.gapTermsPaidAt, c.clockReadAt) + gapTermInterval
		c.sequencer.OweTerm(c.nextTermNumber())
	}
}

func (c *core) nextTermNumber() uint32 {
	if c.machine.Format() < format.Level5 {
		return uint32(c.term)
	}
	// Whatever makes random numbers is put back with the memory too, and the clock is not.
	return c.machine.Terms.Last().Draw(c.term, rand.Uint32()^uint32(c.batchedByWall))
}
