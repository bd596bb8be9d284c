package sequence

import (
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/prefetch"
)

const (
	// KeyAge is how long a key counts. Like minKeyAge, it allows for a leader whose clock runs 6% fast.
	KeyAge = 24 * time.Hour * 106 / 100
	// minKeyAge is how long a key counts below format.Level2.
	minKeyAge = (change.KeyWindow + change.KeyGrace) * 106 / 100
	// IndexLag is the age past which every voter finds a key on its disk (package keyindex). Memory
	// keeps it no longer, since a voter must read the log from its oldest key at every start.
	IndexLag = time.Minute
	// maxKeys allows about 130,000 keyed writes a second. Past it new keys are refused, for the old ones are promised.
	maxKeys = 1 << 24
	// cohortAge is the span of the keys that are forgotten at once.
	cohortAge = 2 * time.Second
	// sweptBuckets is how many are swept after each batch. A round then takes far fewer than 2^31 revisions.
	sweptBuckets = 32
)

// Keyed is the idempotency key of one of a batch's records.
type Keyed struct {
	change.Idempotency
	change.Receipt
}

// keys remembers the receipts of recent proposals by their idempotency keys.
//
// A key's age is counted in State.Uptime, so no wall clock can shorten it. A key that is old enough is
// still kept until the horizon has passed that moment, so a repeat that was prepared in time either
// finds it or is too old itself, however long it took to arrive.
//
// Keys leave in the order that they came, so each bucket is a queue with no empty slots, and a key takes about
// 19 bytes. A map takes 41, and can be forgotten cheaply only as a whole, so that a search must try many.
// The entries of forgotten cohorts are ignored, and stay until their bucket needs the room or has its turn to be swept.
type keys struct {
	seed    maphash.Seed
	buckets *[1 << 16][]entry
	// swept is the bucket that was last swept.
	swept uint16
	// results holds the receipts whose Result is not zero, in order.
	results []change.Receipt
	// cohorts is in order of age, oldest first. None is empty. Those from index live on have not expired.
	cohorts []cohort
	live    int
	// count is the number of keys.
	count int
}

// entry is known by 80 bits, with its bucket's: in a full table a new key is taken for another once in 2^56,
// and is then refused unless the digests agree too.
type entry struct {
	key    uint64
	digest uint32
	// revision is the low half of one that is less than 2^31 above the oldest cohort's first.
	revision uint32
}

type cohort struct {
	// first is the revision of its first key.
	first        tuple.Revision
	count        int
	began, ended time.Duration
	// expiredAt is the revision at which it expired.
	expiredAt tuple.Revision
}

func (k *keys) bucket(key change.IdempotencyKey) *[]entry {
	return &k.buckets[uint16(maphash.Bytes(k.seed, key[:]))]
}

func entryOf(i change.Idempotency, revision tuple.Revision) entry {
	return entry{key: binary.BigEndian.Uint64(i.Key[:]), digest: binary.BigEndian.Uint32(i.Digest[:]), revision: uint32(revision)}
}

// keysAtOnce are enough for their waits for memory to overlap.
const keysAtOnce = 32

// warm starts to load both ends of the buckets that some keys are about to be added to.
func (k *keys) warm(some []Keyed) {
	if k.buckets == nil {
		return
	}
	buckets, burst := make([]*[]entry, 0, keysAtOnce), make(prefetch.Burst, 0, 2*keysAtOnce)
	for i := range some {
		buckets = append(buckets, k.bucket(some[i].Key))
		burst = prefetch.Append(burst, buckets[i])
	}
	burst = burst.Start()
	for _, b := range buckets {
		burst = prefetch.AppendSlice(prefetch.AppendSlice(burst, *b, 1), (*b)[len(*b):cap(*b)], 1)
	}
	burst.Start()
}

func (k *keys) add(keyed Keyed, uptime time.Duration) {
	if k.buckets == nil {
		k.seed, k.buckets = maphash.MakeSeed(), new([1 << 16][]entry)
	}
	if n := len(k.cohorts); n == k.live || uptime-k.cohorts[n-1].began >= cohortAge {
		k.cohorts = append(k.cohorts, cohort{first: keyed.Revision, began: uptime})
	}
	c := &k.cohorts[len(k.cohorts)-1]
	c.count, c.ended, k.count = c.count+1, uptime, k.count+1
	bucket := k.bucket(keyed.Key)
	if len(*bucket) == cap(*bucket) {
		*bucket = k.withoutForgotten(*bucket)
	}
	if len(*bucket) == cap(*bucket) {
		*bucket = refitted(*bucket)
	}
	*bucket = append(*bucket, entryOf(keyed.Idempotency, keyed.Revision))
	if keyed.Result != 0 {
		k.results = append(k.results, keyed.Receipt)
	}
}

// roomFor leaves a bucket an eighth more, where append would double it. A start fills
// all the buckets from nothing, so each also gets a few entries more.
func roomFor(bucket []entry) int { return len(bucket) + len(bucket)/8 + 6 }

func refitted(bucket []entry) []entry {
	return append(slices.Grow([]entry(nil), roomFor(bucket)), bucket...)
}

func (k *keys) isForgotten(e entry) bool { return int32(e.revision-uint32(k.cohorts[0].first)) < 0 }

func (k *keys) withoutForgotten(bucket []entry) []entry {
	forgotten := 0
	for forgotten < len(bucket) && k.isForgotten(bucket[forgotten]) {
		forgotten++
	}
	return slices.Delete(bucket, 0, forgotten)
}

// find returns a key's receipt, and whether that is of the same request. It prefers the newest, since a
// voter that has restarted may keep a key for a while after its leader let it be used again.
func (k *keys) find(i change.Idempotency) (receipt change.Receipt, same, found bool) {
	if k.count == 0 {
		return receipt, false, false
	}
	wanted := entryOf(i, 0)
	bucket := *k.bucket(i.Key)
	for at := len(bucket) - 1; at >= 0; at-- {
		if e := &bucket[at]; e.key == wanted.key && !k.isForgotten(*e) {
			first := k.cohorts[0].first
			receipt.Revision = first + tuple.Revision(e.revision-uint32(first))
			if at, ok := k.resultAt(receipt.Revision); ok {
				receipt = k.results[at]
			}
			return receipt, e.digest == wanted.digest, true
		}
	}
	return receipt, false, false
}

func (k *keys) resultAt(revision tuple.Revision) (int, bool) {
	return slices.BinarySearchFunc(k.results, revision, func(r change.Receipt, want tuple.Revision) int { return cmp.Compare(r.Revision, want) })
}

// keptFor returns the age past which a key expires from memory. Voters had no index before
// format.Level3, so the keys of such a log stay for as long as they count, or until it is raised.
func keptFor(level format.Level) time.Duration {
	switch {
	case level >= format.Level3:
		return IndexLag
	case level == format.Level2:
		return KeyAge
	}
	return minKeyAge
}

// expire forgets what it can, and returns the revision of the oldest key that is left, or zero.
func (k *keys) expire(now *State) tuple.Revision {
	for ; k.live < len(k.cohorts) && now.Uptime-k.cohorts[k.live].ended > keptFor(now.Format()); k.live++ {
		k.cohorts[k.live].expiredAt = now.Revision
	}
	before := k.count
	for ; k.live > 0 && k.cohorts[0].expiredAt < now.Horizon; k.live-- {
		k.count, k.cohorts = k.count-k.cohorts[0].count, k.cohorts[1:]
	}
	if len(k.cohorts) == 0 {
		*k = keys{}
		return 0
	}
	if k.count < before {
		kept, _ := k.resultAt(k.cohorts[0].first)
		k.results = k.results[kept:]
	}
	k.sweep()
	return k.cohorts[0].first
}

// sweep drops the forgotten entries of a few buckets, and gives back the memory of those that have shrunk.
func (k *keys) sweep() {
	for range sweptBuckets {
		k.swept++
		bucket := k.withoutForgotten(k.buckets[k.swept])
		switch {
		case len(bucket) == 0:
			bucket = nil
		case roomFor(bucket) < cap(bucket)*3/4:
			bucket = refitted(bucket)
		}
		k.buckets[k.swept] = bucket
	}
}
