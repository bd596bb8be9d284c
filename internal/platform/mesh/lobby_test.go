package mesh

import (
	"testing"
	"testing/synctest"

	"quillhouse.example/pemba/internal/lab/knownbug"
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
	knownbug.Expect(t, "silent-connections-shut-peers-out", "connection to b lost", func(t *testing.T) {
		simulate(t, func(t *testing.T, network *Memory, a, b *Endpoint) {
			for range maxGreeting {
				conn := must.Get(network.Host("a").Dial(t.Context(), b.Addr()))
				defer conn.Close()
				_, _ = conn.Write([]byte{0}) // It may have been turned away.
				synctest.Wait()
			}
			open(t, a, b, "echo")
		})
	})
}
