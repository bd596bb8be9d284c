package disk

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// patientFile has writes that wait for room, and go on from the byte at which they stopped.
type patientFile struct {
	vfs.File
	fs *patientFS
}

func (f patientFile) Write(p []byte) (written int, _ error) {
	for {
		n, err := f.File.Write(p[written:])
		if written += n; !f.fs.waits(err) {
			return written, err
		}
	}
}

func (f patientFile) WriteAt(p []byte, offset int64) (written int, _ error) {
	for {
		n, err := f.File.WriteAt(p[written:], offset+int64(written))
		if written += n; !f.fs.waits(err) {
			return written, err
		}
	}
}

// maxUnsyncedBytes bounds what is remembered between two syncs of a file. It is ample for all that
// is written while writes are refused: the log's ticks, manifests, seals and notes.
const maxUnsyncedBytes = 256 << 10

// rewritingFile is a new file whose syncs wait for room too.
//
// Some file systems, such as NFS, find that they are full only as they write pages back. They then
// drop those pages, and report that once, so a sync that is merely repeated would succeed and lie.
// So the file remembers what was written since its last sync, and writes all of that again before
// each new try. If there was too much to remember, the sync fails.
type rewritingFile struct {
	patientFile

	// syncing guards covered. It also keeps one sync from getting the report of another's pages.
	syncing sync.Mutex
	// covered holds the writes that the sync in progress must make durable.
	covered writes

	writing sync.Mutex // guards the fields below, and is held for each write
	// end is where Write goes on.
	end   int64
	later writes
}

// writes holds copies of some writes, in order, unless they were too many.
type writes struct {
	data      []byte
	pieces    []piece
	forgotten bool
}

// piece says where the next so many bytes of data went.
type piece struct {
	offset int64
	length int
}

func (w *writes) add(p []byte, offset int64) {
	if w.forgotten = w.forgotten || len(w.data)+len(p) > maxUnsyncedBytes; !w.forgotten {
		w.data, w.pieces = append(w.data, p...), append(w.pieces, piece{offset, len(p)})
	}
}

func (w *writes) repeat(to vfs.File) error {
	data := w.data
	for _, p := range w.pieces {
		if _, err := to.WriteAt(data[:p.length], p.offset); err != nil {
			return err
		}
		data = data[p.length:]
	}
	return nil
}

func (f *rewritingFile) Write(p []byte) (int, error) {
	f.writing.Lock()
	defer f.writing.Unlock()
	f.later.add(p, f.end) // First, since a Write may change its argument.
	n, err := f.patientFile.Write(p)
	f.end += int64(n)
	return n, err
}

func (f *rewritingFile) WriteAt(p []byte, offset int64) (int, error) {
	f.writing.Lock()
	defer f.writing.Unlock()
	f.later.add(p, offset)
	return f.patientFile.WriteAt(p, offset)
}

func (f *rewritingFile) Sync() error     { return f.sync(vfs.File.Sync) }
func (f *rewritingFile) SyncData() error { return f.sync(vfs.File.SyncData) }

func (f *rewritingFile) sync(try func(vfs.File) error) error {
	f.syncing.Lock()
	defer f.syncing.Unlock()
	f.writing.Lock()
	f.covered, f.later = f.later, writes{data: f.covered.data[:0], pieces: f.covered.pieces[:0]}
	f.writing.Unlock()
	for {
		if err := try(f.File); f.covered.forgotten || !f.fs.waits(err) || !f.rewrite() {
			return err
		}
	}
}

// rewrite repeats every write that a failed sync may have dropped, or reports that it cannot.
func (f *rewritingFile) rewrite() bool {
	f.writing.Lock()
	defer f.writing.Unlock()
	return !f.later.forgotten && f.covered.repeat(f.patientFile) == nil && f.later.repeat(f.patientFile) == nil
}
