package resident

import (
	"math/rand/v2"
	"sync/atomic"

	"quillhouse.example/pemba/internal/storage/list"
)

// doorkeeper remembers, roughly, the last few hundred thousand keys that it was shown. Most lists
// that are fetched are not wanted again soon, and copying them would only push out those that are.
// Each pair of cells holds some bits of two keys that fell in it.
type doorkeeper [1 << 17][2]atomic.Uint32

// admits reports whether the key has been shown lately. A new key takes a cell at random. By any
// fixed rule, some keys that are shown in turn would push each other out for ever.
func (d *doorkeeper) admits(key list.Key) bool {
	tag, pair := uint32(key.Lo>>32)|1, &d[key.Lo%uint64(len(d))]
	if pair[0].Load() == tag || pair[1].Load() == tag {
		return true
	}
	pair[rand.N(len(pair))].Store(tag)
	return false
}
