package feed

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
)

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

func TestEachOutcomeOfABatchReachesItsOwnWriter(t *testing.T) {
	simulate(t, func(c *cluster) {
		n := c.nodeIn("eu-north")
		keyed, stale := n.proposal(0), n.proposal(0)
		keyed.Key, keyed.Result, stale.Reads = change.IdempotencyKey{1}, 7, []tuple.Filter{{ResourceType: "doc"}}
		first, err := n.Commit(c.Context(), keyed)
		c.must(err)
		repeat, reused := keyed, keyed
		repeat.ID, reused.ID, reused.Digest[0] = change.RequestID{}, change.RequestID{}, 1
		var writers sync.WaitGroup
		defer writers.Wait()
		expect := func(name string, p change.Proposal, right func(change.Receipt, error) bool) {
			writers.Go(func() {
				if receipt, err := n.Commit(c.Context(), p); !right(receipt, err) {
					c.Errorf("%s gave %+v, %v", name, receipt, err)
				}
			})
		}
		expect("a new write", n.proposal(0), func(r change.Receipt, err error) bool { return err == nil && r.Revision > first.Revision })
		expect("a repeat", repeat, func(r change.Receipt, err error) bool { return err == nil && r == first && r.Result == 7 })
		expect("a reused key", reused, func(_ change.Receipt, err error) bool { return errors.Is(err, change.ErrKeyReused) })
		expect("a conflict", stale, func(_ change.Receipt, err error) bool {
			conflict, _ := errors.AsType[change.ConflictError](err)
			return conflict.Revision >= first.Revision
		})
		expect("a proposal of no kind", change.Proposal{}, func(_ change.Receipt, err error) bool { return err != nil && message.Definite(err) })
	})
}

// proposeAs sends one write on a stream of its own, and returns the error in the answer.
func (c *cluster) proposeAs(n *node, from message.Proposer) error {
	stream, err := n.endpoint.OpenStream(c.Context(), c.regions[n.name], message.ProposalsService)
	c.must(err)
	defer stream.Close()
	p := &proposal{encoded: change.AppendProposal(nil, new(n.proposal(0))), expiry: time.Now().Add(time.Minute)}
	c.must(stream.Send(appendProposals(nil, from, []*proposal{p}, time.Now())))
	return must.Get(message.ParseAnswers(must.Get(stream.Recv()), nil)).Outcomes[0].Err
}

func TestAStreamTakesNothingFromANodeOfAnotherHistoryOrAnEarlierFormat(t *testing.T) {
	simulate(t, func(c *cluster) {
		n := c.nodeIn("us-east")
		_, err := n.Propose(c.Context(), change.Proposal{ReadAt: n.head(), Body: change.Body{Kind: change.Placement, Data: []byte{byte(format.Newest)}}})
		c.must(err)
		time.Sleep(time.Second)
		for want, from := range map[string]message.Proposer{
			"upgrade":         {Cluster: n.clusterName(), Reads: format.Newest - 1},
			"another cluster": {Cluster: message.ClusterName{1}, Reads: format.Newest},
		} {
			if err := c.proposeAs(n, from); err == nil || !strings.Contains(err.Error(), want) {
				c.Errorf("the write of %+v gave %v", from, err)
			}
		}
		c.must(c.proposeAs(n, message.Proposer{Cluster: n.clusterName(), Reads: format.Newest}))
		time.Sleep(time.Second)
		if writes := n.writes.Load(); writes != 1 {
			c.Errorf("the log has %d writes", writes)
		}
	})
}

func TestAVoterThatIsOnlySlowKeepsTheProposalsThatItHas(t *testing.T) {
	simulate(t, func(c *cluster) {
		const region, interval, period = "eu-north", 20 * time.Millisecond, 12 * time.Second
		n := c.nodeIn(region)
		chosen, small := n.voters.current(), n.lanes[voter.Small]
		stop, mostCopied := c.keepWriting(n, interval), 0
		for start := time.Now(); time.Since(start) < period; time.Sleep(interval) {
			c.network.Delay(region, c.leader(), min(time.Since(start)/4, time.Second))
			copied := 0
			small.mu.Lock()
			small.sweep(time.Now(), func(p *proposal) {
				if p.copied {
					copied++
				}
			})
			small.unlock()
			mostCopied = max(mostCopied, copied)
		}
		stop()
		// About 60 are unanswered when the node leaves. Only one for each probe may race.
		if mostCopied > int(2*time.Second/probeInterval) || chosen.ctx.Err() == nil {
			c.Errorf("%d writes had copies at once, and the node's leaving its voter is %v", mostCopied, chosen.ctx.Err())
		}
	})
}
