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

// serviceLookInterval is how often a running voter looks whether its machine has a time service, until it has seen one.
const serviceLookInterval = time.Second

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
	Stopped       bool `cbor:",omitempty"`
}

type anchoring struct {
	// inherited is the anchor of an earlier run on this boot, as of this one's start, until the voter knows better.
	inherited *anchor
	// anchoredAt is the logAtStart of the last anchor that was given to anchors.
	anchoredAt tuple.Time
	anchors    chan anchor
	// hadService is set if an earlier run saw the clock Synchronized.
	hadService bool
	// clockUnset is set if the machine has booted since then. Its clock shows only what the hardware kept, until the time
	// service, the other voters or the operator vouch for it. No anchor is saved meanwhile, so this outlasts a restart.
	clockUnset bool
	// clockStopped is set from a pause that only the hardware clock showed, until the other voters or the operator vouch for the time.
	clockStopped bool
	// setRightAt is the wallAtStart that would make up for the pause. It is zero if that was in an earlier run.
	setRightAt tuple.Time
}

// rememberedTime returns the log's time by the inherited anchor, or zero.
func (k *timekeeper) rememberedTime() tuple.Time {
	if k.inherited == nil {
		return 0
	}
	return k.inherited.Time + micros(k.clockReadAt)
}

func (k *timekeeper) renewAnchor() {
	if moved := k.logAtStart - k.anchoredAt; max(moved, -moved) <= micros(jumpTime) {
		return
	}
	k.anchoredAt = k.logAtStart
	select {
	case <-k.anchors:
	default:
	}
	if boot := k.config.Boot(); boot.ID != "" {
		boot.Synchronized = boot.Synchronized || k.hadService
		k.anchors <- anchor{boot, k.logAtStart + micros(k.uptime()), k.lone.stepped, k.clockStopped}
	}
}

// recallAnchor takes an anchor that is missing or damaged for one from before the machine restarted.
func (k *timekeeper) recallAnchor() {
	k.anchors = make(chan anchor, 1)
	var a anchor
	data, err := disk.ReadChecked(k.config.FS, k.config.FS.PathJoin(k.config.Dir, anchorFile))
	if err != nil || decode(data, &a) != nil {
		return
	}
	if now := k.config.Boot(); a.ID == now.ID && a.Age <= now.Age {
		elapsed := now.Age - a.Age - k.uptime()
		a.Time, a.Stepped = a.Time+micros(elapsed), faded(a.Stepped, elapsed)
		k.inherited, k.clockStopped = &a, a.Stopped
	}
	k.hadService, k.clockUnset = a.Synchronized, a.Synchronized && k.inherited == nil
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
