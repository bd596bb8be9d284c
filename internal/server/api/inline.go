package api

import (
	"context"
	"errors"
	"sync/atomic"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/platform/sized"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/front"
	"quillhouse.example/pemba/internal/server/methods"
)

// These bound the time for which one bulk call holds its connection.
const (
	maxInlineChecks       = 256
	maxInlineContextBytes = 32 << 10
)

// inlineChecks lets the calls of a method that checks run without a goroutine or a decoded message. It takes
// only requests that are valid and can start at once. The ordinary handler gets all others.
type inlineChecks struct {
	*method
	idle sized.Pool[inlineCall]
}

// inlineCall is a call whose checks are under way.
type inlineCall struct {
	call
	path  *inlineChecks
	port  *front.Call
	batch *portBatch
	// text is the request, in which the names of message lie.
	text    sized.Text
	message wire.Checks
	// awaited is one too high until every check has been started.
	awaited atomic.Int32
	request check.Request
	reply   []byte
}

func (m *inlineChecks) start(port *front.Call, message string) bool {
	bulk := m.Has(methods.Bulk)
	if needsHandler(port) || (bulk && m.Checker.Crowded(port.Client())) {
		return false
	}
	c := m.idle.Get(len(message))
	if c.path == nil {
		c.path, c.method, c.checks, c.hasHandler = m, m.method, &c.message, true
	}
	c.port, c.batch, c.outcomes = port, port.Batch().(*portBatch), c.outcomes[:0]
	c.headers, c.authorization, c.began = port, port.Authorization(), port.ReadAt()
	err := errNeedsHandler
	if c.message.Scan(c.text.Hold(message), bulk, maxInlineChecks) && decodeContexts(c.message.Items) {
		err = c.admit(groupOf(port))
	}
	switch {
	case err == nil:
		c.batch.calls = append(c.batch.calls, c)
	case errors.Is(err, errNeedsHandler):
		c.recycle()
		return false
	default:
		c.end(err, nil)
	}
	return true
}

// decodeContexts reports false if a context is invalid, or all are too large together.
func decodeContexts(items []wire.Check) (valid bool) {
	leftBytes := maxInlineContextBytes
	for i := range items {
		if item := &items[i]; item.Context != "" {
			leftBytes -= len(item.Context)
			if item.Arguments, valid = argumentsOf(item.Context); !valid || leftBytes < 0 {
				return false
			}
		}
	}
	return true
}

func (c *inlineCall) startChecks(batch *check.Batch) {
	items := c.message.Items
	c.outcomes = append(c.outcomes, make([]check.Outcome, len(items))...)
	c.awaited.Store(int32(len(items)) + 1)
	for i := range items {
		c.request = c.requestOf(&items[i])
		batch.Start(c.snapshot, &c.request, c, i)
	}
	c.countDown()
}

func (c *inlineCall) requestOf(item *wire.Check) check.Request {
	return check.Request{
		Resource: item.Resource, Permission: item.Permission, Subject: item.Subject, Context: item.Arguments,
		Client: c.keyName, InBulk: len(c.message.Items) > 1,
	}
}

// goCheck has a goroutine wait for another snapshot, since the one that the call was admitted at is no longer proved.
// Such a call is not recycled, since its checks may outlast it.
func (c *inlineCall) goCheck() {
	c.port.Go(func(ctx context.Context, err error) ([]byte, *status.Status) {
		if err == nil {
			err = c.checkAtNewSnapshot(c.context(ctx))
		}
		return c.reply, c.release(err, nil)
	})
}

func (c *inlineCall) checkAtNewSnapshot(ctx context.Context) (err error) {
	defer fault.Contain(&err)
	admittedBy := c.snapshot.Schema
	if c.snapshot, err = c.reach(ctx, consistency{mode: token.MinimizeLatency}); err != nil {
		return err
	}
	if c.snapshot.Schema != admittedBy {
		return fault.Unavailable("the schema changed while this node was frozen; try again")
	}
	requests := make([]check.Request, len(c.message.Items))
	for i := range requests {
		requests[i] = c.requestOf(&c.message.Items[i])
	}
	if c.outcomes, err = c.checkInReach(ctx, c.snapshot, requests); err != nil {
		return err
	}
	prompt, err := c.encode()
	c.Meter.Checked(0, prompt)
	return err
}

func (c *inlineCall) Context(int) context.Context { return c.port.Context() }

func (c *inlineCall) Checked(i int, o check.Outcome) {
	c.outcomes[i] = o
	c.countDown()
}

func (c *inlineCall) countDown() {
	if c.awaited.Add(-1) != 0 {
		return
	}
	if prompt, err := c.encode(); err == nil && prompt == len(c.outcomes) { // Then this is the batch's own goroutine.
		c.end(nil, &c.batch.group)
	} else {
		c.Meter.Checked(0, prompt)
		c.end(err, nil)
	}
}

func (c *inlineCall) end(outcome error, prompt *group) {
	if failure := c.release(outcome, prompt); failure != nil {
		c.port.Fail(failure)
	} else {
		c.port.Reply(c.reply)
	}
	c.recycle()
}

func (c *inlineCall) recycle() {
	c.text.Release()
	c.path.idle.Put(c, c.text.Len())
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

// encode makes the reply. It counts the checks, but for the prompt ones, whose number it returns.
func (c *inlineCall) encode() (prompt int, _ error) {
	c.reply = append(c.reply[:0], c.checkedAtOf(c.snapshot).field...)
	for i := range c.outcomes {
		o := &c.outcomes[i]
		if o.Err != nil && (errors.Is(o.Err, context.DeadlineExceeded) || errors.Is(o.Err, context.Canceled)) {
			return prompt, o.Err // It is the call's, and not one item's.
		}
		if o.Prompt {
			prompt++
		} else {
			c.count(o)
		}
		o.Err = conceal(c.firstKey, c.name, o.Err)
		if err := c.appendOutcome(&c.message.Items[i], o); err != nil {
			return prompt, err
		}
	}
	return prompt, nil
}

// appendOutcome writes a plain yes or no itself, and leaves anything else to the generated code.
func (c *inlineCall) appendOutcome(item *wire.Check, o *check.Outcome) (err error) {
	answer := byte(permissionshipOf(o.Answer))
	if !c.Has(methods.Bulk) {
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
