package message

import (
	"errors"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
)

// Definite reports whether a call failed in a way that trying again, or elsewhere, would not change.
func Definite(err error) bool {
	if _, refused := errors.AsType[change.Refusal](change.Restore(err)); refused {
		return true
	}
	code := fault.From(err).Code
	return code != codes.Unavailable && code != codes.DeadlineExceeded && code != codes.Canceled
}

// Outdated refuses a message of another history than the one that the log has just confirmed as the node's.
func Outdated() error {
	return fault.Unavailable("the sender is not on the log's present history, as happens for a moment after the log restarts; if that lasts, see the sender's own messages").With(OutdatedKey, "")
}

// These mark the errors of Foreign and Outdated.
const (
	foreignKey  = "foreign"
	OutdatedKey = "outdated"
)

// Foreign is how the voter at an address refuses a node of another history.
func Foreign(addr string) error {
	return fault.Unavailable("%s belongs to another cluster than the node that called it, or its log has lost records: restart the node", addr).With(foreignKey, "")
}

// IsForeign reports whether an error is that of Foreign.
func IsForeign(err error) bool { return HasMark(err, foreignKey) }

// HasMark reports whether an error has a key in its metadata.
func HasMark(err error, key string) bool {
	refusal, ok := errors.AsType[*fault.Error](err)
	if ok {
		_, ok = refusal.Metadata[key]
	}
	return ok
}
