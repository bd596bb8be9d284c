package voter

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/log/voter/raftlog"
	"quillhouse.example/pemba/internal/log/voter/watermark"
	"quillhouse.example/pemba/internal/platform/pause"
)

// renewInterval keeps the watermark of a voter that writes nothing, as while it loads or has no leader.
const renewInterval = time.Second

// marking is the watermark of the open log. It does not change once Open has returned.
type marking struct {
	// kept is nil if there is no memory for one. unkept then says why, unless the voter has no use for any.
	kept   *watermark.Watermark
	unkept string
	// shared is nil unless it is that memory.
	shared *watermark.Shared
	// diskIsLatest is set if the disk was as the last run on it had left it.
	diskIsLatest bool
	stopRenewing context.CancelFunc
	renewing     sync.WaitGroup
}

// openLog takes over the watermark first, so that it does not lapse while the disk is loaded or waits for room.
func (v *Voter) openLog(self Member) (err error) {
	ctx, cancel := context.WithCancel(v.running)
	v.marking = &marking{stopRenewing: cancel}
	// A new folder has no identity yet, and a watermark whose folder is in use is another process's.
	isIdle := raftlog.IsIdle(v.config.FS, v.config.Dir)
	if isIdle {
		err = v.takeWatermark(ctx, self)
	}
	if err == nil {
		v.log, err = raftlog.Open(v.config.FS, v.config.Dir, v.config.bufferBytes(), v.config.Logger)
	}
	if err != nil {
		v.marking.close()
		return err
	}
	if !isIdle {
		err = v.takeWatermark(ctx, self)
	}
	if err == nil && v.marking.kept != nil {
		v.marking.diskIsLatest, err = v.log.KeepWatermark(v.marking.kept)
	}
	if err != nil {
		v.closeLog()
	}
	return err
}

// takeWatermark renews it until the context ends. A voter that has no memory for one runs without.
func (v *Voter) takeWatermark(ctx context.Context, self Member) (err error) {
	m := v.marking
	memory, folder := v.config.Watermark, v.config.lockset(bootName()).Folder
	if memory == nil {
		if folder == 0 {
			return nil
		}
		// A run of this voter on any other folder has the same memory, and so ends this folder's proof.
		switch m.shared, err = watermark.OpenShared(strconv.FormatUint(digest(self.Name, self.Addr), 16)); {
		case errors.Is(err, errors.ErrUnsupported):
			m.unkept = "its system has no /dev/shm"
			return nil
		case err != nil:
			v.config.Logger.Warn("no watermark can be kept in shared memory, so each start of this voter needs the others to vouch for it", "cause", err)
			m.unkept = "it cannot keep a file in /dev/shm"
			return nil
		}
		memory = m.shared
	}
	m.kept, err = watermark.Open(watermark.Config{Memory: memory, Folder: folder, Clocks: v.watermarkClocks(), Logger: v.config.Logger})
	if err != nil {
		return err
	}
	m.renewing.Go(func() {
		for pause.For(ctx, renewInterval) {
			if err := m.kept.Renew(); err != nil {
				v.stop(err)
			}
		}
	})
	return nil
}

func (v *Voter) watermarkClocks() func() watermark.Clocks {
	opened, age := time.Now(), v.config.Boot().Age
	return func() watermark.Clocks {
		now := watermark.Clocks{SinceBoot: age + time.Since(opened), Wall: v.config.Clock()}
		if seconds := v.hardware.Seconds(); seconds != 0 {
			now.Hardware = time.Unix(seconds, 0)
		}
		return now
	}
}

// regainWatermark brings the watermark back after each long pause, and each jump of a clock.
func (v *Voter) regainWatermark() {
	confirm := func() bool {
		ctx, cancel := context.WithTimeout(v.running, watermark.Life)
		defer cancel()
		_, err := v.Confirm(ctx) // It applies only entries that are on the disk.
		return err == nil
	}
	for kept := v.marking.kept; pause.For(v.running, renewInterval); {
		if !kept.Dropped() {
			continue
		}
		if err := kept.Regain(confirm); err != nil {
			v.stop(err)
		}
	}
}

func (v *Voter) closeLog() {
	v.marking.close() // Once the folder is free, the memory may be another process's.
	v.log.Close()
}

// close leaves the watermark for the next run.
func (m *marking) close() {
	m.stopRenewing()
	m.renewing.Wait()
	if m.shared != nil {
		_ = m.shared.Close() // Every store has been made.
	}
}

// whyNoWatermark says why a restart of this voter would need the others to vouch for it, or returns "".
func (c *core) whyNoWatermark() string {
	switch m := c.marking; {
	case len(c.life.Membership().List) == 1:
		return ""
	case m.kept == nil:
		return m.unkept
	case m.shared != nil && m.shared.Removed():
		return "its file in /dev/shm was removed, and cannot be made again"
	case m.kept.Dropped():
		return "it has not heard from a leader since it was paused, or since a clock jumped"
	case c.life.Note().Whole:
		return ""
	}
	return "it has not caught up with a leader since it started"
}
