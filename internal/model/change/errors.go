package change

import (
	"errors"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
)

// The log's refusals. They are fault errors so that they can cross the mesh; see Restore.
var (
	// ErrConflict rejects a proposal because something that it read has changed. No copy of the
	// proposal has been or will be committed.
	ErrConflict error = fault.Unavailable("a concurrent write changed what this one depends on")
	// ErrTooOld rejects a proposal prepared before the window that the log remembers. No copy of it will be
	// committed from now on, but one that was sent earlier may have been.
	ErrTooOld error = fault.Unavailable("the write was prepared too long ago")
	// ErrTrimmed reports that the log no longer holds the records asked for.
	ErrTrimmed error = fault.New(codes.OutOfRange, "", "the log has been trimmed past that revision")
)

// Restore returns the refusal of which err is a copy made by a call between processes, or else err itself.
func Restore(err error) error {
	var copied *fault.Error
	if errors.As(err, &copied) {
		for _, refusal := range []error{ErrConflict, ErrTooOld, ErrTrimmed} {
			if copied.Message == refusal.Error() {
				return refusal
			}
		}
	}
	return err
}
