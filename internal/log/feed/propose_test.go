package feed

import (
	"context"
	"errors"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
)

func TestATokenIsUsableEverywhereOnceAcknowledged(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.keepWriting(c.nodes[0], time.Millisecond)
		for _, writer := range c.nodes {
			start := time.Now()
			revision := c.write(writer)
			c.Logf("%s: %v", writer.name, time.Since(start))
			if took := time.Since(start); took > 300*time.Millisecond {
				c.Errorf("a write at %s took %v of simulated time", writer.name, took)
			}
			for _, n := range c.nodes {
				if n.head() < revision {
					c.Errorf("%s was told of revision %d while %s was at %d", writer.name, revision, n.name, n.head())
				}
			}
		}
	})
}

func TestAWriteWhoseAnswerIsLostIsCommittedOnce(t *testing.T) {
	simulate(t, func(c *cluster) {
		n := c.nodeIn("us-west")
		c.network.Cut("us-west", n.name)
		revision := c.write(n)
		time.Sleep(3 * time.Second)
		if n.writes.Load() != 1 || n.head() < revision {
			c.Fatalf("saw %d writes by revision %d, and was told %d", n.writes.Load(), n.head(), revision)
		}
	})
}

func TestRefusalsKeepTheirIdentity(t *testing.T) {
	simulate(t, func(c *cluster) {
		n := c.nodes[0]
		stale, old := n.proposal(0), n.proposal(0)
		stale.Reads = []tuple.Filter{{ResourceType: "doc"}}
		c.write(n)
		if _, err := n.Propose(c.Context(), stale); !errors.Is(err, change.ErrConflict) {
			c.Errorf("a conflict gave %v", err)
		}

		time.Sleep(70 * time.Second)
		if _, err := n.Propose(c.Context(), old); !errors.Is(err, change.ErrTooOld) {
			c.Errorf("an old proposal gave %v", err)
		}
		c.network.Cut(c.regions[n.name], n.name)
		if _, err := n.Propose(c.Context(), old); err == nil || errors.Is(err, change.ErrTooOld) {
			c.Errorf("an old proposal that was sent twice gave %v, though its outcome is unknown", err)
		}
	})
}

func TestABurstLengthensTheHold(t *testing.T) {
	simulate(t, func(c *cluster) {
		n := c.nodes[0]
		took := func(sizeBytes int) time.Duration {
			start := time.Now()
			_, err := n.Propose(c.Context(), n.proposal(sizeBytes))
			c.must(err)
			return time.Since(start)
		}
		if small, large := took(0), took(followBytesPerSecond/4); large-small < 200*time.Millisecond {
			c.Errorf("in simulated time a small write took %v, and a quarter of a second's worth %v", small, large)
		}
	})
}

func TestAWriteThatTimedOutInAPartitionIsNotCommittedWhenThatHeals(t *testing.T) {
	simulate(t, func(c *cluster) {
		const region = "eu-north"
		n := c.nodeIn(region)
		c.write(n)
		heal := c.isolate(region, n.name)
		time.Sleep(time.Second) // Its voter now knows of no leader.
		ctx, cancel := context.WithTimeout(c.Context(), time.Second)
		defer cancel()
		if _, err := n.Propose(ctx, n.proposal(0)); !errors.Is(err, context.DeadlineExceeded) {
			c.Errorf("the write gave %v", err)
		}
		time.Sleep(time.Second)
		heal()
		time.Sleep(5 * time.Second)
		if writes := n.writes.Load(); writes != 1 {
			c.Errorf("the log has %d writes", writes)
		}
	})
}

// sendCounter is the waiter of many proposals. It is asked whether it has given up each time that one is sent.
type sendCounter struct {
	*cluster
	sends   atomic.Int64
	pending sync.WaitGroup
}

func (s *sendCounter) Abandoned() bool {
	s.sends.Add(1)
	return false
}

func (s *sendCounter) Settle(_ change.Receipt, err error) {
	if err != nil {
		s.Error(err)
	}
	s.pending.Done()
}

func TestAVoterThatIsOnlySlowIsSentNothingTwice(t *testing.T) {
	simulate(t, func(c *cluster) {
		const region, writes = "eu-north", 300
		n, counter := c.nodeIn(region), &sendCounter{cluster: c}
		chosen := n.voters.current()
		for i := range writes {
			// Its probes are soon too late to count.
			c.network.Delay(region, c.leader(), min(time.Duration(i)*10*time.Millisecond, 1200*time.Millisecond))
			counter.pending.Add(1)
			c.must(n.Submit(n.proposal(0), time.Time{}, counter))
			time.Sleep(20 * time.Millisecond)
		}
		counter.pending.Wait()
		if sends := counter.sends.Load(); sends != writes || chosen.ctx.Err() == nil {
			c.Errorf("%d writes were sent %d times, and the node's leaving its voter is %v", writes, sends, chosen.ctx.Err())
		}
	})
}

func TestANodeMakesCallsToAVoterThatTakesNoBatches(t *testing.T) {
	simulate(t, func(c *cluster) {
		const region = "eu-north"
		n, server := c.nodeIn(region), c.servers[region]
		server.endpoint.HandleStream(proposalsService, nil)
		stop := c.keepWriting(n, 20*time.Millisecond)
		time.Sleep(time.Second)
		stale := n.proposal(0)
		stale.ReadAt, stale.Reads = stale.ReadAt-10, []tuple.Filter{{ResourceType: "doc"}}
		if _, err := n.Propose(c.Context(), stale); !errors.Is(err, change.ErrConflict) {
			c.Errorf("a conflict gave %v", err)
		}

		var streams atomic.Int32
		server.endpoint.HandleStream(proposalsService, func(ctx context.Context, s *mesh.Stream) {
			streams.Add(1)
			defer streams.Add(-1)
			server.takeProposals(ctx, s)
		})
		time.Sleep(upgradePoll + time.Second)
		if writes := stop(); streams.Load() != 1 || n.writes.Load() != writes {
			c.Errorf("after the upgrade it has %d streams, and saw %d of %d writes", streams.Load(), n.writes.Load(), writes)
		}
	})
}

func FuzzProposalFrames(f *testing.F) {
	f.Add(appendProposals(nil, clusterName{1}, []*proposal{{encoded: []byte("one")}, {encoded: make([]byte, 200)}}))
	f.Add(appendAnswers(nil, answers{clusterName{1}, time.Millisecond, time.Millisecond, []voter.Outcome{
		{Number: 1, Receipt: change.Receipt{Revision: 300, Result: 2}}, {Number: 2, Err: change.ErrConflict}, {Number: 3, Err: change.TooLarge(0)},
		{Number: 4, Err: voter.ErrGivenUp},
	}}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		if _, proposals, err := parseProposals(frame, nil); err == nil && 2*len(proposals) > len(frame) {
			t.Fatalf("the proposals are %v", proposals)
		}
		if a, err := parseAnswers(frame, nil); err == nil {
			if again, err := parseAnswers(appendAnswers(nil, a), nil); err != nil || !reflect.DeepEqual(again, a) {
				t.Fatalf("%+v became %+v, %v", a, again, err)
			}
		}
	})
}
