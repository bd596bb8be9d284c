package router

import (
	"math/rand/v2"
	"testing"
	"time"
)

// model sends a message each millisecond for ten seconds, unless the node is overloaded. The node reads as many
// in each millisecond as capacity says. It returns the share that were refused, and the longest that one of the last half waited.
func model(capacity func(elapsed time.Duration) float64) (refused float64, longest time.Duration) {
	const length = 10_000
	q, began := queue{read: 60_000}, time.Now() // The count wraps round.
	read, credit, refusing := q.read, 0.0, false
	for i := range length {
		elapsed := time.Duration(i) * time.Millisecond
		now := began.Add(elapsed)
		if refusing {
			refused++
		} else {
			q.sent(now)
		}
		for credit += capacity(elapsed); credit >= 1 && len(q.unread) > 0; credit-- {
			if i > length/2 {
				longest = max(longest, now.Sub(q.unread[0]))
			}
			read++
			refusing = q.update(read, now, 0) == overloaded
		}
		credit = min(credit, 1)
	}
	return refused / length, longest
}

func TestOnlyWhatANodeCannotTakeIsRefused(t *testing.T) {
	for _, capacity := range []float64{0.9, 0.5, 0.2} {
		refused, longest := model(func(time.Duration) float64 { return capacity })
		if excess := 1 - capacity; refused > excess+0.01 || longest > 6*maxQueueTime {
			t.Errorf("with room for %v of the load, %v was refused, and a message waited %v", capacity, refused, longest)
		}
	}
}

func TestAPauseIsWorkedOff(t *testing.T) {
	refused, _ := model(func(elapsed time.Duration) float64 {
		if elapsed%(2*time.Second) < stallTime {
			return 0
		}
		return 2
	})
	if refused > 0 {
		t.Errorf("%v was refused", refused)
	}
}

func TestALongerRouteIsNotOverload(t *testing.T) {
	const delay = 200
	var q queue
	for i, began := 0, time.Now(); i < 30_000; i++ {
		now := began.Add(time.Duration(i) * time.Millisecond)
		q.sent(now)
		if i >= delay && q.update(uint16(i-delay+1), now, 0) == overloaded {
			t.Fatalf("overloaded after %d ms", i)
		}
	}
}

// The node's count comes each millisecond, as it does with the replies to slow checks.
func TestALongerRouteIsNotOverloadWhenMessagesAreUneven(t *testing.T) {
	const delay = 600 * time.Millisecond
	for _, meanGap := range []int{10, 30, 100, 300} {
		var q queue
		random := rand.New(rand.NewPCG(1, 2))
		for i, began := 0, time.Now(); i < 120_000; i++ {
			now, read := began.Add(time.Duration(i)*time.Millisecond), q.read
			if random.IntN(meanGap) == 0 {
				q.sent(now)
			}
			if len(q.unread) > 0 && now.Sub(q.unread[0]) >= delay {
				read++
			}
			if hasArrived := read > 0; hasArrived && q.update(read, now, 0) == overloaded {
				t.Errorf("with a message every %d ms or so, overloaded after %d ms", meanGap, i)
				break
			}
		}
	}
}
