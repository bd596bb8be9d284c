package store

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

// ImportID names a load, or one staging of one part.
type ImportID [16]byte

// Load is what an Import record commits. Where its parts repeat a relationship, the last part's row counts.
type Load struct {
	// ID is zero for an import of one stream.
	ID    ImportID
	Parts []ImportID
}

// Name returns the load's ID or, for one stream, that of its staging.
func (l Load) Name() ImportID {
	if l.ID == (ImportID{}) && len(l.Parts) > 0 {
		return l.Parts[0]
	}
	return l.ID
}

// The first byte of an Import record's Data. A series of ids follows: one part's, or a load's and its parts'.
const (
	oneStreamRecord = 1
	loadRecord      = 2
)

// RecordData returns the Data of the Import record that commits the staging alone.
func (id ImportID) RecordData() []byte { return append([]byte{oneStreamRecord}, id[:]...) }

// RecordData returns the Data of the Import record that commits the load.
func (l Load) RecordData() []byte {
	data := append([]byte{loadRecord}, l.ID[:]...)
	for _, id := range l.Parts {
		data = append(data, id[:]...)
	}
	return data
}

// LoadOf returns what an Import record commits.
func LoadOf(record *change.Record) (Load, error) {
	const size = len(ImportID{})
	if len(record.Data) > size && len(record.Data)%size == 1 {
		var ids []ImportID
		for id := range slices.Chunk(record.Data[1:], size) {
			ids = append(ids, ImportID(id))
		}
		switch record.Data[0] {
		case oneStreamRecord:
			return Load{Parts: ids}, nil
		case loadRecord:
			return Load{ID: ids[0], Parts: ids[1:]}, nil
		}
	}
	return Load{}, fmt.Errorf("%w: the import at revision %d was made by a newer release", ErrFormat, record.Revision)
}

// loadMetadata is the protobuf encoding of a Struct with one field, up to the 32 characters of its value.
const loadMetadata = "\x0a\x32\x0a\x0cpemba_import\x12\x22\x1a\x20"

// Metadata returns what watchers are told of an import. A Write record has it if it holds a whole load, which was too small to be staged.
func (id ImportID) Metadata() []byte { return hex.AppendEncode([]byte(loadMetadata), id[:]) }

func loadIn(metadata []byte) (load ImportID, ok bool) {
	digits, ok := bytes.CutPrefix(metadata, []byte(loadMetadata))
	if !ok || len(digits) != hex.EncodedLen(len(load)) {
		return load, false
	}
	_, err := hex.Decode(load[:], digits)
	return load, err == nil
}

// CommittedAt returns the revision that committed a load, or zero if none has up to the applied one.
func (s *Store) CommittedAt(load ImportID) (revision tuple.Revision, _ error) {
	if _, err := s.TimeAt(max(1, s.Oldest())); err != nil {
		return 0, fmt.Errorf("this node has yet to copy the record of past imports: %w", err)
	}
	err := s.iterate(within(loads.key(0), loads.end()), func(it *pebble.Iterator) {
		for valid := it.Last(); valid && revision == 0; valid = it.Prev() {
			if bytes.Equal(it.Value(), load[:]) {
				revision = tuple.Revision(numberOf(it.Key()))
			}
		}
	})
	return revision, err
}
