package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/loading"
)

// ImportID names a load, or one staging of one part.
type ImportID [16]byte

// Load is what an Import record commits. Where its parts repeat a relationship, the last part's row counts.
type Load struct {
	// ID is zero for an import of one stream.
	ID    ImportID
	Parts []ImportID
	// Touched is an encoded list.Touched, perhaps of inner objects alone, or empty if the rows may be in any list.
	Touched []byte
}

// Name returns the load's ID or, for one stream, that of its staging.
func (l Load) Name() ImportID {
	if l.ID == (ImportID{}) && len(l.Parts) > 0 {
		return l.Parts[0]
	}
	return l.ID
}

// The first byte of an Import record's Data says what follows.
const (
	// The id of one part.
	oneStreamRecord = 1
	// The id of a load, the number of its parts, their ids, and Touched.
	touchedRecord = 3
)

// RecordData returns the Data of the Import record that commits the staging alone, and says nothing of its lists.
// Only old logs have that form, and the tests that stand for them.
func (id ImportID) RecordData() []byte { return append([]byte{oneStreamRecord}, id[:]...) }

// RecordData returns the Data of the Import record that commits the load.
func (l Load) RecordData() []byte {
	data := binary.AppendUvarint(append([]byte{touchedRecord}, l.ID[:]...), uint64(len(l.Parts)))
	for _, id := range l.Parts {
		data = append(data, id[:]...)
	}
	return append(data, l.Touched...)
}

// LoadOf returns what an Import record commits. The result refers to the record.
func LoadOf(record *change.Record) (load Load, _ error) {
	const size = len(ImportID{})
	var parts []byte
	if data := record.Data; len(data) > size {
		switch rest := data[1+size:]; data[0] {
		case oneStreamRecord:
			parts = data[1:]
		case touchedRecord:
			if count, n := binary.Uvarint(rest); n > 0 && count <= uint64((len(rest)-n)/size) {
				end := n + int(count)*size
				load.ID, parts, load.Touched = ImportID(data[1:]), rest[n:end], rest[end:]
			}
		}
	}
	if len(parts) == 0 || len(parts)%size != 0 {
		return Load{}, fmt.Errorf("%w: the import at revision %d was made by a newer release", ErrFormat, record.Revision)
	}
	for id := range slices.Chunk(parts, size) {
		load.Parts = append(load.Parts, ImportID(id))
	}
	return load, nil
}

// loadMetadata is the protobuf encoding of a Struct with one field, up to the 32 characters of its value.
const loadMetadata = "\x0a\x32\x0a\x0cpemba_import\x12\x22\x1a\x20"

// Metadata returns what watchers are told of an import. A Write record has it if it holds a whole load, which was too small to be staged.
func (id ImportID) Metadata() []byte { return hex.AppendEncode([]byte(loadMetadata), id[:]) }

// LoadIn returns the load that a Write record's metadata names. That may follow change.InheritedMark, from format.Level5.
func LoadIn(metadata []byte) (load ImportID, ok bool) {
	digits, ok := bytes.CutPrefix(bytes.TrimPrefix(metadata, []byte{change.InheritedMark}), []byte(loadMetadata))
	if !ok || len(digits) != hex.EncodedLen(len(load)) {
		return load, false
	}
	_, err := hex.Decode(load[:], digits)
	return load, err == nil
}

// CommittedAt returns the last revision that committed a load which the ID stands for, or zero if none has up to the applied one.
func (t *timeline) CommittedAt(load ImportID) (tuple.Revision, error) {
	return t.lastLoad(loading.ID(load).Significant())
}

// CommittedAsAnyRun is CommittedAt for a load of the same content that named no run.
func (t *timeline) CommittedAsAnyRun(load ImportID) (tuple.Revision, error) {
	anyRun := loading.ID(load).AnyRun()
	return t.lastLoad(anyRun[:])
}

// ErrLoadsUnknown reports that the store has started from a checkpoint, and IngestTimeline has yet to give it the loads before that.
var ErrLoadsUnknown = errors.New("this node has yet to copy the names of past imports from another")

func (t *timeline) lastLoad(prefix []byte) (revision tuple.Revision, _ error) {
	var unknown error
	err := t.iterate(within(loads.key(0), loads.end()), func(it *pebble.Iterator) {
		unknown = checkLoadsKnown(it)
		for valid := it.Last(); valid && revision == 0 && unknown == nil; valid = it.Prev() {
			if bytes.HasPrefix(it.Value(), prefix) {
				revision = tuple.Revision(numberOf(it.Key()))
			}
		}
	})
	return revision, cmp.Or(err, unknown)
}

// HasOnlyLoads reports whether every load up to the applied revision is certainly one of these.
func (t *timeline) HasOnlyLoads(ids []loading.ID) bool {
	known := map[loading.ID]bool{}
	for _, id := range ids {
		known[id] = true
	}
	only := false
	err := t.iterate(within(loads.key(0), loads.end()), func(it *pebble.Iterator) {
		only = checkLoadsKnown(it) == nil
		for valid := it.First(); valid && only; valid = it.Next() {
			var name loading.ID
			copy(name[:], it.Value())
			only = known[name] || name.IsLack()
		}
	})
	return only && err == nil
}

// LoadsThrough returns the names of the loads up to a revision that has been applied. With ErrLoadsUnknown, they may not be all.
func (t *timeline) LoadsThrough(last tuple.Revision) (names []loading.ID, _ error) {
	var unknown error
	err := t.iterate(within(loads.key(0), loads.key(uint64(last)+1)), func(it *pebble.Iterator) {
		unknown = checkLoadsKnown(it)
		for valid := it.SeekGE(loads.key(1)); valid; valid = it.Next() {
			var name loading.ID
			copy(name[:], it.Value())
			names = append(names, name)
		}
	})
	return names, cmp.Or(err, unknown)
}

// checkLoadsKnown judges what one iterator sees, so that no Reset can come in between.
func checkLoadsKnown(it *pebble.Iterator) error {
	if it.SeekGE(unknownLoadsKey) && bytes.Equal(it.Key(), unknownLoadsKey) {
		return ErrLoadsUnknown
	}
	return nil
}

// KnowsLoads reports whether the store has every load up to the applied revision.
func (t *timeline) KnowsLoads() bool {
	unknown, err := t.get(unknownLoadsKey)
	return err == nil && unknown == nil
}

// markUnknownLoads is for a store of an earlier release, which showed that it lacked loads only by a hole in its times.
func (t *timeline) markUnknownLoads() error {
	if t.Applied() < max(1, t.Oldest()) || !t.KnowsLoads() || t.HasTimeline() {
		return t.Err()
	}
	return t.write(pebble.NoSync, func(b *batch) { b.set(unknownLoadsKey, uvarint(uint64(t.Applied()))) })
}

// NeverImported reports whether the store has seen every record up to the applied revision, and none was an Import.
// One that an earlier release began cannot tell.
func (t *timeline) NeverImported() bool {
	marked, err := t.get(unimportedKey)
	return err == nil && marked != nil
}
