package message

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"quillhouse.example/pemba/internal/model/tuple"
)

// A new epoch begins after the records that its leader inherited. If the voters were put back from a copy, those may not
// be the ones that a running node has for their revisions. So a node shows a mark of its last record to any voter that
// may tell it of an epoch, and takes none from a voter that disowns the record.

// MarkOf returns the mark of an encoded record.
func MarkOf(revision tuple.Revision, record []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.AppendUvarint(nil, uint64(revision)), crc32.ChecksumIEEE(record))
}

// WithAnchor adds to a mark that of an earlier record, which a voter compares even if it has no epoch to tell of.
func WithAnchor(mark, anchor []byte) []byte {
	if mark == nil {
		mark = MarkOf(0, nil)
	}
	return slices.Concat(mark, anchor)
}

// SplitMarks undoes WithAnchor. Either part may be empty.
func SplitMarks(both []byte) (mark, anchor []byte) {
	_, size := binary.Uvarint(both)
	end := min(max(size, 0)+crc32.Size, len(both))
	return both[:end], both[end:]
}

// disownedPlace is that of the one number of Disowned, which is zero in every other reply.
const disownedPlace = 5

// Disowned stands in place of a reply's numbers.
var Disowned = EncodeNumbers(0, 0, 0, 0, 0, 1)

// Disowns reports whether the voter has another record in place of the marked one.
func (r Reply) Disowns() bool { return bytes.Equal(r.Encoded, Disowned) }
