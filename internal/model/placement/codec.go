package placement

import (
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

// formatVersion covers both the encoding and the way that tables are derived from members.
const formatVersion = 1

// Encode returns the placement as the log stores it: a version byte, then the members in CBOR.
func (p *Placement) Encode() ([]byte, error) {
	members, err := cbor.Marshal(p.members)
	return append([]byte{formatVersion}, members...), err
}

// Decode is the inverse of Encode.
func Decode(data []byte) (*Placement, error) {
	if len(data) == 0 {
		return nil, errors.New("the placement is empty")
	}
	if data[0] != formatVersion {
		return nil, fmt.Errorf("the placement has format %d, but this version of pemba reads only format %d: upgrade it",
			data[0], formatVersion)
	}
	var members []Member
	if err := cbor.Unmarshal(data[1:], &members); err != nil {
		return nil, fmt.Errorf("decode the placement: %w", err)
	}
	return New(members)
}

// Count returns how many members an encoded placement has.
func Count(data []byte) (int, error) {
	p, err := Decode(data)
	if err != nil {
		return 0, err
	}
	return len(p.members), nil
}
