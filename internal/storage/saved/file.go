// Package saved keeps in files what a node would otherwise read from its cell at each start: its skeleton and its halo.
//
// Such a file is only a convenience. So it gives way on a disk that is short of space, and one that is in any doubt is thrown away.
package saved

import (
	"errors"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/platform/disk"
)

// A file is removed if the disk has under a part in marginShare of the file's size free, beyond the reserve. It is
// written only if that leaves twice as much.
const marginShare = 8

// A burst of writes takes all of a core's spare time, new pages for the kernel's cache, and the disk's bandwidth.
// So a busy node spreads a file over spreadTime, in writes of pieceBytes, and within these bounds on its speed.
// The upper one also bounds the average of any node.
const (
	spreadTime                              = time.Minute
	pieceBytes                              = 64 << 10
	leastBytesPerSecond, mostBytesPerSecond = 1 << 20, 16e6
)

// File is one in a node's directory.
type File struct {
	FS        vfs.FS
	Dir, Name string
	// Busy reports whether the node is answering checks. It may be nil.
	Busy func() bool
	// Attempt, unless it is nil, is not charged for the pauses of a write.
	Attempt *Attempt
}

func (f File) path() string      { return f.FS.PathJoin(f.Dir, f.Name) }
func (f File) temporary() string { return f.path() + ".new" }

// Write replaces the file with one of about the given size. The old one stays meanwhile, if there is room for both.
func (f File) Write(sizeBytes int64, encode func(io.Writer) error) error {
	neededBytes := sizeBytes + 2*sizeBytes/marginShare
	if f.checkRoom(neededBytes) != nil {
		f.Remove()
	}
	if err := f.checkRoom(neededBytes); err != nil {
		return err
	}
	file, err := f.FS.Create(f.temporary(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = disk.Trickle(file)
	if err := errors.Join(encode(&watchful{File: f, out: file, sizeBytes: sizeBytes}), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, f.FS.Remove(f.temporary()))
	}
	return errors.Join(f.FS.Rename(f.temporary(), f.path()), disk.SyncDir(f.FS, f.Dir))
}

func (f File) checkRoom(sizeBytes int64) error {
	space := disk.Measure(f.FS, f.Dir)
	return space.Leaves(sizeBytes + space.ReserveBytes())
}

// watchful stops writing if other uses of the disk take the room meanwhile, and writes slowly beside checks.
type watchful struct {
	File
	out       io.Writer
	sizeBytes int64
	// dueAt is when a busy node may write next.
	dueAt time.Time
	// unseenBytes have been written since the last look at the disk.
	unseenBytes int
}

func (w *watchful) Write(b []byte) (int, error) {
	if w.Attempt != nil {
		w.Attempt.writtenBytes += len(b)
	}
	if w.unseenBytes += len(b); w.unseenBytes >= disk.LookBytes {
		w.unseenBytes = 0
		if err := w.checkRoom(w.sizeBytes / marginShare); err != nil {
			return 0, err
		}
	}
	if w.Busy == nil || !w.Busy() {
		return w.out.Write(b)
	}
	return w.writeSlowly(b)
}

func (w *watchful) writeSlowly(b []byte) (written int, _ error) {
	const catchUpTime = 10 * time.Millisecond // A sleep may take longer than was asked.
	bytesPerSecond := min(max(float64(w.sizeBytes)/spreadTime.Seconds(), leastBytesPerSecond), mostBytesPerSecond)
	for piece := range slices.Chunk(b, pieceBytes) {
		now := time.Now()
		wait := max(w.dueAt.Sub(now), -catchUpTime)
		w.dueAt = now.Add(wait + time.Duration(float64(len(piece))/bytesPerSecond*float64(time.Second)))
		w.Attempt.Rest(func() { time.Sleep(wait) })
		n, err := w.out.Write(piece)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// Exists reports whether the file is there.
func (f File) Exists() bool {
	_, err := f.FS.Stat(f.path())
	return err == nil
}

// GiveWay removes the file if the data may soon need its space, and reports whether it did.
func (f File) GiveWay() bool {
	info, err := f.FS.Stat(f.path())
	if err != nil || f.checkRoom(info.Size()/marginShare) == nil {
		return false
	}
	f.Remove()
	return true
}

// Read has the file decoded. The error is fs.ErrNotExist if there is none. No Write may be under way.
func (f File) Read(decode func(io.Reader) error) error {
	_ = f.FS.Remove(f.temporary()) // A crash may have left one.
	file, err := f.FS.Open(f.path(), vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	return errors.Join(decode(file), file.Close())
}

// Remove throws the file away.
func (f File) Remove() {
	_, _ = f.FS.Remove(f.path()), f.FS.Remove(f.temporary()) // One that stays is judged again at the next start.
}
