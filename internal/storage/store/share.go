package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Share is what one node holds of one part of an import.
//
// It is staged as finished tables, outside Pebble, whose rows carry a tag in place of a revision.
// Applying the Import record gives the tag its revision and links the tables in, which takes the same
// few milliseconds whatever their size. The staging stays until that record is durable, so that after a
// crash the record can be applied again.
type Share struct {
	ID    ImportID
	Slots ident.SlotSet
	// Expires is a log time by which the import has either been committed, or never will be.
	Expires tuple.Time
}

// MissingShareError reports an Import whose rows for some slots were never staged on this node. Those
// slots are no longer whole from Revision on: they must be refilled from a node that has applied it.
type MissingShareError struct {
	Revision tuple.Revision
	Slots    ident.SlotSet
}

func (e *MissingShareError) Error() string {
	return fmt.Sprintf("this node lacks its share of the import at revision %d, for %d slots", e.Revision, e.Slots.Len())
}

var errNotStaged = errors.New("this node has no such share of the import")

// Stage durably stores the share from the frames of Spool.Send, cut to its slots by SlotRuns.
// No read sees it until its Import record is applied.
func (s *Store) Stage(ctx context.Context, share Share, recv func() ([]byte, error)) (err error) {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.gate.leave()
	s.holdCompactions()
	staged := &stagedShare{manifest: manifest{Format: format, Share: share}, tag: s.shares.newTag()}
	dir := s.shareDir(staged.tag)
	if err := s.failure.Check(s.fs.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	tables := tableWriter{store: s, newPath: func() string {
		staged.Tables++
		return s.shareTable(staged.tag, staged.Tables-1)
	}}
	var key []byte
	began := time.Now()
	noting := func() ([]byte, error) {
		s.compactions.noteImport()
		return recv()
	}
	_, err = receive(ctx, noting, func(position, value []byte) error {
		if !isSound(position, value, &share.Slots) {
			return errBadTransfer
		}
		key = appendVersion(append(key[:0], position...), staged.tag)
		return tables.addToColumn(key, value)
	})
	if err = cmp.Or(err, tables.finish()); err == nil {
		err = s.failure.Check(s.writeManifest(staged))
	}
	if err != nil || !s.shares.add(staged) {
		return errors.Join(err, s.fs.RemoveAll(dir))
	}
	s.compactions.lastStaging.Store(int64(time.Since(began)))
	return nil
}

// Unstage removes a share of an import that will never be committed.
func (s *Store) Unstage(id ImportID) error {
	return s.removeShares(func(share *stagedShare) bool { return share.ID == id })
}

// Keep durably replaces the time at which a share expires with what the function makes of it. It returns
// the share's slots: none if this node lacks the share, or has committed it.
func (s *Store) Keep(id ImportID, expires func(tuple.Time) tuple.Time) (ident.SlotSet, error) {
	s.shares.mu.Lock()
	defer s.shares.mu.Unlock()
	share := s.shares.byID[id]
	if share == nil || share.committed.Load() != 0 {
		return ident.SlotSet{}, nil
	}
	next := expires(share.Expires)
	if next == share.Expires {
		return share.Slots, nil
	}
	share.Expires = next
	return share.Slots, s.failure.Check(s.writeManifest(share))
}

// FindExisting returns a relationship of the staged shares, among those whose resource is in the slots,
// that already exists at the revision and has not expired by the time. It returns nil if there is none.
func (s *Store) FindExisting(ctx context.Context, ids []ImportID, slots ident.SlotSet, at tuple.Revision, now tuple.Time) (*tuple.Key, error) {
	c, err := s.readAt(at, expectingNothing())
	if err != nil {
		return nil, err
	}
	var existing *tuple.Key
	// Most imports bring new resources, so one look at an anchor settles all its rows.
	var anchor []byte
	anchorExists := false
	errFound := errors.New("found")
	err = s.mergeShares(ids, slots, func(position Position, value []byte) error {
		if prefix := position[:prefixLen(position)]; !bytes.Equal(prefix, anchor) {
			anchor, c.oneAnchor = append(anchor[:0], prefix...), true
			c.seek(anchor)
			anchorExists = c.valid
		}
		if !anchorExists {
			return cmp.Or(c.err, ctx.Err())
		}
		if payload, found := c.find(position); !found || payload.ExpiredAt(now) {
			return cmp.Or(c.err, ctx.Err())
		}
		t, err := decodeTuple(position, value)
		existing = &t.Key
		return cmp.Or(err, errFound)
	})
	if errors.Is(err, errFound) {
		err = nil
	}
	if err := cmp.Or(c.close(), err); err != nil {
		return nil, err
	}
	return existing, nil
}

// commitShares puts the rows of an Import record into the slots. Doing so twice does no harm.
func (s *Store) commitShares(record *change.Record, slots ident.SlotSet) error {
	load, err := loadOf(record)
	if err != nil {
		return err
	}
	var parts []*stagedShare
	var missing ident.SlotSet
	for _, id := range load.Parts {
		if share := s.shares.get(id); share != nil {
			parts, missing = append(parts, share), missing.Union(slots.Minus(share.Slots))
		} else {
			missing = slots
		}
	}
	if !missing.Empty() {
		return &MissingShareError{Revision: record.Revision, Slots: missing}
	}
	if err := s.enter(); err != nil {
		return err
	}
	defer s.gate.leave()
	if err := s.commitTags(load.ID, parts, record.Revision); err != nil {
		return err
	}
	for _, share := range parts {
		s.holdCompactions()
		tables := tableWriter{store: s, newPath: s.scratchPath}
		err := s.copyShare(share, slots, &tables)
		if err == nil {
			err = s.ingestTables(tables.paths)
		}
		share.committed.Store(uint64(record.Revision))
		if err := s.failure.Check(errors.Join(err, tables.discard())); err != nil {
			return err
		}
	}
	return nil
}

// copyShare gives Pebble, which consumes what it ingests, its own tables of the share's rows in the slots.
func (s *Store) copyShare(share *stagedShare, slots ident.SlotSet, tables *tableWriter) error {
	if slots.Empty() {
		return nil
	}
	if slots != share.Slots {
		err := s.readTables(s.shareTables(share), nil, func(key, value []byte) error {
			if !slots.Has(anchorOf(key).Slot()) {
				return nil
			}
			return tables.addToColumn(key, value)
		})
		return errors.Join(err, tables.finish())
	}
	for _, path := range s.shareTables(share) {
		tables.paths = append(tables.paths, tables.newPath())
		if err := vfs.LinkOrCopy(s.fs, path, tables.paths[len(tables.paths)-1]); err != nil {
			return err
		}
	}
	return nil
}
