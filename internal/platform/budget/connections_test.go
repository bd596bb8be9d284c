package budget

import (
	"testing"
	"testing/synctest"

	"quillhouse.example/pemba/internal/lab/knownbug"
)

const connectionBytes = 96 << 10

func smallest() *Budget { return New(1, LeastRoomFor(1)) }

func connectAll(b *Budget) {
	for b.Connect(connectionBytes) {
		continue
	}
}

func TestConnectionsAndALargeCallLeaveRoomForSmallWrites(t *testing.T) {
	for _, connectionsFirst := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			b := smallest()
			if connectionsFirst {
				connectAll(b)
			}
			for g := b.Open("key", Imports); g.Await(t.Context(), 4<<20) == nil; {
				continue
			}
			connectAll(b)
			for _, kind := range []Kind{Writes, Checks} {
				if err := b.Open("other", kind).Await(t.Context(), 1<<20); err != nil {
					t.Error(err)
				}
			}
		})
	}
}

func TestConnectionsAndALargeCallLeaveRoomForSmallReads(t *testing.T) {
	knownbug.Expect(t, "large-deletion-refuses-small-reads", "a small read was refused", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			b := smallest()
			connectAll(b)
			for g := b.Open("key", Writes); g.Await(t.Context(), 4<<20) == nil; {
				continue
			}
			if err := b.Open("key", Reads).Await(t.Context(), CallBytes); err != nil {
				t.Errorf("a small read was refused: %v", err)
			}
		})
	})
}
