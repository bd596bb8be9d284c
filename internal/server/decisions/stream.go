package decisions

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// A log may go to a descriptor that the process was given, as with /dev/stdout. The process's own
// messages may go there too, and must neither overwrite a decision nor land in the middle of one.

// isOpenAs reports whether a descriptor is of the file at a path.
func isOpenAs(path string, fd int) bool {
	var named, open unix.Stat_t
	return unix.Stat(path, &named) == nil && unix.Fstat(fd, &open) == nil && named.Dev == open.Dev && named.Ino == open.Ino
}

// shareWithOutputs has the standard outputs append if they go to the file at a path. After a shell's
// `>` they would write at an offset of their own.
func shareWithOutputs(path string) (isStderr bool, _ error) {
	for _, fd := range []int{unix.Stdout, unix.Stderr} {
		if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || !isOpenAs(path, fd) {
			continue
		}
		flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
		if err == nil {
			_, err = unix.FcntlInt(uintptr(fd), unix.F_SETFL, flags|unix.O_APPEND)
		}
		if err != nil {
			return false, err
		}
	}
	return isOpenAs(path, unix.Stderr), nil
}

// openStream opens what is not a regular file. A socket, such as systemd's journal, cannot be opened
// by its name, so the descriptor that the process has is copied.
func openStream(path string) (*os.File, error) {
	if info, err := os.Stat(path); err == nil && info.Mode()&fs.ModeSocket != 0 {
		numbered, _ := strconv.Atoi(filepath.Base(path)) // As in /dev/fd/3.
		for _, fd := range []int{numbered, unix.Stdout, unix.Stderr} {
			if !isOpenAs(path, fd) {
				continue
			}
			copied, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, unix.Stderr+1)
			if err != nil {
				return nil, err
			}
			return os.NewFile(uintptr(copied), path), nil
		}
	}
	return os.OpenFile(path, os.O_RDWR|os.O_APPEND, 0) // Opening a pipe only to write would wait for a reader.
}

// writePiece holds the lock of os.Stderr if that is the same file, since a pipe or a socket that is
// nearly full takes a write in parts.
func (f *file) writePiece(lines []byte) (n int, err error) {
	if !f.isStderr {
		return f.File.Write(lines)
	}
	stderr, lockErr := os.Stderr.SyscallConn()
	if lockErr == nil {
		lockErr = stderr.Write(func(uintptr) bool {
			n, err = f.File.Write(lines)
			return true
		})
	}
	return n, cmp.Or(err, lockErr)
}

// readerTimeout is how long a stop waits for a pipe to be read.
const readerTimeout = closeTimeout / 2

// awaitReader fails if lines stay in a pipe. Those are lost if its reader has gone, which no write
// shows, since the log holds the pipe open for reading too.
func (f *file) awaitReader() error {
	if info, err := f.Stat(); err != nil || info.Mode()&fs.ModeNamedPipe == 0 {
		return err
	}
	for began := time.Now(); time.Since(began) < readerTimeout; time.Sleep(10 * time.Millisecond) {
		if unread, err := unix.Poll([]unix.PollFd{{Fd: int32(f.Fd()), Events: unix.POLLIN}}, 0); err == nil && unread == 0 {
			return nil
		}
	}
	return errors.New("nothing has read the last lines from its pipe")
}
