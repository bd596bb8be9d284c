//go:build amd64 || arm64

package disk

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"quillhouse.example/pemba/internal/platform/pace"
)

// Local returns the machine's own files.
//
// A goroutine keeps its processor during a system call until Go's monitor notices, which in a busy process takes 10 to 20 ms.
// With one processor, no check is answered meanwhile. So its files give it up before they wait for the disk.
// With several, only the files that are opened for reading do, since checks' reads can be enough to hold every processor.
func Local() vfs.FS {
	if runtime.GOMAXPROCS(0) > 1 {
		return yieldingReadsFS{vfs.Default}
	}
	return yieldingFS{yieldingReadsFS{vfs.Default}}
}

// Go promises to keep these two: see go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// callBlocking makes a system call without a processor.
//
//go:uintptrescapes
//go:nosplit
//go:norace
//go:noinline
func callBlocking(call, fd, a, b, c uintptr) (uintptr, syscall.Errno) {
	entersyscallblock()
	result, _, errno := syscall.RawSyscall6(call, fd, a, b, c, 0, 0)
	exitsyscall()
	return result, errno
}

type yieldingReadsFS struct{ vfs.FS }

func (fs yieldingReadsFS) Unwrap() vfs.FS { return fs.FS }

func (fs yieldingReadsFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	return yielding(file, path, err)
}

type yieldingFS struct{ yieldingReadsFS }

func (fs yieldingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	return yielding(file, path, err)
}

func (fs yieldingFS) ReuseForWrite(old, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(old, path, category)
	return yielding(file, path, err)
}

func (fs yieldingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(path, category, options...)
	return yielding(file, path, err)
}

func (fs yieldingFS) OpenDir(path string) (vfs.File, error) {
	file, err := fs.FS.OpenDir(path)
	return yielding(file, path, err)
}

func (fs yieldingFS) Remove(path string) error {
	defer keep(path)()
	return fs.FS.Remove(path)
}

// RemoveAll removes the files as Remove does, and leaves the folders, and any failure, to the plain one.
func (fs yieldingFS) RemoveAll(path string) error {
	var spell pace.Spell
	_ = filepath.WalkDir(path, func(name string, entry os.DirEntry, err error) error {
		if spell.Step(); err == nil && entry.Type().IsRegular() {
			err = fs.Remove(name)
		}
		return err
	})
	return fs.FS.RemoveAll(path)
}

func (fs yieldingFS) Rename(from, to string) error {
	defer keep(to)()
	return fs.FS.Rename(from, to)
}

// keep puts off the slow part of a file's removal, which is freeing its blocks and pages, until release is called.
func keep(path string) (release func()) {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return func() {}
	}
	return func() { closeRemoved(fd) }
}

// evictBytes of a file's pages are freed in about a tenth of a millisecond.
const evictBytes = 1 << 20

// closeRemoved closes what may be the last descriptor of a file that has no name. The kernel would free all its pages
// in one step, which keeps the core from checks for 10 ms even if the caller has no processor.
func closeRemoved(fd int) {
	var spell pace.Spell
	size := removedBytes(fd)
	for offset := int64(0); size > evictBytes && offset < size; offset += evictBytes {
		// A large page of the cache is freed only by a range that holds all of it, so each range overlaps the one before.
		start := max(offset-evictBytes, 0)
		_, _ = callBlocking(unix.SYS_FADVISE64, uintptr(fd), uintptr(start), uintptr(offset+evictBytes-start), unix.FADV_DONTNEED) // It is only advice.
		spell.Step()
	}
	_, _ = callBlocking(unix.SYS_CLOSE, uintptr(fd), 0, 0, 0) // Nothing was written through it.
}

// removedBytes returns the size of a file that has no name, or else zero.
func removedBytes(fd int) int64 {
	var stat unix.Stat_t
	if unix.Fstat(fd, &stat) != nil || stat.Nlink > 0 {
		return 0
	}
	return stat.Size
}

// yieldingFile must not be closed during a sync or a read, as is so of any vfs.File.
type yieldingFile struct {
	vfs.File
	path    string
	writing *pace.Spell
	direct  *directFile
}

func yielding(file vfs.File, path string, err error) (vfs.File, error) {
	if err != nil {
		return file, err
	}
	return yieldingFile{file, path, new(pace.Spell), new(directFile)}, nil
}

// Close leaves to another goroutine the freeing of a file that was removed while it was open. The caller may be a check.
func (f yieldingFile) Close() error {
	if f.direct.close(); removedBytes(int(f.Fd())) > 0 {
		if fd, err := unix.FcntlInt(f.Fd(), unix.F_DUPFD_CLOEXEC, 0); err == nil {
			defer func() { go closeRemoved(fd) }()
		}
	}
	return f.File.Close()
}

// writeBytes go to the page cache in 30 µs, or in 600 if a virtual machine has never used those pages.
const writeBytes = 64 << 10

// Write keeps the processor, but writes that follow each other closely take turns with checks.
// That also paces whatever the caller does between them, such as Pebble's flushes and compactions.
func (f yieldingFile) Write(p []byte) (written int, _ error) {
	defer f.writing.Pause()
	for piece := range slices.Chunk(p, writeBytes) {
		f.writing.Step()
		n, err := f.File.Write(piece)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// ReadAt keeps the processor for what the page cache has, and gives it up for the rest.
func (f yieldingFile) ReadAt(p []byte, offset int64) (int, error) {
	if len(p) == 0 || offset < 0 {
		return f.File.ReadAt(p, offset)
	}
	n, err := unix.Preadv2(int(f.Fd()), [][]byte{p}, offset, unix.RWF_NOWAIT)
	if err != nil && !errors.Is(err, unix.EAGAIN) { // Not every file system can tell.
		return f.File.ReadAt(p, offset)
	}
	for n = max(n, 0); n < len(p); {
		switch more, errno := callBlocking(unix.SYS_PREAD64, f.Fd(), uintptr(unsafe.Pointer(&p[n])), uintptr(len(p)-n), uintptr(offset)+uintptr(n)); {
		case errno == unix.EINTR:
		case errno != 0:
			return n, &os.PathError{Op: "read", Path: f.path, Err: errno}
		case more == 0:
			return n, io.EOF
		default:
			n += int(more)
		}
	}
	return n, nil
}

func (f yieldingFile) Sync() error     { return f.await(unix.SYS_FSYNC, 0, 0) }
func (f yieldingFile) SyncData() error { return f.await(unix.SYS_FDATASYNC, 0, 0) }

// SyncTo waits for earlier writes and begins the rest, as the plain one would. Beginning them may wait for the disk's queue.
func (f yieldingFile) SyncTo(length int64) (fullSync bool, _ error) {
	err := f.await(unix.SYS_SYNC_FILE_RANGE, uintptr(length), unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	if errors.Is(err, errors.ErrUnsupported) {
		err = f.SyncData()
		return err == nil, err
	}
	return false, err
}

func (f yieldingFile) await(call, rangeBytes, rangeFlags uintptr) error {
	for {
		switch _, errno := callBlocking(call, f.Fd(), 0, rangeBytes, rangeFlags); errno {
		case 0:
			return nil
		case unix.EINTR:
		default:
			return &os.PathError{Op: "sync", Path: f.path, Err: errno}
		}
	}
}
