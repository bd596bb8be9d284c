package feed

import (
	"context"

	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/log/feed/relay"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

// readBytes of records take about two milliseconds to decode.
const readBytes = 512 << 10

// PackedBytes is the size of batch past which ReadEncoded leaves updates in change.Record.Packed. Only one large record makes such a batch.
const PackedBytes = message.CatchUpBytes

// Follow delivers every record after a revision, in order, until ctx ends or deliver fails. It outlasts
// any failure of voters and relays, but returns change.ErrTrimmed if the log no longer has the next record.
// Many may run at once, each at its own pace. The records and their lists of updates last only until deliver
// returns without an error, but it may keep what those refer to.
func (c *Client) Follow(ctx context.Context, after tuple.Revision, deliver func([]change.Record) error) error {
	return c.follow(ctx, after, c.window.Await, deliver)
}

// FollowBorrowed is Follow without garbage. The names in the records' updates and filters also last only until deliver
// returns. It may keep the other strings.
func (c *Client) FollowBorrowed(ctx context.Context, after tuple.Revision, deliver func([]change.Record) error) error {
	return c.follow(ctx, after, c.window.Borrow, deliver)
}

// windowRead is relay.Window.Await or Borrow.
type windowRead func(ctx context.Context, after tuple.Revision, maxBytes int) (relay.Batch, error)

func (c *Client) follow(ctx context.Context, after tuple.Revision, read windowRead, deliver func([]change.Record) error) error {
	ctx, cancel := c.untilClosed(ctx)
	defer cancel()
	decoder := new(change.RecordDecoder)
	deliverWithTerms := func(records []change.Record) error {
		if err := c.learnTermsOf(ctx, records); err != nil {
			return err
		}
		return deliver(records)
	}
	for {
		b, err := c.batchAfter(ctx, read, after, message.CatchUpBytes, nil)
		if c.ctx.Err() != nil {
			err = errStopping()
		}
		if err == nil {
			err = b.DeliverAfter(after, decoder, deliverWithTerms)
		}
		if c.window.Return(b); err != nil {
			return err
		}
		after = b.Last
	}
}

// ReadEncoded returns the first records that Follow would deliver, to a reader that must find the time and the memory to
// decode them. They are then its own. MayRead is asked before a read from a voter, whose reply takes memory too.
func (c *Client) ReadEncoded(ctx context.Context, after tuple.Revision, mayRead func() error) (sizeBytes int, decode func() ([]change.Record, error), _ error) {
	reading, cancel := c.untilClosed(ctx)
	defer cancel()
	b, err := c.batchAfter(reading, c.window.Await, after, readBytes, mayRead)
	if c.ctx.Err() != nil {
		return 0, nil, errStopping()
	}
	decodeBatch := b.DecodeAfter
	if len(b.Records) > PackedBytes {
		decodeBatch = b.PackedAfter
	}
	return len(b.Records), func() ([]change.Record, error) { return c.decodeAfter(ctx, decodeBatch, after) }, err
}

// untilClosed returns a context that also ends with the client.
func (c *Client) untilClosed(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(c.ctx, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// batchAfter returns a batch that holds the record after a revision, from memory if that is recent.
func (c *Client) batchAfter(ctx context.Context, read windowRead, after tuple.Revision, maxBytes int, mayRead func() error) (relay.Batch, error) {
	b, err := read(ctx, after, min(maxBytes, message.BatchBytes))
	if err != nil || b.After <= after {
		return b, err
	}
	c.window.Return(b)
	if mayRead != nil {
		if err := mayRead(); err != nil {
			return relay.Batch{}, err
		}
	}
	r, err := c.insist(ctx, message.ReadMethod, message.Request{Revision: after, Number: uint64(maxBytes)})
	return relay.Batch{After: after, Last: r.Revision, Records: r.Encoded}, err
}
