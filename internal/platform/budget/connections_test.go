package budget

import (
	"errors"
	"testing"
	"testing/synctest"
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
	synctest.Test(t, func(t *testing.T) {
		b := smallest()
		connectAll(b)
		for g := b.Open("key", Writes); g.Await(t.Context(), 4<<20) == nil; {
			continue
		}
		connectAll(b)
		for i := range 100 {
			if _, err := b.Open("key", Reads).Begin(CallBytes, 0); err != nil || b.lobbyBytes > 0 {
				t.Fatalf("small read %d could not begin: %v", i, err)
			}
		}
		for key := range 100 {
			fill(t, b, string(rune(key)), Reads)
		}
		if writes := fill(t, b, "key", Writes); writes < 1<<20 {
			t.Errorf("reads left writes %d KiB", writes>>10)
		}
		for key := range 100 {
			fill(t, b, string(rune(key)), Writes)
		}
		if checks := fill(t, b, "key", Checks); checks < 3<<20 {
			t.Errorf("the others left checks %d KiB", checks>>10)
		}
	})
}

// besideIdleConnections returns the smallest budget, with as many connections as it takes.
func besideIdleConnections() *Budget {
	b := smallest()
	connectAll(b)
	b.YieldConnections(func(enough func() bool) {
		for !enough() {
			b.Disconnect(connectionBytes)
		}
	})
	return b
}

func TestIdleConnectionsMakeWayForALargeCallThatHadToQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, ended := besideIdleConnections(), make(chan error)
		first := b.Open("key", Writes)
		err := first.Await(t.Context(), 60<<20)
		go func() { ended <- b.Open("key", Writes).Await(t.Context(), 120<<20) }()
		synctest.Wait()
		first.Close()
		if err := errors.Join(err, <-ended); err != nil {
			t.Error(err)
		}
	})
}

func TestALargeCallDoesNotWaitBehindOneThatWaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, ended := besideIdleConnections(), make(chan error)
		first := b.Open("key", Writes)
		err := first.Await(t.Context(), 60<<20)
		go func() { ended <- b.Open("key", Writes).Await(t.Context(), 60<<20) }()
		synctest.Wait()
		err = errors.Join(err, first.Await(t.Context(), 60<<20))
		first.Close()
		if err := errors.Join(err, <-ended); err != nil {
			t.Error(err)
		}
	})
}
