// Package sized has a sync.Pool for values whose memory grows with what they are used for.
//
// In a plain pool, each value would in time have the memory of the largest use. Here a value is only used again for
// something of about the same size.
package sized

import (
	"math/bits"
	"sync"
)

// Each class is for sizes up to twice those of the one before. The first is for up to 256 bytes, and the last for up to 64 KiB.
const (
	firstClassBits = 8
	classes        = 9
)

// Pool holds idle values. The zero value is ready, and is safe for concurrent use.
type Pool[T any] struct{ idle [classes]sync.Pool }

func classOf(sizeBytes int) int { return bits.Len(uint(max(sizeBytes-1, 0)) >> firstClassBits) }

// Get returns a value that has been used for about so many bytes, or else a zero one.
func (p *Pool[T]) Get(sizeBytes int) *T {
	if class := classOf(sizeBytes); class < classes {
		if value, ok := p.idle[class].Get().(*T); ok {
			return value
		}
	}
	return new(T)
}

// Put takes back a value, with the size that Get was given. It drops one that is large.
func (p *Pool[T]) Put(value *T, sizeBytes int) {
	if class := classOf(sizeBytes); class < classes {
		p.idle[class].Put(value)
	}
}
