package api

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/meter"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/front"
	"quillhouse.example/pemba/internal/storage/replica"
)

// These bound the time for which one bulk call holds its connection.
const (
	maxInlineChecks       = 256
	maxInlineContextBytes = 32 << 10
)

// Identify names the key in an authorization header.
func (s *Server) Identify(authorization string) (client string, ok bool) {
	key, err := s.Keys.Authorize(authorization, "")
	if err != nil {
		return "", false
	}
	return key.Name, true
}

// RegisterInline lets the calls that check run without a goroutine or a decoded message. They take
// only requests that are valid and can start at once at the node's head. The ordinary handlers get
// all others, so every refusal and every wait is written once, there.
func (s *Server) RegisterInline(server *front.Server) {
	for method, bulk := range map[string]bool{
		v1.PermissionsService_CheckPermission_FullMethodName:      false,
		v1.PermissionsService_CheckBulkPermissions_FullMethodName: true,
	} {
		m := &inlineMethod{server: s, name: method, bulk: bulk, class: classOf(method), meter: s.Meter.Method(method)}
		m.calls.New = func() any { return &inlineCall{inlineMethod: m} }
		server.RegisterInline(method, m.start)
	}
}

type inlineMethod struct {
	server *Server
	name   string
	bulk   bool
	class  pace.Class
	meter  *meter.Method
	calls  sync.Pool
	// checkedAt is that field of the last reply. Many calls in a row have the same.
	checkedAt atomic.Pointer[checkedAt]
}

// inlineCall is a call whose checks are under way.
type inlineCall struct {
	*inlineMethod
	call     *front.Call
	batch    *portBatch
	key      *auth.Key
	started  time.Time
	snapshot *replica.Snapshot
	message  wire.Checks
	outcomes []check.Outcome
	// awaited is one too high until every check has been started.
	awaited atomic.Int32
	request check.Request
	reply   []byte
}

func (m *inlineMethod) start(call *front.Call, message string) bool {
	c, batch := m.calls.Get().(*inlineCall), call.Batch().(*portBatch)
	if needsHandler(call) || (m.bulk && m.server.Checker.Crowded(call.Client())) ||
		!m.server.inHistory(call.Values(checkstream.HistoryHeader)) || m.server.lostTime(call.Header(checkstream.ClockHeader)) || !c.accept(message, batch.admit(m.server, call)) {
		m.calls.Put(c)
		return false
	}
	if err := c.key.Spend(len(c.message.Items)); err != nil {
		m.meter.Refused(codes.ResourceExhausted, 1)
		m.calls.Put(c)
		call.Fail(statusOf(err))
		return true
	}
	c.call, c.batch, c.started = call, batch, call.ReadAt()
	batch.calls = append(batch.calls, c)
	return true
}

func (c *inlineCall) startChecks(batch *check.Batch) {
	items := c.message.Items
	c.outcomes = append(c.outcomes[:0], make([]check.Outcome, len(items))...)
	c.awaited.Store(int32(len(items)) + 1)
	for i := range items {
		c.request = requestOf(&items[i], c.call.Client())
		batch.Start(c.snapshot, &c.request, c, i)
	}
	c.countDown()
}

func requestOf(item *wire.Check, client string) check.Request {
	return check.Request{Resource: item.Resource, Permission: item.Permission, Subject: item.Subject, Context: item.Arguments, Client: client}
}

// accept reads the message and picks the snapshot.
func (c *inlineCall) accept(message string, admitted *admission) bool {
	head := admitted.head
	c.key = admitted.key
	if c.key == nil || head == nil || !c.message.Scan(message, c.bulk, maxInlineChecks) {
		return false
	}
	if c.bulk && c.key.Quota.Concurrency > 0 { // Only the handlers count calls in progress.
		return false
	}
	least, ready := c.server.readyFor(c.message.Token, head)
	if !ready {
		return false
	}
	c.snapshot = c.server.proved.Rather(c.server.Checker.Snapshot(head, least), head)
	contextBytes, reach := 0, c.key.Reach(c.snapshot.Schema)
	for i := range c.message.Items {
		item := &c.message.Items[i]
		permitted := c.key.Covers(item.Resource.Type) && inReach(reach, item.Subject)
		if contextBytes += len(item.Context); contextBytes > maxInlineContextBytes || !permitted || !prepare(c.snapshot.Schema, item) {
			return false
		}
	}
	return true
}

// readyFor returns the revision of a check's token, if it has one, and reports whether the check can start at a snapshot
// from proved.Source.Now.
func (s *Server) readyFor(text string, snapshot *replica.Snapshot) (tuple.Revision, bool) {
	if usable := snapshot != nil && snapshot.Schema != nil; !usable || text == "" {
		return 0, usable
	}
	if len(text) > token.MaxJoinedChars {
		return 0, false
	}
	var newest tuple.Revision
	for part := range strings.SplitSeq(text, token.Separator) {
		at, err := snapshot.Lineage.AtLeast(s.Replica.Cluster(), part)
		if err != nil || !s.proved.Holds(snapshot, at) {
			return 0, false
		}
		newest = max(newest, at.Revision)
	}
	return newest, true
}

// prepare decodes a check's context, and reports whether the check is valid.
func prepare(s *schema.Schema, item *wire.Check) (valid bool) {
	item.Arguments, valid = argumentsOf(item.Context)
	return valid && isValidCheck(s, &item.Resource, item.Permission, &item.Subject)
}

// isValidCheck reports whether every name in a check is valid under a schema. Its subject cannot be the wildcard.
func isValidCheck(s *schema.Schema, resource *tuple.Object, permission string, subject *tuple.Subject) bool {
	validID := tuple.PlainID
	if s.ExtendedIDs {
		validID = tuple.ValidID
	}
	validRelations := tuple.ValidRelation(permission) && (subject.Relation == "" || tuple.ValidRelation(subject.Relation))
	return validRelations && tuple.ValidType(resource.Type) && tuple.ValidType(subject.Type) && validID(resource.ID) && validID(subject.ID)
}

func (c *inlineCall) Context() context.Context { return c.call.Context() }

func (c *inlineCall) Checked(i int, o check.Outcome) {
	c.outcomes[i] = o
	c.countDown()
}

func (c *inlineCall) countDown() {
	if c.awaited.Add(-1) != 0 {
		return
	}
	var failure *status.Status // Nil is OK.
	prompt, err := c.encode()
	if prompt < len(c.outcomes) {
		err = cmp.Or(c.checkKey(), err)
	}
	if err != nil {
		failure = statusOf(err)
	}
	took := time.Since(c.started)
	if err == nil && prompt == len(c.outcomes) { // Then this is the batch's own goroutine.
		c.batch.answered.add(c, took)
	} else {
		c.key.Account.Count(c.class, len(c.outcomes))
		c.server.Meter.Checked(0, prompt)
		c.meter.Observe(failure.Code(), took)
	}
	if c.server.Tracer != nil || c.server.isSlow(took) {
		c.report(failure.Code(), took)
	}
	if failure != nil {
		c.call.Fail(failure)
	} else {
		c.call.Reply(c.reply)
	}
	c.calls.Put(c)
}

// checkKey refuses a call that has waited, if its key no longer permits it.
func (c *inlineCall) checkKey() error {
	key, err := c.server.Keys.Authorize(c.call.Authorization(), c.name)
	if err != nil || key == c.key {
		return err
	}
	return requireTypes(key, c.message.Items, func(item wire.Check) string { return item.Resource.Type })
}

func (c *inlineCall) report(code codes.Code, took time.Duration) {
	ctx, span := c.server.startSpan(context.Background(), c.call.Header, c.name, c.started)
	if items := c.message.Items; len(items) > 0 && (span != nil || c.server.isSlow(took)) {
		c.server.report(ctx, checked{c.call.Client(), c.call.Header, took, keyOf(items[0].Resource, items[0].Permission, items[0].Subject), len(items), c.outcomes})
	}
	endSpan(span, code)
}

// Field numbers of the responses.
const (
	checkedAtField = 1
	tokenField     = 1
	answerField    = 2
	partialField   = 3
	pairField      = 2
	requestField   = 1
	itemField      = 2
)

func appendField[T string | []byte](b []byte, number protowire.Number, value T) []byte {
	return append(protowire.AppendVarint(protowire.AppendTag(b, number, protowire.BytesType), uint64(len(value))), value...)
}

// checkedAt is an encoded field, with all that it was made from.
type checkedAt struct {
	lineage token.Lineage
	stamp   token.Stamp
	field   []byte
}

func (m *inlineMethod) checkedAtOf(snapshot *replica.Snapshot) []byte {
	last, stamp := m.checkedAt.Load(), m.server.stamp(snapshot.Revision)
	if last == nil || last.stamp != stamp || last.lineage != snapshot.Lineage {
		message := appendField(nil, tokenField, snapshot.Lineage.Encode(m.server.Replica.Cluster(), stamp))
		last = &checkedAt{snapshot.Lineage, stamp, appendField(nil, checkedAtField, message)}
		m.checkedAt.Store(last)
	}
	return last.field
}

// encode makes the reply. It counts the checks, but for the prompt ones, whose number it returns.
func (c *inlineCall) encode() (prompt int, _ error) {
	c.reply = append(c.reply[:0], c.checkedAtOf(c.snapshot)...)
	for i := range c.outcomes {
		o := &c.outcomes[i]
		if o.Err != nil && (errors.Is(o.Err, context.DeadlineExceeded) || errors.Is(o.Err, context.Canceled)) {
			return prompt, o.Err // It is the call's, and not one item's.
		}
		if o.Prompt {
			prompt++
		} else {
			c.server.count(o)
		}
		o.Err = conceal(c.key, v1.PermissionsService_CheckPermission_FullMethodName, o.Err)
		if err := c.appendOutcome(&c.message.Items[i], o); err != nil {
			return prompt, err
		}
	}
	return prompt, nil
}

// appendOutcome writes a plain yes or no itself, and leaves anything else to the generated code.
func (c *inlineCall) appendOutcome(item *wire.Check, o *check.Outcome) (err error) {
	answer := byte(permissionshipOf(o.Answer))
	if !c.bulk {
		c.reply = append(protowire.AppendTag(c.reply, answerField, protowire.VarintType), answer)
		if o.Answer == check.Conditional {
			partial, err := itemOf(o.Result).PartialCaveatInfo.MarshalVT()
			c.reply = appendField(c.reply, partialField, partial)
			return err
		}
		return o.Err
	}
	response := []byte{itemField<<3 | byte(protowire.BytesType), 2, 1<<3 | byte(protowire.VarintType), answer}
	if o.Err != nil || o.Answer == check.Conditional {
		response, err = pairOf(*o, nil).MarshalVT()
	}
	size := protowire.SizeTag(requestField) + protowire.SizeBytes(len(item.Encoded)) + len(response)
	c.reply = protowire.AppendVarint(protowire.AppendTag(c.reply, pairField, protowire.BytesType), uint64(size))
	c.reply = append(appendField(c.reply, requestField, item.Encoded), response...)
	return err
}
