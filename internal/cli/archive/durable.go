package archive

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// createFile durably writes a new file. The caller syncs the directory.
func createFile(path string, write func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return cmp.Or(write(file), file.Sync(), file.Close())
}

// rename durably gives a file another name in its directory.
func rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return syncDir(filepath.Dir(to))
}

// makeDir durably makes a directory, and any parents that it lacks. It fails with fs.ErrExist if there is one.
func makeDir(path string, sync func(dir string) error) error {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
	if _, err := os.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != path {
		if err := ensureDir(parent, sync); err != nil {
			return err
		}
	}
	if err := os.Mkdir(path, 0o700); err != nil {
		return err
	}
	return sync(parent)
}

// ensureDir is makeDir for a directory that may exist. Whoever made that may have been killed before the sync.
func ensureDir(path string, sync func(dir string) error) error {
	err := makeDir(path, sync)
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	_ = sync(filepath.Dir(filepath.Clean(path))) // The parent of a mounted disk may be unreadable, or read-only.
	return nil
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return cmp.Or(dir.Sync(), dir.Close())
}
