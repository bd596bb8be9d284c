package voter

import (
	"math"
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
)

// purgesPerHistory is how often in each period of the history the records that have left the archive are cleared from the disk.
const purgesPerHistory = 4

func (v *Voter) keepPurging() {
	var purgedAt time.Time
	for pause.For(v.running, archiveInterval) {
		if time.Since(purgedAt) >= v.config.History/purgesPerHistory && v.purge() {
			purgedAt = time.Now()
		}
	}
}

// purge reports whether it has raised v.purged. A failure of the disk stops the voter at its next write.
func (v *Voter) purge() bool {
	_, _, last, _ := v.tail.read(math.MaxUint64, 0)
	var dropped tuple.Revision
	err := v.scanRuns(v.search(last, func(uint64, run) bool { return true }), last, func(r run) bool {
		dropped = r.after
		return false
	})
	pages, listErr := v.trail.folder.OnDisk()
	if len(pages) > 0 {
		dropped = min(dropped, pages[0].After)
	}
	if err != nil || listErr != nil || v.lacksTrail() || uint64(dropped) <= v.purged.Load() {
		return false
	}
	if below, _ := v.log.Purge(v.running); below == 0 {
		return false
	}
	v.purged.Store(uint64(dropped))
	return true
}
