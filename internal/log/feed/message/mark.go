package message

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"quillhouse.example/pemba/internal/model/tuple"
)

// A new epoch begins after the records that its leader inherited. If the voters were put back from a copy, those may not
// be the ones that a running node has for their revisions. So a node shows a mark of its last record to any voter that
// may tell it of an epoch, and takes none from a voter that disowns the record.

// MarkOf returns the mark of an encoded record.
func MarkOf(revision tuple.Revision, record []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.AppendUvarint(nil, uint64(revision)), crc32.ChecksumIEEE(record))
}

// Disowned stands in place of a reply's numbers, and has one more than any reply.
var Disowned = EncodeNumbers(0, 0, 0, 0, 0, 1)

// Disowns reports whether the voter has another record in place of the marked one.
func (r Reply) Disowns() bool { return bytes.Equal(r.Encoded, Disowned) }
