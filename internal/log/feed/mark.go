package feed

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

// A new epoch begins after the records that its leader inherited. If the voters were put back from a copy, those may not
// be the ones that a running node has for their revisions. So a node shows a mark of its last record to any voter that
// may tell it of an epoch, and takes none from a voter that disowns the record.

func markOf(revision tuple.Revision, record []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.AppendUvarint(nil, uint64(revision)), crc32.ChecksumIEEE(record))
}

// mark returns that of the newest record, or nil if the window has none.
func (w *window) mark() []byte {
	var b batch
	w.mu.Lock()
	if len(w.batches) > 0 {
		b = w.batches[len(w.batches)-1]
	}
	w.mu.Unlock()
	if b.last == b.after {
		return nil
	}
	return markOf(b.last, change.SkipRecords(b.records, int(b.last-b.after-1)))
}

// disowned stands in place of a reply's numbers, and has one more than any reply.
var disowned = encodeNumbers(0, 0, 0, 0, 0, 1)

func (r reply) disowns() bool { return bytes.Equal(r.Encoded, disowned) }

// compare has a reply with a checkpoint disown a marked record, if the log has another in its place.
func (s *Server) compare(ctx context.Context, mark []byte, r *reply) error {
	number, _ := binary.Uvarint(mark) // Of nothing it is zero.
	revision := tuple.Revision(number)
	if revision == 0 || revision > r.Checkpoint.Revision {
		return nil
	}
	record, _, err := s.log.ReadArchive(ctx, revision-1, 1)
	if err == nil && !bytes.Equal(mark, markOf(revision, record)) {
		r.Encoded = disowned
	}
	if errors.Is(err, change.ErrTrimmed) {
		return nil // A node that is so far behind discards its disk.
	}
	return err
}
