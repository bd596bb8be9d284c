package feed

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/token"
)

// connectIdle returns a node that reads no records, as if it were far behind.
func (c *cluster) connectIdle(region string) *Client {
	endpoint := c.listen("idle", region)
	idle := Connect(Config{Endpoint: endpoint, Region: region, Voters: []string{region}, Logger: slog.New(slog.DiscardHandler)})
	c.Cleanup(func() {
		idle.Close()
		endpoint.Close()
	})
	time.Sleep(time.Second)
	return idle
}

func TestANodeKnowsANewTermByItsRecordOrByAReceipt(t *testing.T) {
	simulate(t, func(c *cluster) {
		const region = "asia-east"
		follower, log := c.nodeIn(region), c.voters[region]
		_, err := follower.Propose(c.Context(), change.Proposal{
			ReadAt: follower.head(), Body: change.Body{Kind: change.Placement, Data: []byte{byte(format.Oldest)}},
		})
		c.must(err)
		writer := c.connectIdle(region)

		before := writer.Terms().Last()
		c.kill[c.leader()]()
		revision, err := writer.Propose(c.Context(), follower.proposal(0))
		c.must(err)
		want := log.Checkpoint().Terms
		if want.Through(revision).Last() == before {
			c.Fatalf("the new leader began no term after %v", before)
		}
		if got := writer.Terms(); !slices.Equal(got, want) {
			c.Errorf("with a receipt, a node has the terms %v, want %v", got, want)
		}
		time.Sleep(time.Second)
		if got := follower.Terms(); !slices.Equal(got, want) {
			c.Errorf("with the records, a node has the terms %v, want %v", got, want)
		}
	})
}

func TestANodeThatReadsPastTermsThatItMissedLearnsThemAll(t *testing.T) {
	simulate(t, func(c *cluster) {
		const region = "asia-east"
		follower, log := c.nodeIn(region), c.voters[region]
		_, err := follower.Propose(c.Context(), change.Proposal{
			ReadAt: follower.head(), Body: change.Body{Kind: change.Placement, Data: []byte{byte(format.Oldest)}},
		})
		c.must(err)
		reader := c.connectIdle(region)

		for range 2 {
			c.kill[c.leader()]()
			_, err = follower.Propose(c.Context(), follower.proposal(0))
			c.must(err)
		}
		want := log.Checkpoint().Terms
		if missed := len(want) - len(reader.Terms()); missed < 2 {
			c.Fatalf("the node has missed %d terms", missed)
		}
		_, decode, err := reader.ReadEncoded(c.Context(), want.Last().First-1, nil)
		c.must(err)
		_, err = decode()
		if c.must(err); !slices.Equal(reader.Terms(), want) {
			c.Errorf("the node has the terms %v, want %v", reader.Terms(), want)
		}
	})
}

// The voters disown no record if the node had only a receipt of the term, or if their trail has moved past it.
func TestANodeTakesAnEpochOnlyFromALogThatHasItsLastTerm(t *testing.T) {
	for _, hasTerm := range []bool{true, false} {
		t.Run(fmt.Sprint(hasTerm), func(t *testing.T) {
			simulate(t, func(c *cluster) {
				const region = "asia-east"
				node, log := c.nodeIn(region), c.voters[region]
				_, err := node.Propose(c.Context(), change.Proposal{
					ReadAt: node.head(), Body: change.Body{Kind: change.Placement, Data: []byte{byte(format.Oldest)}},
				})
				c.must(err)
				time.Sleep(time.Second) // The log rejects a write whose snapshot is from before the new format.
				name, copied := log.History()
				c.kill[c.leader()]()
				_, err = node.Propose(c.Context(), node.proposal(0))
				if c.must(err); hasTerm {
					copied = log.Checkpoint()
				}

				epoch := token.Epoch{First: copied.Revision + 1000, ID: 1 << 31}
				copied.Revision, copied.Placement = epoch.First, change.MarkPlacement(copied.Placement, copied.Epochs().Then(epoch))
				asked := node.following.current.Load()
				for _, addr := range node.Voters() {
					node.judge(asked, addr, message.Reply{Cluster: voter.InEpoch(name, epoch.ID), Checkpoint: &copied})
				}
				if taken := node.Epochs().Last() == epoch; taken != hasTerm || (node.Err() == nil) != hasTerm {
					c.Errorf("the log has the term: %v. The node took the epoch: %v, with the error %v", hasTerm, taken, node.Err())
				}
			})
		})
	}
}
