package change

import (
	"errors"
	"strconv"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Refusal is an answer of the log that asking again, or asking another voter, would not change.
// Its values cross the mesh, and those that answer a proposal are stored.
type Refusal uint8

// The refusals.
const (
	// ErrConflict rejects a proposal because something that it read has changed. No copy of the
	// proposal has been or will be committed.
	ErrConflict Refusal = iota + 1
	// ErrTooOld rejects a proposal prepared before the window that the log remembers. No copy of it will be
	// committed from now on, but one that was sent earlier may have been.
	ErrTooOld
	// ErrTrimmed reports that the log no longer holds the records asked for.
	ErrTrimmed
	// ErrKeyReused rejects a proposal whose idempotency key was committed with another request.
	ErrKeyReused
	// ErrKeysFull rejects a proposal with a new idempotency key, for which the log has no room.
	ErrKeysFull
	// ErrBusy turns a proposal away at a voter that has no room for it. A copy that was sent earlier may be committed.
	ErrBusy
	// ErrNoRoom turns a proposal away because the voters' disks are too full for its Need. An earlier copy may be committed.
	ErrNoRoom
	// ErrKeysLost turns away a proposal that the log cannot tell from a retry, because no voter has some of the
	// idempotency keys. An earlier copy may be committed.
	ErrKeysLost
)

// KeyReusedReason is the reason that clients see for ErrKeyReused. SpiceDB has none like it.
const KeyReusedReason = "IDEMPOTENCY_KEY_REUSED"

// These items of a fault's metadata hold a Refusal, and a ConflictError's revision.
const refusalKey, revisionKey = "log_refusal", "log_revision"

// ConflictError is ErrConflict with a committed revision that includes whatever spoilt the proposal.
type ConflictError struct{ Revision tuple.Revision }

func (ConflictError) Error() string { return ErrConflict.Error() }

// Unwrap returns the error as it reaches another process, and ErrConflict.
func (c ConflictError) Unwrap() []error {
	return []error{fault.From(ErrConflict).With(revisionKey, strconv.FormatUint(uint64(c.Revision), 10)), ErrConflict}
}

func (r Refusal) Error() string { return r.describe().Message }

// Unwrap returns the refusal as it reaches a client, or another process, which can Restore it.
func (r Refusal) Unwrap() error { return r.describe().With(refusalKey, strconv.Itoa(int(r))) }

func (r Refusal) describe() *fault.Error {
	switch r {
	case ErrConflict:
		return fault.Unavailable("a concurrent write changed what this one depends on")
	case ErrTooOld:
		return fault.Unavailable("the write was prepared too long ago")
	case ErrTrimmed:
		return fault.New(codes.OutOfRange, "", "the log has been trimmed past that revision")
	case ErrKeyReused:
		return fault.New(codes.InvalidArgument, KeyReusedReason, "nothing was written: this Idempotency-Key was used for a different request; give each request its own")
	case ErrKeysFull:
		return fault.Unavailable("the log remembers as many idempotency keys as it can; try again when older ones have expired")
	case ErrBusy:
		return fault.Unavailable("writes of this size are coming faster than the nodes can take them without delaying checks; send fewer, or try again later")
	case ErrNoRoom:
		return fault.New(codes.ResourceExhausted, "", "the voters' disks are short of space until the log has been trimmed; "+
			"meanwhile they take deletions, and at last only a few, of relationships that exist")
	case ErrKeysLost:
		return fault.New(codes.Unavailable, "IDEMPOTENCY_KEYS_LOST", "this try was not saved: the log has lost idempotency keys, so it cannot tell "+
			"whether the request is a retry, and refuses every write that has a key until an operator runs `pemba accept-repeats`")
	default:
		return fault.Unavailable("the log gave refusal %d, which this program does not know: upgrade it", r)
	}
}

// CheckSize refuses an encoded proposal that is over MaxProposalBytes.
func CheckSize(encoded []byte) error {
	if len(encoded) > MaxProposalBytes {
		return fault.New(codes.InvalidArgument, "", "a change may take at most %d MiB, but this one takes %d MiB", MaxProposalBytes>>20, len(encoded)>>20)
	}
	return nil
}

// Restore returns the Refusal or ConflictError of which err is a copy made by a call between processes, or else err itself.
func Restore(err error) error {
	if copied, ok := errors.AsType[*fault.Error](err); ok {
		if n, parseErr := strconv.ParseUint(copied.Metadata[revisionKey], 10, 64); parseErr == nil {
			return ConflictError{Revision: tuple.Revision(n)}
		}
		if n, parseErr := strconv.ParseUint(copied.Metadata[refusalKey], 10, 8); parseErr == nil {
			return Refusal(n)
		}
	}
	return err
}
