package placement

import (
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/succession"
)

// Encode returns the placement as it is proposed: a byte for the cluster's format, then the members and any
// promotion in CBOR. The format also covers this encoding, and the way that tables are derived from members.
func (p *Placement) Encode() ([]byte, error) {
	members, err := cbor.Marshal(p.members)
	encoded := append([]byte{byte(p.format)}, members...)
	if err != nil || p.promotion.Number == 0 || p.format < format.Level6 {
		return encoded, err
	}
	promotion, err := cbor.Marshal(p.promotion)
	return append(encoded, promotion...), err
}

// Decode is the inverse of Encode. It is where a node finds that it is too old for its cluster.
func Decode(data []byte) (*Placement, error) {
	if len(data) == 0 {
		return nil, errors.New("the placement is empty")
	}
	level := format.Level(data[0])
	if level < format.Level1 || level > format.Newest {
		return nil, fmt.Errorf("the cluster has format %d, but this version of pemba reads only up to format %d: upgrade it",
			level, format.Newest)
	}
	var members []Member
	var promotion succession.Promotion
	_, encoded := change.SplitPlacement(data)
	rest, err := cbor.UnmarshalFirst(encoded, &members)
	if err == nil && len(rest) > 0 {
		err = cbor.Unmarshal(rest, &promotion)
	}
	if err != nil {
		return nil, fmt.Errorf("decode the placement: %w", err)
	}
	p, err := build(level, members)
	if err != nil {
		return nil, err
	}
	return p.WithPromotion(promotion), nil
}

// Count returns how many members an encoded placement has.
func Count(data []byte) (int, error) {
	p, err := Decode(data)
	if err != nil {
		return 0, err
	}
	return len(p.members), nil
}
