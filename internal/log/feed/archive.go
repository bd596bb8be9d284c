package feed

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/log/voter/sequence"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
)

// archiveTimeout is how long one voter may take to answer from its archive, before the next is asked.
const archiveTimeout = 5 * time.Second

// Since returns a revision after which the voters have every record, and whether those include all from a time on.
// If not, it is the earliest that any voter within reach has. It needs format.Level2.
func (c *Client) Since(ctx context.Context, t tuple.Time) (after tuple.Revision, whole bool, err error) {
	found := false
	for _, addr := range c.archives() {
		var r reply
		if r, err = c.askArchive(ctx, addr, sinceMethod, request{Proposal: binary.AppendVarint(nil, int64(t))}); err != nil {
			continue
		}
		if r.number() != 0 {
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
// trimmed past them. It returns change.ErrTrimmed if no voter has the next. It needs format.Level2.
func (c *Client) Replay(ctx context.Context, after, through tuple.Revision, deliver func([]change.Record) error) error {
	var failure error
	for addrs, next := c.archives(), 0; after < through; {
		if next == len(addrs) {
			return failure
		}
		r, err := c.askArchive(ctx, addrs[next], archiveMethod, request{Revision: after})
		if err = change.Restore(err); err != nil {
			if next++; failure == nil || !errors.Is(err, change.ErrTrimmed) {
				failure = err
			}
			continue
		}
		records, err := c.decodeAfter(batch{after: after, last: r.Revision, records: r.Encoded}, after)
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

// Keys returns the idempotency keys of some committed records, in order, or change.ErrTrimmed. It needs format.Level4.
func (c *Client) Keys(ctx context.Context, after, through tuple.Revision) (keys []sequence.Keyed, failure error) {
	for _, addr := range c.archives() {
		r, err := c.askArchive(ctx, addr, keysMethod, request{Revision: after, Number: uint64(through)})
		if err == nil {
			return decodeKeys(r.Encoded)
		}
		if err = change.Restore(err); failure == nil || !errors.Is(err, change.ErrTrimmed) {
			failure = err
		}
	}
	return nil, failure
}

func (s *Server) archivedKeys(_ context.Context, req request) (r reply, _ error) {
	keys, err := s.log.ArchivedKeys(req.Revision, tuple.Revision(req.Number))
	for _, k := range keys {
		r.Encoded = append(append(r.Encoded, k.Key[:]...), k.Digest[:]...)
		r.Encoded = binary.AppendUvarint(binary.AppendUvarint(r.Encoded, uint64(k.Revision)), uint64(k.Result))
	}
	return r, err
}

func decodeKeys(encoded []byte) (keys []sequence.Keyed, _ error) {
	d := tuple.NewDecoder(string(encoded))
	for d.Len() > 0 && d.Err() == nil {
		var k sequence.Keyed
		copy(k.Key[:], d.Fixed(uint64(len(k.Key))))
		copy(k.Digest[:], d.Fixed(uint64(len(k.Digest))))
		k.Revision, k.Result = tuple.Revision(d.Uvarint()), uint32(d.Uvarint())
		keys = append(keys, k)
	}
	return keys, d.Finish()
}

// archives lists the voters, with the one in use first.
func (c *Client) archives() []string {
	chosen := c.voters.current().addr
	return append([]string{chosen}, slices.DeleteFunc(c.Voters(), func(addr string) bool { return addr == chosen })...)
}

func (c *Client) askArchive(ctx context.Context, addr, method string, req request) (reply, error) {
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	return c.call(ctx, addr, method, req)
}

func (s *Server) readArchive(ctx context.Context, req request) (reply, error) {
	records, last, err := s.log.ReadArchive(ctx, req.Revision, batchBytes)
	return reply{Revision: last, Encoded: records}, err
}

func (s *Server) since(_ context.Context, req request) (r reply, err error) {
	t, _ := binary.Varint(req.Proposal)
	var whole bool
	if r.Revision, whole, err = s.log.Since(tuple.Time(t)); whole {
		r.Encoded = encodeNumbers(1)
	}
	return r, err
}
