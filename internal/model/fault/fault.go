// Package fault defines the errors that clients see: a gRPC code, a stable reason and a message
// that names the cause. They cross the mesh between nodes unchanged.
package fault

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const reasonPrefix = "ERROR_REASON_"

// A call that is refused for the reason OverQuota has RetryAfterMillis in its metadata.
const (
	OverQuota        = "QUOTA_EXCEEDED"
	RetryAfterMillis = "retry_after_ms"
)

// Error is a failure as the API reports it.
type Error struct {
	Code codes.Code
	// Reason is a name of authzed.api.v1.ErrorReason without its ERROR_REASON_ prefix, or empty.
	Reason   string
	Message  string
	Metadata map[string]string
}

// New returns an error with the given code and reason.
func New(code codes.Code, reason, format string, args ...any) *Error {
	return &Error{Code: code, Reason: reason, Message: fmt.Sprintf(format, args...)}
}

// Unreachable is the reason of a check that has waited in vain for every holder of some data. Another node may wait as long.
const Unreachable = "HOLDERS_UNREACHABLE"

// Unavailable returns a refusal that every client may retry.
func Unavailable(format string, args ...any) *Error {
	return New(codes.Unavailable, "", format, args...)
}

// Overloaded is the reason of a refusal for want of time or memory. Trying every other node would only multiply a flood.
const Overloaded = "OVERLOADED"

// Overload returns such a refusal.
func Overload(format string, args ...any) *Error {
	return New(codes.Unavailable, Overloaded, format, args...)
}

// With adds one item of metadata and returns the error.
func (e *Error) With(key, value string) *Error {
	if e.Metadata == nil {
		e.Metadata = map[string]string{}
	}
	e.Metadata[key] = value
	return e
}

// From returns err as clients should see it. A failure with no code of its own is UNAVAILABLE.
func From(err error) *Error {
	var known *Error
	switch {
	case errors.As(err, &known):
		return known
	case errors.Is(err, context.DeadlineExceeded):
		return New(codes.DeadlineExceeded, "", "%v", err)
	case errors.Is(err, context.Canceled):
		return New(codes.Canceled, "", "%v", err)
	default:
		return Unavailable("%v", err)
	}
}

func (e *Error) Error() string { return e.Message }

// GRPCStatus lets the gRPC status package recognise the error.
func (e *Error) GRPCStatus() *status.Status {
	s := status.New(e.Code, e.Message)
	if e.Reason == "" {
		return s
	}
	detailed, err := s.WithDetails(&errdetails.ErrorInfo{
		Domain: "authzed.com", Reason: reasonPrefix + e.Reason, Metadata: e.Metadata,
	})
	if err != nil {
		return s
	}
	return detailed
}

// ReasonOf returns the Reason of the error that a status was made from.
func ReasonOf(s *status.Status) string {
	return strings.TrimPrefix(infoOf(s).GetReason(), reasonPrefix)
}

// MetadataOf returns its Metadata.
func MetadataOf(s *status.Status) map[string]string { return infoOf(s).GetMetadata() }

// RetryAfter returns how long a call that was refused for its key's quota should wait, if its error tells.
func RetryAfter(refusal error) (wait time.Duration, told bool) {
	millis, err := strconv.Atoi(MetadataOf(status.Convert(refusal))[RetryAfterMillis])
	return time.Duration(millis+1) * time.Millisecond, err == nil // The node rounds down.
}

func infoOf(s *status.Status) *errdetails.ErrorInfo {
	for _, detail := range s.Details() {
		if info, ok := detail.(*errdetails.ErrorInfo); ok {
			return info
		}
	}
	return nil
}
