package watermark

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	sharedFolder, sharedPrefix = "/dev/shm", "pemba-voter-"
	// sharedBytes is the most that a file holds. It is within a page, so a process that is killed has written all or none.
	sharedBytes = 512
	// storeTime is the longest that a store is taken to last. A file that changed at any other time is a copy.
	storeTime = time.Second
	// findInterval is how often a store makes sure that the file has not been removed.
	findInterval = 500 * time.Millisecond
)

// Shared is a Memory in a file of the kernel's shared memory. The file holds the time of the last Store, and then the bytes.
// Each user has a file of its own for a name, since none can write another's.
type Shared struct {
	file   *os.File
	buffer []byte
	// foundAt is when the file was last seen to have its name.
	foundAt time.Time
	removed atomic.Bool
}

// OpenShared opens or creates the memory with a name.
func OpenShared(name string) (*Shared, error) { return openSharedIn(sharedFolder, name) }

func openSharedIn(folder, name string) (*Shared, error) {
	removeAbandoned(folder)
	file, err := openFile(filepath.Join(folder, sharedPrefix+name+"-"+strconv.Itoa(os.Geteuid())))
	if err != nil {
		return nil, err
	}
	return &Shared{file: file}, nil
}

func openFile(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	if err := reserve(int(file.Fd())); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", file.Name(), err), file.Close())
	}
	return file, nil
}

// reserve checks that a file is this user's own memory, and makes sure that no Store will lack room.
func reserve(fd int) error {
	var filesystem unix.Statfs_t
	var file unix.Stat_t
	switch err := errors.Join(unix.Fstatfs(fd, &filesystem), unix.Fstat(fd, &file)); {
	case err != nil:
		return err
	case filesystem.Type != unix.TMPFS_MAGIC:
		return errors.New("it is not in memory")
	case int(file.Uid) != os.Geteuid() || file.Nlink != 1:
		return errors.New("it belongs to another user, or has another name")
	case file.Size > 0:
		return nil
	}
	return unix.Fallocate(fd, unix.FALLOC_FL_KEEP_SIZE, 0, sharedBytes)
}

// removeAbandoned frees the memory of watermarks that have lapsed.
func removeAbandoned(folder string) {
	paths, _ := filepath.Glob(filepath.Join(folder, sharedPrefix+"*"))
	for _, path := range paths {
		if info, err := os.Lstat(path); err == nil && time.Since(info.ModTime()) > 2*Life {
			_ = os.Remove(path) // It may be another user's.
		}
	}
}

// Load implements Memory. It returns nil if anything but Store has changed the file, such as a restore of all the machine's files.
func (s *Shared) Load() []byte {
	var file unix.Stat_t
	data := make([]byte, sharedBytes)
	n, _ := s.file.ReadAt(data, 0)
	if n < 8 || unix.Fstat(int(s.file.Fd()), &file) != nil {
		return nil
	}
	stored := time.Unix(0, int64(binary.BigEndian.Uint64(data)))
	if time.Unix(file.Ctim.Unix()).Sub(stored).Abs() > storeTime {
		return nil
	}
	return data[8:n]
}

// Store implements Memory. It must always be given the same number of bytes.
func (s *Shared) Store(data []byte) error {
	now := time.Now()
	if now.Sub(s.foundAt) >= findInterval {
		s.foundAt = now
		s.replaceIfRemoved()
	}
	s.buffer = append(binary.BigEndian.AppendUint64(s.buffer[:0], uint64(now.UnixNano())), data...)
	_, err := s.file.WriteAt(s.buffer, 0)
	return err
}

// Removed reports whether the next process would not find the file. Store tries to make it again.
func (s *Shared) Removed() bool { return s.removed.Load() }

// replaceIfRemoved undoes removeAbandoned, which takes a paused process's file too, and systemd's RemoveIPC.
func (s *Shared) replaceIfRemoved() {
	var stat unix.Stat_t
	if unix.Fstat(int(s.file.Fd()), &stat) != nil || stat.Nlink > 0 {
		return
	}
	file, err := openFile(s.file.Name())
	if s.removed.Store(err != nil); err == nil {
		_ = s.file.Close() // Nobody can read it.
		s.file = file
	}
}

// Close leaves the bytes for the next process.
func (s *Shared) Close() error { return s.file.Close() }
