package resident

import "quillhouse.example/pemba/internal/check/list"

const doorkeeperBits = 1 << 22

// doorkeeper remembers, roughly, the last few hundred thousand keys that it was shown. Most lists
// that are fetched are not wanted again soon, and copying them would only push out those that are.
type doorkeeper struct {
	seen  []uint64
	count int
}

// admits reports whether the key has been shown before.
func (d *doorkeeper) admits(key list.Key) bool {
	if d.seen == nil || d.count > doorkeeperBits/16 {
		d.seen, d.count = make([]uint64, doorkeeperBits/64), 0
	}
	word, bit := &d.seen[key.Lo%doorkeeperBits/64], uint64(1)<<(key.Lo%64)
	if *word&bit != 0 {
		return true
	}
	*word |= bit
	d.count++
	return false
}
