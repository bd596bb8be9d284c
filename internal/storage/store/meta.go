package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

// format is the version of the store's keys and values. migrate.go describes the ones before.
const format = 4

// Pebble's keys. The timeline's come last.
var (
	formatKey    = []byte("Aformat")
	clusterKey   = []byte("Acluster")
	appliedKey   = []byte("Aapplied")
	oldestKey    = []byte("Aoldest")
	stateKey     = []byte("Astate")
	manifestKey  = []byte("Alayers")
	extentsKey   = []byte("Adelta")
	termsKey     = []byte("Aterms")
	migratingKey = []byte("Amigrating")
	// slottedClusterKey takes the place of clusterKey if the cluster has a slot key, so that an earlier version fails to open the store.
	slottedClusterKey = []byte("Aslotted")
	// unimportedKey is there from the log's first record until its first Import.
	unimportedKey = []byte("Aunimported")
	// mergedLoadsKey is there from MergeLoads until a Reset.
	mergedLoadsKey = []byte("Amergedloads")
	// scrubbedKey is there if no file of Pebble's has rows, not even deleted ones.
	scrubbedKey = []byte("Ascrubbed")

	timelineStart = []byte{byte(placements)}
	// unknownLoadsKey holds a revision up to which the store may lack loads. It is absent if the store has them all.
	unknownLoadsKey = loads.key(0)
)

// series is the first byte of a family of keys that continue with a number.
type series byte

const (
	// stagedPartitions continues with a partition's id instead.
	stagedPartitions series = 'H'
	// importTags maps a partition's tag to its revision, in format 1.
	importTags series = 'I'
	// placements and schemas map a record's revision to its content.
	placements series = 'P'
	schemas    series = 'S'
	// authors holds the names of recent writers, as authors.go says.
	authors series = 'Q'
	// loads maps a record's revision to the load that it committed. It outlasts the rest of the timeline.
	loads series = 'R'
	// times maps the last revision of a batch to the times of its records.
	times series = 'T'
)

func (s series) key(n uint64) []byte { return binary.BigEndian.AppendUint64([]byte{byte(s)}, n) }
func (s series) end() []byte         { return []byte{byte(s) + 1} }
func numberOf(key []byte) uint64     { return binary.BigEndian.Uint64(key[1:]) }

func uvarint(n uint64) []byte { return binary.AppendUvarint(nil, n) }

func errFormat(found, known uint64) error {
	return fmt.Errorf("%w: it has version %d and this program knows only up to %d; run a newer release", ErrFormat, found, known)
}

// ErrFormat reports data that a newer release wrote.
var ErrFormat = errors.New("unknown storage format")

// State returns what SetState last stored, or nil.
func (s *Store) State() ([]byte, error) { return s.get(stateKey) }

// SetState durably stores the caller's own account of this disk, such as which slots are whole.
// Everything written before it becomes durable too.
func (s *Store) SetState(state []byte) error {
	if _, err := s.Sync(); err != nil {
		return err
	}
	return s.write(pebble.Sync, func(b *batch) { b.set(stateKey, state) })
}

// load fills in a store that has just been opened.
func (s *Store) load(config Config) error {
	s.head.Store(&change.Checkpoint{})
	old := &migration{s}
	for _, step := range []func() error{
		s.raiseFormat, s.loadOldest, s.loadHead, s.clearScratch, s.loadLayers, s.loadPartitions, s.tidySegments,
		old.finish, old.moveHistory, s.openDelta, old.moveDelta, s.loadDeltas, s.forgetUnsavedTimes, s.markUnknownLoads,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	if _, err := s.Sync(); err != nil {
		return err
	}
	return old.scrub(config)
}

func (d *database) raiseFormat() error {
	found, err := d.getNumber(formatKey)
	switch {
	case err != nil || found == format:
		return err
	case found > format:
		return errFormat(found, format)
	}
	return d.write(pebble.Sync, func(b *batch) {
		if b.set(formatKey, uvarint(format)); found == 1 {
			b.set(migratingKey, uvarint(found))
		}
		if found == 0 {
			b.set(scrubbedKey, uvarint(1))
		} else {
			b.delete(scrubbedKey)
		}
	})
}

func (t *timeline) loadOldest() error {
	oldest, err := t.getNumber(oldestKey)
	t.oldest.Store(oldest)
	return err
}

func (t *timeline) loadHead() error {
	applied, err := t.get(appliedKey)
	if applied == nil {
		return err
	}
	var head change.Checkpoint
	d := tuple.NewDecoder(string(applied))
	head.Revision, head.Time = tuple.Revision(d.Uvarint()), tuple.Time(d.Uvarint())
	cluster, err := t.get(slottedClusterKey)
	if cluster == nil && err == nil {
		cluster, err = t.get(clusterKey)
	}
	if err != nil || head.Revision == 0 {
		return err
	}
	head.Cluster, err = ident.ClusterFrom(cluster)
	var text []byte
	var schemaErr, placementErr error
	head.SchemaRevision, text, schemaErr = t.latest(schemas, head.Revision)
	head.PlacementRevision, head.Placement, placementErr = t.latest(placements, head.Revision)
	head.SchemaText = string(text)
	terms, termsErr := t.get(termsKey)
	if terms != nil {
		termsErr = cbor.Unmarshal(terms, &head.Terms)
	}
	t.head.Store(&head)
	return errors.Join(d.Finish(), err, schemaErr, placementErr, termsErr)
}

// advance moves head over the records, and stores all that they change but the rows and the applied revision.
func (b *batch) advance(head *change.Checkpoint, records []change.Record) {
	for i := range records {
		switch record := &records[i]; record.Kind {
		case change.Genesis:
			head.Cluster = *record.Cluster
			b.setCluster(head)
			b.set(unimportedKey, uvarint(1))
		case change.Schema:
			head.SchemaRevision, head.SchemaText = record.Revision, record.Text
			b.set(schemas.key(uint64(record.Revision)), []byte(record.Text))
			if change.BeginsRestore(record) { // Any loads so far were inherited by a restore that this one replaces.
				b.deleteRange(loads.key(1), loads.key(uint64(record.Revision)))
			}
		case change.Placement:
			head.PlacementRevision, head.Placement = record.Revision, bytes.Clone(record.Data)
			b.set(placements.key(uint64(record.Revision)), record.Data)
		case change.Write:
			if load, ok := LoadIn(record.Metadata); ok {
				b.set(loads.key(uint64(record.Revision)), load[:])
			}
		case change.Tick:
			if len(record.Terms) > 0 {
				head.Terms = head.Terms.Then(record.Terms...)
				b.setCBOR(termsKey, head.Terms)
			}
		case change.Import:
			b.delete(unimportedKey)
		}
	}
	b.noteAuthors(head.Time, records)
	last := &records[len(records)-1]
	head.Revision, head.Time = last.Revision, last.Time
	b.set(times.key(uint64(last.Revision)), encodeTimes(records))
}

func (b *batch) setApplied(head *change.Checkpoint) {
	b.set(appliedKey, binary.AppendUvarint(uvarint(uint64(head.Revision)), uint64(head.Time)))
}

func (b *batch) setCBOR(key []byte, value any) {
	encoded, err := cbor.Marshal(value)
	b.err = cmp.Or(b.err, err)
	b.set(key, encoded)
}

// startAt stores a checkpoint as if the records that it sums up had been applied.
func (b *batch) startAt(start *change.Checkpoint) {
	b.setCluster(start)
	b.setApplied(start)
	b.setCBOR(termsKey, start.Terms)
	b.set(unknownLoadsKey, uvarint(uint64(start.Revision)))
	b.delete(unimportedKey)
	b.delete(mergedLoadsKey)
	if start.SchemaRevision != 0 {
		b.set(schemas.key(uint64(start.SchemaRevision)), []byte(start.SchemaText))
	}
	if start.PlacementRevision != 0 {
		b.set(placements.key(uint64(start.PlacementRevision)), start.Placement)
	}
	b.advance(start, []change.Record{{Revision: start.Revision, Time: start.Time, Body: change.Body{Kind: change.Tick}}})
}

func (b *batch) setCluster(head *change.Checkpoint) {
	key := clusterKey
	if head.Cluster.HasSlotKey() {
		key = slottedClusterKey
	}
	b.set(key, head.Cluster.Bytes())
}

// raiseOldest durably refuses reads below the revision. The caller holds oldestMu.
func (s *Store) raiseOldest(revision tuple.Revision) error {
	if revision <= s.Oldest() {
		return nil
	}
	// After a crash the store must not open below it.
	if _, err := s.Sync(); err != nil {
		return err
	}
	s.oldest.Store(uint64(revision))
	return s.write(pebble.Sync, func(b *batch) { b.set(oldestKey, uvarint(uint64(revision))) })
}
