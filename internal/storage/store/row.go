package store

import (
	"bytes"
	"encoding/binary"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
)

// A row is one version of one copy of a relationship:
//
//	key    side, anchor type, 0, anchor ID (16) | relation, 0, peer type, 0, subject relation, 0, peer id, 0 | version (6)
//	value  length of the anchor's id, the anchor's id, the payload unless it is zero; or nothing, for a deletion
//
// The first part of the key is its prefix, which the bloom filters hold. The first two parts are its
// position. Names never hold a zero byte, so no prefix starts another and keys sort as plain bytes.
const (
	idBytes      = 16
	versionBytes = 6
)

// Side says which end of a relationship a copy is stored under.
type Side byte

// The two sides. Their values are stored.
const (
	ByResource Side = 'r'
	BySubject  Side = 's'
)

var (
	sides     = [...]Side{ByResource, BySubject}
	rowsStart = []byte{byte(ByResource)}
	rowsEnd   = []byte{byte(BySubject) + 1}
)

// Position orders the copies of relationships. It compares as bytes, and is the same on every node.
type Position []byte

// ends returns the anchor of the side's copy, and its peer.
func (side Side) ends(k *tuple.Key) (anchor, peer *tuple.Object) {
	if side == ByResource {
		return &k.Resource, &k.Subject.Object
	}
	return &k.Subject.Object, &k.Resource
}

func appendName(b []byte, name string) []byte { return append(append(b, name...), 0) }

func appendType(b []byte, side Side, anchorType string) []byte {
	return appendName(append(b, byte(side)), anchorType)
}

func appendID(b []byte, id ident.ID) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, id.Hi), id.Lo)
}

func appendPrefix(b []byte, side Side, anchorType string, anchor ident.ID) []byte {
	return appendID(appendType(b, side, anchorType), anchor)
}

func appendPosition(b []byte, side Side, id ident.ID, k *tuple.Key) []byte {
	anchor, peer := side.ends(k)
	b = appendName(appendPrefix(b, side, anchor.Type, id), k.Relation)
	return appendName(appendName(appendName(b, peer.Type), k.Subject.Relation), peer.ID)
}

func appendValue(b []byte, side Side, t *tuple.Tuple) []byte {
	anchor, _ := side.ends(&t.Key)
	b = tuple.AppendString(b, anchor.ID)
	if t.Payload == (tuple.Payload{}) {
		return b
	}
	return tuple.AppendPayload(b, t.Payload)
}

// typeLen returns the length of a row key up to its anchor's ID.
func typeLen(key []byte) int { return bytes.IndexByte(key, 0) + 1 }

// prefixLen is Pebble's Split. It is also given keys that are not rows, and keys cut short.
func prefixLen(key []byte) int {
	if n := typeLen(key); n > 0 && key[0] >= byte(ByResource) {
		return min(n+idBytes, len(key))
	}
	return len(key)
}

func anchorOf(key []byte) ident.ID {
	id := key[typeLen(key):]
	return ident.ID{Hi: binary.BigEndian.Uint64(id), Lo: binary.BigEndian.Uint64(id[8:])}
}

// isRow reports whether key is long enough for anchorOf and splitVersion.
func isRow(key []byte) bool {
	return prefixLen(key)+versionBytes < len(key) && key[0] <= byte(BySubject)
}

// isSound reports whether a row from another node is well formed, and in one of the slots.
func isSound(position Position, value []byte, slots *ident.SlotSet) bool {
	if !isRow(position) || !slots.Has(anchorOf(position).Slot()) ||
		position[len(position)-1] != 0 || bytes.Count(position[prefixLen(position):], []byte{0}) != 4 {
		return false
	}
	_, _, err := decodeValue(value)
	return err == nil || len(value) == 0
}

// slotStart returns the least key of a slot within the type of key. The slot may be one past the last.
func slotStart(key []byte, slot ident.Slot) []byte {
	start := bytes.Clone(key[:typeLen(key)])
	if slot == ident.Slots {
		return past(start)
	}
	return appendID(start, slot.FirstID())
}

// past turns b, which ends with a name, into the least key after all keys that start with b.
func past(b []byte) []byte {
	b[len(b)-1] = 1
	return b
}

// version is the end of a row's key. A written row holds its revision, inverted so that the newest
// sorts first. An imported row is built before its revision is known, so it holds the import's tag
// instead. Tags sort before revisions.
type version uint64

const maxVersion version = 1<<(8*versionBytes) - 1

func writtenAt(revision tuple.Revision) version { return maxVersion - version(revision) }

func (v version) isTag() bool { return v <= maxVersion/2 }

func appendVersion(b []byte, v version) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(b, uint16(v>>32)), uint32(v))
}

func splitVersion(key []byte) (Position, version) {
	n := len(key) - versionBytes
	return key[:n], version(binary.BigEndian.Uint64(key[n-2:])) & maxVersion
}

// Edge is a relationship as seen from its anchor. It and its slices are valid only during a visit.
//
// A run is the edges of one anchor that share Relation, PeerType and SubjectRelation. Within a run
// edges come in order of PeerID, so the wildcard comes first.
type Edge struct {
	Relation, PeerType, SubjectRelation, PeerID []byte
	// AnchorID is the anchor's own id, by name.
	AnchorID []byte
	Payload  tuple.Payload
	// NewRun is set on the first edge of each run.
	NewRun bool
}

func (e *Edge) decode(position Position, value []byte) error {
	rest := position[prefixLen(position):]
	for _, field := range [...]*[]byte{&e.Relation, &e.PeerType, &e.SubjectRelation, &e.PeerID} {
		n := bytes.IndexByte(rest, 0)
		if n < 0 {
			return disk.ErrCorrupt
		}
		*field, rest = rest[:n], rest[n+1:]
	}
	var err error
	e.AnchorID, e.Payload, err = decodeValue(value)
	return err
}

func decodeValue(value []byte) (anchorID []byte, payload tuple.Payload, err error) {
	anchorID, rest, ok := cutString(value)
	if !ok {
		return nil, payload, disk.ErrCorrupt
	}
	if len(rest) > 0 {
		payload, err = tuple.DecodePayload(rest)
	}
	return anchorID, payload, err
}

// cutString reads what tuple.AppendString wrote.
func cutString(b []byte) (s, rest []byte, ok bool) {
	size, n := binary.Uvarint(b)
	if n <= 0 || size > uint64(len(b)-n) {
		return nil, nil, false
	}
	return b[n : n+int(size)], b[n+int(size):], true
}

// tuple returns the whole relationship, given the position that e was decoded from.
func (e *Edge) tuple(position Position) (t tuple.Tuple) {
	e.overwrite(&t, position)
	return t
}

// overwrite makes t the whole relationship. It keeps the names that t already has right, so that a scan
// allocates little more than one id a row.
func (e *Edge) overwrite(t *tuple.Tuple, position Position) {
	set := func(name *string, to []byte) {
		if *name != string(to) {
			*name = string(to)
		}
	}
	anchor, peer := Side(position[0]).ends(&t.Key)
	set(&anchor.Type, position[1:typeLen(position)-1])
	set(&anchor.ID, e.AnchorID)
	set(&t.Relation, e.Relation)
	set(&t.Subject.Relation, e.SubjectRelation)
	set(&peer.Type, e.PeerType)
	set(&peer.ID, e.PeerID)
	t.Payload = e.Payload
}
