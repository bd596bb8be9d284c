package resident

import (
	"sync/atomic"

	"quillhouse.example/pemba/internal/storage/list"
)

// doorkeeper remembers, roughly, the last few hundred thousand keys that it was shown. Most lists
// that are fetched are not wanted again soon, and copying them would only push out those that are.
// Each cell holds some bits of the last key that fell in it.
type doorkeeper [1 << 18]atomic.Uint32

// admits reports whether the key has been shown lately.
func (d *doorkeeper) admits(key list.Key) bool {
	tag := uint32(key.Lo>>32) | 1
	return d[key.Lo%uint64(len(d))].Swap(tag) == tag
}
