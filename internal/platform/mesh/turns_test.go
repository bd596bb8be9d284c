package mesh

import (
	"context"
	"crypto/tls"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
)

func TestTurnsFinishHandshakesFirstAndBeginTheNewest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var line turns
		var order []string
		var waiting sync.WaitGroup
		wait := func(ctx context.Context, what errand, name string) {
			waiting.Go(func() {
				if line.take(ctx, what) == nil {
					order = append(order, name)
					line.pass()
				}
			})
			synctest.Wait()
		}
		_ = line.take(t.Context(), calling) // It is free.
		left, leave := context.WithCancel(t.Context())
		wait(t.Context(), beginning, "old")
		wait(t.Context(), beginning, "new")
		wait(left, beginning, "gone")
		var calls []string
		for i := range callsPerHandshake + 1 {
			calls = append(calls, fmt.Sprint(i))
			wait(t.Context(), calling, calls[i])
		}
		wait(t.Context(), finishing, "finishing")
		leave()
		synctest.Wait()
		line.pass()
		waiting.Wait()
		want := slices.Concat([]string{"finishing"}, calls[:callsPerHandshake], []string{"new"}, calls[callsPerHandshake:], []string{"old"})
		if !slices.Equal(order, want) || line.taken {
			t.Errorf("the turns went to %v, and not %v; one is still taken: %v", order, want, line.taken)
		}
	})
}

// awaitLine returns once so many wait for an endpoint's turn.
func awaitLine(e *Endpoint, what errand, length int) {
	for now := -1; now < length; runtime.Gosched() {
		e.turns.mu.Lock()
		now = len(e.turns.lines[what])
		e.turns.mu.Unlock()
	}
}

func listenFavoring(t *testing.T, addr string, credentials Credentials) *Endpoint {
	e := listen(t, TCP{}, addr, credentials)
	e.Favor("echo")
	Handle(e, "double", func(_ context.Context, n int) (int, error) { return 2 * n, nil })
	return e
}

func TestAFavoredStreamPassesTheHandshakesAndCallsThatWait(t *testing.T) {
	credentials := newCredentials(t)
	server, known, fresh := listenFavoring(t, "127.0.0.1:0", credentials), listen(t, TCP{}, "", credentials), listen(t, TCP{}, "", credentials)
	call := func(from *Endpoint) {
		if n, err := Call[int, int](t.Context(), from, server.Addr(), "double", 2); n != 4 {
			t.Errorf("a call gave %d, %v", n, err)
		}
	}
	call(known)
	_ = server.turns.take(t.Context(), calling) // The test's context has not ended.
	var calls sync.WaitGroup
	calls.Go(func() { call(known) })
	calls.Go(func() { call(fresh) })
	awaitLine(server, calling, 1)
	awaitLine(server, beginning, 1)
	echo(t, open(t, listenFavoring(t, "", credentials), server, "echo"), []byte("hello"))
	server.turns.pass()
	calls.Wait()
}

func TestAHandshakeThatStallsOrFailsKeepsNoTurn(t *testing.T) {
	credentials := newCredentials(t)
	server := listenFavoring(t, "127.0.0.1:0", credentials)
	stalled, resume := make(chan struct{}), make(chan struct{})
	config := credentials.TLS().Clone()
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		close(stalled)
		<-resume
		return new(tls.Certificate), nil
	}
	var stranger sync.WaitGroup
	stranger.Go(func() {
		if _, err := listen(t, TCP{}, "", fixed{config}).OpenStream(t.Context(), server.Addr(), "echo"); err == nil {
			t.Error("a caller without a certificate was served")
		}
	})
	<-stalled
	peer := listen(t, TCP{}, "", credentials)
	echo(t, open(t, peer, server, "echo"), []byte("beside it"))
	close(resume)
	stranger.Wait()
	echo(t, open(t, peer, server, "echo"), []byte("after it"))
}
