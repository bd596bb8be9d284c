package voter

import "time"

const (
	// settingTime is how long after a boot a time service is given to set the clock. One that is out of reach must not
	// keep the service down.
	settingTime = time.Minute
	// serviceLookInterval is how often a running voter looks whether its machine has a time service.
	serviceLookInterval = time.Minute
)

// awaitTimeService is for a lone voter on a machine whose clock was synchronized before it booted. Until it is again, it
// shows what the hardware kept, and the log's time could never come back from that.
func (c Config) awaitTimeService() {
	isEarly := func() bool {
		boot := c.Boot()
		return boot.ID != "" && !boot.Synchronized && boot.Age < settingTime
	}
	if isEarly() {
		c.Logger.Warn("the machine has just booted: waiting up to a minute for its time service to set the clock")
	}
	for isEarly() {
		time.Sleep(tickInterval)
	}
}
