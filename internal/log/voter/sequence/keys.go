package sequence

import (
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// keyAge leaves a margin for a leader whose clock runs 6% fast.
	keyAge = (change.KeyWindow + change.KeyGrace) * 106 / 100
	// A shelf is closed at this age or this size, at which a map has few empty slots: a key takes about 41 bytes.
	shelfAge  = 45 * time.Second
	shelfKeys = 800_000
	// maxKeys allows about 38,000 keyed writes a second. Past it new keys are refused, for the old ones are promised.
	maxKeys = 1 << 24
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
type keys struct {
	// shelves is in order of age, oldest first. None is empty.
	shelves []*shelf
	count   int
}

// shelf is the part of the keys that is forgotten at once. Its map holds no pointers.
type shelf struct {
	// first is the revision of its first key.
	first        tuple.Revision
	began, ended time.Duration
	// expiredAt is the revision at which its last key reached keyAge, or zero until then.
	expiredAt tuple.Revision
	receipts  map[change.IdempotencyKey]shelved
}

type shelved struct {
	digest [8]byte
	// offset is the revision, less the shelf's first.
	offset, result uint32
}

func (k *keys) add(keyed Keyed, uptime time.Duration) {
	n := len(k.shelves)
	if n == 0 || len(k.shelves[n-1].receipts) >= shelfKeys || uptime-k.shelves[n-1].began >= shelfAge {
		k.shelves = append(k.shelves, &shelf{first: keyed.Revision, began: uptime, receipts: map[change.IdempotencyKey]shelved{}})
	}
	s := k.shelves[len(k.shelves)-1]
	s.receipts[keyed.Key], s.ended = shelved{digest: keyed.Digest, offset: uint32(keyed.Revision - s.first), result: keyed.Result}, uptime
	k.count++
}

// find prefers the newest, since a voter that has restarted may keep a key for a while after its leader let it be used again.
func (k *keys) find(key change.IdempotencyKey) (Keyed, bool) {
	for _, s := range slices.Backward(k.shelves) {
		if found, ok := s.receipts[key]; ok {
			return Keyed{
				change.Idempotency{Key: key, Digest: found.digest},
				change.Receipt{Revision: s.first + tuple.Revision(found.offset), Result: found.result},
			}, true
		}
	}
	return Keyed{}, false
}

// expire forgets what it can, and returns the revision of the oldest key that is left, or zero.
func (k *keys) expire(now *State) tuple.Revision {
	for _, s := range k.shelves {
		if s.expiredAt == 0 && now.Uptime-s.ended >= keyAge {
			s.expiredAt = now.Revision
		}
	}
	for len(k.shelves) > 0 {
		oldest := k.shelves[0]
		if oldest.expiredAt == 0 || oldest.expiredAt >= now.Horizon {
			return oldest.first
		}
		k.count -= len(oldest.receipts)
		k.shelves = slices.Delete(k.shelves, 0, 1)
	}
	return 0
}
