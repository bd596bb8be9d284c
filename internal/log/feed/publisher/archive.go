package publisher

import (
	"context"
	"encoding/binary"

	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/model/tuple"
)

func (s *Server) archivedKeys(_ context.Context, req message.Request) (message.Reply, error) {
	keys, err := s.log.ArchivedKeys(req.Revision, tuple.Revision(req.Number))
	return message.Reply{Encoded: message.EncodeKeys(keys)}, err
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
