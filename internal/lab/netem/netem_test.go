package netem

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/platform/mesh"
)

type network struct {
	t         *testing.T
	control   Control
	listeners map[string]net.Listener
}

func startNetwork(t *testing.T) *network {
	listen := func() net.Listener {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { l.Close() })
		return l
	}
	n := &network{t: t, listeners: map[string]net.Listener{}}
	hosts := []Host{
		{Name: "log", Region: "eu-west", Voter: true},
		{Name: "a", Region: "eu-west"},
		{Name: "b", Region: "eu-west"},
		{Name: "far", Region: "eu-north"},
	}
	for i, h := range hosts {
		n.listeners[h.Name] = listen()
		hosts[i].Addr = n.listeners[h.Name].Addr().String()
	}
	proxy := listen()
	n.control = Control{Addr: proxy.Addr().String(), Key: "secret"}
	served := make(chan error)
	go func() { served <- New(Config{Hosts: hosts, Key: "secret"}).Serve(t.Context(), proxy) }()
	t.Cleanup(func() { n.must(<-served) })
	return n
}

func (n *network) must(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

// connect returns both ends of a connection.
func (n *network) connect(from, to string) (near, far net.Conn) {
	near, err := mesh.Proxied{Proxy: n.control.Addr, Caller: from}.Dial(n.t.Context(), n.listeners[to].Addr().String())
	n.must(err)
	far, err = n.listeners[to].Accept()
	n.must(err)
	n.t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

// send returns how long a byte took from one end to the other.
func (n *network) send(from, to net.Conn) time.Duration {
	start := time.Now()
	_, err := from.Write([]byte{1})
	n.must(err)
	_, err = to.Read(make([]byte, 1))
	n.must(err)
	return time.Since(start)
}

func TestRoundTripsAreSymmetric(t *testing.T) {
	for _, a := range Regions() {
		for _, b := range Regions() {
			if RoundTrip(a, b) != RoundTrip(b, a) || (RoundTrip(a, b) == 0) != (a == b) {
				t.Errorf("%s to %s takes %v, and back %v", a, b, RoundTrip(a, b), RoundTrip(b, a))
			}
		}
	}
}

func TestDistantLinkDelaysAndKeepsEveryByte(t *testing.T) {
	n := startNetwork(t)
	near, far := n.connect("a", "far")
	if took, want := n.send(near, far)+n.send(far, near), RoundTrip("eu-west", "eu-north"); took < want {
		t.Errorf("a round trip took %v, want at least %v", took, want)
	}
	text := strings.Repeat("0123456789", 300_000)
	go func() {
		_, _ = io.WriteString(near, text)
		near.Close()
	}()
	if got, err := io.ReadAll(far); err != nil || string(got) != text {
		t.Errorf("got %d of %d bytes, or other ones: %v", len(got), len(text), err)
	}
}

func TestNeighboursConnectDirectly(t *testing.T) {
	near, far := startNetwork(t).connect("a", "b")
	if near.LocalAddr().String() != far.RemoteAddr().String() {
		t.Error("the proxy carries a link between two nodes of one region")
	}
}

func TestLagDelaysTheLog(t *testing.T) {
	n := startNetwork(t)
	node, voter := n.connect("a", "log")
	const lag = 100 * time.Millisecond
	n.must(n.control.Lag(t.Context(), "a", lag))
	if took := n.send(voter, node); took < lag {
		t.Errorf("the log took %v, want at least %v", took, lag)
	}
}

func TestCutHoldsOneDirectionUntilHealed(t *testing.T) {
	n := startNetwork(t)
	near, far := n.connect("a", "far")
	n.must(n.control.Cut(t.Context(), []string{"eu-west"}, []string{"far"}))
	_, err := near.Write([]byte{1})
	n.must(err)
	n.send(far, near)
	n.must(far.SetReadDeadline(time.Now().Add(200 * time.Millisecond)))
	if _, err := far.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a read across the cut gave %v", err)
	}
	n.must(n.control.Heal(t.Context()))
	n.must(far.SetReadDeadline(time.Time{}))
	_, err = far.Read(make([]byte, 1))
	n.must(err)
}

func TestControlRefuses(t *testing.T) {
	n := startNetwork(t)
	stranger := Control{Addr: n.control.Addr, Key: "guess"}
	if err := stranger.Heal(context.Background()); err == nil || !strings.Contains(err.Error(), "key") {
		t.Errorf("a wrong key gave %v", err)
	}
	if err := n.control.Lag(t.Context(), "nobody", time.Second); err == nil || !strings.Contains(err.Error(), "nobody") {
		t.Errorf("an unknown host gave %v", err)
	}
}

func TestLaggingDelaysOnlyTheLog(t *testing.T) {
	n := startNetwork(t)
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	n.must(err)
	const lag = 100 * time.Millisecond
	served := make(chan error)
	go func() {
		served <- Lagging("a", []string{n.listeners["log"].Addr().String()}, lag).Serve(t.Context(), proxy)
	}()
	t.Cleanup(func() { n.must(<-served) })
	n.control = Control{Addr: proxy.Addr().String()}

	node, voter := n.connect("a", "log")
	if took := n.send(voter, node); took < lag {
		t.Errorf("the log took %v, want at least %v", took, lag)
	}
	if near, far := n.connect("a", "far"); near.LocalAddr().String() != far.RemoteAddr().String() {
		t.Error("the proxy carries a link between two nodes")
	}
	if n.control.Lag(t.Context(), "a", 0) == nil {
		t.Error("the proxy took an order")
	}
}
