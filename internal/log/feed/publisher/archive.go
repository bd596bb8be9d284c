package publisher

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"

	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
)

func (s *Server) archivedKeys(_ context.Context, req message.Request) (message.Reply, error) {
	keys, err := s.log.ArchivedKeys(req.Revision, tuple.Revision(req.Number))
	return message.Reply{Encoded: message.EncodeKeys(keys)}, err
}

// keyPager answers KeyPageMethod. Its positions end with this run of the voter, since the next may have copied its keys afresh, in another order.
func (s *Server) keyPager() func(context.Context, message.Request) (message.Reply, error) {
	run := []byte(rand.Text())
	return func(ctx context.Context, req message.Request) (message.Reply, error) {
		from, ofThisRun := bytes.CutSuffix(req.Proposal, run)
		if len(from) > 0 && !ofThisRun {
			return message.Reply{}, fault.Unavailable("the voter has restarted since the last page of keys")
		}
		keys, next, err := s.log.KeyPage(ctx, req.Revision, from)
		if len(next) > 0 {
			next = append(next, run...)
		}
		return message.Reply{Encoded: message.KeyPage{Keys: keys, Next: next}.Encode()}, err
	}
}

func (s *Server) readArchive(ctx context.Context, req message.Request) (message.Reply, error) {
	records, last, err := s.log.ReadArchive(ctx, req.Revision, message.BatchBytes)
	return message.Reply{Revision: last, Encoded: records}, err
}

func (s *Server) since(_ context.Context, req message.Request) (r message.Reply, err error) {
	t, _ := binary.Varint(req.Proposal)
	var whole bool
	if r.Revision, whole, err = s.log.Since(tuple.Time(t)); whole {
		r.Encoded = message.EncodeNumbers(1)
	}
	return r, err
}
