package lookup

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
)

// firsts picks the first occurrence of each id in a sequence, in bounded memory, provided that the sequence can be replayed.
type firsts interface {
	// first reports whether to let this occurrence through. Over all passes it does so once for each id.
	first(id string) bool
	// isDone reports whether the rest of this pass is of no use.
	isDone() bool
	// nextPass is called at the end of a pass, and reports whether the sequence must be replayed.
	nextPass() bool
	sizeBytes() int
}

func digestOf(id string) digest {
	sum := sha256.Sum256([]byte(id))
	return digest{binary.BigEndian.Uint64(sum[:]), binary.BigEndian.Uint64(sum[8:])}
}

// distinct is firsts for the orders before throughout. It keeps the sequence's order only until it is full.
//
// It remembers 128-bit digests. When it holds too many, it gives up the upper half of the range of
// digests and notes how far the sequence had come. A later pass takes that half up again, and lets
// through only the ids that first occur beyond that point.
type distinct struct {
	capacity int
	seen     map[digest]struct{}
	offered  int // in this pass
	current  share
	owed     []share
}

type digest [2]uint64

// share is the ids whose digests start with low to high. Those among the first done offers are dealt with.
type share struct {
	low, high uint64
	done      int
}

const digestBytes = 40 // with the map's overhead

func newDistinct(capacity int) *distinct {
	return &distinct{capacity: capacity, seen: map[digest]struct{}{}, current: share{high: math.MaxUint64}}
}

func (*distinct) isDone() bool     { return false }
func (d *distinct) sizeBytes() int { return len(d.seen) * digestBytes }

func (d *distinct) first(id string) bool {
	d.offered++
	key := digestOf(id)
	if _, seen := d.seen[key]; seen || key[0] < d.current.low || key[0] > d.current.high {
		return false
	}
	d.seen[key] = struct{}{}
	if len(d.seen) > d.capacity && d.current.low < d.current.high {
		middle := d.current.low + (d.current.high-d.current.low)/2
		d.owed = append(d.owed, share{middle + 1, d.current.high, max(d.current.done, d.offered)})
		d.current.high = middle
		for other := range d.seen {
			if other[0] > middle {
				delete(d.seen, other)
			}
		}
	}
	return d.offered > d.current.done
}

func (d *distinct) nextPass() bool {
	if len(d.owed) == 0 {
		return false
	}
	last := len(d.owed) - 1
	d.current, d.owed, d.offered = d.owed[last], d.owed[:last], 0
	clear(d.seen)
	return true
}
