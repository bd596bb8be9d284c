package disk

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// fullPause separates two tries of a change that found the disk full.
	fullPause = 250 * time.Millisecond
	// fullWarningGap separates two warnings of that.
	fullWarningGap = time.Minute
)

// WaitForRoom returns a file system on which a change that finds the disk full waits until it fits,
// or the context ends. To its users the disk is then only slow, and a Gauge refuses new writes meanwhile.
func WaitForRoom(ctx context.Context, fs vfs.FS, logger *slog.Logger) vfs.FS {
	return &patientFS{FS: fs, ctx: ctx, logger: logger, warnings: rate.Sometimes{Interval: fullWarningGap}}
}

type patientFS struct {
	vfs.FS
	ctx      context.Context
	logger   *slog.Logger
	warnings rate.Sometimes
}

func (fs *patientFS) Unwrap() vfs.FS { return fs.FS }

// waits pauses if an error says that the disk is full, and reports whether to try again.
func (fs *patientFS) waits(err error) bool {
	if err == nil || (!errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT)) {
		return false
	}
	fs.warnings.Do(func() {
		fs.logger.Error("the disk is full, so this process waits for room; enlarge the disk, or remove other programs' files", "cause", err)
	})
	return pause.For(fs.ctx, fullPause)
}

func (fs *patientFS) retry(change func() error) error {
	for {
		if err := change(); !fs.waits(err) {
			return err
		}
	}
}

// begin opens a file that is written from its start.
func (fs *patientFS) begin(open func() (vfs.File, error)) (file vfs.File, _ error) {
	if err := fs.retry(func() (err error) { file, err = open(); return err }); err != nil {
		return nil, err
	}
	return &rewritingFile{patientFile: patientFile{file, fs}}, nil
}

func (fs *patientFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.begin(func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs *patientFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.begin(func() (vfs.File, error) { return fs.FS.ReuseForWrite(from, to, category) })
}

// OpenReadWrite gives a file whose syncs do not wait, since others may have written to it.
func (fs *patientFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (file vfs.File, _ error) {
	if err := fs.retry(func() (err error) { file, err = fs.FS.OpenReadWrite(name, category, options...); return err }); err != nil {
		return nil, err
	}
	return patientFile{file, fs}, nil
}

func (fs *patientFS) Link(from, to string) error {
	return fs.retry(func() error { return fs.FS.Link(from, to) })
}

func (fs *patientFS) Rename(from, to string) error {
	return fs.retry(func() error { return fs.FS.Rename(from, to) })
}

func (fs *patientFS) MkdirAll(dir string, mode os.FileMode) error {
	return fs.retry(func() error { return fs.FS.MkdirAll(dir, mode) })
}

func (fs *patientFS) Lock(name string) (lock io.Closer, _ error) {
	err := fs.retry(func() (err error) { lock, err = fs.FS.Lock(name); return err })
	return lock, err
}
