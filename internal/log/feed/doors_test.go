package feed

import (
	"slices"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/tuple"
)

// floodedNode is a door in front of a log that commits at a fixed rate, first come first served.
type floodedNode struct {
	door
	// lag is how long after its commit the node applies a record. Its probes do not show that.
	lag     time.Duration
	applied int
	// saved counts its commits in the second half of the flood. The others are the longest times to a commit in all of it.
	saved                      int
	sinceArrival, sinceSending time.Duration
}

// floodDoors offers each node as many writes as the log commits, for 12 s.
func floodDoors(lane voter.Lane, weightBytes, perSecond int, lags ...time.Duration) (nodes []*floodedNode) {
	const step, period = 10 * time.Millisecond, 12 * time.Second
	type sent struct {
		*proposal
		from *floodedNode
	}
	var log []sent
	var committedAt []time.Time
	for _, lag := range lags {
		nodes = append(nodes, &floodedNode{door: newDoor(lane), lag: lag})
	}
	for elapsed := step; elapsed < period; elapsed += step {
		now := time.Unix(0, 0).Add(elapsed)
		due := int(elapsed.Seconds()*float64(perSecond)) - int((elapsed-step).Seconds()*float64(perSecond))
		for _, n := range nodes {
			for n.applied < len(committedAt) && now.Sub(committedAt[n.applied]) > n.lag {
				n.applied++
			}
			n.advance(tuple.Revision(1+n.applied), now)
			for range due {
				n.enter(&proposal{weightBytes: weightBytes, refusable: true, arrivedAt: now, expiry: now.Add(time.Hour)})
			}
			for p := n.next(now); p != nil; p = n.next(now) {
				if p.waitedTooLong(now) {
					n.release(p)
				} else {
					log = append(log, sent{p, n})
				}
			}
		}
		for range min(due, len(log)) {
			p, n := log[0].proposal, log[0].from
			log, committedAt = log[1:], append(committedAt, now)
			n.deliver(p, tuple.Revision(1+len(committedAt)), now)
			n.sinceArrival, n.sinceSending = max(n.sinceArrival, now.Sub(p.arrivedAt)), max(n.sinceSending, now.Sub(p.admittedAt))
			if elapsed > period/2 {
				n.saved++
			}
		}
	}
	return nodes
}

func TestNoNodeIsStarvedInAFloodForApplyingALittleLater(t *testing.T) {
	expectFairShares(t, 0, 20*time.Millisecond)
	expectFairShares(t, 0, 40*time.Millisecond, 80*time.Millisecond)
}

func TestNoneOfEightNodesIsStarvedInAFloodForApplyingALittleLater(t *testing.T) {
	knownbug.Expect(t, "flood-starves-slow-nodes-writers", "the node that lags by 50ms", func(t *testing.T) {
		expectFairShares(t, slices.Repeat([]time.Duration{0, 50 * time.Millisecond}, 4)...)
	})
}

func expectFairShares(t *testing.T, lags ...time.Duration) {
	t.Helper()
	const perSecond = 4000
	equalShare := 6 * perSecond / len(lags)
	for _, n := range floodDoors(voter.Small, floodBytes, perSecond, lags...) {
		if n.saved < equalShare/3 || n.sinceArrival > 3500*time.Millisecond {
			t.Errorf("the node that lags by %v saved %d writes, of an equal %d, and one took %v", n.lag, n.saved, equalShare, n.sinceArrival)
		}
	}
}

// What waits at the door can be refused for sure. What waits at a voter can only time out, with an unknown outcome.
func TestHeavyWritesOfEverySizeSpendLittleTimeInTheLogsQueue(t *testing.T) {
	for _, weightBytes := range []int{100 << 10, 1 << 20, 2 << 20} {
		for _, n := range floodDoors(voter.LaneOf(weightBytes), weightBytes, 6<<20/weightBytes, 0, 0, 0) {
			if n.saved == 0 || n.sinceSending > 2500*time.Millisecond {
				t.Errorf("a node saved %d writes of %d bytes, and one was in the log's queue for %v", n.saved, weightBytes, n.sinceSending)
			}
		}
	}
}
