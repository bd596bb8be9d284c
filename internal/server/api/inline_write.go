package api

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/authzed/authzed-go/pkg/requestmeta"
	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/write"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/meter"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/front"
)

const (
	writeMethod    = v1.PermissionsService_WriteRelationships_FullMethodName
	writtenAtField = 1
	// maxInlineUpdates bounds the time for which one write holds its connection.
	maxInlineUpdates = 32
)

// busyStatus is made once, since a flood is mostly refusals.
var busyStatus = statusOf(change.ErrBusy)

// inlineWrites takes the writes that are small, valid and without conditions, as most are. One that reads nothing
// has no goroutine, context or decoded message: it goes from the socket to the log's door, and is answered by callback.
type inlineWrites struct {
	server *Server
	meter  *meter.Method
	// writes holds *inlineWrite, and scans *scannedWrite.
	writes, scans sync.Pool
}

func (s *Server) newInlineWrites() *inlineWrites {
	m := &inlineWrites{server: s, meter: s.Meter.Method(writeMethod)}
	m.writes.New = func() any { return &inlineWrite{inlineWrites: m} }
	m.scans.New = func() any { return new(scannedWrite) }
	return m
}

// scannedWrite is a request that is needed only until it has been proposed.
type scannedWrite struct {
	write.Request
	room [maxInlineUpdates]tuple.Update
}

// inlineWrite is a call that waits for the log. It is a change.Waiter.
type inlineWrite struct {
	*inlineWrites
	call           *front.Call
	key            *auth.Key
	message        string
	idempotencyKey write.IdempotencyKey
	began          time.Time
	reply          []byte
}

func (m *inlineWrites) start(call *front.Call, message string) bool {
	s := m.server
	key, head := s.Keys.Named(call.Client()), s.Replica.Head()
	if key == nil || !key.May(auth.Write) || !head.HasSchema() || head.Restoring || budget.Excess(len(message)) > 0 ||
		call.HasHeader(string(requestmeta.RequestServerVersion)) || s.Tracer != nil && call.HasHeader("traceparent") {
		return false
	}
	scanned := m.scans.Get().(*scannedWrite)
	defer m.scans.Put(scanned)
	var ok bool
	var err error
	scanned.Updates, scanned.Creates, ok = wire.ScanWrite(message, scanned.room[:])
	scanned.IdempotencyKey, err = idempotencyKey(call.Values(wire.IdempotencyKey), key)
	if !ok || err != nil || !permitsAll(key, scanned.Updates) {
		return false
	}
	w := m.writes.Get().(*inlineWrite)
	w.call, w.key, w.message, w.idempotencyKey, w.began = call, key, message, scanned.IdempotencyKey, call.ReadAt()
	deadline, bounded := call.Deadline()
	if !bounded {
		deadline = time.Time{}
	}
	if len(scanned.Updates) <= maxInlineUpdates && s.writer.Start(&scanned.Request, key.Name, deadline, w) {
		return true
	}
	if refusal := call.Go(w.write); refusal != nil {
		m.meter.Observe(refusal.Code(), 0)
	}
	return true
}

func permitsAll(key *auth.Key, updates []tuple.Update) bool {
	for i := range updates {
		if u := &updates[i]; !key.Covers(u.Resource.Type) || u.Validate() != nil {
			return false
		}
	}
	return key.RequireDeletes(deletesIn(updates)) == nil
}

func (w *inlineWrite) Abandoned() bool { return w.call.Cancelled() }

func (w *inlineWrite) Settle(receipt change.Receipt, err error) {
	if write.Outdated(err) {
		go w.retry()
		return
	}
	w.end(w.outcome(receipt.Revision, err))
}

// retry makes the attempts after the first, which share its time to find an idempotency key.
func (w *inlineWrite) retry() {
	ctx, cancel := context.WithDeadline(w.call.Context(), w.began.Add(change.KeyGrace))
	defer cancel()
	w.end(w.write(ctx))
}

// write makes as many attempts as it takes, and waits for each.
func (w *inlineWrite) write(ctx context.Context) (reply []byte, failure *status.Status) {
	return w.outcome(func() (_ tuple.Revision, err error) {
		defer w.server.finish(writeMethod, &err)
		request := write.Request{IdempotencyKey: w.idempotencyKey}
		request.Updates, request.Creates, _ = wire.ScanWrite(w.message, nil)
		return w.server.writer.Write(w.server.begin(ctx, w.key, budget.Writes), request)
	}())
}

// outcome counts the call, and returns its reply or else its status.
func (w *inlineWrite) outcome(revision tuple.Revision, err error) (reply []byte, failure *status.Status) {
	switch {
	case err == nil:
		var text, field [128]byte
		writtenAt := appendField(field[:0], tokenField, w.server.Replica.AppendToken(text[:0], revision))
		w.reply = appendField(w.reply[:0], writtenAtField, writtenAt)
	case errors.Is(err, change.ErrBusy):
		failure = busyStatus
	default:
		failure = statusOf(err)
	}
	w.meter.Observe(failure.Code(), time.Since(w.began))
	return w.reply, failure
}

func (w *inlineWrite) end(reply []byte, failure *status.Status) {
	if failure != nil {
		w.call.Fail(failure)
	} else {
		w.call.Reply(reply)
	}
	*w = inlineWrite{inlineWrites: w.inlineWrites, reply: w.reply}
	w.writes.Put(w)
}
