package feed

import (
	"context"
	"fmt"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Follow delivers every record after a revision, in order, until ctx ends or deliver fails. It outlasts
// any failure of voters and relays, but returns change.ErrTrimmed if the log no longer has the next record.
// Many may run at once, each at its own pace. The records belong to deliver.
func (c *Client) Follow(ctx context.Context, after tuple.Revision, deliver func([]change.Record) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	for {
		records, err := c.recordsAfter(ctx, after)
		if c.ctx.Err() != nil {
			return errStopping()
		}
		if err != nil {
			return err
		}
		after = records[len(records)-1].Revision
		if err := deliver(records); err != nil {
			return err
		}
	}
}

// recordsAfter returns one or more records, from memory if they are recent.
func (c *Client) recordsAfter(ctx context.Context, after tuple.Revision) ([]change.Record, error) {
	b, err := c.window.next(ctx, after)
	if err != nil {
		return nil, err
	}
	if b.after > after {
		r, _, err := c.insist(ctx, readMethod, request{Revision: after})
		if err != nil {
			return nil, err
		}
		b = batch{after: after, last: r.Revision, records: r.Encoded}
	}
	return b.decodeAfter(after)
}

func (b batch) decodeAfter(after tuple.Revision) ([]change.Record, error) {
	records, err := change.DecodeRecords(b.records)
	if err != nil {
		return nil, fmt.Errorf("decode the log after revision %d: %w", b.after, err)
	}
	if len(records) == 0 || records[0].Revision != b.after+1 || tuple.Revision(len(records)) != b.last-b.after {
		return nil, fmt.Errorf("the log's records are not the promised revisions %d to %d", b.after+1, b.last)
	}
	return records[after-b.after:], nil
}
