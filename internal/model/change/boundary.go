package change

import (
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Boundary finds whether the changes that bear times through At were all made by then. One that was made while the
// voters' clocks were in doubt may not have been, unless it or a later record certainly was.
type Boundary struct {
	At tuple.Time
	// unplaced is the time that the last such change bears, or zero.
	unplaced tuple.Time
	anchored bool
}

// Note takes the next record's Kind, Time and Latest. To leave out those that change nothing can only add to the doubt.
func (b *Boundary) Note(kind Kind, borne, latest tuple.Time) {
	switch {
	case borne > b.At:
	case latest <= b.At:
		b.unplaced, b.anchored = 0, true
	case kind == Write, kind == Import, kind == Schema:
		b.unplaced = borne
	}
}

// NoteUnknown stands for records that are missing, which end at a time, and are followed by one with the given Latest.
func (b *Boundary) NoteUnknown(borne, latest tuple.Time) { b.Note(Write, borne, latest) }

// IsSettled reports whether the records before those that have been noted make no difference.
func (b *Boundary) IsSettled() bool { return b.anchored || b.unplaced != 0 }

// Check refuses a boundary that a change may lie on either side of.
func (b *Boundary) Check(advice string) error {
	if b.unplaced == 0 {
		return nil
	}
	return fault.New(codes.FailedPrecondition, "", "a change that bears the time %s was made while the voters' clocks were in doubt, "+
		"so it may have come before or after the time that you gave. %s", b.unplaced.UTC().Format(time.RFC3339Nano), advice)
}
