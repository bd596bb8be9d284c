package voter

import (
	"context"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/platform/mesh"
)

// metered counts the bytes that a host sends on the connections that it opens.
type metered struct {
	mesh.Network
	sent *atomic.Int64
}

type meteredConn struct {
	net.Conn
	sent *atomic.Int64
}

func (m metered) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := m.Network.Dial(ctx, addr)
	return meteredConn{conn, m.sent}, err
}

func (c meteredConn) Write(data []byte) (int, error) {
	c.sent.Add(int64(len(data)))
	return c.Conn.Write(data)
}

func large(h *host, id string, sizeBytes int) change.Proposal {
	p := touch(h, id)
	p.Metadata = make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(p.Metadata)
	return p
}

func TestABusyLeaderKeepsTheLead(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		time.Sleep(10 * time.Second)
		leader, others := g.split()
		for _, h := range others { // All that it sends waits in a queue.
			g.network.Delay(leader.member.Name, h.member.Name, netem.RoundTrip(leader.member.Region, h.member.Region)/2+100*time.Millisecond)
		}
		for range 30 {
			if time.Sleep(time.Second); leader.Status().Leader != leader.member.Name {
				g.Fatalf("%s gave up the lead", leader.member.Name)
			}
		}
	})
}

func TestADistanceFollowsALastingChange(t *testing.T) {
	var d distance
	d.add(10, time.Second)
	for now := time.Minute; now <= 3*distanceTime; now += time.Minute {
		if d.add(30, now); now <= distanceTime && d.get() != 10 || now >= 2*distanceTime && d.get() != 30 {
			t.Fatalf("after %v it is %d", now, d.get())
		}
	}
}

func TestASlowProposalIsSentOnceAndDelaysNoSmallOne(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		time.Sleep(10 * time.Second)
		leader, others := g.split()
		const sizeBytes = 8 << 20
		h, done := others[0], make(chan error)
		g.network.Delay(h.member.Name, leader.member.Name, 600*time.Millisecond) // The network carries a MiB in that time.
		before := h.sent.Load()
		go func() {
			_, err := h.Propose(g.within(time.Minute), large(h, "large", sizeBytes))
			done <- err
		}()
		time.Sleep(100 * time.Millisecond)
		if _, err := h.Propose(g.within(2*time.Second), touch(h, "small")); err != nil {
			g.Errorf("a small write beside it: %v", err)
		}
		g.must(<-done)
		time.Sleep(10 * time.Second)
		if sent := h.sent.Load() - before; sent > sizeBytes*5/4 {
			g.Errorf("%d bytes were sent for a proposal of %d", sent, sizeBytes)
		}
	})
}

func TestAFollowerThatReturnsIsSentALargeEntryOnce(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		time.Sleep(10 * time.Second)
		leader, others := g.split()
		const sizeBytes = 4 << 20
		g.kill(others[0])
		time.Sleep(time.Second)
		receipt, err := leader.Propose(g.within(10*time.Second), large(leader, "large", sizeBytes))
		g.must(err)
		g.network.Delay(leader.member.Name, others[0].member.Name, 200*time.Millisecond)
		before := leader.sent.Load()
		g.start(others[0])
		g.eventually("the follower has it", func() bool { return others[0].Checkpoint().Revision >= receipt.Revision })
		time.Sleep(10 * time.Second)
		if sent := leader.sent.Load() - before; sent > sizeBytes*5/4 {
			g.Errorf("%d bytes were sent for an entry of %d", sent, sizeBytes)
		}
	})
}
