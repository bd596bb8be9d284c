package fresh

import (
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/hardwareclock"
)

const (
	// freezeGap is passed by every freeze of 4 s, on a clock of whole seconds.
	freezeGap = 3 * time.Second
	// After about freezeBurst gaps, a clock that keeps jumping is believed once in each freezeInterval.
	freezeBurst, freezeInterval = 8, 10 * time.Minute
)

// freezes finds when the hardware clock has run on without this node's own.
type freezes struct {
	// last and paidAt belong to the caller of NoteHardwareClock. By paidAt, each gap has had its freezeInterval.
	last   hardwareclock.Reading
	paidAt time.Time
	// foundAt is when the last gap was found.
	foundAt atomic.Pointer[time.Time]
}

// NoteHardwareClock takes a reading that has just come. Only one goroutine may call it.
func (ps *Proofs) NoteHardwareClock(r hardwareclock.Reading) {
	f, now := &ps.freezes, time.Now()
	hasGap := f.last.Seconds != 0 && float64(r.Seconds-f.last.Seconds) > (now.Sub(f.last.Asked)+freezeGap).Seconds()
	f.last = r
	if owed := max(f.paidAt.Sub(now), 0); hasGap && owed < freezeBurst*freezeInterval {
		f.paidAt = now.Add(owed + freezeInterval)
		f.foundAt.Store(&now)
	}
}

// FrozenSince reports whether the node may have been frozen with its clock since the proof that a snapshot at the applied
// revision rests on. Fresh disregards that, as the hardware clock may only have jumped. It takes no lock.
func (ps *Proofs) FrozenSince(applied tuple.Revision) bool {
	foundAt := ps.freezes.foundAt.Load()
	if foundAt == nil {
		return false
	}
	p, _ := ps.best(applied)
	return !p.asked.After(*foundAt)
}
