package feed

import (
	"errors"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/log/feed/publisher"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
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

func TestAConflictNamesARevisionThatHoldsTheRival(t *testing.T) {
	simulate(t, func(c *cluster) {
		for _, n := range c.nodes {
			stale := n.proposal(0)
			stale.Reads = []tuple.Filter{{ResourceType: "doc"}}
			rival := c.write(c.nodes[0])
			_, err := n.Propose(c.Context(), stale)
			if conflict, _ := errors.AsType[change.ConflictError](err); conflict.Revision < rival || conflict.Revision >= c.write(n) {
				c.Errorf("%s was told %#v, and the rival is at revision %d", n.name, err, rival)
			}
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
		if small, large := took(0), took(publisher.FollowBytesPerSecond/4); large-small < 200*time.Millisecond {
			c.Errorf("in simulated time a small write took %v, and a quarter of a second's worth %v", small, large)
		}
	})
}

// Such a node runs until it has read as far as the rise. Its tokens would lack what the new format adds.
func TestANodeOfAnEarlierReleaseWritesNothingOnceTheFormatHasRisen(t *testing.T) {
	simulate(t, func(c *cluster) {
		n := c.nodeIn("us-east")
		proposeAsOld := func(id byte) error {
			p := change.Proposal{ID: change.RequestID{id}, ReadAt: n.head(), Body: change.Body{Kind: change.Write}}
			_, err := n.exchange(c.Context(), "us-east", message.ProposeMethod, message.Request{Cluster: c.voters["us-east"].Lineage(), Number: uint64(format.Newest - 1), Proposal: change.AppendProposal(nil, &p)})
			return err
		}
		c.must(proposeAsOld(1))
		_, err := n.Propose(c.Context(), change.Proposal{ReadAt: n.head(), Body: change.Body{Kind: change.Placement, Data: []byte{byte(format.Newest)}}})
		c.must(err)
		time.Sleep(time.Second)
		if err := proposeAsOld(2); err == nil || !strings.Contains(err.Error(), "upgrade") {
			c.Errorf("after the rise, its write gave %v", err)
		}
		c.write(n)
	})
}
