package api

import (
	"context"
	"errors"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/write"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/platform/sized"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/front"
)

// inlineWrites takes the writes that are valid, of moderate size and without conditions, as most are. They go to the same
// writer as all others, and are spared the decoded message and the metadata. One that reads nothing has no goroutine
// or context either: it goes from the socket to the log's door, and is answered by callback.
type inlineWrites struct {
	*method
	service *writeService
}

const writeMethod = v1.PermissionsService_WriteRelationships_FullMethodName

const (
	// These bound the time for which one write holds a worker of the port, to about a quarter of a millisecond.
	maxStartedUpdates, maxScannedBytes = 256, 32 << 10
	// Beside its message, such a write holds about startedBytes, and startedUpdateBytes for each update that it has room for.
	startedBytes, startedUpdateBytes = 1 << 10, 256
)

// busyStatus is made once, since a flood is mostly refusals.
var busyStatus = statusOf(change.ErrBusy)

// inlineWrite is one call. It is a write.Caller.
type inlineWrite struct {
	call
	writer  *write.Writer
	port    *front.Call
	request write.Request
	// message is the call's own copy, in which the names of its updates lie.
	message sized.Text
	// oneNotAfter is room for the value that the header nearly always has.
	oneNotAfter [1]string
}

// idleWrites holds those that ended without a goroutine. One that had a context may still be reached through that,
// and its names may have been kept.
var idleWrites sized.Pool[inlineWrite]

func (w *inlineWrite) recycle() {
	w.message.Release()
	*w = inlineWrite{request: write.Request{Updates: w.request.Updates}, message: w.message}
	idleWrites.Put(w, w.message.Len())
}

func (m inlineWrites) start(port *front.Call, message string) bool {
	idempotencyKey, malformed := parseIdempotencyKey(port.AppendValues(make([]string, 0, 1), wire.IdempotencyKey))
	if malformed != nil || len(message) > maxScannedBytes || needsHandler(port) || m.node.checkArrival(port) != nil {
		return false
	}
	w := idleWrites.Get(len(message))
	prefetch.Whole(w)
	prefetch.Slice(w.request.Updates, 512)
	w.writer, w.port, w.headers, w.began, w.hasHandler = m.service.writer, port, port, port.ReadAt(), true
	w.method, w.authorization, w.notAfter = m.method, port.Authorization(), port.AppendValues(w.oneNotAfter[:0], wire.NotAfterHeader)
	if deadline, bounded := port.Deadline(); bounded {
		w.deadline, w.sentAt = deadline, port.Header(checkstream.ClockHeader)
	}
	w.attempts.lookedAt = w.began
	scanned := w.scan(message)
	reserved := scanned && len(w.updates) <= maxStartedUpdates && port.Reserve(startedBytes+cap(w.updates)*startedUpdateBytes)
	started, err := false, errNeedsHandler
	if reserved || (scanned && budget.Excess(len(message)) == 0) { // A goroutine's charge covers a short message.
		err = w.admit(groupOf(port))
	}
	if err == nil {
		w.request.IdempotencyKey = m.service.retries.bind(idempotencyKey, w.keyName, w.snapshot)
	}
	if err == nil && reserved {
		started, err = w.start() // Once it has started, another goroutine may end and recycle it at any moment.
	}
	switch {
	case errors.Is(err, errNeedsHandler):
		w.recycle()
		return false
	case err != nil:
		w.end(0, err)
	case !started:
		w.goWrite()
	}
	return true
}

// scan reads a copy of the message, and reports whether it could.
func (w *inlineWrite) scan(message string) (ok bool) {
	w.updates, w.request.Creates, ok = wire.ScanWrite(w.message.Hold(message), w.request.Updates)
	w.request.Updates = w.updates
	return ok
}

func (w *inlineWrite) start() (started bool, err error) {
	defer fault.Contain(&err)
	started, err = w.writer.Start(&w.request, w.deadline, w)
	if errors.Is(err, change.ErrBusy) {
		err = busyStatus.Err()
	}
	return started, err
}

func (w *inlineWrite) AppendOwn(burst []uintptr) []uintptr { return prefetch.AppendWhole(burst, w) }

func (w *inlineWrite) AppendReached(burst []uintptr) []uintptr {
	return prefetch.AppendWhole(burst, w.port)
}

func (w *inlineWrite) Abandoned() bool { return w.port.Cancelled() }

func (w *inlineWrite) Settle(receipt change.Receipt, err error) {
	if w.request.NeedsWrite(err) {
		w.goWrite()
	} else {
		w.end(receipt.Revision, err)
	}
}

// goWrite has a goroutine make as many attempts as it takes.
func (w *inlineWrite) goWrite() {
	w.port.Go(func(ctx context.Context, err error) ([]byte, *status.Status) {
		var revision tuple.Revision
		if err == nil {
			revision, err = w.write(ctx)
		}
		return w.outcome(nil, revision, err)
	})
}

func (w *inlineWrite) write(ctx context.Context) (_ tuple.Revision, err error) {
	defer fault.Contain(&err)
	ctx = w.context(ctx)
	w.request.Admit = admitInReach(ctx, &w.request) // The schema may have changed since its admission.
	return w.writer.Write(ctx, w.request)
}

// end answers a call that has had no goroutine.
func (w *inlineWrite) end(revision tuple.Revision, err error) {
	var room [128]byte
	if reply, failure := w.outcome(room[:0], revision, err); failure != nil {
		w.port.Fail(failure)
	} else {
		w.port.Reply(reply)
	}
	w.recycle()
}

const writtenAtField = 1

// outcome releases the call, and returns its reply, appended to room, or else its status.
func (w *inlineWrite) outcome(room []byte, revision tuple.Revision, err error) (reply []byte, failure *status.Status) {
	if failure := w.release(err, nil); failure != nil {
		return nil, failure
	}
	var text, field [128]byte
	writtenAt := appendField(field[:0], tokenField, w.Replica.Head().Lineage.Append(text[:0], w.Replica.Cluster(), w.stamp(revision)))
	return appendField(room, writtenAtField, writtenAt), nil
}
