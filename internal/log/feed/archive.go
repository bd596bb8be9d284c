package feed

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/log/feed/relay"
	"quillhouse.example/pemba/internal/log/voter/sequence"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
)

// archiveTimeout is how long one voter may take to answer from its archive, before the next is asked.
const archiveTimeout = 5 * time.Second

// Since returns a revision after which the voters have every record, and whether those include all from a time on.
// If not, it is the earliest that any voter within reach has.
func (c *Client) Since(ctx context.Context, t tuple.Time) (after tuple.Revision, whole bool, err error) {
	found := false
	for _, addr := range c.archives() {
		var r message.Reply
		if r, err = c.askArchive(ctx, addr, message.SinceMethod, message.Request{Proposal: binary.AppendVarint(nil, int64(t))}); err != nil {
			continue
		}
		if r.Number() != 0 {
			return r.Revision, true, nil
		}
		if !found || r.Revision < after {
			after, found = r.Revision, true
		}
	}
	if !found {
		return 0, false, fault.Unavailable("no voter could be asked for its records: %v", err)
	}
	return after, false, nil
}

// Replay delivers the records after one revision and through another, which is committed, even if the log has been
// trimmed past them. It returns change.ErrTrimmed if no voter has the next.
func (c *Client) Replay(ctx context.Context, after, through tuple.Revision, deliver func([]change.Record) error) error {
	var failure error
	for addrs, next := c.archives(), 0; after < through; {
		if next == len(addrs) {
			return failure
		}
		r, err := c.askArchive(ctx, addrs[next], message.ArchiveMethod, message.Request{Revision: after})
		if err = change.Restore(err); err != nil {
			if next++; failure == nil || !errors.Is(err, change.ErrTrimmed) {
				failure = err
			}
			continue
		}
		records, err := c.decodeAfter(ctx, relay.Batch{After: after, Last: r.Revision, Records: r.Encoded}.DecodeAfter, after)
		if err != nil {
			return err
		}
		if err := deliver(records[:min(r.Revision, through)-after]); err != nil {
			return err
		}
		addrs[0], addrs[next] = addrs[next], addrs[0]
		after, next, failure = r.Revision, 0, nil
	}
	return nil
}

// Keys returns the idempotency keys of some committed records, in order, or change.ErrTrimmed.
func (c *Client) Keys(ctx context.Context, after, through tuple.Revision) (keys []sequence.Keyed, failure error) {
	for _, addr := range c.archives() {
		r, err := c.askArchive(ctx, addr, message.KeysMethod, message.Request{Revision: after, Number: uint64(through)})
		if err == nil {
			return message.DecodeKeys(r.Encoded)
		}
		if err = change.Restore(err); failure == nil || !errors.Is(err, change.ErrTrimmed) {
			failure = err
		}
	}
	return nil, failure
}

// KeptKeys delivers every idempotency key that still counts, of the records through a committed revision. If a voter
// fails, the next begins again, so a key may come twice.
func (c *Client) KeptKeys(ctx context.Context, through tuple.Revision, deliver func([]change.KeptKey) error) error {
	var page message.KeyPage
	for addrs := c.archives(); ; {
		r, err := c.askArchive(ctx, addrs[0], message.KeyPageMethod, message.Request{Revision: through, Proposal: page.Next})
		if err != nil {
			if addrs, page.Next = addrs[1:], nil; len(addrs) == 0 {
				return fault.Unavailable("no voter could give all the idempotency keys, and `pemba status` says why: %v", err)
			}
			continue
		}
		if page, err = message.DecodeKeyPage(r.Encoded); err != nil {
			return err
		}
		if err := deliver(page.Keys); err != nil || len(page.Next) == 0 {
			return err
		}
	}
}

// archives lists the voters, with the one in use first.
func (c *Client) archives() []string {
	chosen := c.voters.current().addr
	return append([]string{chosen}, slices.DeleteFunc(c.Voters(), func(addr string) bool { return addr == chosen })...)
}

func (c *Client) askArchive(ctx context.Context, addr, method string, req message.Request) (message.Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	return c.call(ctx, addr, method, req)
}
