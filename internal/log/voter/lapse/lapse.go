// Package lapse tells a running voter that it may have been replaced, or put back with its memory.
//
// A voter that was paused for long may have been replaced through an override, of which a whole
// majority may never have heard. One that was put back has forgotten what it promised since the
// snapshot, and the time since its boot has gone back with it. So the other voters' clocks seem to
// have jumped ahead. They also do so after a freeze that stopped its own, and nothing tells which.
//
// Either way, the voter must be vouched for as if it had restarted on a disk that may be old.
package lapse

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"time"
)

const (
	// Time is how long a voter may be paused or stopped and still count. An override waits that out.
	Time = 15 * time.Second
	// MaxJump is more than two readings of a hardware clock can be apart by rounding, and less than
	// it takes to put a machine back.
	MaxJump = 3 * time.Second
	// Two clocks may part by one part in driftShare, which is ten times what ordinary ones do.
	driftShare = 1000
)

// Watch finds pauses of the process. Any goroutine may use it, and one must do so every second.
type Watch struct {
	mu     sync.Mutex // guards the fields below
	seenAt time.Time
	// sinceBoot is zero until the first call of LookAt.
	sinceBoot time.Duration
	pauses    int
}

// Look returns the number of long pauses so far.
func (w *Watch) Look() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	if !w.seenAt.IsZero() && now.Sub(w.seenAt) >= Time {
		w.pauses, w.sinceBoot = w.pauses+1, 0
	}
	w.seenAt = now
	return w.pauses
}

// LookAt is Look with a clock that also runs while the machine is suspended.
func (w *Watch) LookAt(sinceBoot time.Duration) int {
	w.mu.Lock()
	if w.sinceBoot != 0 && sinceBoot-w.sinceBoot >= Time {
		w.pauses, w.seenAt = w.pauses+1, time.Time{}
	}
	w.sinceBoot = max(w.sinceBoot, sinceBoot)
	w.mu.Unlock()
	return w.Look()
}

// Reading is the time since the boot of a voter's machine. It is zero if that is unknown.
type Reading struct {
	_ struct{} `cbor:",toarray"`
	// Clock stands for the voter and the boot.
	Clock uint64
	Age   time.Duration
}

// Leads holds the most by which the clocks that a voter has lately heard were ahead of its own.
// Delays can only hide a jump, and never make one.
type Leads [12]lead

type lead struct {
	Clock uint64
	// At is the voter's own Age when it noted Most.
	Most, At time.Duration
}

// Note takes another voter's reading, which it made after this one's was asked.
func (all *Leads) Note(theirs, asked Reading) {
	if theirs.Clock == 0 || asked.Clock == 0 {
		return
	}
	i := all.find(theirs)
	if i < 0 {
		i = slices.Index(all[:], slices.MinFunc(all[:], func(a, b lead) int { return cmp.Compare(a.At, b.At) }))
	}
	all[i] = lead{Clock: theirs.Clock, Most: theirs.Age - asked.Age, At: asked.Age}
}

// Jumped reports whether another voter's reading, which it made before this one's, shows that this
// voter's clock has lost time since it last noted that clock.
func (all *Leads) Jumped(theirs, own Reading) bool {
	i := all.find(theirs)
	return i >= 0 && theirs.Age-own.Age-all[i].Most > MaxJump+(own.Age-all[i].At)/driftShare
}

func (all *Leads) find(r Reading) int {
	return slices.IndexFunc(all[:], func(l lead) bool { return l.Clock == r.Clock && r.Clock != 0 })
}

// Append encodes the leads, always in the same number of bytes.
func (all *Leads) Append(data []byte) []byte {
	for _, l := range all {
		for _, field := range [...]uint64{l.Clock, uint64(l.Most), uint64(l.At)} {
			data = binary.BigEndian.AppendUint64(data, field)
		}
	}
	return data
}

// DecodeLeads returns none if the data is too short, as an earlier release leaves it.
func DecodeLeads(data []byte) (all Leads) {
	_, _ = binary.Decode(data, binary.BigEndian, &all)
	return all
}
