package store

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"quillhouse.example/pemba/internal/platform/disk"
)

// A migration only deletes its rows from Pebble. Their bytes stay in tables, in journals, which are reused,
// and in manifests, which have each table's first and last key. Releases before version 8 left it at that,
// and did not record whether they had migrated. So every store without scrubbedKey is scrubbed, once.

// Pebble may move a table down unread, and keeps its last manifest but one. So each step may need repeating.
const scrubRounds = 5

var errNotScrubbed = errors.New("its database could not be rewritten")

// scrub replaces the files of Pebble's that may have rows. If that must wait for room, so must Purged.
func (m *migration) scrub(config Config) error {
	done, err := m.store.getNumber(scrubbedKey)
	if err == nil && done == 0 {
		if err = m.dropOldTables(); err == nil {
			err = m.renewRecords(config)
		}
		if err == nil {
			err = m.store.write(pebble.Sync, func(b *batch) { b.set(scrubbedKey, uvarint(1)) })
		}
	}
	m.store.purge.isScrubbed = err == nil
	if m.store.db != nil && (errors.Is(err, errNotScrubbed) || errors.Is(err, disk.ErrNoRoom)) {
		m.store.logger.Warn("the store may have rows in an earlier format, so it confirms no erasure; free some of the disk, and restart the node", "cause", err)
		return m.store.Err()
	}
	return err
}

// dropOldTables rewrites the tables that reach the keys of rows, which sort after all others.
func (m *migration) dropOldTables() error {
	// A virtual table is a part of a file that has more.
	isOld := func(t pebble.SSTableInfo) bool { return t.Virtual || bytes.Compare(t.Largest.UserKey, rowsStart) >= 0 }
	for range scrubRounds {
		if err := m.flushNow(); err != nil {
			return err
		}
		levels, err := m.store.db.SSTables()
		if err != nil || !slices.ContainsFunc(slices.Concat(levels...), isOld) {
			return err
		}
		// This makes a table that overlaps all others.
		err = m.store.write(pebble.NoSync, func(b *batch) {
			b.set(formatKey, uvarint(format))
			b.deleteRange(rowsStart, oldHistoryEnd)
		})
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(context.Background(), disk.CompactTimeout)
		err = m.store.compact(ctx, []byte{0}, oldHistoryEnd)
		if err == nil && ctx.Err() != nil {
			err = errNotScrubbed
		}
		if cancel(); err != nil {
			return err
		}
	}
	return errNotScrubbed
}

// renewRecords reopens Pebble until its journals and manifests have all gone. Pebble reuses no journal of
// an earlier run, begins a manifest at each run's first flush, and has removed what it can once it is closed.
func (m *migration) renewRecords(config Config) error {
	old, err := m.store.fs.List(m.store.databaseDir())
	if err != nil {
		return err
	}
	old = slices.DeleteFunc(old, func(name string) bool {
		return !strings.HasPrefix(name, "MANIFEST-") && !strings.HasSuffix(name, ".log")
	})
	for range scrubRounds {
		if err := m.store.reopenDatabase(config); err != nil {
			return err
		}
		left, err := m.store.fs.List(m.store.databaseDir())
		if err != nil || !slices.ContainsFunc(left, func(name string) bool { return slices.Contains(old, name) }) {
			return err
		}
		if err := m.flushNow(); err != nil {
			return err
		}
	}
	return errNotScrubbed
}

// flushNow has Pebble write a table of all that is in memory, and waits for that.
func (m *migration) flushNow() error {
	if err := m.store.checkRoom(forUpkeep, disk.LookBytes); err != nil {
		return err
	}
	if err := m.store.write(pebble.NoSync, func(b *batch) { b.set(formatKey, uvarint(format)) }); err != nil {
		return err
	}
	flushed, err := m.store.db.AsyncFlush()
	if err != nil {
		return m.store.failure.Check(err)
	}
	select {
	case <-flushed:
	case <-m.store.Failed():
	case <-time.After(disk.CompactTimeout):
		return errNotScrubbed
	}
	return m.store.Err()
}
