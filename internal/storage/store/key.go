package store

import (
	"encoding/binary"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
)

// Pebble holds the rows of the history. The part of a key up to the run is what the Bloom filters hold.
//
//	key     'x' | position | version (6)
//	value   the revision that replaced it | value
const (
	versionBytes = 6
	historyMark  = 'x'
)

var (
	// deltaStart and deltaEnd bound all positions.
	deltaStart   = []byte{byte(row.ByResource)}
	deltaEnd     = []byte{byte(row.BySubject) + 1}
	historyStart = []byte{historyMark}
	historyEnd   = []byte{historyMark + 1}
)

// prefixLen is Pebble's Split. It is also given keys that are not rows, and keys cut short.
func prefixLen(key []byte) int {
	if len(key) > 0 && key[0] >= byte(row.ByResource) {
		return row.AnchorLen(key)
	}
	return len(key)
}

// maxVersion less a row's revision ends its key, so that the newest sorts first.
const maxVersion = 1<<(8*versionBytes) - 1

func appendVersion(b []byte, revision tuple.Revision) []byte {
	v := maxVersion - revision
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(b, uint16(v>>32)), uint32(v))
}

// splitVersion takes apart a key that isVersioned.
func splitVersion(key []byte) (row.Position, tuple.Revision) {
	n := len(key) - versionBytes
	return key[:n], maxVersion - tuple.Revision(binary.BigEndian.Uint64(key[n-2:])&maxVersion)
}

func isVersioned(key []byte) bool { return row.AnchorLen(key)+versionBytes < len(key) }

// nextSlot returns the first of the slots that is not before the given one, or one past the last.
func nextSlot(slots *ident.SlotSet, slot ident.Slot) ident.Slot {
	for slot < ident.Slots && !slots.Has(slot) {
		if slots[slot/64] == 0 {
			slot |= 63
		}
		slot++
	}
	return slot
}
