package voter

import (
	"slices"
	"time"
)

const (
	// settingTime is how long after a boot a time service is given to set the clock. One that is out of reach must not
	// keep the service down.
	settingTime = time.Minute
	// serviceLookInterval is how often a running voter looks whether its machine has a time service, until it has seen one.
	serviceLookInterval = time.Second
)

// awaitTimeService is for a lone voter on a machine whose clock was synchronized before it booted. Until it is again, it
// shows what the hardware kept, and the log's time could never come back from that.
func (c *core) awaitTimeService() {
	isLone := func(m membership) bool { return m.OnlyVoter(c.id) }
	mayBeLone := len(c.config.Members) == 1 || isLone(c.members) || slices.ContainsFunc(c.unapplied, isLone)
	if !mayBeLone || !c.hadService || c.inherited != nil {
		return
	}
	isEarly := func() bool {
		boot := c.config.Boot()
		return boot.ID != "" && !boot.Synchronized && boot.Age < settingTime
	}
	if isEarly() {
		c.config.Logger.Warn("the machine has just booted: waiting up to a minute for its time service to set the clock")
	}
	for isEarly() {
		time.Sleep(tickInterval)
	}
}
