package loading

import (
	"encoding/binary"
	"time"
)

// Lack says what a restore could not give its cluster, with what the restores before it could not give theirs.
//
// Each restore leaves one among the names of imports, so it reaches every node and every later backup as they do. It does
// so even if nothing is lacking: a restored cluster that has none was restored by an earlier release, which kept no names.
type Lack struct {
	// Loads is set if the names of some imports may be missing.
	Loads bool
	// KeysBefore, unless it is zero, is the time before which idempotency keys may be missing.
	KeysBefore time.Time
}

// The ID of a Lack is lackMark, a byte for Loads, and KeysBefore in seconds, rounded up.
const lackMark = "pemba lacks"

// ID returns the name that stands for it.
func (l Lack) ID() (id ID) {
	if copy(id[:], lackMark); l.Loads {
		id[len(lackMark)] = 1
	}
	if !l.KeysBefore.IsZero() {
		binary.BigEndian.PutUint32(id[len(lackMark)+1:], uint32(l.KeysBefore.Add(time.Second-1).Unix()))
	}
	return id
}

// Lack returns what a name stands for, unless it is that of an import.
func (id ID) Lack() (l Lack, ok bool) {
	if string(id[:len(lackMark)]) != lackMark {
		return l, false
	}
	l.Loads = id[len(lackMark)] != 0
	if seconds := binary.BigEndian.Uint32(id[len(lackMark)+1:]); seconds != 0 {
		l.KeysBefore = time.Unix(int64(seconds), 0).UTC()
	}
	return l, true
}

// IsLack reports whether a name stands for a Lack.
func (id ID) IsLack() bool {
	_, ok := id.Lack()
	return ok
}
