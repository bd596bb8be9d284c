package router

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/client/outcome"
	"quillhouse.example/pemba/internal/model/change"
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
func (r *Router) write(ctx context.Context, request any, send func(context.Context, *link) error) error {
	if md, _ := metadata.FromOutgoingContext(ctx); len(md.Get(wire.IdempotencyKey)) == 0 {
		ctx = metadata.AppendToOutgoingContext(ctx, wire.IdempotencyKey, cryptorand.Text())
	}
	var last error
	var sent outcome.Tries
	var doubter *link // that had the last try which may have been saved
	began := time.Now()
	for tries, bound := 0, firstWritePause; ; tries, bound = tries+1, min(2*bound, maxWritePause) {
		l, err := r.holdLink(ctx, tries)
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
			if ownLimit && outcome.IsTooLate(err) { // The greeting's time may be out of date.
				err = l.failure(ctx, checkstream.ErrLate)
			}
			if sent.Note(err) {
				doubter = l
			}
		} else if tries == 0 {
			return err
		}
		last = err
		if !outcome.MayPass(err) || !pause.For(ctx, rand.N(bound)) {
			break
		}
	}
	return sent.Report(last)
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
	md.Set(wire.NotAfterHeader, append([]string{wire.AtLogTime(notAfter)}, md.Get(wire.NotAfterHeader)...)...)
	return metadata.NewOutgoingContext(ctx, md), true
}

// lapsed consults both of the machine's clocks, because the monotonic one stops while the machine is suspended.
func lapsed(began time.Time) bool {
	return time.Since(began) > retryWindow || time.Since(began.Round(0)) > retryWindow
}
