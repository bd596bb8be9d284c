package voter

import (
	"errors"
	"strconv"
	"time"

	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/log/voter/watermark"
	"quillhouse.example/pemba/internal/platform/pause"
)

// renewInterval keeps the watermark of a voter that has no leader, and so writes nothing.
const renewInterval = time.Second

// keepWatermark reports whether the disk is as the last run on it left it. A voter that has no memory for a watermark runs without.
func (v *Voter) keepWatermark(self Member, held life.Lockset) (diskIsLatest bool, _ error) {
	memory := v.config.Watermark
	if memory == nil {
		if held.Folder == 0 {
			return false, nil
		}
		// A run of this voter on any other folder has the same memory, and so ends this folder's proof.
		shared, err := watermark.OpenShared(strconv.FormatUint(digest(self.Name, self.Addr), 16))
		if err != nil {
			if !errors.Is(err, errors.ErrUnsupported) {
				v.config.Logger.Warn("no watermark can be kept in shared memory, so each start of this voter needs the others to vouch for it", "cause", err)
			}
			return false, nil
		}
		memory, v.sharedMemory = shared, shared
	}
	opened, age := time.Now(), v.config.Boot().Age
	clocks := func() watermark.Clocks {
		now := watermark.Clocks{SinceBoot: age + time.Since(opened), Wall: v.config.Clock()}
		if seconds := v.hardware.Seconds(); seconds != 0 {
			now.Hardware = time.Unix(seconds, 0)
		}
		return now
	}
	kept, diskIsLatest, err := v.log.KeepWatermark(watermark.Config{Memory: memory, Folder: held.Folder, Clocks: clocks, Logger: v.config.Logger})
	v.workers.Go(func() {
		for pause.For(v.running, renewInterval) {
			if err := kept.Renew(); err != nil {
				v.stop(err)
			}
		}
	})
	return diskIsLatest, err
}
