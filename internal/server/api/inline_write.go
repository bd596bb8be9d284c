package api

import (
	"context"
	"errors"
	"sync"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/write"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/meter"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/front"
)

// inlineWrites takes the writes that are small, valid and without conditions, as most are. They go to the same
// writer as all others, and are spared the decoded message and the metadata. One that reads nothing has no goroutine
// or context either: it goes from the socket to the log's door, and is answered by callback.
type inlineWrites struct {
	server *Server
	meter  *meter.Method
}

const writeMethod = v1.PermissionsService_WriteRelationships_FullMethodName

const (
	// maxStartedUpdates bounds the time for which one write holds a worker of the port.
	maxStartedUpdates = 32
	// A write that has room for over maxIdleUpdates is not reused, since the next may be charged for only one.
	maxIdleUpdates = 12
	// Beside its message, such a write holds about startedBytes, and startedUpdateBytes for each update.
	startedBytes, startedUpdateBytes = 1 << 10, 256
)

// busyStatus is made once, since a flood is mostly refusals.
var busyStatus = statusOf(change.ErrBusy)

// inlineWrite is one call. It is a write.Caller.
type inlineWrite struct {
	caller
	meter   *meter.Method
	call    *front.Call
	began   time.Time
	request write.Request
}

// idleWrites holds those that ended without a goroutine. One that had a context may still be reached through that.
var idleWrites = sync.Pool{New: func() any {
	w := new(inlineWrite)
	w.needs = []need{w.requireTypes}
	return w
}}

func (w *inlineWrite) recycle() {
	if updates := w.request.Updates; cap(updates) <= maxIdleUpdates {
		clear(updates)
		*w = inlineWrite{caller: caller{needs: w.needs}, request: write.Request{Updates: updates}}
		idleWrites.Put(w)
	}
}

func (m inlineWrites) start(call *front.Call, message string) bool {
	s := m.server
	header, head := call.Authorization(), s.Replica.Head()
	key, err := s.Keys.Authorize(header, writeMethod)
	mayBeRefused := err != nil || !head.HasSchema() || head.Restoring || !s.inHistory(call.Values(checkstream.HistoryHeader))
	if mayBeRefused {
		return false
	}
	metered := budget.Excess(len(message)) > 0 || key.Quota != (pace.Quota{})
	traced := s.Tracer != nil && call.HasHeader("traceparent")
	if metered || traced || needsHandler(call) {
		return false
	}
	w := idleWrites.Get().(*inlineWrite)
	request := &w.request
	var ok bool
	request.Updates, request.Creates, ok = wire.ScanWrite(message, request.Updates)
	request.IdempotencyKey, err = s.idempotencyKey(head, call.Values(wire.IdempotencyKey), key)
	if !ok || err != nil || !permitsAll(key, key.Reach(head.Schema), request.Updates) {
		w.recycle()
		return false
	}
	w.server, w.header, w.method, w.notAfter, w.permitted = s, header, writeMethod, call.Values(checkstream.NotAfterHeader), key
	w.keyName, w.meter, w.call, w.began = key.Name, m.meter, call, time.Now()
	key.Account.Count(pace.Writes, len(request.Updates))
	// Once it has started, another goroutine may end and recycle it at any moment.
	switch started, err := w.start(); {
	case err != nil:
		w.end(0, err)
	case !started:
		w.goWrite()
	}
	return true
}

func (w *inlineWrite) requireTypes(key *auth.Key) error {
	return requireTypes(key, w.request.Updates, func(u tuple.Update) string { return u.Resource.Type })
}

func (w *inlineWrite) start() (started bool, err error) {
	if n := len(w.request.Updates); n > maxStartedUpdates || !w.call.Reserve(startedBytes+n*startedUpdateBytes) {
		return false, nil
	}
	defer w.server.finish(writeMethod, &err)
	deadline, bounded := w.call.Deadline()
	if !bounded {
		deadline = time.Time{}
	}
	started, err = w.server.writer.Start(&w.request, deadline, w)
	if errors.Is(err, change.ErrBusy) {
		err = busyStatus.Err()
	}
	return started, err
}

func (w *inlineWrite) KeyName() string { return w.keyName }

func (w *inlineWrite) Abandoned() bool { return w.call.Cancelled() }

func (w *inlineWrite) Settle(receipt change.Receipt, err error) {
	if w.request.NeedsWrite(err) {
		w.goWrite()
	} else {
		w.end(receipt.Revision, err)
	}
}

// goWrite has a goroutine make as many attempts as it takes.
func (w *inlineWrite) goWrite() {
	refusal := w.call.Go(func(ctx context.Context) ([]byte, *status.Status) {
		revision, err := w.write(ctx)
		return w.outcome(nil, revision, err)
	})
	if refusal != nil {
		w.meter.Observe(refusal.Code(), time.Since(w.began))
	}
}

func (w *inlineWrite) write(ctx context.Context) (_ tuple.Revision, err error) {
	defer w.server.finish(writeMethod, &err)
	ctx = w.context(ctx)
	w.request.Admit = admitInReach(ctx, &w.request) // The schema may have changed since permitsAll.
	return w.server.writer.Write(ctx, w.request)
}

// end answers a call that has had no goroutine.
func (w *inlineWrite) end(revision tuple.Revision, err error) {
	var room [128]byte
	if reply, failure := w.outcome(room[:0], revision, err); failure != nil {
		w.call.Fail(failure)
	} else {
		w.call.Reply(reply)
	}
	w.recycle()
}

const writtenAtField = 1

// outcome counts the call, and returns its reply, appended to room, or else its status.
func (w *inlineWrite) outcome(room []byte, revision tuple.Revision, err error) (reply []byte, failure *status.Status) {
	if s := w.server; err == nil {
		var text, field [128]byte
		writtenAt := appendField(field[:0], tokenField, s.Replica.Head().Lineage.Append(text[:0], s.Replica.Cluster(), s.stamp(revision)))
		reply = appendField(room, writtenAtField, writtenAt)
	} else {
		failure = statusOf(w.mayHear(err))
	}
	w.meter.Observe(failure.Code(), time.Since(w.began))
	return reply, failure
}

func permitsAll(key *auth.Key, reach *schema.Reach, updates []tuple.Update) bool {
	for i := range updates {
		if u := &updates[i]; !key.Covers(u.Resource.Type) || !inReach(reach, u.Subject) || u.Validate() != nil {
			return false
		}
	}
	return true
}
