package change

import (
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Two values of a record's Latest set no limit on how much later it may have been made.
const (
	// Ahead also says that the log's time was ahead of the voters' clocks. Nothing shows since when, so this record and all
	// before it may have been made earlier than the times that they bear. Version 6 gave this value for Unbounded too.
	Ahead = Forever
	// Unbounded says nothing of earlier records.
	Unbounded = Forever - 1
)

// Boundary finds whether the changes that bear times through At, and no others, were made by then. One that was made
// while the voters' clocks were in doubt may not have been, unless it or a later record certainly was. And one that bears
// a later time may have been, if the log's time has since been found Ahead.
type Boundary struct {
	At tuple.Time
	// unplaced is the time that the last change of the first kind bears, or zero.
	unplaced tuple.Time
	anchored bool
	// ahead is the time of a record past At that is Ahead, or zero.
	ahead    tuple.Time
	unmarked bool
}

// Note takes the next record's Kind, Time and Latest. Of those that change nothing, all may be left out but the last that is Ahead.
func (b *Boundary) Note(kind Kind, borne, latest tuple.Time) {
	switch {
	case borne > b.At && latest == Ahead:
		b.ahead = max(b.ahead, borne)
	case borne > b.At:
	case latest <= b.At:
		b.unplaced, b.anchored = 0, true
	case kind == Write, kind == Import, kind == Schema:
		b.unplaced = borne
	}
}

// NoteUnmarked says that the records around At may be from below format.Level5, and so would not show a doubt.
func (b *Boundary) NoteUnmarked() { b.unmarked = true }

// NoteUnknown stands for records that are missing, which end at a time, and are followed by one with the given Latest.
func (b *Boundary) NoteUnknown(borne, latest tuple.Time) { b.Note(Write, borne, latest) }

// IsSettled reports whether the records before those that have been noted make no difference.
func (b *Boundary) IsSettled() bool { return b.anchored || b.unplaced != 0 }

// Check refuses a boundary that a change may lie on either side of.
func (b *Boundary) Check(advice string) error {
	text := func(t tuple.Time) string { return t.UTC().Format(time.RFC3339Nano) }
	var doubt string
	switch {
	case b.unmarked:
		doubt = "the changes of that time may be from before cluster format 5, and so would not show whether the voters' clocks were in doubt"
	case b.ahead != 0:
		doubt = "the log's time was ahead of the clocks at " + text(b.ahead) + ", so any change until then may bear too late a time"
	case b.unplaced != 0:
		doubt = "a change that bears the time " + text(b.unplaced) + " was made while the voters' clocks were in doubt, " +
			"so it may have come before or after the time that you gave"
	default:
		return nil
	}
	return fault.New(codes.FailedPrecondition, "", "%s. %s. To go by the times that the changes bear all the same, add --accept-times", doubt, advice)
}
