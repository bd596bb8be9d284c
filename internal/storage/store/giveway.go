package store

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// Work that gives way runs and rests in turn.
	workSlice, restSlice = 250 * time.Microsecond, 750 * time.Microsecond
	// flushCategory is Pebble's name for the files of a flush.
	flushCategory vfs.DiskWriteCategory = "pebble-memtable-flush"
	// Pebble is behind once a read may have to consult so many of its tables.
	deepLevel0 = 32
	// usualWriteBuffers is one being filled and one being flushed.
	usualWriteBuffers = 2
)

// GiveWay says whether merges, flushes and compactions should leave most of their processors to other work. They do
// so only while they keep up, so it must be called again every second or so.
func (s *Store) GiveWay(busy bool) {
	s.busy.Store(busy)
	if s.enter() == nil {
		defer s.gate.leave()
		m := s.db.Metrics()
		s.compactions.givingWay.Store(busy && m.Levels[0].Sublevels < deepLevel0 && m.MemTable.Count <= usualWriteBuffers)
	}
}

// pacer returns what one piece of background work calls between its steps.
func (s *Store) pacer(level urgency) func() {
	givingWay := &s.busy
	switch level {
	case overdue:
		return func() {} // Work that yielded at each step would starve on a node that is overloaded for want of it.
	case worthwhile:
		givingWay = new(atomic.Bool)
		givingWay.Store(true)
	case unneeded, needed:
	}
	// Rests shorten as the edits grow past their budget, so merges find the pace that the writes need.
	haste := min(max(float64(s.layers.Load().DeltaBytes())/float64(s.deltaBytes)-1, 0), 1)
	return (&pacer{givingWay: givingWay, spared: time.Duration(haste * float64(restSlice))}).pace
}

// pacer paces one merge, flush or compaction.
type pacer struct {
	givingWay *atomic.Bool
	// spared is taken off each rest.
	spared time.Duration
	// resumed is when the work last ended a rest, or had no need of one.
	resumed time.Time
}

func (p *pacer) pace() {
	if time.Since(p.resumed) > workSlice {
		if p.givingWay.Load() {
			time.Sleep(restSlice - p.spared)
		}
		p.resumed = time.Now()
	}
}

// pacedFlushes paces flushes as they write, since Pebble does not put them through its scheduler.
type pacedFlushes struct {
	vfs.FS
	givingWay *atomic.Bool
}

func (fs pacedFlushes) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || category != flushCategory {
		return file, err
	}
	return &pacedFile{file, pacer{givingWay: fs.givingWay}}, nil
}

type pacedFile struct {
	vfs.File
	pacer
}

func (f *pacedFile) Write(data []byte) (int, error) {
	f.pace()
	return f.File.Write(data)
}
