package store

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/platform/pace"
)

const (
	// flushCategory is Pebble's name for the files of a flush.
	flushCategory vfs.DiskWriteCategory = "pebble-memtable-flush"
	// Pebble is behind once a read may have to consult so many of its tables.
	deepLevel0 = 32
	// usualWriteBuffers is one being filled and one being flushed.
	usualWriteBuffers = 2
)

// GiveWay says whether background work should leave to checks the cores that they need. Call it about once a second.
func (s *Store) GiveWay(busy bool) {
	s.governor.Sample(busy)
	if s.enter() == nil {
		defer s.gate.leave()
		m := s.db.Metrics()
		s.compactions.behind.Store(m.Levels[0].Sublevels >= deepLevel0 || m.MemTable.Count > usualWriteBuffers)
	}
}

// Busy reports what GiveWay was last told.
func (s *Store) Busy() bool { return s.governor.Busy() }

// pacer returns what one piece of work other than a merge calls between its steps.
func (s *Store) pacer(level urgency) func() { return s.pacerOf(pace.Requested, level) }

func (s *Store) pacerOf(class pace.Class, level urgency) func() {
	if level == overdue {
		return func() {} // Work that yielded at each step would starve on a node that is overloaded for want of it.
	}
	return s.governor.Pacer(class)
}

// pebblePace paces Pebble's flushes and compactions, while they keep up.
type pebblePace struct {
	governor *pace.Governor
	behind   atomic.Bool
}

func (p *pebblePace) pacer() func() {
	rest := p.governor.Pacer(pace.Upkeep)
	return func() {
		if !p.behind.Load() {
			rest()
		}
	}
}

// pacedFlushes paces flushes as they write, since Pebble does not put them through its scheduler.
type pacedFlushes struct {
	vfs.FS
	*pebblePace
}

func (fs pacedFlushes) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || category != flushCategory {
		return file, err
	}
	return &pacedFile{file, fs.pacer()}, nil
}

type pacedFile struct {
	vfs.File
	pace func()
}

func (f *pacedFile) Write(data []byte) (int, error) {
	f.pace()
	return f.File.Write(data)
}
