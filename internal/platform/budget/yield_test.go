package budget

import (
	"testing"
	"testing/synctest"
)

func TestIdleConnectionsMakeWayForALargeReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := besideIdleConnections()
		g := b.Open("key", Checks)
		if err := g.Await(t.Context(), 90<<20); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		before := b.connectedBytes
		if g.Spare(15<<20) == nil || b.Open("key", Checks).Take(70<<20) == nil || b.connectedBytes != before {
			t.Error("connections were closed for optional memory, or for a call that they do not keep out")
		}
		if err := g.Take(15 << 20); err != nil {
			t.Errorf("the only call's reply was refused: %v", err)
		}
		if closed := before - b.connectedBytes; closed > 15<<20+connectionBytes || g.heldBytes != 105<<20 {
			t.Errorf("%d KiB of connections were closed, and the call holds %d KiB", closed>>10, g.heldBytes>>10)
		}
	})
}
