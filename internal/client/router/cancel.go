package router

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/checkstream"
)

var errCancelled = status.Error(codes.Canceled, context.Canceled.Error())

// Cancellable is a Receiver whose caller may go away. Its check then ends, at its node too.
type Cancellable interface {
	// Cancelled is given the check's context. It is asked now and then, and never after Checked.
	Cancelled(context.Context) bool
}

func (k *Check) isCancelled() bool {
	caller, ok := k.Receiver.(Cancellable)
	return ok && caller.Cancelled(k.Context)
}

// Cancelled implements Cancellable for both copies.
func (h *hedge) Cancelled(context.Context) bool {
	h.ending.Lock()
	defer h.ending.Unlock()
	if k := h.original.Load(); k != nil {
		h.cancelled = k.isCancelled()
	}
	return h.cancelled
}

// endCancelled ends the checks whose callers have gone. It has the node told of those, and of any
// earlier ones that it has not replied to, and reports whether there are any.
func (l *link) endCancelled() (awaitsReplies bool) {
	l.mu.Lock()
	leaving := l.takeOff((*Check).isCancelled)
	for i := 0; i < len(leaving) && l.takesCancellations; i++ {
		l.pending.cancel(leaving[i].Query.ID)
	}
	awaitsReplies = l.pending.cancelled > 0
	l.noticeDue = awaitsReplies
	l.mu.Unlock()
	for i := range leaving {
		l.node.router.finish(&leaving[i], nil, errCancelled)
	}
	if awaitsReplies {
		pause.Wake(l.queued)
	}
	return awaitsReplies
}

// cancel marks the ID of a check that has left, unless its query was never sent.
func (p *pending) cancel(id uint64) {
	if p.isTaken(id) {
		p.waiters[id].cancelled = true
		p.cancelled++
	}
}

// appendNotice adds the message that lists the cancelled queries, if one is due. It is made as it
// is sent, so it comes before any query that reuses one of their IDs. The caller holds l.mu.
func (l *link) appendNotice(batches []queries) []queries {
	var notice []byte
	for id := 0; l.noticeDue && id < len(l.pending.waiters) && len(notice) < checkstream.BatchBytes; id++ {
		if l.pending.waiters[id].cancelled {
			notice = checkstream.AppendCancelled(notice, uint64(id))
		}
	}
	if l.noticeDue = false; notice == nil {
		return batches
	}
	return append(batches, queries{encoded: notice})
}
