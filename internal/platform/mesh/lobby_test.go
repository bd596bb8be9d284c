package mesh

import (
	"testing"
	"testing/synctest"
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
