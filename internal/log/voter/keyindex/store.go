package keyindex

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/platform/disk"
)

var errClosed = errors.New("the idempotency keys are closed")

// store keeps rows on disk, and finds them by key, at a cost that hardly depends on how many there are.
//
// Rows are appended to files in the order that they come, are never rewritten, and go with their file. Only an 8-byte
// entry for each is kept in order of hash. A day's keys are too many for any filter in memory, so a new key must cost a
// read. It costs two, of one page each, because a shard's entries are in memory or in one of only two tables.
//
// One goroutine at a time commits. Any may read meanwhile, and no lock is held while the disk is used.
type store struct {
	folder
	// memoryEntries is how many entries the shards keep in memory. A shard has room for twice its share.
	memoryEntries uint64
	writer

	mu     sync.Mutex // guards the fields below, which the goroutine that commits may read without it
	shards [shardCount]shard
	// rows is in order of blocks. It is replaced, and never changed.
	rows []rowFile
	// pebble is nil once no key of version 1 counts.
	pebble *pebbleKeys
	closed bool
}

// shard has the entries of one range of hashes.
type shard struct {
	// memory holds, in order, the entries of the blocks from flushed on. A start reads them from those blocks again.
	memory  []entry
	flushed uint64
	// Memory is merged into recent, and recent into old.
	recent, old *table
}

// open makes no files. It returns the stored progress.
func (s *store) open(config Config, guard *disk.Guard) (progress, error) {
	s.folder = folder{fs: config.FS, dir: config.Dir}
	s.memoryEntries = uint64(config.MemoryBytes / (2 * entryBytes))
	names, err := s.fs.List(s.dir)
	if disk.IgnoreNotExist(err) != nil {
		return progress{}, err
	}
	m, err := s.readManifest(names)
	if err != nil {
		return progress{}, err
	}
	if s.hasManifest = m != nil; m == nil {
		m = &manifest{Version: version, Secret: rand.Uint64(), Held: heldRanges{}}
	}
	s.manifest, s.secret, s.rows = *m, m.Secret, m.Rows
	hasOtherFiles := slices.ContainsFunc(names, func(name string) bool { return name != newManifestName })
	if m.Pebble != nil || (!s.hasManifest && hasOtherFiles) {
		if err := s.openPebble(config, guard); err != nil {
			return progress{}, err
		}
	}
	if !s.hasManifest {
		return s.manifest.Progress, nil
	}
	if err := s.load(); err != nil {
		return progress{}, err
	}
	// After a kill the manifest may not be durable yet, and the one before it needs its files.
	if err := disk.SyncDir(s.fs, s.dir); err != nil {
		return progress{}, err
	}
	return s.manifest.Progress, s.removeUnused(&s.manifest)
}

// openPebble opens the keys of version 1. If the database is not where the manifest last saw it, then an older release
// has run here since, or has never been replaced. The index then goes on from the database's progress.
func (s *store) openPebble(config Config, guard *disk.Guard) (err error) {
	if s.pebble, err = openPebbleKeys(config, guard); err != nil {
		return err
	}
	m, found := &s.manifest, s.pebble.progress
	if m.Pebble != nil && found.Version < m.Pebble.Version {
		return fmt.Errorf("%w: those of an earlier release are lost", disk.ErrCorrupt)
	}
	if m.Pebble == nil || !m.Pebble.equal(found) {
		m.Pebble, m.Progress = &found, found.upgraded()
	}
	return nil
}

// load opens the tables, and reads the entries that are in none from their rows.
func (s *store) load() (err error) {
	unflushed := s.manifest.NextBlock
	for i, info := range s.manifest.Shards {
		shard := &s.shards[i]
		shard.flushed, unflushed = info.Flushed, min(unflushed, info.Flushed)
		if shard.recent, err = s.openTable(info.Recent); err != nil {
			return err
		}
		if shard.old, err = s.openTable(info.Old); err != nil {
			return err
		}
	}
	for _, f := range s.rows {
		if err = s.checkSize(f.name(), f.sizeBytes()); err == nil && f.End > unflushed {
			err = s.readRows(f, max(f.First, unflushed), f.End, func(block uint64, r Row) {
				e := s.entryOf(&r.Key, block)
				if shard := &s.shards[e.shard()]; block >= shard.flushed {
					shard.memory = append(shard.memory, e)
				}
			})
		}
		if err != nil {
			return err
		}
	}
	for i := range s.shards {
		slices.Sort(s.shards[i].memory)
	}
	return nil
}

// close must not be called during a commit.
func (s *store) close() {
	s.mu.Lock()
	wasClosed := s.closed
	s.closed = true
	s.mu.Unlock()
	if wasClosed {
		return
	}
	for i := range s.shards {
		s.shards[i].recent.release()
		s.shards[i].old.release()
	}
	s.endRowFile()
	s.pebble.close()
}

// view is what a lookup of one hash reads, as of one moment.
type view struct {
	recent, old *table
	rows        []rowFile
	pebble      *pebbleKeys
}

// view also appends the entries in memory that have the wanted one's hash. The caller must release it.
func (s *store) view(matches []entry, wanted entry) (view, []entry, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return view{}, nil, errClosed
	}
	shard := &s.shards[wanted.shard()]
	for i := firstAtLeast(shard.memory, wanted&^blockMask); i < len(shard.memory) && shard.memory[i].hash() == wanted.hash(); i++ {
		matches = append(matches, shard.memory[i])
	}
	return view{shard.recent.acquire(), shard.old.acquire(), s.rows, s.pebble}, matches, nil
}

func (v *view) release() {
	v.recent.release()
	v.old.release()
}

// prefetch lets the disk work on several keys at once, before they are looked for one by one.
func (s *store) prefetch(key change.IdempotencyKey) {
	wanted := s.entryOf(&key, 0)
	s.mu.Lock()
	var old *table
	if !s.closed {
		old = s.shards[wanted.shard()].old.acquire()
	}
	s.mu.Unlock()
	old.prefetch(wanted)
	old.release()
}

// find visits every row of a key.
func (s *store) find(key change.IdempotencyKey, visit func(Row)) error {
	pebble, err := s.findOwn(key, visit)
	if err != nil {
		return err
	}
	return s.excusePebble(pebble.find(key, visit))
}

// findOwn visits the rows of a key that are in blocks, and returns where else to look.
func (s *store) findOwn(key change.IdempotencyKey, visit func(Row)) (*pebbleKeys, error) {
	var few [4]entry
	wanted := s.entryOf(&key, 0)
	v, matches, err := s.view(few[:0], wanted)
	if err != nil {
		return nil, err
	}
	defer v.release()
	for _, t := range [...]*table{v.recent, v.old} {
		if matches, err = t.appendMatches(matches, wanted); err != nil {
			return nil, err
		}
	}
	blocks := blocksOf(v.rows)
	for _, e := range matches {
		for block, ok := e.newestIn(blocks); ok; block, ok = e.newestIn(blockRange{blocks.first, block}) {
			_, err := s.scan(v.rows, blockRange{block, block + 1}, 1, func(r Row) {
				if r.Key == key {
					visit(r)
				}
			})
			if err != nil {
				return nil, err
			}
		}
	}
	return v.pebble, nil
}

// excusePebble ignores the error of a reader whose keys of version 1 have expired meanwhile.
func (s *store) excusePebble(err error) error {
	if errors.Is(err, errPebbleClosed) {
		_, _, err = s.contents()
	}
	return err
}

func blocksOf(files []rowFile) blockRange {
	if len(files) == 0 {
		return blockRange{}
	}
	return blockRange{files[0].First, files[len(files)-1].End}
}

// scan visits the rows in a range, up to a number of blocks, and returns the block at which to go on.
func (s *store) scan(files []rowFile, blocks blockRange, limit uint64, visit func(Row)) (next uint64, _ error) {
	for _, f := range files[sort.Search(len(files), func(i int) bool { return files[i].End > blocks.first }):] {
		first := max(f.First, blocks.first)
		if first >= blocks.end || limit == 0 {
			return min(first, blocks.end), nil
		}
		end := min(f.End, blocks.end, first+limit)
		err := s.readRows(f, first, end, func(_ uint64, r Row) { visit(r) })
		if errors.Is(err, fs.ErrNotExist) {
			err = s.judgeMissing(f)
		}
		if limit -= end - first; err != nil || end < f.End {
			return end, err
		}
	}
	return blocks.end, nil
}

// judgeMissing returns nil if a file that could not be opened has expired meanwhile.
func (s *store) judgeMissing(f rowFile) error {
	files, _, err := s.contents()
	if _, needed := slices.BinarySearchFunc(files, f.First, func(f rowFile, first uint64) int { return cmp.Compare(f.First, first) }); needed {
		return fmt.Errorf("%w: %s is lost", disk.ErrCorrupt, s.path(f.name()))
	}
	return err
}

func (s *store) contents() ([]rowFile, *pebbleKeys, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return nil, nil, errClosed
	}
	return s.rows, s.pebble, nil
}
