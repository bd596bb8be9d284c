//go:build amd64 || arm64

package disk

import (
	"errors"
	"os"
	"runtime"
	"syscall"
	_ "unsafe" // For go:linkname.

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Local returns the machine's own files.
//
// A goroutine keeps its processor during a system call until Go's monitor notices, which in a busy process takes 10 to 20 ms.
// With one processor, no check is answered meanwhile. So its files give it up before they wait for the disk.
func Local() vfs.FS {
	if runtime.GOMAXPROCS(0) > 1 {
		return vfs.Default
	}
	return yieldingFS{vfs.Default}
}

// Go promises to keep these two: see go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// callBlocking makes a system call that takes no pointer, without a processor.
//
//go:nosplit
//go:norace
//go:noinline
func callBlocking(call, fd, a, b, c uintptr) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall6(call, fd, a, b, c, 0, 0)
	exitsyscall()
	return errno
}

type yieldingFS struct{ vfs.FS }

func (fs yieldingFS) Unwrap() vfs.FS { return fs.FS }

func (fs yieldingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	return yielding(file, path, err)
}

func (fs yieldingFS) ReuseForWrite(old, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(old, path, category)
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

func (fs yieldingFS) Rename(from, to string) error {
	defer keep(to)()
	return fs.FS.Rename(from, to)
}

// keep puts off the slow part of a file's removal, which is freeing its blocks and pages, until release is called.
func keep(path string) (release func()) {
	fd, err := unix.Open(path, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return func() {}
	}
	return func() { _ = callBlocking(unix.SYS_CLOSE, uintptr(fd), 0, 0, 0) } // Nothing was written to it.
}

// yieldingFile must not be closed during a sync, as is so of any vfs.File.
type yieldingFile struct {
	vfs.File
	path string
}

func yielding(file vfs.File, path string, err error) (vfs.File, error) {
	if err != nil {
		return file, err
	}
	return yieldingFile{file, path}, nil
}

func (f yieldingFile) Sync() error     { return f.await(unix.SYS_FSYNC, 0) }
func (f yieldingFile) SyncData() error { return f.await(unix.SYS_FDATASYNC, 0) }

// SyncTo first waits for earlier writes, as the plain one would.
func (f yieldingFile) SyncTo(length int64) (fullSync bool, _ error) {
	if err := f.await(unix.SYS_SYNC_FILE_RANGE, unix.SYNC_FILE_RANGE_WAIT_BEFORE); err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return false, err
	}
	return f.File.SyncTo(length)
}

func (f yieldingFile) await(call, rangeFlags uintptr) error {
	for {
		switch errno := callBlocking(call, f.Fd(), 0, 0, rangeFlags); errno {
		case 0:
			return nil
		case unix.EINTR:
		default:
			return &os.PathError{Op: "sync", Path: f.path, Err: errno}
		}
	}
}
