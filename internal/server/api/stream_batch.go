package api

import (
	"cmp"
	"context"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/auth"
)

// streamBatch is the checks of one message on a stream.
type streamBatch struct {
	*checkStream
	pool    *sync.Pool
	key     *auth.Key
	arrived time.Time
	// token names the snapshot of the checks that could start at once.
	token   string
	queries []checkstream.Query
	// message may hold the bytes of the queries' strings. A check that is answered at once keeps none of them, so
	// the next message may overwrite those. Any other check might keep one, in a hedged request or a report.
	message  []byte
	reported bool
	// prompt holds the answers that came at once, until sendReady. They share its lock, clock and counters.
	prompt []promptAnswer
	// users counts the queries that have no reply yet, and whoever read the batch until it has started them all.
	users atomic.Int32
}

type promptAnswer struct {
	query  int32
	answer check.Answer
}

// streamBatches has a pool for each length of message, in bits, so that a batch usually has about the room that it needs.
var streamBatches [bits.UintSize]sync.Pool

func newStreamBatch(sizeBytes int) *streamBatch {
	pool := &streamBatches[bits.Len(uint(sizeBytes))]
	if b, ok := pool.Get().(*streamBatch); ok {
		return b
	}
	return &streamBatch{pool: pool}
}

// hold returns a copy of a message, in the batch's own memory.
func (b *streamBatch) hold(message []byte) string {
	b.message = append(b.message[:0], message...)
	return unsafe.String(unsafe.SliceData(b.message), len(b.message))
}

func (b *streamBatch) release() {
	if b.users.Add(-1) == 0 {
		if b.reported || len(b.prompt) < len(b.queries) {
			b.message, b.reported = nil, false
		}
		if invariants.Enabled { // So that any test shows up a string that is kept.
			clear(b.message)
		}
		clear(b.queries)
		b.checkStream, b.key, b.queries, b.prompt = nil, nil, b.queries[:0], b.prompt[:0]
		b.pool.Put(b)
	}
}

// readBatch parses a message into a new batch, under the stream's key as that is now.
func (c *checkStream) readBatch(b *streamBatch, message string) error {
	if len(message) > 2*checkstream.BatchBytes {
		return invalidf("a batch of checks is %d bytes, but the maximum is %d", len(message), 2*checkstream.BatchBytes)
	}
	key, err := c.caller.key()
	if err != nil {
		return err
	}
	queries, err := c.checkClock(message)
	if err != nil {
		return err
	}
	if b.queries, err = checkstream.ReadQueries(b.queries, queries); err != nil {
		return invalid(err)
	}
	if cap(b.queries) > 4*len(b.queries) { // A few checks that wait would keep room that nobody is charged for.
		b.queries, b.prompt = append([]checkstream.Query(nil), b.queries...), nil
	}
	b.checkStream, b.key = c, key
	b.users.Store(1)
	return nil
}

// startChecks starts the valid checks that need not wait at the node's head, without a goroutine.
// CheckPermission gets all others, as it does from inline.go. The caller flushes the batch, and then calls sendReady.
func (b *streamBatch) startChecks(batch *check.Batch) {
	c, key := b.checkStream, b.key
	var bug error
	defer func() {
		if bug != nil {
			c.end(bug)
		}
	}()
	defer c.finish(checkstream.Method, &bug)
	var reach *schema.Reach
	head := c.proved.Now()
	if head != nil {
		head = c.proved.Rather(c.Checker.Snapshot(head, 0), head)
		reach, b.token = key.Reach(head.Schema), head.Lineage.Encode(c.Replica.Cluster(), c.stamp(head.Revision))
	}
	b.arrived = time.Now()
	b.users.Add(int32(len(b.queries)))
	request, admitted := check.Request{Client: c.client}, 0
	for i := range b.queries {
		q := &b.queries[i]
		if !key.May(auth.Check) || !key.Covers(q.Resource.Type) {
			b.refuse(q, permitQuery(key, q))
			continue
		}
		if err := key.Spend(1); err != nil {
			b.refuse(q, err)
			continue
		}
		admitted++
		_, ready := c.readyFor(q.Token, head)
		ready = ready && !q.FullyConsistent && inReach(reach, q.Subject) && isValidCheck(head.Schema, &q.Resource, q.Relation, &q.Subject)
		if ready {
			request.Context, ready = argumentsOf(q.Context)
		}
		if ready {
			request.Resource, request.Permission, request.Subject = q.Resource, q.Relation, q.Subject
			batch.Start(head, &request, b, i)
		} else {
			b.startSlowly(q)
		}
	}
	key.Account.Count(pace.Checks, admitted)
}

func permitQuery(key *auth.Key, q *checkstream.Query) error {
	return cmp.Or(key.Require(auth.Check), key.RequireType(q.Resource.Type))
}

// sendReady sends the replies of the checks that did not have to wait.
func (b *streamBatch) sendReady() {
	took := time.Since(b.arrived)
	b.Meter.Checked(0, len(b.prompt))
	b.checks.ObserveAll(codes.OK, took, len(b.prompt))
	b.replies.endBatch(len(b.queries) == 0, b.promptReplies)
	for i := 0; i < len(b.prompt) && b.isSlow(took); i++ {
		b.reported = true
		b.reportSlow(int(b.prompt[i].query), check.Outcome{Result: check.Result{Answer: b.prompt[i].answer}}, took)
	}
	b.users.Add(-int32(len(b.prompt)))
	b.release()
}

func (b *streamBatch) promptReplies(yield func(*checkstream.Reply) bool) {
	var r checkstream.Reply
	for _, p := range b.prompt {
		b.fillReply(&r, &b.queries[p.query], permissionshipOf(p.answer), b.token)
		if !yield(&r) {
			return
		}
	}
}

func (b *streamBatch) refuse(q *checkstream.Query, err error) {
	b.answer(q, 0, nil, "", err)
	b.release()
}

// Context is the stream's: a query has no deadline of its own.
func (b *streamBatch) Context() context.Context { return b.ctx }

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
	b.report(context.Background(), checked{b.client, headersOf(b.ctx), took, b.queries[i].Key, 1, []check.Outcome{o}})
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
	go b.checkSlowly(q, spared)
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
	defer b.finish(checkstream.Method, &err)
	request := &v1.CheckPermissionRequest{Resource: wire.Object(q.Resource), Permission: q.Relation, Subject: wire.Subject(q.Subject)}
	if q.Token != "" {
		request.Consistency = wire.AtLeast(&v1.ZedToken{Token: q.Token})
	}
	if q.FullyConsistent {
		if q.Token != "" {
			if _, err = b.snapshot(b.ctx, request.GetConsistency()); err != nil { // The newest snapshot lacks a write that was lost.
				return
			}
		}
		request.Consistency = wire.Latest()
	}
	request.Context, err = tuple.DecodeContext(q.Context)
	if err = invalid(err); err == nil {
		response, err = b.CheckPermission(b.ctx, request)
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
	if err == nil {
		b.fillReply(&r, q, answer, at)
	} else {
		status := statusOf(conceal(key, v1.PermissionsService_CheckPermission_FullMethodName, err))
		r = checkstream.Reply{ID: q.ID, Code: status.Code(), Reason: fault.ReasonOf(status), Message: status.Message()}
		if b.level2 {
			r.Metadata = fault.MetadataOf(status)
		}
	}
	took := time.Since(b.arrived)
	b.checks.Observe(r.Code, took)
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
