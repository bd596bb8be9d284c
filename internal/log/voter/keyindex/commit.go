package keyindex

import (
	"cmp"
	"math"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/platform/disk"
)

// mergeBytes is how much one commit spends on merges into old tables before it leaves the rest to the next.
const mergeBytes = 64 << 20

// writer is the part of a store that only the goroutine that commits may use.
type writer struct {
	// manifest is the one on disk, or during a commit the next.
	manifest    manifest
	hasManifest bool
	// newest is nil until rows need a file. A file that was written before a restart is not extended.
	newest *rowWriter
	// added holds the entries of the rows that are being appended.
	added [shardCount][]entry
	// hasDropped is set if the next manifest needs some file no longer.
	hasDropped bool
}

// commit stores new rows, the copied rows that it lacks, and the progress. After an error the store may only be closed.
func (s *store) commit(rows, copied []Row, p progress) error {
	if s.closed {
		return errClosed
	}
	if err := s.ensureManifest(); err != nil {
		return err
	}
	m := &s.manifest
	firstFile := m.NextFile
	s.workingSince = time.Now()
	s.expire(p)
	if err := s.append(rows, p.Uptime); err != nil {
		return err
	}
	copied, err := s.lacking(copied)
	if err != nil {
		return err
	}
	if err := s.append(copied, p.Uptime); err != nil {
		return err
	}
	if err := s.rebalance(); err != nil {
		return err
	}
	m.Progress, m.Rows = p, s.rows
	for i, shard := range &s.shards {
		m.Shards[i] = shardInfo{Flushed: shard.flushed, Recent: shard.recent.info(), Old: shard.old.info()}
	}
	if err := s.writeManifest(m, m.NextFile > firstFile); err != nil || !s.hasDropped {
		return err
	}
	s.hasDropped = false
	return s.removeUnused(m)
}

// lacking keeps the rows that are not stored. A copy that begins again would otherwise take its space again.
// A row that only Pebble has is lacking, since the database may be removed before that row is a day old.
func (s *store) lacking(rows []Row) ([]Row, error) {
	lacking := rows[:0]
	for _, row := range rows {
		stored := false
		if s.manifest.Held.mayHave(row.Stamp.Revision) {
			if _, err := s.findOwn(row.Key, func(r Row) { stored = stored || r.Stamp == row.Stamp }); err != nil {
				return nil, err
			}
			s.rest()
		}
		if !stored {
			lacking = append(lacking, row)
		}
	}
	return lacking, nil
}

// ensureManifest writes the first manifest before any other file, so that files without a manifest are damage.
func (s *store) ensureManifest() error {
	if s.hasManifest {
		return nil
	}
	s.hasManifest = true
	if err := s.fs.MkdirAll(s.dir, 0o700); err != nil {
		return err
	}
	if err := disk.SyncDir(s.fs, s.fs.PathDir(s.dir)); err != nil {
		return err
	}
	return s.writeManifest(&s.manifest, false)
}

// expire drops the files in which no key counts any longer. That is all of them if they are another cluster's.
func (s *store) expire(p progress) {
	m, uptime := &s.manifest, p.Uptime
	if m.Progress.Cluster != p.Cluster {
		uptime = math.MaxInt64
	}
	m.Held.expire(uptime)
	if s.newest != nil && (s.newest.isFull(uptime) || s.newest.hasExpired(uptime)) {
		s.endRowFile()
	}
	rows := slices.DeleteFunc(slices.Clone(s.rows), func(f rowFile) bool { return f.hasExpired(uptime) })
	s.hasDropped = s.hasDropped || len(rows) < len(s.rows)
	s.mu.Lock()
	s.rows = rows
	s.mu.Unlock()

	isDead := func(t *table) bool { return t != nil && (len(rows) == 0 || t.End <= rows[0].First) }
	for i := range s.shards {
		for _, t := range []**table{&s.shards[i].recent, &s.shards[i].old} {
			if isDead(*t) {
				s.change(func() { s.replace(t, nil) })
			}
		}
	}
	if pebble := s.pebble; pebble != nil && hasExpired(m.Pebble.Uptime, uptime) {
		s.change(func() { s.pebble = nil })
		pebble.close()
		m.Pebble, s.hasDropped = nil, true
	}
}

func (s *store) endRowFile() {
	if s.newest != nil {
		_ = s.newest.file.Close() // What counts of it has been synced.
		s.newest = nil
	}
}

// change makes changes that readers see all at once.
func (s *store) change(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
}

// replace is called during a change. The file is still there, so closing it is quick.
func (s *store) replace(t **table, next *table) {
	s.hasDropped = s.hasDropped || *t != nil
	(*t).release()
	*t = next
}

func (s *store) nextFile() uint64 {
	s.manifest.NextFile++
	return s.manifest.NextFile - 1
}

// append writes rows, and puts their entries in memory.
func (s *store) append(rows []Row, uptime time.Duration) (err error) {
	if len(rows) == 0 {
		return nil
	}
	m, files := &s.manifest, slices.Clone(s.rows)
	if s.newest == nil {
		if s.newest, err = s.createRows(s.nextFile(), m.NextBlock, uptime); err != nil {
			return err
		}
		files = append(files, rowFile{})
	}
	err = s.appendRows(s.newest, rows, func(block uint64, r *Row) {
		e := s.entryOf(&r.Key, block)
		s.added[e.shard()] = append(s.added[e.shard()], e)
		m.Held.add(r)
	})
	if err != nil {
		return err
	}
	m.NextBlock, files[len(files)-1] = s.newest.End, s.newest.rowFile
	s.change(func() { s.rows = files })
	for i, added := range &s.added {
		slices.Sort(added)
		s.change(func() { s.shards[i].memory = mergeInto(s.shards[i].memory, added) })
		s.added[i] = added[:0]
		s.rest()
	}
	return nil
}

// rebalance moves entries from memory to the recent tables, and from those to the old ones.
//
// With M entries in memory, R in recent tables and N in all, an entry is rewritten R/2M times in the first kind of merge
// and N/2R times in the second. The sum is least if R is the square root of M times N. The shards take turns, so the work
// is spread evenly over time, and the disk needs spare room for only a few of their tables.
func (s *store) rebalance() error {
	for s.sum(inMemory) > s.memoryEntries {
		longestUnflushed := s.least(func(a, b *shard) int { return cmp.Compare(a.flushed, b.flushed) })
		if done, err := s.flush(longestUnflushed); !done {
			return err
		}
	}
	all := s.sum(inMemory) + s.sum(inRecent) + s.sum(inOld)
	recentEntries := uint64(math.Sqrt(float64(s.memoryEntries) * float64(all)))
	for spentBytes := int64(0); s.sum(inRecent) > recentEntries && spentBytes < mergeBytes; {
		fullest := s.least(func(a, b *shard) int { return cmp.Compare(inRecent(b), inRecent(a)) })
		if done, err := s.mergeRecent(fullest); !done {
			return err
		}
		spentBytes += tableBytes(inOld(fullest))
	}
	return nil
}

func inMemory(s *shard) uint64 { return uint64(len(s.memory)) }
func inRecent(s *shard) uint64 { return s.recent.count() }
func inOld(s *shard) uint64    { return s.old.count() }

func (s *store) sum(count func(*shard) uint64) (sum uint64) {
	for i := range s.shards {
		sum += count(&s.shards[i])
	}
	return sum
}

func (s *store) least(compare func(a, b *shard) int) *shard {
	least := &s.shards[0]
	for i := range s.shards {
		if compare(&s.shards[i], least) < 0 {
			least = &s.shards[i]
		}
	}
	return least
}

// flush merges a shard's memory into its recent table.
func (s *store) flush(shard *shard) (done bool, _ error) {
	if len(shard.memory) == 0 {
		s.change(func() { shard.flushed = s.manifest.NextBlock })
		return true, nil
	}
	merged, err := s.merged(sourceOf(shard.memory), inMemory(shard), shard.recent)
	if merged != nil {
		s.change(func() {
			s.replace(&shard.recent, merged)
			shard.memory, shard.flushed = shard.memory[:0], s.manifest.NextBlock
		})
	}
	return merged != nil, err
}

// mergeRecent merges a shard's recent table into its old one.
func (s *store) mergeRecent(shard *shard) (done bool, _ error) {
	buffer := chunks.Get().(*chunk)
	defer chunks.Put(buffer)
	merged, err := s.merged(shard.recent.scan(buffer), inRecent(shard), shard.old)
	if merged != nil {
		s.change(func() {
			s.replace(&shard.recent, nil)
			s.replace(&shard.old, merged)
		})
	}
	return merged != nil, err
}

// merged returns a new table, or nil if the disk has no room for it. The entries can wait where they are, since a
// disk that is so full takes hardly any more.
func (s *store) merged(few source, fewCount uint64, many *table) (*table, error) {
	space := disk.Measure(s.fs, s.dir)
	if space.Leaves(space.UpkeepFloor()+tableBytes(fewCount+many.count())) != nil {
		return nil, nil //nolint:nilerr // The next commit tries again.
	}
	return s.writeTable(s.nextFile(), few, fewCount, many, blocksOf(s.rows))
}
