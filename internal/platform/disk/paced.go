package disk

import (
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// flushCategory marks a table that is written from a write buffer. It is Pebble's, which does not export it.
const flushCategory vfs.DiskWriteCategory = "pebble-memtable-flush"

// PaceCompactions has each file of CompactionCategory call a pacer of its own between the blocks that are written to it.
// Flushes are left alone, since writes wait for those.
func PaceCompactions(fs vfs.FS, newPacer func() func()) vfs.FS {
	return &pacedFS{fs, newPacer, []vfs.DiskWriteCategory{CompactionCategory}}
}

type pacedFS struct {
	vfs.FS
	newPacer   func() func()
	categories []vfs.DiskWriteCategory
}

func (fs *pacedFS) Unwrap() vfs.FS { return fs.FS }

func (fs *pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !slices.Contains(fs.categories, category) {
		return file, err
	}
	return &pacedFile{file, fs.newPacer()}, nil
}

type pacedFile struct {
	vfs.File
	giveWay func()
}

func (f *pacedFile) Write(p []byte) (int, error) {
	f.giveWay()
	return f.File.Write(p)
}

// Work that is spread out rests for SpreadRest after each SpreadSlice, and so takes about a tenth of a core.
const (
	SpreadSlice = 250 * time.Microsecond
	SpreadRest  = 2 * time.Millisecond
)

// Spreader turns a database's flushes and compactions into a trickle. Otherwise each takes a whole core for some
// tenths of a second, and a node that shares the machine answers no checks on that core meanwhile.
//
// They hurry once the next write buffer is half full, so writes never wait for their rests.
type Spreader struct {
	slackBytes int

	mu sync.Mutex // guards the fields below
	// running counts the flushes and compactions, and committedBytes is what has come since there were none.
	running, committedBytes int
	// waiters counts the callers of Hurry.
	waiters int
}

// Spread changes a database's options. It must follow Guard.Watch.
func Spread(o *pebble.Options) *Spreader {
	s := &Spreader{slackBytes: int(o.MemTableSize / 2)}
	o.FS = &pacedFS{o.FS, s.newPacer, []vfs.DiskWriteCategory{flushCategory, CompactionCategory}}
	o.EventListener.FlushBegin = func(pebble.FlushInfo) { s.add(&s.running, 1) }
	o.EventListener.FlushEnd = func(pebble.FlushInfo) { s.add(&s.running, -1) }
	o.EventListener.CompactionBegin = func(pebble.CompactionInfo) { s.add(&s.running, 1) }
	o.EventListener.CompactionEnd = func(pebble.CompactionInfo) { s.add(&s.running, -1) }
	return s
}

func (s *Spreader) add(count *int, n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if *count += n; s.running == 0 {
		s.committedBytes = 0
	}
}

// Committing is told of each batch before it is committed.
func (s *Spreader) Committing(sizeBytes int) { s.add(&s.committedBytes, sizeBytes) }

// Hurry ends all rests until done is called. It is for whatever waits for a flush or a compaction, as opening and closing do.
func (s *Spreader) Hurry() (done func()) {
	s.add(&s.waiters, 1)
	return func() { s.add(&s.waiters, -1) }
}

func (s *Spreader) mayRest() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.waiters == 0 && s.committedBytes < s.slackBytes
}

func (s *Spreader) newPacer() func() {
	resumed := time.Now()
	return func() {
		if time.Since(resumed) >= SpreadSlice && s.mayRest() {
			time.Sleep(SpreadRest)
			resumed = time.Now()
		}
	}
}
