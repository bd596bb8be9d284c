package feed

import (
	"context"
	"fmt"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Follow delivers every record after a revision, in order, until ctx ends or deliver fails. It outlasts
// any failure of voters and relays, but returns change.ErrTrimmed if the log no longer has the next record.
// Many may run at once, each at its own pace. The records and their lists of updates last only until the next
// delivery, but deliver may keep what those refer to.
func (c *Client) Follow(ctx context.Context, after tuple.Revision, deliver func([]change.Record) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	decoder := new(change.RecordDecoder)
	for {
		b, err := c.batchAfter(ctx, after, catchUpBytes)
		if c.ctx.Err() != nil {
			return errStopping()
		}
		if err != nil {
			return err
		}
		if err := b.deliverAfter(after, decoder, deliver); err != nil {
			return err
		}
		after = b.last
	}
}

// readBytes of records take about a millisecond to decode.
const readBytes = 256 << 10

// Read returns the first few records that Follow would deliver. They are the caller's to keep.
func (c *Client) Read(ctx context.Context, after tuple.Revision) ([]change.Record, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	b, err := c.batchAfter(ctx, after, readBytes)
	if c.ctx.Err() != nil {
		return nil, errStopping()
	}
	if err != nil {
		return nil, err
	}
	return b.decodeAfter(after)
}

// batchAfter returns a batch that holds the record after a revision, from memory if that is recent.
func (c *Client) batchAfter(ctx context.Context, after tuple.Revision, maxBytes int) (batch, error) {
	b, err := c.window.await(ctx, after, min(maxBytes, batchBytes))
	if err != nil || b.after <= after {
		return b, err
	}
	r, err := c.insist(ctx, readMethod, request{Revision: after, Number: uint64(maxBytes)})
	return batch{after: after, last: r.Revision, records: r.Encoded}, err
}

// deliverAfter decodes a few records at a time, so that they are still in the CPU's cache when they are applied, and
// so that whoever applies them holds its locks briefly.
func (b batch) deliverAfter(after tuple.Revision, decoder *change.RecordDecoder, deliver func([]change.Record) error) error {
	for at, rest := b.after, b.records; at < b.last || len(rest) > 0; {
		var records []change.Record
		var err error
		if records, rest, err = decoder.Next(rest); err != nil {
			return fmt.Errorf("decode the log after revision %d: %w", at, err)
		}
		if len(records) == 0 || records[0].Revision != at+1 || tuple.Revision(len(records)) > b.last-at {
			return b.errUnpromised()
		}
		at += tuple.Revision(len(records))
		if at > after {
			if err := deliver(records[len(records)-int(at-after):]); err != nil {
				return err
			}
			after = at
		}
	}
	return nil
}

func (b batch) errUnpromised() error {
	return fmt.Errorf("the log's records are not the promised revisions %d to %d", b.after+1, b.last)
}

func (b batch) decodeAfter(after tuple.Revision) ([]change.Record, error) {
	records, err := change.DecodeRecords(b.records)
	if err != nil {
		return nil, fmt.Errorf("decode the log after revision %d: %w", b.after, err)
	}
	if len(records) == 0 || records[0].Revision != b.after+1 || tuple.Revision(len(records)) != b.last-b.after {
		return nil, b.errUnpromised()
	}
	return records[after-b.after:], nil
}
