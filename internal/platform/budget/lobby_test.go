package budget

import (
	"testing"
	"testing/synctest"
)

func TestTheLobbyIsBoundedAndSharedAndEmpties(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callBytes = 128 << 10
		b := New(0, 0)
		var waits []Wait
		enter := func(client string, kind Kind) (entered int) {
			for fill(t, b, client, kind); ; entered++ {
				wait, err := b.Open(client, kind).Begin(callBytes, StreamBytes)
				if err != nil {
					return entered
				}
				waits = append(waits, wait)
			}
		}
		first, second, checks := enter("greedy", Reads), enter("other", Reads), enter("greedy", Checks)
		if first*callBytes != leastBytes/16 || second != first/2 || checks != 0 {
			t.Errorf("%d reads of one key wait, %d of another, and %d checks", first, second, checks)
		}
		for _, wait := range waits {
			if wait.Run(t.Context()) == nil {
				t.Fatal("a call began without room")
			}
		}
		if b.lobbyBytes != 0 || len(b.queued) != 0 {
			t.Errorf("%d bytes are left in the lobby, and %d accounts in line", b.lobbyBytes, len(b.queued))
		}
	})
}
