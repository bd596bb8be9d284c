package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"runtime"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/storage/delta"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/segment"
)

// Format 1 kept every version of every row in Pebble, as position | version. But an imported
// row had a tag in place of its revision, and a staged share was a folder of Pebble's tables.
//
// Format 2 kept the delta under those keys. Formats 2 and 3 kept the history in Pebble, in the form in which it is sent.
//
// A migration first raises the format, so that no older release opens the store, and for format 1 sets migratingKey. Each
// later step is atomic and leaves less to do, so after a crash it simply runs again.

// firstTag is the least number that a tag reads as, where a revision is expected.
const firstTag = row.MaxRevision - row.MaxRevision/2

// migrate turns the rows and shares of format 1 into segments and history.
func (s *Store) migrate() error {
	tags := map[tuple.Revision]tuple.Revision{}
	err := s.iterate(within(importTags.key(0), importTags.end()), func(it *pebble.Iterator) {
		for valid := it.First(); valid; valid = it.Next() {
			revision, _ := binary.Uvarint(it.Value())
			tags[row.MaxRevision-tuple.Revision(numberOf(it.Key()))] = tuple.Revision(revision)
		}
	})
	if err != nil {
		return err
	}
	s.logger.Info("migrating the store to its present format, which takes about two core-seconds for each million relationships")
	var migrating errgroup.Group
	migrating.SetLimit(runtime.GOMAXPROCS(0))
	for shard := range shards {
		migrating.Go(func() error { return s.migrateShard(shard, tags) })
	}
	if err := migrating.Wait(); err != nil {
		return err
	}
	if err := s.migrateShares(tags); err != nil {
		return err
	}
	err = s.write(pebble.Sync, func(b *batch) {
		b.deleteRange(importTags.key(0), importTags.end())
		b.deleteRange(rowsStart, rowsEnd)
		b.delete(migratingKey)
	})
	if err != nil {
		return err
	}
	return s.flush()
}

// moveDelta moves the delta of format 2 from Pebble to files, in one step.
func (s *Store) moveDelta() error {
	moved, writeErr := 0, error(nil)
	err := s.iterate(within(rowsStart, rowsEnd), func(it *pebble.Iterator) {
		// Backwards, a row's oldest version comes first.
		for valid := it.Last(); valid && writeErr == nil; valid, moved = it.Prev(), moved+1 {
			if !row.IsVersioned(it.Key()) {
				writeErr = disk.ErrCorrupt
				return
			}
			position, revision := row.SplitVersion(it.Key())
			s.layers.Load().rows.Add(delta.Row{Revision: revision, Position: position, Value: it.Value()})
			writeErr = s.spill()
		}
	})
	if err := cmp.Or(err, writeErr); err != nil || moved == 0 {
		return err
	}
	if err := s.save(s.head.Load(), 0, pebble.Sync, func(b *batch) { b.deleteRange(rowsStart, rowsEnd) }); err != nil {
		return err
	}
	return s.flush()
}

// migrateShard makes a base of a shard's rows. It leaves out those past the applied revision, which the log will bring again.
func (s *Store) migrateShard(shard int, tags map[tuple.Revision]tuple.Revision) error {
	slots, applied := slotsOfShard(shard), s.Applied()
	ranges, err := s.rangesOf(slots, rowsStart, rowsEnd)
	if err != nil || len(ranges) == 0 {
		return err
	}
	var done, seen ident.SlotSet
	for _, l := range s.layers.Load().all {
		done = done.Union(l.Slots)
	}
	if done.Intersect(slots).Empty() {
		base, err := s.writeWithHistory(forMigration, func(history versionSink) (*layer, error) {
			return s.writeSegment(slots, true, forMigration, func(w *segment.Writer) error {
				rows := versionGrouper{archiver: archiver{out: w, history: history, oldest: s.Oldest()}}
				err := s.eachIn(ranges, func(key, value []byte) error {
					position, revision := row.SplitVersion(key)
					if revision >= firstTag {
						revision = tags[revision]
					}
					seen.Add(row.AnchorOf(position).Slot())
					if revision == 0 || revision > applied {
						return nil
					}
					return rows.add(position, revision, value)
				})
				return cmp.Or(err, rows.endRow())
			})
		})
		if err != nil {
			return err
		}
		// The store does not know yet which slots it holds, and the others must stay without a base.
		base.Slots, base.SlotCount, base.Last = seen, seen.Len(), applied
		if err := s.install(func(v *Layers) []*layer {
			return v.replace(base.layer, func(*layer) bool { return false }, base.history...)
		}); err != nil {
			return err
		}
	}
	return s.deleteRanges(ranges)
}

// oldShare is the manifest of a share's folder.
type oldShare struct {
	Format uint32
	Share
	Tables uint32
}

func (s *Store) migrateShares(tags map[tuple.Revision]tuple.Revision) error {
	root := s.fs.PathJoin(s.dir, "shares")
	names, err := s.fs.List(root)
	if err != nil {
		return disk.IgnoreNotExist(err)
	}
	for _, name := range names {
		tag, err := strconv.ParseUint(name, 10, 64)
		if committed := tags[row.MaxRevision-tuple.Revision(tag)]; err != nil || (committed != 0 && committed <= s.Applied()) {
			continue
		}
		if err := s.migrateShare(s.fs.PathJoin(root, name)); err != nil {
			return err
		}
	}
	return errors.Join(s.fs.RemoveAll(root), disk.SyncDir(s.fs, s.dir))
}

// migrateShare stages a share again, unless it is unfinished or partly removed.
func (s *Store) migrateShare(dir string) error {
	data, err := disk.ReadChecked(s.fs, s.fs.PathJoin(dir, "manifest"))
	if data == nil {
		return err
	}
	var old oldShare
	if _, err := binary.Decode(data, binary.BigEndian, &old); err != nil {
		return err
	}
	var paths []string
	for n := range old.Tables {
		paths = append(paths, s.fs.PathJoin(dir, strconv.FormatUint(uint64(n), 10)+".sst"))
		if _, err := s.fs.Stat(paths[n]); err != nil {
			return disk.IgnoreNotExist(err)
		}
	}
	l, err := s.writeSegment(old.Slots, false, forMigration, func(w *segment.Writer) error {
		w.Brief = true
		return s.readTables(paths, func(key, value []byte) error {
			position, _ := row.SplitVersion(key)
			w.Add(position, value, 0)
			return w.Err()
		})
	})
	if err != nil {
		return err
	}
	l.Staged = true
	return s.addShare(old.Share, []*layer{l})
}

// versionGrouper gives an archiver rows whose versions come one by one.
type versionGrouper struct {
	archiver
	position, values []byte
	versions         []rankedVersion
}

func (g *versionGrouper) add(position row.Position, revision tuple.Revision, value []byte) (err error) {
	if !bytes.Equal(position, g.position) {
		err = g.endRow()
		g.position = append(g.position[:0], position...)
	}
	start := len(g.values)
	g.values = append(g.values, value...)
	g.versions = append(g.versions, rankedVersion{Version: row.Version{Revision: revision, Value: g.values[start:]}})
	return err
}

func (g *versionGrouper) endRow() error {
	versions := newestFirst(g.versions)
	if g.versions, g.values = g.versions[:0], g.values[:0]; len(versions) == 0 {
		return nil
	}
	return g.archiver.add(g.position, versions)
}
