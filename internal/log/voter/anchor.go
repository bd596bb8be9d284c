package voter

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
)

// anchorFile is in the voter's folder. Once the machine has restarted, it says only whether that has ever had a time service.
const anchorFile = "clock"

// Boot is a reading of a clock that nobody can set, and that outlasts a process.
type Boot struct {
	// ID names one start of the machine, or is empty if that is unknown.
	ID string
	// Age is how long ago that was, with the time for which the machine has been suspended.
	Age time.Duration
	// Synchronized is set while the system says that a time service keeps the wall clock right.
	Synchronized bool
}

// anchor ties the log's time to a Boot, so that a voter which restarts can tell a step from the time for which it was down.
type anchor struct {
	Boot
	Time, Stepped tuple.Time
}

type anchoring struct {
	// inherited is the anchor of an earlier run on this boot, as of this one's start, until the voter knows better.
	inherited *anchor
	// anchoredAt is the logAtStart of the last anchor that was given to anchors.
	anchoredAt tuple.Time
	anchors    chan anchor
	// hadService is set if an earlier run saw the clock Synchronized.
	hadService bool
}

// rememberedTime returns the log's time by the inherited anchor, or zero.
func (c *core) rememberedTime() tuple.Time {
	if c.inherited == nil {
		return 0
	}
	return c.inherited.Time + micros(c.clockReadAt)
}

func (c *core) renewAnchor() {
	if moved := c.logAtStart - c.anchoredAt; max(moved, -moved) <= micros(jumpTime) {
		return
	}
	c.anchoredAt = c.logAtStart
	select {
	case <-c.anchors:
	default:
	}
	if boot := c.config.Boot(); boot.ID != "" {
		boot.Synchronized = boot.Synchronized || c.hadService
		c.anchors <- anchor{boot, c.logAtStart + micros(c.uptime()), c.lone.stepped}
	}
}

// recallAnchor takes an anchor that is missing or damaged for one from before the machine restarted.
func (c *core) recallAnchor() {
	c.anchors = make(chan anchor, 1)
	var a anchor
	data, err := disk.ReadChecked(c.config.FS, c.config.FS.PathJoin(c.config.Dir, anchorFile))
	if err != nil || decode(data, &a) != nil {
		return
	}
	if now := c.config.Boot(); a.ID == now.ID && a.Age <= now.Age {
		elapsed := now.Age - a.Age - c.uptime()
		a.Time, a.Stepped = a.Time+micros(elapsed), faded(a.Stepped, elapsed)
		c.inherited = &a
	}
	c.hadService = a.Synchronized
}

func (v *Voter) saveAnchors(anchors <-chan anchor) {
	var a anchor
	for {
		select {
		case next := <-anchors:
			next.Synchronized = next.Synchronized || a.Synchronized
			a = next
		case <-time.After(serviceLookInterval):
			if a.ID == "" || a.Synchronized || !v.config.Boot().Synchronized {
				continue
			}
			a.Synchronized = true
		case <-v.running.Done():
			return
		}
		if err := saveAnchor(v.config.FS, v.config.FS.PathJoin(v.config.Dir, anchorFile), a); err != nil {
			v.config.Logger.Warn("the clock's reading could not be saved, so the next start may misjudge it", "cause", err)
		}
	}
}

func saveAnchor(fs vfs.FS, path string, a anchor) error {
	file, err := disk.CreateChecked(fs, path+".new", encode(a))
	if err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return errors.Join(err, fs.Remove(path+".new"))
	}
	if err := fs.Rename(path+".new", path); err != nil {
		return err
	}
	return disk.SyncDir(fs, fs.PathDir(path))
}
