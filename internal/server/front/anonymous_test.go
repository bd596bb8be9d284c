package front

import (
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"
)

type from struct {
	net.Conn
	ip string
}

func (f from) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(f.ip)} }

// visitFrom returns the server's end of a connection on which one byte is being sent.
func visitFrom(t *testing.T, all *anonymousSockets, ip string) *socket {
	client, server := net.Pipe()
	go func() { _, _ = client.Write([]byte{0}) }()
	s := &socket{Conn: from{server, ip}}
	s.closed = func() { s.visit.end() }
	all.arrive(s, true)
	t.Cleanup(s.abort)
	return s
}

func TestAFloodOfConnectionsDisplacesOnlyItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := newAnonymousSockets(10)
		elsewhere, watcher, keyed := visitFrom(t, all, "192.0.2.1"), visitFrom(t, all, "2001:db8::1"), visitFrom(t, all, "2001:db8::1")
		watcher.visit.requested(false)
		keyed.visit.requested(true)
		first := visitFrom(t, all, "2001:db8::1")
		for _, last := range "23456789abcdef" {
			visitFrom(t, all, "2001:db8::"+string(last))
		}
		if elsewhere.visit.dismissed() || watcher.visit.dismissed() || keyed.visit.dismissed() || !first.visit.dismissed() || all.count != all.limit {
			t.Errorf("the wrong connections went, and %d are left", all.count)
		}
	})
}

func TestHandshakesArePacedAndSharedBetweenAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all, began := newAnonymousSockets(maxAnonymous), time.Now()
		all.handshakes = rate.NewLimiter(100, 1)
		var flood sync.WaitGroup
		for range 200 {
			s := visitFrom(t, all, "192.0.2.1")
			flood.Go(func() { _, _ = s.Read(make([]byte, 1)) })
		}
		synctest.Wait()
		if _, err := visitFrom(t, all, "192.0.2.2").Read(make([]byte, 1)); err != nil || time.Since(began) > 30*time.Millisecond {
			t.Errorf("another address waited %v: %v", time.Since(began), err)
		}
		if flood.Wait(); time.Since(began) < 1900*time.Millisecond {
			t.Errorf("200 handshakes began within %v", time.Since(began))
		}
	})
}
