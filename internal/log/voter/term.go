package voter

import (
	"math/rand/v2"
	"time"

	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// termGap is less than it takes to put a machine back, and so long that a log which wrote nothing in it has had an outage.
	termGap = 5 * time.Second
	// Terms are listed for ever. So after about gapTermBurst of them, a clock that keeps jumping begins one in each gapTermInterval.
	gapTermBurst, gapTermInterval = 24, time.Hour
)

// endTermAtGap has the next batch begin a term if the wall clock or the hardware's has gone far ahead since the last. That
// is the only sign that a leader has of being put back with its memory, and the revisions from here on may then have tokens already.
func (c *core) endTermAtGap() {
	if c.gapTermsPaidAt > c.clock.clockReadAt+gapTermBurst*gapTermInterval {
		return // The next look takes in any gap.
	}
	wall, hardware := c.clock.wallAtStart+micros(c.clock.clockReadAt), tuple.Time(c.hardware.Seconds())*micros(time.Second)
	isGap := func(last, now tuple.Time) bool { return last != 0 && now-last > micros(termGap) }
	hasGap := isGap(c.batchedByWall, wall) || isGap(c.batchedByHardware, hardware)
	c.batchedByWall, c.batchedByHardware = wall, hardware
	if hasGap && c.sequencer.Format() >= format.Level5 {
		c.gapTermsPaidAt = max(c.gapTermsPaidAt, c.clock.clockReadAt) + gapTermInterval
		c.sequencer.OweTerm(c.nextTermNumber())
	}
}

func (c *core) nextTermNumber() uint32 {
	if c.sequencer.Format() < format.Level5 {
		return uint32(c.term)
	}
	// Whatever makes random numbers is put back with the memory too, and one of the clocks is not.
	return c.machine.Terms.Last().Draw(c.term, rand.Uint32()^uint32(c.batchedByWall+c.batchedByHardware))
}
