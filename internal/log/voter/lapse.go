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
	clockLeads lapse.Leads
	// lapsedAt is the uptime of the last lapse, or zero.
	lapsedAt time.Duration
}

// keepWatch tells a pause from a core that is only waiting for its disk.
func (v *Voter) keepWatch() {
	for running := true; running; running = pause.For(v.running, time.Second) {
		v.watch.LookAt(v.config.Boot().Age)
	}
}

func (v *Voter) readBootClock() lapse.Reading {
	boot := v.config.Boot()
	if v.watch.LookAt(boot.Age); boot.ID == "" {
		return lapse.Reading{}
	}
	return lapse.Reading{Clock: digest(boot.ID, v.config.Name), Age: boot.Age}
}

// notePause comes before each step, so that none acts on the standing from before a pause.
func (c *core) notePause() {
	c.clock.noteHardwareClock()
	if pauses := c.watch.Look() + c.clock.pauses.long; pauses != c.pauses {
		c.pauses = pauses
		c.lapse()
	}
}

// compareClocks comes before anything is sent on a stream or taken from it, and with each report.
func (c *core) compareClocks(theirs lapse.Reading) {
	own := c.readBootClock()
	if c.notePause(); c.clockLeads.Jumped(theirs, own) {
		c.lapse()
	}
}

func (c *core) noteLead(theirs, asked lapse.Reading) {
	if c.clockLeads.Note(theirs, asked); c.marking.kept != nil {
		c.marking.kept.SetLeads(c.clockLeads)
	}
}

func (c *core) lapse() {
	if kept := c.marking.kept; kept != nil { // The process may end before its note is on the disk.
		if err := kept.Drop(); err != nil {
			c.stop(err)
		}
	}
	c.clockLeads, c.lapsedAt = lapse.Leads{}, c.uptime()
	c.wokeAt, c.ticksAwake = c.uptime(), 0
	// Whatever makes random numbers is put back with the memory too.
	c.tell(life.Lapsed{Seed: rand.Uint64() ^ uint64(c.config.Clock().UnixNano())})
	c.publishStatus()
}
