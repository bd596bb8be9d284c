package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"runtime"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/storage/delta"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/segment"
)

// Format 1 kept every version of every row in Pebble, as position | version. But an imported
// row had a tag in place of its revision, and a staged partition was a folder of Pebble's tables.
//
// Format 2 kept the delta under those keys. Formats 2 and 3 kept the history in Pebble, in the form in which it is sent.
//
// A migration first raises the format, so that no older release opens the store, and for format 1 sets migratingKey. Each
// later step is atomic and leaves less to do, so after a crash it simply runs again.

// firstTag is the least number that a tag reads as, where a revision is expected.
const firstTag = row.MaxRevision - row.MaxRevision/2

// migration brings a store that is being opened to the present format.
type migration struct{ store *Store }

func (m *migration) finish() error {
	from, err := m.store.getNumber(migratingKey)
	if err != nil || from == 0 {
		return err
	}
	return m.migrate()
}

// migrate turns the rows and partitions of format 1 into segments and history.
func (m *migration) migrate() error {
	tags := map[tuple.Revision]tuple.Revision{}
	err := m.store.iterate(within(importTags.key(0), importTags.end()), func(it *pebble.Iterator) {
		for valid := it.First(); valid; valid = it.Next() {
			revision, _ := binary.Uvarint(it.Value())
			tags[row.MaxRevision-tuple.Revision(numberOf(it.Key()))] = tuple.Revision(revision)
		}
	})
	if err != nil {
		return err
	}
	m.store.logger.Info("migrating the store to its present format, which takes about two core-seconds for each million relationships")
	var migrating errgroup.Group
	migrating.SetLimit(runtime.GOMAXPROCS(0))
	for shard := range shards {
		migrating.Go(func() error { return m.migrateShard(shard, tags) })
	}
	if err := migrating.Wait(); err != nil {
		return err
	}
	if err := m.migratePartitions(tags); err != nil {
		return err
	}
	err = m.store.write(pebble.Sync, func(b *batch) {
		b.deleteRange(importTags.key(0), importTags.end())
		b.deleteRange(rowsStart, rowsEnd)
		b.delete(migratingKey)
	})
	if err != nil {
		return err
	}
	return m.store.flush()
}

// moveDelta moves the delta of format 2 from Pebble to files, in one step.
func (m *migration) moveDelta() error {
	moved, writeErr := 0, error(nil)
	err := m.store.iterate(within(rowsStart, rowsEnd), func(it *pebble.Iterator) {
		// Backwards, a row's oldest version comes first.
		for valid := it.Last(); valid && writeErr == nil; valid, moved = it.Prev(), moved+1 {
			if !row.IsVersioned(it.Key()) {
				writeErr = disk.ErrCorrupt
				return
			}
			position, revision := row.SplitVersion(it.Key())
			m.store.layers.Load().rows.Add(delta.Row{Revision: revision, Position: position, Value: it.Value()})
			writeErr = m.store.spill()
		}
	})
	if err := cmp.Or(err, writeErr); err != nil || moved == 0 {
		return err
	}
	if err := m.store.save(m.store.head.Load(), 0, pebble.Sync, func(b *batch) { b.deleteRange(rowsStart, rowsEnd) }); err != nil {
		return err
	}
	return m.store.flush()
}

// migrateShard makes a base of a shard's rows. It leaves out those past the applied revision, which the log will bring again.
func (m *migration) migrateShard(shard int, tags map[tuple.Revision]tuple.Revision) error {
	slots, applied := slotsOfShard(shard), m.store.Applied()
	ranges, err := m.store.rangesOf(slots, rowsStart, rowsEnd)
	if err != nil || len(ranges) == 0 {
		return err
	}
	var done, seen ident.SlotSet
	for _, l := range m.store.layers.Load().all {
		done = done.Union(l.Slots)
	}
	if done.Intersect(slots).Empty() {
		base, err := m.store.writeWithHistory(forMigration, func(history versionSink) (*layer, error) {
			return m.store.writeSegment(slots, true, forMigration, func(w *segment.Writer) error {
				rows := versionGrouper{archiver: archiver{out: w, history: history, oldest: m.store.Oldest()}}
				err := m.store.eachIn(ranges, func(key, value []byte) error {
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
		if err := m.store.install(func(v *Layers) []*layer {
			return v.replace(base.layer, func(*layer) bool { return false }, base.history...)
		}); err != nil {
			return err
		}
	}
	return m.store.deleteRanges(ranges)
}

// oldPartition is the manifest of a partition's folder.
type oldPartition struct {
	Format uint32
	Partition
	Tables uint32
}

func (m *migration) migratePartitions(tags map[tuple.Revision]tuple.Revision) error {
	root := m.store.fs.PathJoin(m.store.dir, "shares")
	names, err := m.store.fs.List(root)
	if err != nil {
		return disk.IgnoreNotExist(err)
	}
	for _, name := range names {
		tag, err := strconv.ParseUint(name, 10, 64)
		if committed := tags[row.MaxRevision-tuple.Revision(tag)]; err != nil || (committed != 0 && committed <= m.store.Applied()) {
			continue
		}
		if err := m.migratePartition(m.store.fs.PathJoin(root, name)); err != nil {
			return err
		}
	}
	return errors.Join(m.store.fs.RemoveAll(root), disk.SyncDir(m.store.fs, m.store.dir))
}

// migratePartition stages a partition again, unless it is unfinished or partly removed.
func (m *migration) migratePartition(dir string) error {
	data, err := disk.ReadChecked(m.store.fs, m.store.fs.PathJoin(dir, "manifest"))
	if data == nil {
		return err
	}
	var old oldPartition
	if _, err := binary.Decode(data, binary.BigEndian, &old); err != nil {
		return err
	}
	var paths []string
	for n := range old.Tables {
		paths = append(paths, m.store.fs.PathJoin(dir, strconv.FormatUint(uint64(n), 10)+".sst"))
		if _, err := m.store.fs.Stat(paths[n]); err != nil {
			return disk.IgnoreNotExist(err)
		}
	}
	l, err := m.store.writeSegment(old.Slots, false, forMigration, func(w *segment.Writer) error {
		w.Brief = true
		return m.readTables(paths, func(key, value []byte) error {
			position, _ := row.SplitVersion(key)
			w.Add(position, value, 0)
			return w.Err()
		})
	})
	if err != nil {
		return err
	}
	l.Staged = true
	return m.store.addPartition(old.Partition, []*layer{l})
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

// readTables visits, in order, the rows of tables that are not in Pebble.
func (m *migration) readTables(paths []string, visit func(key, value []byte) error) error {
	if len(paths) == 0 {
		return nil
	}
	var levels [][]sstable.ReadableFile
	for _, path := range paths {
		file, err := m.store.fs.Open(path)
		if err != nil {
			for _, level := range levels {
				err = errors.Join(err, level[0].Close())
			}
			return err
		}
		levels = append(levels, []sstable.ReadableFile{file})
	}
	it, err := pebble.NewExternalIter(m.store.options, &pebble.IterOptions{}, levels)
	if err != nil {
		return m.store.failure.Check(err)
	}
	for it.First(); it.Valid(); it.Next() {
		if err = visit(it.Key(), it.Value()); err != nil {
			break
		}
	}
	return cmp.Or(m.store.failure.Check(it.Close()), err)
}
