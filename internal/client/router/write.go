package router

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const (
	// retryWindow is how long after its first try a write may be tried again. The log remembers it for much longer.
	retryWindow = change.KeyWindow / 5
	// tryLife is how long after it was sent a node may still act on a try. With retryWindow, it is well within the life of a key.
	tryLife = change.KeyWindow / 5
	// The pause before another try is random, up to a bound that doubles between these two.
	firstWritePause, maxWritePause = 20 * time.Millisecond, 2 * time.Second
	// writeGrace lets a node that is stopping, or is busy with the write itself, finish it.
	writeGrace = 2 * time.Second
)

// write tries a write under one key until it has a token or a refusal, or the time for that is up.
//
// A refusal speaks only for its own try: an earlier one may still be on its way, and be saved afterwards.
// So once one try is in doubt, only a token settles the write.
func (r *Router) write(ctx context.Context, request any, send func(context.Context, *link) error) error {
	if md, _ := metadata.FromOutgoingContext(ctx); len(md.Get(wire.IdempotencyKey)) == 0 {
		ctx = metadata.AppendToOutgoingContext(ctx, wire.IdempotencyKey, cryptorand.Text())
	}
	var last error
	var doubter *link // that had the last try which may have been saved
	began := time.Now()
	for tries, bound := 0, firstWritePause; ; tries, bound = tries+1, min(2*bound, maxWritePause) {
		l, err := r.holdForChange(ctx, tries)
		tooLate := tries > 0 && lapsed(began)
		lacksKey := err == nil && doubter != nil && l.cluster != doubter.cluster
		if tooLate || lacksKey {
			if err == nil {
				l.release()
			}
			break
		}
		if err == nil {
			limited, ownLimit := l.limitLife(ctx)
			err = l.try(limited, writeGrace, uploadGrace(request, tries), send)
			if ownLimit && isTooLate(err) { // The greeting's time may be out of date.
				err = l.failure(ctx, checkstream.ErrLate)
			}
			if inDoubt(err) {
				doubter = l
			}
		} else if tries == 0 {
			return err
		}
		last = err
		code := status.Code(err)
		retriable := code == codes.Unavailable || (code == codes.DeadlineExceeded && !isTooLate(err))
		if !retriable || !pause.For(ctx, rand.N(bound)) {
			break
		}
	}
	if last != nil && doubter != nil {
		return unsettled(last)
	}
	return last
}

// limitLife keeps a try that is held up on its way from being applied once the log has forgotten its key.
// It adds no limit if the caller has set an earlier one.
func (l *link) limitLife(ctx context.Context) (_ context.Context, added bool) {
	notAfter := l.logTime + tuple.Time((time.Since(l.greeted) + tryLife).Microseconds())
	md, _ := metadata.FromOutgoingContext(ctx)
	callers, _ := wire.Until(md.Get(wire.NotAfterHeader)) // The node refuses a malformed one.
	if l.logTime == 0 || (callers != 0 && callers <= notAfter) {
		return ctx, false
	}
	md.Set(wire.NotAfterHeader, append([]string{wire.AtLogTime(notAfter)}, md.Get(wire.NotAfterHeader)...)...) // Version 6 reads only the first.
	return metadata.NewOutgoingContext(ctx, md), true
}

func isTooLate(err error) bool { return fault.ReasonOf(status.Convert(err)) == wire.TooLate }

// inDoubt reports whether a try that was sent, and ended so, may have been saved or may yet be.
func inDoubt(err error) bool {
	switch status.Code(err) {
	case codes.Unavailable:
		return !checkstream.Outdated(err)
	case codes.DeadlineExceeded:
		return !isTooLate(err)
	case codes.Canceled, codes.Unknown, codes.Internal:
		return true
	default:
		return false
	}
}

// unsettled reports the failure of a try, whatever that says of itself, when it or an earlier one may have been saved.
// Older nodes say that nothing was written, with only their own try in mind.
func unsettled(last error) error {
	code := status.Code(last)
	if code != codes.DeadlineExceeded && code != codes.Canceled {
		code = codes.Unavailable
	}
	cause := strings.TrimPrefix(status.Convert(last).Message(), change.Idempotency{}.Unwritten()+": ")
	return status.Errorf(code, "the write may or may not be saved; its last try failed: %s", cause)
}

// lapsed consults both of the machine's clocks, because the monotonic one stops while the machine is suspended.
func lapsed(began time.Time) bool {
	return time.Since(began) > retryWindow || time.Since(began.Round(0)) > retryWindow
}
