package api

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/sized"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/auth"
)

// streamBatch is the checks of one message on a stream.
type streamBatch struct {
	*checkStream
	key     *auth.Key
	arrived time.Time
	// token names the snapshot of the checks that could start at once.
	token   string
	queries []checkstream.Query
	// message holds the bytes of the queries' strings, which the next message overwrites.
	message sized.Text
	// prompt holds the answers that came at once, until sendReady. They share its lock, clock and counters.
	prompt []promptAnswer
	// users counts the queries that have no reply yet, and whoever read the batch until it has started them all.
	users atomic.Int32

	mu    sync.Mutex // Guards stops, which end the contexts of the queries that have taken long.
	stops []context.CancelFunc
}

type promptAnswer struct {
	query  int32
	answer check.Answer
}

var idleBatches sized.Pool[streamBatch]

// release recycles the batch once its last user is done. No check keeps a name beyond its outcome.
func (b *streamBatch) release() {
	if b.users.Add(-1) == 0 {
		for _, stop := range b.stops {
			stop()
		}
		b.message.Release()
		b.checkStream, b.key, b.stops, b.queries, b.prompt = nil, nil, nil, b.queries[:0], b.prompt[:0]
		idleBatches.Put(b, b.message.Len())
	}
}

// readBatch parses a message into a new batch, under the stream's key as that is now.
func (c *checkStream) readBatch(message string) (*streamBatch, error) {
	if len(message) > 2*checkstream.BatchBytes {
		return nil, invalidf("a batch of checks is %d bytes, but the maximum is %d", len(message), 2*checkstream.BatchBytes)
	}
	key, err := c.caller.key()
	if err != nil {
		return nil, err
	}
	queries, err := c.checkClock(message)
	if err != nil {
		return nil, err
	}
	if queries, err = checkstream.ReadNotice(queries, c.cancellers.cancel); err != nil {
		return nil, invalid(err)
	}
	b := idleBatches.Get(len(queries))
	if b.queries, err = checkstream.ReadQueries(b.queries, b.message.Hold(queries)); err != nil {
		return nil, invalid(err)
	}
	if cap(b.queries) > 4*len(b.queries) { // A few checks that wait would keep room that nobody is charged for.
		b.queries, b.prompt = append([]checkstream.Query(nil), b.queries...), nil
	}
	b.checkStream, b.key = c, key
	b.users.Store(1)
	return b, nil
}

// streamCall is each of a message's checks in turn, as a call. A single check holds no charge that must be given back.
type streamCall struct {
	call
	message wire.Checks
	items   [1]wire.Check
}

// startChecks starts the valid checks that need not wait at the node's head, without a goroutine.
// CheckPermission gets all others, as it does from inline.go. The caller flushes the batch, and then calls sendReady.
func (b *streamBatch) startChecks(batch *check.Batch, one *streamCall) {
	c, together := b.checkStream, group{key: b.key}
	var bug error
	defer func() {
		if bug != nil {
			c.end(bug)
		}
	}()
	defer fault.Contain(&bug)
	at := together.preferredSnapshot(c.gate)
	if at != nil {
		b.token = c.checkedAtOf(at).token
	}
	b.arrived = time.Now()
	b.users.Add(int32(len(b.queries)))
	one.method, one.began, one.checks, one.message.Items = c.checks, b.arrived, &one.message, one.items[:]
	item, request := &one.items[0], check.Request{Client: c.client}
	for i := range b.queries {
		q := &b.queries[i]
		one.message.Token, item.Resource, item.Permission, item.Subject = q.Token, q.Resource, q.Relation, q.Subject
		if err := one.admit(&together); err != nil {
			b.refuse(q, err)
			continue
		}
		ready := at != nil && one.snapshot == at && !q.FullyConsistent
		if ready {
			request.Context, ready = argumentsOf(q.Context)
		}
		if ready {
			request.Resource, request.Permission, request.Subject = q.Resource, q.Relation, q.Subject
			batch.Start(at, &request, b, i)
		} else {
			b.startSlowly(q)
		}
	}
	*one = streamCall{}
	together.flush()
}

func permitQuery(key *auth.Key, q *checkstream.Query) error {
	return cmp.Or(key.Require(auth.Check), key.RequireType(q.Resource.Type))
}

// sendReady sends the replies of the checks that did not have to wait.
func (b *streamBatch) sendReady() {
	took := time.Since(b.arrived)
	b.Meter.Checked(0, len(b.prompt))
	b.checks.calls.ObserveAll(codes.OK, took, len(b.prompt))
	b.replies.endBatch(len(b.queries) == 0, len(b.prompt), b.promptReply)
	for i := 0; i < len(b.prompt) && b.isSlow(took); i++ {
		b.reportSlow(int(b.prompt[i].query), check.Outcome{Result: check.Result{Answer: b.prompt[i].answer}}, took)
	}
	for i := 0; i < len(b.prompt) && b.Decisions != nil; i++ {
		b.recordQuery(&b.queries[b.prompt[i].query], permissionshipOf(b.prompt[i].answer), nil, b.token, nil)
	}
	b.users.Add(-int32(len(b.prompt)))
	b.release()
}

func (b *streamBatch) promptReply(i int, r *checkstream.Reply) {
	b.fillReply(r, &b.queries[b.prompt[i].query], permissionshipOf(b.prompt[i].answer), b.token)
}

func (b *streamBatch) refuse(q *checkstream.Query, err error) {
	b.answer(q, 0, nil, "", err)
	b.release()
}

// Context ends with the stream, at a query's deadline, or once the client has cancelled that.
func (b *streamBatch) Context(i int) context.Context {
	ctx, stop := b.contextOf(&b.queries[i])
	b.mu.Lock()
	defer b.mu.Unlock()
	b.stops = append(b.stops, stop)
	return ctx
}

func (b *streamBatch) contextOf(q *checkstream.Query) (ctx context.Context, stop context.CancelFunc) {
	if q.Timeout == 0 {
		ctx, stop = context.WithCancel(b.ctx)
	} else {
		ctx, stop = context.WithDeadline(b.ctx, b.arrived.Add(q.Timeout.Duration()))
	}
	b.cancellers.add(q.ID, stop)
	return ctx, stop
}

// Checked takes the outcome of a query.
func (b *streamBatch) Checked(i int, o check.Outcome) {
	if o.Prompt {
		b.prompt = append(b.prompt, promptAnswer{int32(i), o.Answer})
		return
	}
	defer b.release()
	b.count(&o)
	if took := b.answer(&b.queries[i], permissionshipOf(o.Answer), o.Missing, b.token, o.Err); b.isSlow(took) {
		b.reportSlow(i, o, took)
	}
}

func (b *streamBatch) reportSlow(i int, o check.Outcome, took time.Duration) {
	b.report(context.Background(), checked{b.client, incoming{b.ctx}, took, b.queries[i].Key, 1, []check.Outcome{o}})
}

func slowBytes(q *checkstream.Query) int { return budget.CallBytes + budget.Copies*len(q.Context) }

func (b *streamBatch) startSlowly(q *checkstream.Query) {
	spared := b.grant.Spare(slowBytes(q)) == nil
	if spared {
		b.waiting.Add(1)
	} else if err := b.grant.Take(slowBytes(q)); err != nil {
		b.refuse(q, err)
		return
	}
	go b.checkSlowly(q.Clone(), spared) // If the stream ends, the check may outlast the batch.
}

func (b *streamBatch) checkSlowly(q *checkstream.Query, spared bool) {
	defer b.release()
	defer b.grant.Return(slowBytes(q))
	var response *v1.CheckPermissionResponse
	var err error
	defer func() {
		if spared {
			b.waiting.Add(-1)
		}
		missing := response.GetPartialCaveatInfo().GetMissingRequiredContext()
		b.answer(q, response.GetPermissionship(), missing, response.GetCheckedAt().GetToken(), err)
	}()
	defer fault.Contain(&err)
	ctx, stop := b.contextOf(q)
	defer stop()
	request := &v1.CheckPermissionRequest{Resource: wire.Object(q.Resource), Permission: q.Relation, Subject: wire.Subject(q.Subject)}
	if q.Token != "" {
		request.Consistency = wire.AtLeast(&v1.ZedToken{Token: q.Token})
	}
	if q.FullyConsistent {
		if q.Token != "" {
			if _, err = b.snapshot(ctx, request.GetConsistency()); err != nil { // The newest snapshot lacks a write that was lost.
				return
			}
		}
		request.Consistency = wire.Latest()
	}
	request.Context, err = tuple.DecodeContext(q.Context)
	if err = invalid(err); err == nil {
		response, err = b.CheckPermission(ctx, request)
	}
}

// answer returns how long the query took.
func (b *streamBatch) answer(q *checkstream.Query, answer v1.CheckPermissionResponse_Permissionship, missing []string, at string, err error) time.Duration {
	key, removed := b.caller.key() // The check may have waited, and the stream itself needs no access.
	if removed != nil {
		key, err = b.key, removed
	} else if key != b.key {
		err = cmp.Or(permitQuery(key, q), err)
	}
	r := checkstream.Reply{Missing: missing}
	var failure *status.Status
	if err == nil {
		b.fillReply(&r, q, answer, at)
	} else {
		failure = statusOf(conceal(key, v1.PermissionsService_CheckPermission_FullMethodName, err))
		r = checkstream.Reply{ID: q.ID, Code: failure.Code(), Reason: fault.ReasonOf(failure), Message: failure.Message()}
		if b.level2 {
			r.Metadata = fault.MetadataOf(failure)
		}
	}
	if b.Decisions != nil {
		b.recordQuery(q, answer, missing, at, failure)
	}
	took := time.Since(b.arrived)
	b.checks.calls.Observe(r.Code, took)
	b.cancellers.remove(q.ID)
	b.replies.add(&r)
	return took
}

// fillReply sets the fields that every answer has.
func (b *streamBatch) fillReply(r *checkstream.Reply, q *checkstream.Query, answer v1.CheckPermissionResponse_Permissionship, at string) {
	r.ID, r.HasSlot, r.Token = q.ID, q.WantsSlot, at
	if q.WantsSlot {
		r.Slot = b.Replica.Cluster().Of(q.Resource).Slot()
	}
	switch answer {
	case v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION:
		r.Outcome = checkstream.Allowed
	case v1.CheckPermissionResponse_PERMISSIONSHIP_CONDITIONAL_PERMISSION:
		r.Outcome = checkstream.Conditional
	default:
		r.Outcome = checkstream.Denied
	}
}
