// Package outcome decides what a client may say of a write that has failed. The Go client, the
// proxy and the commands all use it, and the package for Node.js follows the same rule.
//
// Invariant: a write is reported as not saved only if a node has refused every try that was sent.
//
// A status code proves no refusal. gRPC makes codes out of resets and of HTTP's statuses, and a
// balancer may answer for a call that it has passed on. But a node repeats the header x-request-id
// in all its answers. So each write carries one, and an error without it leaves the write in doubt.
package outcome

import (
	"errors"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const unsettled = "the write may or may not be saved"

// foreignError is the failure of a write that no node has confirmed.
type foreignError struct{ cause string }

func (e foreignError) Error() string { return e.GRPCStatus().String() }

func (e foreignError) GRPCStatus() *status.Status {
	return status.Newf(codes.Unavailable, "%s; this answer is not a node's: %s", unsettled, e.cause)
}

func isForeign(err error) bool { return errors.As(err, new(foreignError)) }

// IsTooLate reports whether a node has refused a try for its Pemba-Not-After.
func IsTooLate(err error) bool { return fault.ReasonOf(status.Convert(err)) == wire.TooLate }

// MayPass reports whether a write is worth another try under its idempotency key.
func MayPass(err error) bool {
	code := status.Code(err)
	return (code == codes.Unavailable && !isForeign(err)) || (code == codes.DeadlineExceeded && !IsTooLate(err))
}

// Tries follows the tries of one write, on connections that have the DialOptions.
//
// A refusal speaks only for its own try: an earlier one may still be on its way, and be saved
// afterwards. So once one try is in doubt, only a token settles the write.
type Tries struct{ inDoubt bool }

// Note takes the error of a try that was sent, and reports whether that try may be saved.
func (t *Tries) Note(err error) (inDoubt bool) {
	switch status.Code(err) {
	case codes.Unavailable:
		inDoubt = !checkstream.Outdated(err) && !checkstream.Is(err, checkstream.ErrHeldUp)
	case codes.DeadlineExceeded:
		inDoubt = !IsTooLate(err)
	case codes.Canceled, codes.Unknown, codes.Internal:
		inDoubt = true
	default:
	}
	t.inDoubt = t.inDoubt || inDoubt
	return inDoubt
}

// Report returns the write's error, given that of its last try, whatever that says of itself.
func (t *Tries) Report(last error) error {
	if last == nil || !t.inDoubt || isForeign(last) {
		return last
	}
	code := status.Code(last)
	if code != codes.DeadlineExceeded && code != codes.Canceled {
		code = codes.Unavailable
	}
	// Older nodes say that nothing was written, with only their own try in mind.
	cause := strings.TrimPrefix(status.Convert(last).Message(), change.Idempotency{}.Unwritten()+": ")
	return status.Errorf(code, "%s; its last try failed: %s", unsettled, cause)
}

// OfOnlyTry is Report for a write that is sent once.
func OfOnlyTry(err error) error {
	var t Tries
	t.Note(err)
	return t.Report(err)
}
