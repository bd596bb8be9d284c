package halo

import "math/bits"

type bitset []uint64

func newBitset(size int) bitset { return make(bitset, (size+63)/64) }

func (s bitset) sizeBytes() int { return 8 * len(s) }
func (s bitset) has(i int) bool { return s[i/64]&(1<<(i%64)) != 0 }
func (s bitset) add(i int)      { s[i/64] |= 1 << (i % 64) }
func (s bitset) remove(i int)   { s[i/64] &^= 1 << (i % 64) }

// fill needs a size that is a multiple of 64.
func (s bitset) fill() {
	for i := range s {
		s[i] = ^uint64(0)
	}
}

// next returns the least member from start on, or -1.
func (s bitset) next(start int) int {
	for ; start/64 < len(s); start = (start/64 + 1) * 64 {
		if word := s[start/64] >> (start % 64); word != 0 {
			return start + bits.TrailingZeros64(word)
		}
	}
	return -1
}
