package storefault

import (
	"context"
	"errors"
	"os"
	"runtime/debug"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/pause"
)

// Trap catches another process at some Work, however short that is and however slow the watcher. It is the path of a
// file that names the work. The work springs it by beginning a file, and goes on. But it cannot take its last step,
// which is to remove the files that it has replaced, until the trap is cleared.
type Trap string

func (t Trap) sprungPath() string { return string(t) + ".sprung" }

// Set lays the trap for some work.
func (t Trap) Set(work Work) error { return os.WriteFile(string(t), []byte(work), 0o644) }

// Await waits until the trap has sprung, and reports false if the context ends first.
func (t Trap) Await(ctx context.Context) bool {
	for pause.For(ctx, time.Millisecond) {
		if _, err := os.Stat(t.sprungPath()); err == nil {
			return true
		}
	}
	return false
}

// Clear takes the trap away, and lets go of any work that it holds.
func (t Trap) Clear() error {
	return errors.Join(disk.IgnoreNotExist(os.Remove(string(t))), disk.IgnoreNotExist(os.Remove(t.sprungPath())))
}

// On returns the disk for the process that is to be caught.
func (t Trap) On(fs vfs.FS) vfs.FS { return &trappedFS{fs, t} }

type trappedFS struct {
	vfs.FS
	trap Trap
}

func (fs *trappedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if namesCaller(string(fs.trap)) {
		_ = os.Rename(string(fs.trap), fs.trap.sprungPath()) // It may have just been cleared.
	}
	return file, err
}

func (fs *trappedFS) Remove(name string) error {
	for namesCaller(fs.trap.sprungPath()) {
		time.Sleep(10 * time.Millisecond)
	}
	return fs.FS.Remove(name)
}

// namesCaller reports whether a file names some work that this goroutine is doing.
func namesCaller(path string) bool {
	work, _ := os.ReadFile(path) // Mostly there is none.
	return len(work) > 0 && Work(work).In(string(debug.Stack()))
}
