package voter

import (
	"time"

	"quillhouse.example/pemba/internal/log/voter/sequence"
)

// An entry costs every voter a sync, and every process several frames and wake-ups: about as much as 150 writes do.
// So the busier the log, the longer the leader gathers writes for each. A write waits half a cadence on average.
const (
	shortestCadence, longestCadence = 8 * time.Millisecond, 20 * time.Millisecond
	// cadencePerRate makes it the longest at 16,000 writes a second.
	cadencePerRate      = 1250 * time.Nanosecond
	ordinaryRecordBytes = 256
	// rateGain is the weight of the last tick in a rate.
	rateGain = 1.0 / 4
)

// cadence follows the rate of commits, which every voter sees.
type cadence struct {
	// writes counts those since the last tick. A long record counts as the ordinary ones that it could hold.
	writes    int
	perSecond float64
}

func (c *cadence) add(b *sequence.Batch) {
	c.writes += max(len(b.IDs), len(b.Records)/ordinaryRecordBytes)
}

func (c *cadence) tick() {
	sample := min(float64(c.writes)/tickInterval.Seconds(), 2*float64(longestCadence/cadencePerRate))
	c.writes, c.perSecond = 0, c.perSecond+rateGain*(sample-c.perSecond)
}

// get returns the least time between two entries of a group of voters that has no Haste.
func (c *cadence) get() time.Duration {
	return min(max(time.Duration(c.perSecond)*cadencePerRate, shortestCadence), longestCadence)
}
