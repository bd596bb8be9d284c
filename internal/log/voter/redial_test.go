package voter

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/model/format"
)

// lossUntil loses every packet until a moment. Each connection that had one waits as long as TCP does after five losses.
type lossUntil time.Time

func (lossUntil) Delay() time.Duration { return 0 }

func (l lossUntil) Admit(waitingBytes int, _ bool) (int, time.Duration) {
	if time.Now().Before(time.Time(l)) {
		return waitingBytes, 6200 * time.Millisecond
	}
	return waitingBytes, 0
}

func TestAnElectionDoesNotWaitForAConnectionThatEarlierLossesStalled(t *testing.T) {
	for _, inbound := range []bool{false, true} {
		withGroup(t, 5, func(g *group) {
			g.raiseFormat(format.Newest)
			time.Sleep(10 * time.Second)
			leader, others := g.split()
			const lossTime = 600 * time.Millisecond
			for _, h := range g.hosts {
				from, to := others[1].machine(), h.machine()
				if inbound {
					from, to = to, from
				}
				g.network.Obstruct(from, to, lossUntil(time.Now().Add(lossTime)))
			}
			time.Sleep(lossTime)
			g.cut([]*host{leader, others[0]}, others[1:])
			began := time.Now()
			if g.write(others[2], "after"); time.Since(began) > 3*time.Second {
				g.Errorf("a write took %v", time.Since(began))
			}
		})
	}
}
