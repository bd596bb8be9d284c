package feed

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/log/feed/relay"
	"quillhouse.example/pemba/internal/model/change"
)

func TestASlowFollowerMissesNothingAndHoldsNoMemory(t *testing.T) {
	simulate(t, func(c *cluster) {
		n := c.nodes[0]
		next, done := n.head()+1, errors.New("done")
		first := true
		err := n.Follow(c.Context(), n.head(), func(records []change.Record) error {
			for ; first && n.writes.Load() < 5; time.Sleep(time.Second) {
				_, err := n.Propose(c.Context(), n.proposal(relay.WindowBytes/4))
				c.must(err)
			}
			first = false
			if records[0].Revision != next {
				return fmt.Errorf("got revision %d rather than %d", records[0].Revision, next)
			}
			if next = records[len(records)-1].Revision + 1; next > n.head() {
				return done
			}
			return nil
		})
		if !errors.Is(err, done) {
			c.Fatal(err)
		}
		if n.window.SizeBytes() > relay.WindowBytes {
			c.Errorf("the window holds %d bytes", n.window.SizeBytes())
		}
	})
}

func TestAnotherClustersLogIsRefused(t *testing.T) {
	simulate(t, func(c *cluster) {
		n := c.nodes[0]
		n.following.current.Store(&history{name: message.ClusterName{1}, cluster: [8]byte{1}})
		time.Sleep(time.Second)
		head := n.head()
		time.Sleep(5 * time.Second)
		if n.fresh() || n.head() != head {
			c.Fatalf("moved from %d to %d, and fresh is %v", head, n.head(), n.fresh())
		}
	})
}

func TestChildrenBypassAPoorRelayAndReturn(t *testing.T) {
	const region = "eu-west"
	for name, spoil := range map[string]func(c *cluster, relay string) (mend func()){
		"lagging": func(c *cluster, relay string) func() {
			c.network.Delay(region, relay, 300*time.Millisecond)
			return func() { c.network.Delay(region, relay, 0) }
		},
		"paused": func(c *cluster, relay string) func() { return c.isolate(relay) },
		"dead": func(c *cluster, relay string) func() {
			c.kill[relay]()
			return func() { c.addNode(relay, region) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(c *cluster) {
				var nodes []*node
				members := map[string]string{}
				for i := range 24 {
					n := c.addNode(fmt.Sprint(region, "-", i+1), region)
					nodes, members[n.name] = append(nodes, n), ""
				}
				for _, n := range nodes {
					n.SetRelays(n.name, members)
				}
				child := nodes[slices.IndexFunc(nodes, func(n *node) bool { return relay.Upstreams(n.name, members) != nil })]
				relays := relay.Upstreams(child.name, members)
				expectPrompt := func(when string) {
					for range 5 {
						if revision := c.write(c.nodes[0]); child.head() < revision {
							c.Fatalf("%s the child is at %d rather than %d", when, child.head(), revision)
						}
					}
				}
				time.Sleep(time.Second)
				expectPrompt("at first")

				stop := c.keepWriting(c.nodes[0], 20*time.Millisecond)
				time.Sleep(time.Second)
				mend := spoil(c, relays[0])
				time.Sleep(500 * time.Millisecond)
				expectPrompt("after the fault")
				stop()

				mend()
				time.Sleep(12 * time.Second)
				expectPrompt("after the repair")
				child.Close() // Before its endpoint, whose closing would itself call for a spare.
				if open := child.subscriptions.open; len(open) != 1 || open[0].addr != relays[0] {
					c.Errorf("the child still has %d subscriptions", len(open))
				}
			})
		})
	}
}

// countBytes reads a placement that has a byte for each node.
func countBytes(placement []byte) (int, error) { return len(placement), nil }

func FuzzFrame(f *testing.F) {
	f.Add(relay.AppendFrame(nil, message.ClusterName{1}, relay.Batch{After: 3, Last: 3}))
	f.Add(relay.AppendFrame(nil, message.ClusterName{1}, relay.Batch{After: 3, Last: 4, Records: change.AppendRecord(nil, &change.Record{Revision: 4, Body: change.Body{Kind: change.Tick}})}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		cluster, b, err := relay.ParseFrame(frame)
		if err != nil {
			return
		}
		if !bytes.Equal(relay.AppendFrame(nil, cluster, b), frame) {
			t.Fatal("the frame does not encode as it came")
		}
		if b.After < b.Last {
			var c Client
			c.window.Add(b)
			if records, err := must.Get(c.batchAfter(t.Context(), c.window.Await, b.Last-1, message.CatchUpBytes, nil)).DecodeAfter(b.Last - 1); err == nil && len(records) != 1 {
				t.Fatalf("got %d records for one revision", len(records))
			}
			delivered := 0
			err := b.DeliverAfter(b.Last-1, new(change.RecordDecoder), func(records []change.Record) error {
				delivered += len(records)
				return nil
			})
			if err == nil && delivered != 1 {
				t.Fatalf("%d records were delivered for one revision", delivered)
			}
		}
	})
}

func TestASubscriberThatNamesNoRegionIsFed(t *testing.T) {
	simulate(t, func(c *cluster) {
		n := c.nodes[0]
		stream, err := n.endpoint.OpenStream(c.Context(), c.regions[n.name], message.RecordsService)
		c.must(err)
		defer stream.Close()
		c.must(stream.Send(relay.AppendFrame(nil, message.ClusterName{}, relay.Batch{})))
		revision := c.write(n)
		for b := (relay.Batch{}); b.Last < revision; {
			var frame []byte
			if frame, err = stream.Recv(); err == nil {
				_, b, err = relay.ParseFrame(frame)
			}
			c.must(err)
		}
	})
}
