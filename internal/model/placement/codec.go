package placement

import (
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
)

// Encode returns the placement as it is proposed: a byte for the cluster's format, then the members in CBOR.
// The format also covers this encoding, and the way that tables are derived from members.
func (p *Placement) Encode() ([]byte, error) {
	members, err := cbor.Marshal(p.members)
	return append([]byte{byte(p.format)}, members...), err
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
	_, encoded := change.SplitPlacement(data)
	if err := cbor.Unmarshal(encoded, &members); err != nil {
		return nil, fmt.Errorf("decode the placement: %w", err)
	}
	return build(level, members)
}

// Count returns how many members an encoded placement has.
func Count(data []byte) (int, error) {
	p, err := Decode(data)
	if err != nil {
		return 0, err
	}
	return len(p.members), nil
}
