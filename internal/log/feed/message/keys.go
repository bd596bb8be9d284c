package message

import (
	"encoding/binary"

	"quillhouse.example/pemba/internal/log/voter/sequence"
	"quillhouse.example/pemba/internal/model/tuple"
)

// EncodeKeys returns the reply to KeysMethod.
func EncodeKeys(keys []sequence.Keyed) (encoded []byte) {
	for _, k := range keys {
		encoded = append(append(encoded, k.Key[:]...), k.Digest[:]...)
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(k.Revision)), uint64(k.Result))
	}
	return encoded
}

// DecodeKeys reads what EncodeKeys wrote.
func DecodeKeys(encoded []byte) (keys []sequence.Keyed, _ error) {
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
