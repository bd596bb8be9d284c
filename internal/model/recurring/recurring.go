// Package recurring keeps what has been decoded from short texts that come again and again.
package recurring

import (
	"hash/maphash"
	"math/rand/v2"
	"strings"
	"sync/atomic"
)

const (
	// A cache keeps the values of up to so many texts, of at most maxTextBytes each.
	places, maxTextBytes = 2048, 128
	// One value in keptShare is kept, so texts that never recur cost hardly more.
	keptShare = 16
)

var seed = maphash.MakeSeed()

// Cache is safe for concurrent use, and takes no lock. The zero value is empty.
type Cache[V any] [places]atomic.Pointer[entry[V]]

type entry[V any] struct {
	decoder uint64
	text    string
	value   V
}

// Get returns a text's value, which must not be changed. Ways of decoding that share a cache must have different numbers.
func (c *Cache[V]) Get(decoder uint64, text string, decode func(string) (V, error)) (V, error) {
	if len(text) > maxTextBytes {
		return decode(text)
	}
	place := &c[(maphash.String(seed, text)+decoder)%places]
	if kept := place.Load(); kept != nil && kept.decoder == decoder && kept.text == text {
		return kept.value, nil
	}
	value, err := decode(text)
	if err == nil && rand.N(keptShare) == 0 {
		place.Store(&entry[V]{decoder, strings.Clone(text), value}) // The text may lie in a far larger array.
	}
	return value, err
}
