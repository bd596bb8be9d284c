// Package unsorted is the form that an import's rows have between their client and their segment, and the one sort
// that they get. It uses no disk, clock or network.
//
// A Packer turns relationships into batches. A batch has a bundle for each slot, so dealing it to the slots' owners
// takes no look at a row. A Sorter takes bundles, and gives their rows in the order of a segment.
//
//	bundle  slot u16 | number of rows | size | rows
//	row     shape and flags | the anchor's id, unless it is that of the row before | the peer's id | size and payload, if any
//
// Numbers without a size are varints, and ids are segment.PackedID.
package unsorted

import (
	"encoding/binary"
	"errors"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/segment"
)

// ErrMalformed reports bytes that no Packer wrote.
var ErrMalformed = errors.New("the unsorted rows of an import are malformed")

// Shape is what rows of one side, relation and pair of types share: the table and the run of their positions, joined.
// Each Packer numbers the shapes as it meets them.
type Shape string

// The flags of a row.
const (
	sameAnchor = 1 << iota
	hasPayload

	flagBits = iota
)

// Bundle is some rows of one slot.
type Bundle struct {
	Slot ident.Slot
	Rows int
	// Encoded is the whole bundle, and packed its rows alone.
	Encoded, packed []byte
}

func appendBundleHead(b []byte, slot ident.Slot, rows, sizeBytes int) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.LittleEndian.AppendUint16(b, uint16(slot)), uint64(rows)), uint64(sizeBytes))
}

// EachBundle visits bundles that lie end to end, until visit fails.
func EachBundle(bundles []byte, visit func(Bundle) error) error {
	for len(bundles) > 2 {
		slot := binary.LittleEndian.Uint16(bundles)
		rows, n := binary.Uvarint(bundles[2:])
		packed, rest, ok := row.Cut(bundles[2+max(n, 0):])
		if !ok || n <= 0 || slot >= ident.Slots || rows > uint64(len(packed)) {
			return ErrMalformed
		}
		if err := visit(Bundle{Slot: ident.Slot(slot), Rows: int(rows), Encoded: bundles[:len(bundles)-len(rest)], packed: packed}); err != nil {
			return err
		}
		bundles = rest
	}
	if len(bundles) > 0 {
		return ErrMalformed
	}
	return nil
}

// packedRow is a row, taken apart.
type packedRow struct {
	shape uint64
	// anchor is nil if it is that of the row before.
	anchor, peer segment.PackedID
	payload      []byte
}

// cut makes r the first row of b.
func (r *packedRow) cut(b []byte) (rest []byte, ok bool) {
	head, n := binary.Uvarint(b)
	if n <= 0 {
		return nil, false
	}
	r.shape, r.anchor, r.payload, rest = head>>flagBits, nil, nil, b[n:]
	if head&sameAnchor == 0 {
		r.anchor, rest = segment.CutPackedID(rest)
	}
	r.peer, rest = segment.CutPackedID(rest)
	if head&hasPayload == 0 {
		return rest, r.peer != nil
	}
	r.payload, rest, ok = row.Cut(rest)
	return rest, ok
}
