// Package lapse tells a running voter that it may have been replaced, or put back with its memory.
//
// A voter that was paused for long may have been replaced through an override, of which a whole
// majority may never have heard. One that was put back has forgotten what it promised since the
// snapshot, and the time since its boot has gone back with it. So it is behind what the other voters
// expect of it. It also is after a freeze that stopped its clocks, and nothing tells which.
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
	// Time is how long a voter may be paused and still count. Beside a dead voter a longer pause needs
	// an operator, and an override beside a replacement waits that long. See journal/lapses.md.
	Time = 45 * time.Second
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

// Reading is the time since the boot of a voter's machine, with any that it knows itself to have lost.
type Reading struct {
	_ struct{} `cbor:",toarray"`
	// Clock stands for the voter and the boot. It is zero if the system does not name its boots.
	Clock uint64
	Age   time.Duration
}

// Clocks is what a voter knows of its own clock, and of those that it has heard last.
// Its methods take the time since its own boot.
type Clocks struct {
	// Lost keeps the witnesses of one loss from causing a lapse each.
	Lost  time.Duration
	Heard [12]heard
}

type heard struct {
	Clock uint64
	// Age is what it had reached by the time At.
	Age, At time.Duration
}

// Note takes another voter's reading.
func (all *Clocks) Note(theirs Reading, now time.Duration) {
	if theirs.Clock == 0 {
		return
	}
	i := all.find(theirs.Clock)
	if i < 0 {
		i = slices.Index(all.Heard[:], slices.MinFunc(all.Heard[:], func(a, b heard) int { return cmp.Compare(a.At, b.At) }))
	}
	all.Heard[i] = heard{theirs.Clock, theirs.Age, now}
}

// Expect returns an Age that another voter's clock must have reached, or zero. Delays only lower it,
// and so does any time that this voter's clock has lost.
func (all *Clocks) Expect(clock uint64, now time.Duration) time.Duration {
	i := all.find(clock)
	if i < 0 {
		return 0
	}
	elapsed := now - all.Heard[i].At
	return all.Heard[i].Age + elapsed - elapsed/driftShare
}

// CatchUp takes what another voter expects of this one's clock, and reports whether that has lost time.
func (all *Clocks) CatchUp(expected, now time.Duration) (hadLost bool) {
	if hadLost = expected-(now+all.Lost) > MaxJump; hadLost {
		all.Lost = expected - now
	}
	return hadLost
}

func (all *Clocks) find(clock uint64) int {
	return slices.IndexFunc(all.Heard[:], func(h heard) bool { return h.Clock == clock && clock != 0 })
}

// Append encodes the clocks, always in the same number of bytes. It is called twice for each sync.
func (all *Clocks) Append(data []byte) []byte {
	data = binary.BigEndian.AppendUint64(data, uint64(all.Lost))
	for _, h := range all.Heard {
		for _, field := range [...]uint64{h.Clock, uint64(h.Age), uint64(h.At)} {
			data = binary.BigEndian.AppendUint64(data, field)
		}
	}
	return data
}

// DecodeClocks returns none if the data is too short, as an earlier release leaves it.
func DecodeClocks(data []byte) (all Clocks) {
	_, _ = binary.Decode(data, binary.BigEndian, &all)
	return all
}
