package message

import (
	"encoding/binary"
	"time"

	"quillhouse.example/pemba/internal/log/voter/sequence"
	"quillhouse.example/pemba/internal/model/change"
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

// KeyPage is the reply to KeyPageMethod.
type KeyPage struct {
	Keys []change.KeptKey
	// Next is the position of the next page, which only the same voter can read. It is empty after the last.
	Next []byte
}

// Encode returns the page as it is sent.
func (p KeyPage) Encode() []byte {
	encoded := tuple.AppendString(nil, p.Next)
	for _, k := range p.Keys {
		encoded = append(append(encoded, k.Key[:]...), k.Digest[:]...)
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(k.Age/time.Second)), uint64(k.Result))
	}
	return encoded
}

// DecodeKeyPage reads what Encode wrote.
func DecodeKeyPage(encoded []byte) (p KeyPage, _ error) {
	d := tuple.NewDecoder(string(encoded))
	p.Next = []byte(d.Fixed(d.Uvarint()))
	for d.Len() > 0 && d.Err() == nil {
		var k change.KeptKey
		copy(k.Key[:], d.Fixed(uint64(len(k.Key))))
		copy(k.Digest[:], d.Fixed(uint64(len(k.Digest))))
		k.Age, k.Result = time.Duration(d.Uvarint())*time.Second, uint32(d.Uvarint())
		p.Keys = append(p.Keys, k)
	}
	return p, d.Finish()
}
