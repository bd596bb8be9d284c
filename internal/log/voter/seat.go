package voter

import (
	"hash/fnv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/log/voter/life"
)

// seat says what this process holds alone. The voter's folder must be open.
func (c Config) seat() (s life.Seat) {
	if c.Endpoint == nil || c.Private {
		return s
	}
	s.Socket = digest(networkName() + c.Endpoint.Addr())
	if vfs.Root(c.FS) != vfs.Default {
		return s
	}
	if name := folderName(c.Dir); name != "" {
		s.Folder = digest(name)
	}
	return s
}

func digest(name string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(name))
	return h.Sum64()
}
