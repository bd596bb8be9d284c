package token

import (
	"encoding/binary"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"quillhouse.example/pemba/internal/model/tuple"
)

// The values of a term's last byte.
const (
	plainTerm = iota
	mergedTerm
	lastingTerm
)

// AppendTerms appends a list of terms.
func AppendTerms(b []byte, terms Terms) []byte {
	b = binary.AppendUvarint(b, uint64(len(terms)))
	for _, t := range terms {
		for _, n := range []uint64{uint64(t.First), uint64(t.Epoch), uint64(t.Number)} {
			b = binary.AppendUvarint(b, n)
		}
		switch {
		case t.Merged:
			b = append(b, mergedTerm)
		case t.Lasting:
			b = append(b, lastingTerm)
		default:
			b = append(b, plainTerm)
		}
	}
	return b
}

// ReadTerms reads what AppendTerms wrote.
func ReadTerms(d *tuple.Decoder) (terms Terms) {
	for range d.Count() {
		t := Term{First: tuple.Revision(d.Uvarint()), Epoch: EpochID(d.Uvarint()), Number: uint32(d.Uvarint())}
		kind := d.Byte()
		t.Merged, t.Lasting = kind == mergedTerm, kind == lastingTerm
		terms = append(terms, t)
	}
	return terms
}

// MarshalCBOR writes a list that can grow long as one string, and any other as format.Level4 has it.
func (ts Terms) MarshalCBOR() ([]byte, error) {
	if slices.ContainsFunc(ts, Term.isLasting) {
		return cbor.Marshal(AppendTerms(nil, ts))
	}
	return cbor.Marshal([]Term(ts))
}

// UnmarshalCBOR reads what MarshalCBOR wrote.
func (ts *Terms) UnmarshalCBOR(data []byte) error {
	const byteString = 2 // CBOR's major type.
	if data[0]>>5 != byteString {
		return cbor.Unmarshal(data, (*[]Term)(ts))
	}
	var packed []byte
	if err := cbor.Unmarshal(data, &packed); err != nil {
		return err
	}
	d := tuple.NewDecoder(string(packed))
	*ts = ReadTerms(&d)
	return d.Finish()
}
