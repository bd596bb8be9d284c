package row

import (
	"bytes"
	"encoding/binary"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
)

// Edge is a row, taken apart. Its slices refer to the position and the value.
//
// A run is the edges of one anchor that share Relation, PeerType and SubjectRelation. Within a run
// edges come in order of PeerID, so the wildcard comes first.
type Edge struct {
	Side                                        Side
	AnchorType                                  []byte
	Relation, PeerType, SubjectRelation, PeerID []byte
	// AnchorID is the anchor's own id, by name. A deletion has neither that nor a Payload.
	AnchorID []byte
	Payload  tuple.Payload
}

// Decode makes e the edge of a row.
func (e *Edge) Decode(position Position, value []byte) (err error) {
	table := TableLen(position)
	if table < 2 || len(position) < table+IDBytes {
		return disk.ErrCorrupt
	}
	e.Side, e.AnchorType, e.AnchorID, e.Payload = Side(position[0]), position[1:table-1], nil, tuple.Payload{}
	rest := position[table+IDBytes:]
	for _, field := range [...]*[]byte{&e.Relation, &e.PeerType, &e.SubjectRelation, &e.PeerID} {
		n := bytes.IndexByte(rest, 0)
		if n < 0 {
			return disk.ErrCorrupt
		}
		*field, rest = rest[:n], rest[n+1:]
	}
	if len(value) > 0 {
		e.AnchorID, e.Payload, err = DecodeValue(value)
	}
	return err
}

// Overwrite makes t the whole relationship. It keeps the names that t already has right, so that a scan
// allocates little more than one id a row.
func (e *Edge) Overwrite(t *tuple.Tuple) {
	set := func(name *string, to []byte) {
		if *name != string(to) {
			*name = string(to)
		}
	}
	anchor, peer := e.Side.Ends(&t.Key)
	set(&anchor.Type, e.AnchorType)
	set(&anchor.ID, e.AnchorID)
	set(&t.Relation, e.Relation)
	set(&t.Subject.Relation, e.SubjectRelation)
	set(&peer.Type, e.PeerType)
	set(&peer.ID, e.PeerID)
	t.Payload = e.Payload
}

// DecodeTuple returns the relationship that a row is a copy of.
func DecodeTuple(position Position, value []byte) (t tuple.Tuple, _ error) {
	var e Edge
	err := e.Decode(position, value)
	e.Overwrite(&t)
	return t, err
}

// DecodeValue reverses AppendValue.
func DecodeValue(value []byte) (anchorID []byte, payload tuple.Payload, err error) {
	anchorID, rest, ok := Cut(value)
	if !ok {
		return nil, payload, disk.ErrCorrupt
	}
	if len(rest) > 0 {
		payload, err = tuple.DecodePayload(rest)
	}
	return anchorID, payload, err
}

// Cut reads what tuple.AppendString wrote.
func Cut(b []byte) (s, rest []byte, ok bool) {
	if len(b) > 0 && int(b[0]) < min(len(b), 0x80) {
		return b[1 : 1+b[0]], b[1+b[0]:], true
	}
	size, n := binary.Uvarint(b)
	if n <= 0 || size > uint64(len(b)-n) {
		return nil, nil, false
	}
	return b[n : n+int(size)], b[n+int(size):], true
}

// HasPrefix reports whether a name starts with the prefix.
func HasPrefix(name []byte, prefix string) bool {
	return string(name[:min(len(name), len(prefix))]) == prefix
}
