package bulk

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/protocol/loading"
)

func TestOneKeysOffersLeaveRoomForOthersAndForItsOwnThatWait(t *testing.T) {
	bs, now := &boards{byName: map[loading.ID]*board{}}, time.Unix(1, 0)
	offer := func(key string, load, parts int) error {
		post := loading.Post{Load: loading.ID{key[0], byte(load), byte(load >> 8)}, Offer: loading.Offer{Member: loading.Member{Of: 2}, Parts: make([]loading.ID, parts)}}
		_, err := bs.post(now, signedPost{post, Poster{Key: key}})
		return err
	}
	const largeLoad = 30_000
	for _, key := range []string{"a", "b", "c"} {
		loads := 0
		for parts := largeLoad; parts > 0; parts /= 2 {
			for ; offer(key, loads, parts) == nil; loads++ {
			}
			if loads == 0 {
				t.Fatalf("the keys before %s have left it no room for a load", key)
			}
		}
	}
	if allBytes, _ := bs.sweep(now, ""); allBytes > maxBoardBytes {
		t.Errorf("the offers take %d bytes", allBytes)
	}
	if err := offer("a", 0, largeLoad); err != nil {
		t.Errorf("a load that was waiting has lost its room: %v", err)
	}
	now = now.Add(2 * loading.OfferLife)
	if err := offer("a", 1000, largeLoad); err != nil {
		t.Errorf("offers that have expired still take room: %v", err)
	}
}
