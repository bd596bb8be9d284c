package voter

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"hash/fnv"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/log/voter/life"
)

// lockset identifies this process's folder and socket within the given boot of the kernel. A part that cannot be
// identified is random, so that it matches no other run's. The voter's folder must be open.
func (c Config) lockset(boot string) (s life.Lockset) {
	if c.Endpoint == nil || c.Private {
		return s
	}
	boot = cmp.Or(boot, rand.Text())
	network, err := networkName()
	if err != nil {
		network = rand.Text()
	}
	s.Socket = digest(boot, network, c.Endpoint.Addr())
	var folder syscall.Stat_t
	if vfs.Root(c.FS) == vfs.Default && syscall.Stat(c.Dir, &folder) == nil {
		s.Folder = digest(boot, folder.Dev, folder.Ino)
	}
	return s
}

func digest(parts ...any) uint64 {
	h := fnv.New64a()
	fmt.Fprintln(h, parts...)
	return h.Sum64()
}
