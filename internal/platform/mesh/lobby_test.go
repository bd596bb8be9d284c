package mesh

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
)

func TestConnectionsWithoutCredentialsShutNoPeerOut(t *testing.T) {
	for name, c := range map[string]struct {
		host string
		sent []byte
	}{"silent, from the peer's own host": {"a", nil}, "stalled, from another": {"stranger", []byte{0}}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, network *Memory, a, b *Endpoint) {
				for range maxGreeting + 10 {
					conn, err := network.Host(c.host).Dial(t.Context(), b.Addr())
					if err != nil {
						t.Fatal(err)
					}
					defer conn.Close()
					_, _ = conn.Write(c.sent) // The last few may have been turned away.
					synctest.Wait()
				}
				echo(t, open(t, a, b, "echo"), []byte("hello"))
			})
		})
	}
}

func TestConnectionsThatStallOnAPeersOwnHostDoNotShutItOut(t *testing.T) {
	simulate(t, func(t *testing.T, network *Memory, a, b *Endpoint) {
		for range maxGreeting {
			conn := must.Get(network.Host("a").Dial(t.Context(), b.Addr()))
			defer conn.Close()
			_, _ = conn.Write([]byte{0}) // It may have been turned away.
			synctest.Wait()
		}
		open(t, a, b, "echo")
	})
}

func TestAHandshakeThatHasBeenAnsweredGivesWayOnlyOnceItHasStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		own, peer := net.Pipe()
		defer peer.Close()
		l, first := &lobby{limit: 1}, newGuest(own, new(turns))
		l.enter(first)
		go func() { _, _ = io.Copy(first, first) }() // It ends when either side closes.
		must.Get(peer.Write([]byte{0}))
		must.Get(peer.Read(make([]byte, 1)))
		for _, c := range []struct {
			wait time.Duration
			want bool
		}{{stallTime, false}, {time.Millisecond, true}} {
			time.Sleep(c.wait)
			if entered := l.enter(newGuest(peer, new(turns))); entered != c.want {
				t.Errorf("after %v more, a newcomer has entered: %v", c.wait, entered)
			}
		}
	})
}
