// Package row defines the form in which relationships pass between the parts of storage, and between nodes.
//
// Each relationship is stored twice: under its resource, and under its subject. The object that a copy is
// stored under is its anchor, and the one at the other end its peer. A row is one such copy:
//
//	position  table: side, anchor type, 0 | anchor ID (16) | run: relation, 0, peer type, 0, subject relation, 0 | peer id, 0
//	value     length of the anchor's id, the anchor's id, the payload unless it is zero; or nothing, for a deletion
//
// Names never hold a zero byte, so positions sort as plain bytes.
package row

import (
	"bytes"
	"encoding/binary"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

// IDBytes is the size of an anchor's ID.
const IDBytes = 16

// Side says which end of a relationship a copy is stored under.
type Side byte

// The two sides. Their values are stored.
const (
	ByResource Side = 'r'
	BySubject  Side = 's'
)

// Sides lists both, in order.
var Sides = [...]Side{ByResource, BySubject}

// Ends returns the anchor of the side's copy, and its peer.
func (side Side) Ends(k *tuple.Key) (anchor, peer *tuple.Object) {
	if side == ByResource {
		return &k.Resource, &k.Subject.Object
	}
	return &k.Subject.Object, &k.Resource
}

// Position orders the copies of relationships. It compares as bytes, and is the same on every node.
type Position []byte

// AppendName appends one name of a position.
func AppendName(b []byte, name string) []byte { return append(append(b, name...), 0) }

// AppendTable appends what the positions of one side and type start with.
func AppendTable(b []byte, side Side, anchorType string) []byte {
	return AppendName(append(b, byte(side)), anchorType)
}

// AppendID appends an anchor's ID.
func AppendID(b []byte, id ident.ID) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, id.Hi), id.Lo)
}

// AppendAnchor appends what the positions of one anchor start with.
func AppendAnchor(b []byte, side Side, anchorType string, anchor ident.ID) []byte {
	return AppendID(AppendTable(b, side, anchorType), anchor)
}

// AppendPosition appends the position of a relationship's copy under the anchor with the given ID.
func AppendPosition(b []byte, side Side, id ident.ID, k *tuple.Key) []byte {
	anchor, peer := side.Ends(k)
	b = AppendName(AppendAnchor(b, side, anchor.Type, id), k.Relation)
	return AppendName(AppendName(AppendName(b, peer.Type), k.Subject.Relation), peer.ID)
}

// AppendValue appends the value of a relationship's copy.
func AppendValue(b []byte, side Side, t *tuple.Tuple) []byte {
	anchor, _ := side.Ends(&t.Key)
	b = tuple.AppendString(b, anchor.ID)
	if t.IsPlain() {
		return b
	}
	return tuple.AppendPayload(b, t.Payload)
}

// TableLen returns the length of a position up to its anchor's ID, or zero if it ends before its type does.
func TableLen(position []byte) int { return bytes.IndexByte(position, 0) + 1 }

// AnchorLen returns the length of a position up to its run. It may be given one that is cut short.
func AnchorLen(position []byte) int {
	if n := TableLen(position); n > 0 {
		return min(n+IDBytes, len(position))
	}
	return len(position)
}

// AnchorOf returns the ID of a position's anchor.
func AnchorOf(position []byte) ident.ID { return ReadID(position[TableLen(position):]) }

// ReadID reverses AppendID.
func ReadID(b []byte) ident.ID {
	return ident.ID{Hi: binary.BigEndian.Uint64(b), Lo: binary.BigEndian.Uint64(b[8:])}
}

// IsWhole reports whether what follows a position's anchor goes on to the end of its peer.
func IsWhole(afterAnchor []byte) bool {
	return bytes.Count(afterAnchor, []byte{0}) == 4 && afterAnchor[len(afterAnchor)-1] == 0
}

// IsSound reports whether a row from another node is well formed, and in one of the slots.
func IsSound(position Position, value []byte, slots *ident.SlotSet) bool {
	n := AnchorLen(position)
	if n == len(position) || (position[0] != byte(ByResource) && position[0] != byte(BySubject)) ||
		!slots.Has(AnchorOf(position).Slot()) || !IsWhole(position[n:]) {
		return false
	}
	name, _, err := DecodeValue(value)
	return position[len(position)-2] != 0 && (len(value) == 0 || (err == nil && len(name) > 0))
}

// AppendSlotStart appends the least key of a slot within the table of a position. The slot may be one past the last.
func AppendSlotStart(b, position []byte, slot ident.Slot) []byte {
	if b = append(b, position[:TableLen(position)]...); slot == ident.Slots {
		return Past(b)
	}
	return AppendID(b, slot.FirstID())
}

// Past turns b, which ends with a name, into the least key after all keys that start with b.
func Past(b []byte) []byte {
	b[len(b)-1] = 1
	return b
}
