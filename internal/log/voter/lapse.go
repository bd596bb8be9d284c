package voter

import (
	"math/rand/v2"
	"time"

	"quillhouse.example/pemba/internal/log/voter/lapse"
	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/platform/pause"
)

// lapsing is what a core knows of the time that it may have missed. See package lapse.
type lapsing struct {
	// pauses counts those that have been acted on.
	pauses     int
	bootClocks lapse.Clocks
	// lapsedAt is the uptime of the last lapse, or zero.
	lapsedAt time.Duration
}

// keepWatch tells a pause from a core that is only waiting for its disk.
func (v *Voter) keepWatch() {
	for running := true; running; running = pause.For(v.running, time.Second) {
		v.sinceBoot()
	}
}

// sinceBoot also lets the next notePause find a suspension of the machine.
func (v *Voter) sinceBoot() time.Duration {
	age := v.config.Boot().Age
	v.watch.LookAt(age)
	return age
}

// bootClockName returns the Clock of this voter's lapse.Reading.
func (c Config) bootClockName() uint64 {
	if boot := c.Boot(); boot.ID != "" {
		return digest(boot.ID, c.Name)
	}
	return 0
}

func (c *core) readBootClock() lapse.Reading {
	return lapse.Reading{Clock: c.bootClock, Age: c.sinceBoot() + c.bootClocks.Lost}
}

// notePause comes before each step, so that none acts on the standing from before a pause.
func (c *core) notePause() {
	c.clock.noteHardwareClock()
	if pauses := c.watch.Look() + c.clock.pauses.long; pauses != c.pauses {
		c.pauses = pauses
		c.lapse()
	}
}

// hearWelcome comes before anything is sent on a stream.
func (c *core) hearWelcome(w welcome) {
	if !c.bootClocks.CatchUp(w.ExpectedAge, c.sinceBoot()) {
		c.notePause()
		return
	}
	c.lapse()
	c.keepBootClocks()
}

func (c *core) noteBootClock(theirs lapse.Reading) {
	c.bootClocks.Note(theirs, c.sinceBoot())
	c.keepBootClocks()
}

func (c *core) keepBootClocks() {
	if kept := c.marking.kept; kept != nil {
		kept.SetBootClocks(c.bootClocks)
	}
}

func (c *core) lapse() {
	if kept := c.marking.kept; kept != nil { // The process may end before its note is on the disk.
		if err := kept.Drop(); err != nil {
			c.stop(err)
		}
	}
	c.lapsedAt, c.wokeAt, c.ticksAwake = c.uptime(), c.uptime(), 0
	// Whatever makes random numbers is put back with the memory too.
	c.tell(life.Lapsed{Seed: rand.Uint64() ^ uint64(c.config.Clock().UnixNano())})
	c.publishStatus()
}
