package saved

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/model/tuple"
)

// A copy for another node is a tar archive of a file, and then of the files of its changes. The receiver has only stored
// them: it judges them afterwards as it would its own, by their sums and their stamps.

// copyBufferBytes are read or written at once.
const copyBufferBytes = 256 << 10

// WriteCopy writes a copy of a file and its changes, unless offer, which is given the file's beginning, returns an error.
func (c *Changes) WriteCopy(ctx context.Context, w io.Writer, of File, offer func(io.Reader) (tuple.Revision, error)) error {
	c.copies.Add(1)
	defer c.copies.Add(-1)
	file, err := of.FS.Open(of.path(), vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	defer file.Close()
	sent, err := offer(io.NewSectionReader(file, 0, maxValueBytes))
	if err != nil {
		return err
	}
	archive, buffer := tar.NewWriter(w), make([]byte, copyBufferBytes)
	if err := addFile(archive, of.Name, file, buffer); err != nil {
		return err
	}
	// The log's tail may pass while hours of changes are sent. So a second round sends those that came meanwhile.
	for range 2 {
		_, _ = c.Flush(ctx) // The receiver must then do with the log.
		for _, h := range c.Chain().Since(sent).files {
			if err := c.config.file(h.To.Revision).addTo(archive, buffer); err != nil {
				return err
			}
			sent = h.To.Revision
		}
	}
	return archive.Close()
}

func (f File) addTo(archive *tar.Writer, buffer []byte) error {
	file, err := f.FS.Open(f.path())
	if err != nil {
		return err
	}
	return errors.Join(addFile(archive, f.Name, file, buffer), file.Close())
}

func addFile(archive *tar.Writer, name string, file vfs.File, buffer []byte) error {
	info, err := file.Stat()
	if err == nil {
		err = archive.WriteHeader(&tar.Header{Name: name, Size: info.Size()})
	}
	if err == nil {
		_, err = io.CopyBuffer(archive, io.NewSectionReader(file, 0, info.Size()), buffer)
	}
	return err
}

// ReadCopy replaces a file and its changes with what WriteCopy wrote, and returns the revision that those end at, or zero.
// Run must not be under way, and Recover must follow. If it fails after the first byte, the file is gone.
func (c *Changes) ReadCopy(r io.Reader, into File) (through tuple.Revision, _ error) {
	archive, buffer := tar.NewReader(r), make([]byte, copyBufferBytes)
	header, err := archive.Next()
	if err != nil {
		return 0, err
	}
	c.Stop()
	c.Chain().removeOthers()
	into.Remove()
	store := func(f File) error {
		f.Busy = nil // The sender sets the pace.
		return f.Write(header.Size, func(w io.Writer) error {
			_, err := io.CopyBuffer(w, archive, buffer)
			return err
		})
	}
	err = errors.Join(store(into), c.config.FS.MkdirAll(c.config.Dir, 0o700))
	for err == nil {
		if header, err = archive.Next(); errors.Is(err, io.EOF) {
			return through, nil
		} else if err == nil {
			if through, err = revisionNamed(header.Name); err == nil {
				err = store(c.config.file(through))
			}
		}
	}
	into.Remove()
	return 0, err
}

func revisionNamed(name string) (tuple.Revision, error) {
	revision, err := strconv.ParseUint(name, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%w: it has a file named %q", ErrDamaged, name)
	}
	return tuple.Revision(revision), nil
}
