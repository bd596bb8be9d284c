package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// CheckManifest returns ErrCorrupt unless a database's manifest is whole records to its end. It is for one that has no
// seal yet, and cannot tell damage from a write that a power cut has torn.
func CheckManifest(fs vfs.FS, dir string) error {
	found, err := pebble.Peek(dir, fs)
	if err != nil || !found.Exists {
		return err
	}
	manifest, err := ReadFile(fs, found.ManifestFilename)
	if err != nil {
		return IgnoreNotExist(err) // Open reports that.
	}
	for records := record.NewReader(bytes.NewReader(manifest), 0); ; {
		read := records.Offset()
		next, err := records.Next()
		if errors.Is(err, io.EOF) && read == int64(len(manifest)) {
			return nil
		}
		if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		if err != nil {
			return fmt.Errorf("%w: %s cannot be read past byte %d", ErrCorrupt, found.ManifestFilename, read)
		}
	}
}
