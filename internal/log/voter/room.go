package voter

import (
	"math"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/pause"
)

// A voter takes a proposal only if the disks of a majority have room for it. So one voter with a small disk may fill it
// and stop, but the log goes on. Trims and ticks are never refused.

// Reports are late, so a voter's own disk stands for the others too, until it has been short for so long while theirs were not.
// It is credited with what more they have now than it had so long ago, which no lateness explains.
const shortAloneTime = 2 * time.Second

// reclaimInterval is how often a voter that lacks space for any proposal frees that of the entries which have been cut.
const reclaimInterval = 20 * time.Second

// looksPerSizing has a log that was never trimmed measured every few seconds.
const looksPerSizing = 32

// watchRoom looks at the disk away from the core and from callers, since a disk may hang.
func (v *Voter) watchRoom() {
	for looks := 0; pause.For(v.running, disk.LookLife); looks++ {
		v.room.Note(disk.Measure(v.config.FS, v.config.Dir), 0)
		if looks%looksPerSizing == 0 && v.Status().Trimmed == 0 {
			sizeBytes, err := v.log.SizeFrom(0)
			v.logIsLarge.Store(err != nil || sizeBytes > v.archiveBytes() || v.shortOfRoom())
		}
	}
}

func (v *Voter) shortOfRoom() bool { return v.room.Least() != change.Adding }

func (v *Voter) reclaimRoom() {
	for pause.For(v.running, reclaimInterval) {
		if v.room.FitsAnySize() { // Refusals stop a disk above its floor, so it may never be short.
			continue
		}
		if v.hasRefused.Swap(false) || v.shortOfRoom() {
			v.config.Logger.Warn("the disk is short of space, so writes are refused until the log has been trimmed or old idempotency keys have gone; shorten log_tail, or give the voter a larger disk")
		}
		if err := v.log.Reclaim(v.running); err != nil {
			v.stop(err)
		}
	}
}

func (v *Voter) checkRoom(need change.Need, sizeBytes int) error {
	if !v.isShortAlone.Load() && v.room.Admit(need, sizeBytes, change.Need(v.majorityLeast.Load())) != nil {
		v.hasRefused.Store(true)
		return change.ErrNoRoom
	}
	return nil
}

// tickRoom finds the lowest need that a majority has room for or, if no majority is heard, all that are.
func (c *core) tickRoom() {
	own := c.room.Least()
	needs := []change.Need{own}
	for _, p := range c.healthyVoters() {
		needs = append(needs, p.report.Least)
	}
	slices.Sort(needs)
	quorum := c.life.Membership().Quorum()
	least := needs[min(quorum, len(needs))-1]
	if own == change.Adding || least != change.Adding || len(needs) < quorum {
		c.typicalRoomAt = c.uptime()
	}
	c.isShortAlone.Store(c.uptime()-c.typicalRoomAt >= shortAloneTime)
	c.majorityLeast.Store(uint32(least))
	c.room.NoteLead(c.othersLeadBytes(quorum))
}

// recentRoom holds the most room that the disk has had since an uptime, and in the shortAloneTime or more before it.
type recentRoom struct {
	since                  time.Duration
	newerBytes, olderBytes int64
}

// othersLeadBytes returns how much more room than this disk a majority without it is known to have.
func (c *core) othersLeadBytes(quorum int) int64 {
	r := &c.recentRoom
	seen, _ := c.room.RoomBytes()
	if r.since == 0 {
		*r = recentRoom{c.uptime(), seen, math.MaxInt64}
	} else if c.uptime()-r.since >= shortAloneTime {
		*r = recentRoom{c.uptime(), seen, r.newerBytes}
	}
	r.newerBytes = max(r.newerBytes, seen)
	var rooms []int64
	for _, p := range c.healthyVoters() {
		rooms = append(rooms, p.report.RoomBytes)
	}
	if len(rooms) < quorum {
		return 0
	}
	slices.Sort(rooms)
	theirs := rooms[len(rooms)-quorum]
	if theirs <= 0 {
		return 0
	}
	return theirs - min(max(r.newerBytes, r.olderBytes), theirs)
}
