package write

import (
	"context"
	"errors"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/model/change"
)

// Caller stands for a client's call that has no goroutine or context.
type Caller interface {
	change.Author
	change.Waiter
}

// started is what Start leaves for the attempts after its own. It is zero for a request that Start has not seen.
type started struct {
	at moment
	// measure is set if the request was picked to have its objects measured. A second draw would seldom pick it again.
	measure bool
	// rejection is the log's, if it has had an attempt.
	rejection error
}

// firstAttempts holds them for their memory. The log keeps nothing of a proposal that it is given.
var firstAttempts = sync.Pool{New: func() any { return new(attempt) }}

// Start makes the first attempt at a request that depends only on the schema, as most do, and does not wait for it
// or for anything else. The deadline may be zero. The caller must ask NeedsWrite about the outcome that it is told.
//
// Start reports false, and tells the caller nothing, if the request needs Write: it must read, or it may be refused.
// Nor is the caller told an error that Start returns.
func (w *Writer) Start(req *Request, deadline time.Time, caller Caller) (ok bool, _ error) {
	req.started.at = w.now(req.IdempotencyKey.Key != "")
	if len(req.Creates)+len(req.Preconditions)+len(req.IdempotencyKey.Former) > 0 || !w.graph.KnowsRoom() {
		return false, nil
	}
	if w.log.IsBusy(caller.KeyName(), req.Updates) {
		return true, change.ErrBusy
	}
	a := firstAttempts.Get().(*attempt)
	defer firstAttempts.Put(a)
	*a = newAttempt(w.graph.Head(), req.IdempotencyKey.of(req.describe))
	if distinct(req.Updates) != nil || a.snap.Usable() != nil || w.prepare(context.Background(), a, req) != nil {
		return false, nil
	}
	req.started.measure = w.graph.WorthMeasuring(a.snap, req.Updates)
	a.proposal.Author = caller.KeyName()
	a.proposal.CommitBefore(caller.Until(&a.proposal))
	if req.started.measure || w.mayPropose(&a.proposal, caller) != nil {
		return false, nil
	}
	return true, w.log.Submit(&a.proposal, deadline, caller)
}

// NeedsWrite reports whether the outcome of the attempt that Start made leaves the request to Write.
func (r *Request) NeedsWrite(outcome error) bool {
	if outdated(outcome) {
		r.started.rejection = outcome
	}
	return outdated(outcome) || errors.Is(outcome, change.ErrNoRoom)
}
