package keyindex

import (
	"math/bits"

	"github.com/dchest/siphash"

	"quillhouse.example/pemba/internal/model/change"
)

const (
	// With a day of 20,000 keys a second, one new key in 40 meets the hash of another, and costs a read of that one's block.
	hashBits  = 36
	blockBits = 64 - hashBits
	blockMask = 1<<blockBits - 1

	// The top bits of a hash choose its shard.
	shardBits  = 7
	shardCount = 1 << shardBits
)

// entry says where to look for a key. Its high bits are the key's hash, and the rest are the low bits of a block's number.
// It is only a hint: the row has the whole key.
type entry uint64

// entryOf uses a secret, so that no client can choose keys that crowd one page.
func (d *folder) entryOf(key *change.IdempotencyKey, block uint64) entry {
	return entry(siphash.Hash(d.secret, 0, key[:])&^blockMask | block&blockMask)
}

func (e entry) hash() uint64 { return uint64(e) >> blockBits }

func (e entry) shard() int { return int(e >> (64 - shardBits)) }

// scaled returns the place of the entry's hash, if its shard's hashes are spread over so many places.
func (e entry) scaled(places uint64) uint64 {
	place, _ := bits.Mul64(uint64(e&^blockMask)<<shardBits, places)
	return place
}

// firstAtLeast searches a shard's sorted entries. It walks from where an even spread would put the wanted one, which is
// a few adjacent cache lines away. A binary search would miss the cache ten times.
func firstAtLeast(entries []entry, wanted entry) int {
	i := int(wanted.scaled(uint64(len(entries))))
	for i > 0 && entries[i-1] >= wanted {
		i--
	}
	for i < len(entries) && entries[i] < wanted {
		i++
	}
	return i
}

// blockRange is the blocks from first up to end.
type blockRange struct{ first, end uint64 }

// newestIn returns the last block of a range that the entry may mean. Only a range of over 256 GiB has several.
func (e entry) newestIn(r blockRange) (block uint64, ok bool) {
	back := (r.end - 1 - uint64(e)) & blockMask
	return r.end - 1 - back, back < r.end-r.first
}

// mergeInto adds sorted entries to others, in place.
func mergeInto(into, added []entry) []entry {
	i, j := len(into), len(added)
	into = append(into, added...)
	for ; j > 0; j-- {
		for ; i > 0 && into[i-1] > added[j-1]; i-- {
			into[i+j-1] = into[i-1]
		}
		into[i+j-1] = added[j-1]
	}
	return into
}
