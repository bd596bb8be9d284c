package segment

import (
	"bytes"
	"encoding/binary"
)

// PackedID is an object's id with its form, for rows that are on their way to a segment. One id has only one.
type PackedID []byte

// AppendPackedID appends the PackedID of an id.
func AppendPackedID(b []byte, id string) []byte {
	var text, room [128]byte
	packed, f := pack(room[:0], append(text[:0], id...))
	return append(binary.AppendUvarint(b, uint64(f)), packed...)
}

// CutPackedID reads what AppendPackedID wrote. It returns nil if that is malformed.
func CutPackedID(b []byte) (id PackedID, rest []byte) {
	f, rest := PackedID(b).split()
	size := f.packedBytes()
	if size <= 0 || size > len(rest) || f.alphabet() == base64Text {
		return nil, nil
	}
	return b[:len(b)-len(rest)+size], rest[size:]
}

func (id PackedID) split() (form, []byte) {
	f, n := binary.Uvarint(id)
	return form(f), id[max(n, 0):]
}

// AppendTo appends the id as it was before it was packed.
func (id PackedID) AppendTo(b []byte) []byte {
	f, packed := id.split()
	return unpack(b, packed, f)
}

// Compare orders ids as their texts are ordered.
func (id PackedID) Compare(other PackedID) int {
	f, packed := id.split()
	otherForm, otherPacked := other.split()
	bothPlain := f.alphabet() == plainText && otherForm.alphabet() == plainText
	if f == otherForm || bothPlain {
		return bytes.Compare(packed, otherPacked)
	}
	var text, otherText [128]byte
	return bytes.Compare(unpack(text[:0], packed, f), unpack(otherText[:0], otherPacked, otherForm))
}
