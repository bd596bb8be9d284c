package feed

import (
	"crypto/rand"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/platform/mesh"
)

// shaking is a host that does one handshake at a time, in order of asking, as a starved one does.
type shaking struct {
	mesh.Network
	c *cluster
}

func (s shaking) Listen(addr string) (net.Listener, error) {
	l, err := s.Network.Listen(addr)
	return shakingListener{l, s.c, make(chan struct{}, 1)}, err
}

type shakingListener struct {
	net.Listener
	c         *cluster
	processor chan struct{}
}

// Accept charges every connection a part of a handshake, even one that is dropped before its own.
func (l shakingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	time.Sleep(time.Duration(l.c.handshakeTime.Load()) / 5)
	return shakingConn{conn, l}, err
}

type shakingConn struct {
	net.Conn
	host shakingListener
}

// Handshake costs as much whether or not the caller is still there.
func (c shakingConn) Handshake() {
	c.host.processor <- struct{}{}
	time.Sleep(time.Duration(c.host.c.handshakeTime.Load()))
	<-c.host.processor
}

// Each of these nodes stands for many, so each handshake costs as much as that many.
func TestStarvedVotersElectALeaderWhileEveryNodeConnectsAgain(t *testing.T) {
	simulate(t, func(c *cluster) {
		for _, region := range netem.Regions() {
			for i := range 3 {
				c.addNode(fmt.Sprint(region, "-", i+1), region)
			}
		}
		time.Sleep(5 * time.Second)
		c.handshakeTime.Store(int64(250 * time.Millisecond))
		defer c.handshakeTime.Store(0)
		var heals []func()
		for _, region := range netem.Regions() {
			heals = append(heals, c.isolate(region))
		}
		time.Sleep(7 * time.Second)
		for _, heal := range heals {
			heal()
		}
		began := time.Now()
		for ; slices.ContainsFunc(c.nodes, func(n *node) bool { return !n.fresh() }); time.Sleep(100 * time.Millisecond) {
			if time.Since(began) > 30*time.Second {
				c.Fatal("after 30 s, some node is not fresh")
			}
		}
		c.Logf("every node was fresh after %v", time.Since(began))
	})
}

// unlucky loses each packet of a write five times over, and none of those that are smaller.
type unlucky struct{}

func (unlucky) Delay() time.Duration { return 0 }

func (unlucky) Admit(waitingBytes int, _ bool) (int, time.Duration) {
	if waitingBytes >= loadBytes {
		return waitingBytes, 6200 * time.Millisecond
	}
	return waitingBytes, 0
}

func TestAWriteIsPromptThoughEachCopyIsLostOnItsWayToTheLeader(t *testing.T) {
	knownbug.Expect(t, "lossy-leader-holds-write", "the write took", func(t *testing.T) {
		simulate(t, func(c *cluster) {
			c.raiseFormat()
			for _, host := range c.hosts() {
				c.network.Obstruct(host, c.leader(), unlucky{})
			}
			n := c.nodeIn("asia-east")
			began, p := time.Now(), n.proposal(loadBytes)
			rand.Read(p.Metadata)
			if _, err := n.Propose(c.Context(), p); err != nil || time.Since(began) > 3500*time.Millisecond {
				c.Errorf("the write took %v: %v", time.Since(began), err)
			}
		})
	})
}
