//go:build !linux || !(amd64 || arm64)

package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// Local returns the machine's own files.
func Local() vfs.FS { return vfs.Default }

// directQueue makes no reads on this system.
type directQueue struct{}

func (directQueue) read([]gathered) {}
func (directQueue) close()          {}
