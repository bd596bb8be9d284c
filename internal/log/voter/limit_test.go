package voter

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/model/change"
)

// offer has a voter propose 300 writes a second, each as it is due, and returns what became of them.
func offer(g *group, h *host, seconds int) (committedBytes, refused int64, longest time.Duration) {
	var writers sync.WaitGroup
	var mu sync.Mutex
	var refusals atomic.Int64
	for range 30 * seconds {
		time.Sleep(time.Second / 30)
		for n := range 10 {
			writers.Go(func() {
				p, began := touch(h, fmt.Sprint(time.Now().UnixMilli(), "-", n)), time.Now()
				_, err := h.Propose(g.within(time.Minute), p)
				if errors.Is(err, change.ErrBusy) {
					refusals.Add(1)
					return
				}
				g.must(err)
				mu.Lock()
				defer mu.Unlock()
				committedBytes, longest = committedBytes+int64(WeightBytes(&p)), max(longest, time.Since(began))
			})
		}
	}
	writers.Wait()
	return committedBytes, refusals.Load(), longest
}

func TestTheLogKeepsToTheNodesLimitUnlessOnlyOneAsks(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		time.Sleep(10 * time.Second)
		leader, others := g.split()
		const limit, seconds = 25_000, 8 // That is a third of what is offered.
		leader.SetLimits([]int{NoLimit})
		others[0].SetLimits([]int{NoLimit, limit, NoLimit})
		time.Sleep(time.Second)
		if _, refused, longest := offer(g, others[1], seconds); refused > 0 || longest > time.Second/2 {
			g.Errorf("beside one slow node, %d writes were refused and one took %v", refused, longest)
		}
		others[1].SetLimits([]int{limit})
		time.Sleep(time.Second)
		began := time.Now()
		committed, refused, longest := offer(g, others[1], seconds)
		if rate := float64(committed) / time.Since(began).Seconds(); refused == 0 || longest > maxQueueTime+time.Second/2 || rate < 0.9*limit || rate > 1.1*limit {
			g.Errorf("%.0f bytes were committed a second, %d writes were refused and one took %v", rate, refused, longest)
		}
	})
}

func TestOneKeysWritesOverTheLimitHaveNoOtherKeysRefused(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		h := g.hosts[0]
		h.SetLimits([]int{2500})
		time.Sleep(time.Second)
		var writers sync.WaitGroup
		defer writers.Wait()
		var refused atomic.Bool
		for n := range 50 {
			writers.Go(func() {
				if _, err := h.Propose(g.within(time.Minute), touch(h, fmt.Sprint("flood", n))); errors.Is(err, change.ErrBusy) {
					refused.Store(true)
				}
			})
			time.Sleep(time.Microsecond)
		}
		revocation := touch(h, "revocation")
		revocation.Author = "other"
		if _, err := h.Propose(g.within(time.Minute), revocation); err != nil || !refused.Load() {
			g.Errorf("another key's write gave %v; some of the flood was refused: %v", err, refused.Load())
		}
	})
}

func TestAFewSlowNodesAmongManyAreNotHeeded(t *testing.T) {
	var v Voter
	limits := []int{1, 2, 3}
	for range 37 {
		limits = append(limits, NoLimit)
	}
	if v.SetLimits(limits); v.nodesLimits()[0] != NoLimit {
		t.Errorf("the voter passes on %v", v.nodesLimits())
	}
}

func TestLargerWritesGetAPartOfTheLimit(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		time.Sleep(5 * time.Second)
		leader, _ := g.split()
		const limit = 300_000
		leader.SetLimits([]int{limit})
		time.Sleep(time.Second)
		began, committed := time.Now(), 0
		for n := range 40 {
			p := touch(leader, fmt.Sprint(n))
			p.Metadata = make([]byte, 20_000)
			_, err := leader.Propose(g.within(time.Minute), p)
			g.must(err)
			committed += WeightBytes(&p)
		}
		if rate := float64(committed) / time.Since(began).Seconds(); rate < 0.8*limit/heavyShare || rate > 1.2*limit/heavyShare {
			g.Errorf("%.0f bytes were committed a second", rate)
		}
	})
}

func TestLargerWritesGetAllOfAHighLimitButWhatOrdinaryOnesNeed(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		time.Sleep(5 * time.Second)
		leader, _ := g.split()
		const limit = 2 * ordinaryBytes
		leader.SetLimits([]int{limit})
		time.Sleep(time.Second)
		began, committed := time.Now(), 0
		for n := range 150 {
			p := touch(leader, fmt.Sprint(n))
			p.Metadata = make([]byte, 900_000)
			_, err := leader.Propose(g.within(time.Minute), p)
			g.must(err)
			committed += WeightBytes(&p)
		}
		if rate := float64(committed) / time.Since(began).Seconds(); rate < 0.8*ordinaryBytes || rate > 1.2*ordinaryBytes {
			g.Errorf("%.0f bytes were committed a second", rate)
		}
	})
}
