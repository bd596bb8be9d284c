package feed

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

// For its first seconds a flood cannot be told from a burst, which may wait.
func TestALastingFloodIsRefusedRatherThanKeptWaiting(t *testing.T) {
	for name, bottleneck := range map[string]func(*node){"the log": limitTheLog, "the nodes": slowTheNode} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(c *cluster) {
				for _, n := range c.nodes {
					bottleneck(n)
				}
				var onset sync.WaitGroup
				defer onset.Wait()
				onset.Go(func() { c.offer(c.nodes[:2], "flood", 5*floodCapacity, floodTime, time.Minute) })
				time.Sleep(floodTime)
				got := c.offer(c.nodes[:2], "flood", 5*floodCapacity, floodTime, time.Minute)
				if got.failed > 0 || got.slowestSave > 2500*time.Millisecond || got.saved < int(0.8*floodCapacity*floodTime.Seconds()) {
					c.Errorf("the flood's later writes: %+v", got)
				}
				c.Logf("%+v", got)
			})
		})
	}
}

// The log heeds no single slow node, so a flood through the others keeps this one behind.
func TestANodeThatTrailsTheLogRefusesItsWaitingWritesSoon(t *testing.T) {
	simulate(t, func(c *cluster) {
		slow := c.nodes[1]
		slowTheNode(slow)
		var writers sync.WaitGroup
		writers.Go(func() { c.offer(c.nodes[:1], "elsewhere", 2*floodCapacity, 2*time.Second, time.Minute) })
		time.Sleep(2 * time.Second)
		writers.Go(func() { c.offer(c.nodes[:1], "elsewhere", floodCapacity, 6*time.Second, time.Minute) })
		var mu sync.Mutex
		var slowestRefusal time.Duration
		for range 200 {
			writers.Go(func() {
				if took, err := slow.timeWrite(c.Context(), floodBytes); err != nil {
					mu.Lock()
					defer mu.Unlock()
					slowestRefusal = max(slowestRefusal, took)
				}
			})
		}
		writers.Wait()
		if slowestRefusal == 0 || slowestRefusal > 2*time.Second {
			c.Errorf("the slowest refusal took %v", slowestRefusal)
		}
	})
}

// What waits at the door can be refused for sure. What waits at a voter can only time out, with an unknown outcome.
func TestHeavyWritesWaitAtTheDoorAndNotInASlowLog(t *testing.T) {
	simulate(t, func(c *cluster) {
		for _, n := range c.nodes {
			limitTheLog(n)
		}
		time.Sleep(time.Second)
		var writers sync.WaitGroup
		var saved atomic.Int64
		for range 120 {
			writers.Go(func() {
				switch _, err := c.nodes[0].timeWrite(c.Context(), 100<<10); {
				case err == nil:
					saved.Add(1)
				case !strings.Contains(err.Error(), "kept this one waiting"):
					c.Errorf("a write gave %v", err)
				}
			})
		}
		writers.Wait()
		time.Sleep(5 * time.Second)
		if applied := c.nodes[1].writes.Load(); applied != saved.Load() || applied < 50 {
			c.Errorf("%d writes were acknowledged, and %d applied", saved.Load(), applied)
		}
	})
}

func TestADyingLeadersLateRecordLeavesTheDoorItsRoom(t *testing.T) {
	const step, stepBytes, election = 10 * time.Millisecond, 56 << 10, time.Second
	for _, late := range []time.Duration{step, 160 * time.Millisecond, 300 * time.Millisecond, 500 * time.Millisecond} {
		d, now, applied := newDoor(voter.Small), time.Unix(0, 0), tuple.Revision(0)
		d.advance(applied, now)
		admit := func() *proposal {
			d.enter(&proposal{weightBytes: stepBytes, arrivedAt: now})
			return d.next(now)
		}
		for _, gap := range append(slices.Repeat([]time.Duration{step}, 300), late, election) {
			p := admit()
			now, applied = now.Add(gap), applied+1
			d.deliver(p, applied, now)
			d.advance(applied, now)
		}
		var room time.Duration
		for d.enter(&proposal{weightBytes: stepBytes, arrivedAt: now, refusable: true}) {
			room += step
		}
		if room < 2200*time.Millisecond || room > 3*time.Second {
			t.Errorf("with a last record after %v, there is room for %v of writes, want 2.2 to 3 s", late, room)
		}
	}
}

func (n *node) timeWrite(ctx context.Context, sizeBytes int) (time.Duration, error) {
	began := time.Now()
	_, err := n.Commit(ctx, change.Proposal{ReadAt: n.head(), Body: change.Body{Kind: change.Write, Author: "app", Metadata: make([]byte, sizeBytes)}})
	return time.Since(began), err
}

func TestASyncThatOutrunsTheLogIsRefusedBeforeItHasTakenItsKeysMemory(t *testing.T) {
	l, now := newLane(nil, voter.Medium), time.Now()
	c := &Client{lanes: [voter.Lanes]*lane{voter.Medium: l}}
	hundred := slices.Repeat([]tuple.Update{{Tuple: tuple.MustParse("group:staff#member@user:ana")}}, 100)
	weightBytes := voter.WeightBytes(&change.Proposal{Body: change.Body{Updates: hundred}})
	enter := func(key string, weightBytes int) bool {
		return l.door.enter(&proposal{key: key, weightBytes: weightBytes, refusable: true, arrivedAt: now})
	}
	for waiting := 0; waiting < 2*syncRoomBytes; waiting += weightBytes {
		if busy, entered := c.IsBusy("sync", hundred), enter("sync", weightBytes); busy == entered || entered != (waiting < syncRoomBytes) {
			t.Fatalf("after %d bytes, the door is busy: %v, and a write has entered: %v", waiting, busy, entered)
		}
	}
	if c.IsBusy("other", hundred) || !enter("other", weightBytes) || c.IsBusy("sync", hundred[:2]) || !enter("sync", syncWriteBytes+1) {
		t.Error("the door refuses another key's write, or a write of another size")
	}
}
