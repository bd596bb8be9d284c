package decisions

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/internal/platform/disk"
)

const (
	defaultKeepBytes, leastKeepBytes = 1 << 30, 1 << 20
	// keptFiles is how many files the kept bytes are divided among, unless they would pass maxFileBytes.
	keptFiles    = 10
	maxFileBytes = 100 << 20
	// pieceBytes bounds one system call, which may hold the node's only thread.
	pieceBytes = 64 << 10
	// rotatedFormat is the suffix of a full file, and sorts by time.
	rotatedFormat = ".20060102T150405.000000000Z"
)

// file is a log's file. A regular one is renamed when it is full, and the oldest of those are removed.
type file struct {
	path      string
	keepBytes int64
	// maxAge, unless it is zero, has a file rotated that long after it was opened.
	maxAge   time.Duration
	openedAt time.Time
	*os.File
	// closing syncs the rotated files, which the writer must not wait for.
	closing errgroup.Group
	// inLine says that a write has failed in the middle of a line, so the rest must go to the same file.
	inLine bool
	// isStderr says that the process prints its own messages to the same place.
	isStderr bool
	// remove gives up a rotated file for which there is no room.
	remove func(path string)
}

// openFile also reports whether the file is new or ends with a stop. It removes half a line that a crash has left.
func openFile(path string, keepBytes int64) (f *file, complete bool, err error) {
	f = &file{path: path, keepBytes: keepBytes, remove: func(path string) { _ = os.Remove(path) }} // The next rotation tries again.
	if f.isStderr, err = shareWithOutputs(path); err != nil {
		return nil, false, err
	}
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() { // A pipe, or a link such as /dev/stdout.
		f.keepBytes = 0
		f.File, err = openStream(path)
		return f, true, err
	}
	if err := f.open(); err != nil {
		return nil, false, err
	}
	if complete, err = mendEnd(f.File); err != nil {
		return nil, false, errors.Join(err, f.File.Close())
	}
	return f, complete, nil
}

func (f *file) open() error {
	if err := os.MkdirAll(filepath.Dir(f.path), 0o700); err != nil {
		return err
	}
	opened, err := os.OpenFile(f.path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if errors.Is(syscall.Flock(int(opened.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
		opened.Close()
		return fmt.Errorf("another process is writing to %s; put {node} in the name to give each node its own file", f.path)
	}
	f.File, f.openedAt = opened, time.Now()
	return nil
}

// mendEnd removes half a line from a file's end, and reports whether the file is empty or ends with a stop.
func mendEnd(f *os.File) (closed bool, _ error) {
	info, err := f.Stat()
	if err != nil || info.Size() == 0 {
		return true, err
	}
	end := make([]byte, min(info.Size(), flushBytes)) // No line is that long.
	if _, err := f.ReadAt(end, info.Size()-int64(len(end))); err != nil {
		return false, err
	}
	first := make([]byte, 1)
	if _, err := f.ReadAt(first, 0); err != nil || (first[0] != '{' && first[0] != 0) { // A power cut may leave zeros.
		return false, fmt.Errorf("%s exists, and is not a decision log", f.Name())
	}
	whole := end[:bytes.LastIndexByte(end, '\n')+1]
	if len(whole) < len(end) {
		return false, f.Truncate(info.Size() - int64(len(end)-len(whole)))
	}
	last := whole[bytes.LastIndexByte(whole[:len(whole)-1], '\n')+1:]
	return bytes.Contains(last, []byte(`"type":"`+Stopped+`"`)), nil
}

func (f *file) Write(lines []byte) (taken int, _ error) {
	for taken < len(lines) {
		if err := f.rotateIfDue(); err != nil {
			return taken, err
		}
		end := min(taken+pieceBytes, len(lines)) - 1
		end += bytes.IndexByte(lines[end:], '\n') + 1
		n, err := f.writePiece(lines[taken:end])
		if taken += n; n > 0 {
			f.inLine = taken < end && lines[taken-1] != '\n'
		}
		if err != nil {
			return taken, err
		}
		runtime.Gosched()
	}
	return taken, nil
}

// rotateIfDue begins a new file if this one is full, or somebody has moved or removed it.
func (f *file) rotateIfDue() error {
	if f.keepBytes == 0 || f.inLine {
		return nil
	}
	own, err := f.Stat()
	if err != nil {
		return err
	}
	fileBytes := min(f.keepBytes/keptFiles, maxFileBytes)
	if named, _ := os.Stat(f.path); os.SameFile(own, named) {
		if own.Size() < fileBytes && (f.maxAge == 0 || time.Since(f.openedAt) < f.maxAge) {
			return nil
		}
		if err := f.rename(); err != nil {
			return err
		}
	}
	previous := f.File
	if err := f.open(); err != nil {
		return err
	}
	f.closing.Go(func() error { return cmp.Or(previous.Sync(), previous.Close()) })
	roomBytes := f.keepBytes - fileBytes
	for _, path := range slices.Backward(f.rotated()) {
		if info, err := os.Stat(path); err == nil {
			if roomBytes -= info.Size(); roomBytes < 0 {
				f.remove(path)
			}
		}
	}
	return nil
}

func (f *file) rename() error {
	return os.Rename(f.path, f.path+time.Now().UTC().Format(rotatedFormat))
}

// rotated returns the paths of the full files, oldest first.
func (f *file) rotated() (paths []string) {
	entries, _ := os.ReadDir(filepath.Dir(f.path))
	for _, entry := range entries {
		suffix, ours := strings.CutPrefix(entry.Name(), filepath.Base(f.path))
		if _, err := time.Parse(rotatedFormat, suffix); ours && err == nil {
			paths = append(paths, f.path+suffix)
		}
	}
	return paths
}

// Close returns nil only if all that was written is durable, or has been read from its pipe.
func (f *file) Close() error {
	err := f.Sync()
	if errors.Is(err, syscall.EINVAL) { // It is a pipe or a socket.
		err = f.awaitReader()
	}
	return cmp.Or(err, f.closing.Wait(), f.File.Close())
}

// markOpen durably makes the file that says that a log is open, and reports whether decisions of the last run may be lost.
// It is among the node's data, since a run may have been unable to write anything to the log's own disk.
func markOpen(path string) (mayLack bool, _ error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return false, err
	}
	if unshipped, err := os.ReadFile(path); !errors.Is(err, fs.ErrNotExist) {
		_, err = os.Stat(string(unshipped)) // It is empty after a crash.
		mayLack = err != nil
	}
	mark, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return false, err
	}
	return mayLack, cmp.Or(mark.Sync(), mark.Close(), disk.SyncDir(vfs.Default, filepath.Dir(path)))
}

// markClosed removes the mark, unless a file has yet to be shipped. The mark then names that, since the
// log's disk may not outlast the process. If it fails, the next start records a gap that there was not.
func markClosed(path, unshipped string) {
	if unshipped == "" {
		_ = os.Remove(path)
	} else {
		_ = os.WriteFile(path, []byte(unshipped), 0o600)
	}
}
