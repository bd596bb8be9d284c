package mesh

import (
	"crypto/tls"
	"testing"
)

func TestANamedStreamReachesOnlyThatNodeOfThatHistory(t *testing.T) {
	simulate(t, func(t *testing.T, _ *Memory, a, b *Endpoint) {
		wantStranger := func(name string) {
			t.Helper()
			_, streamErr := a.OpenStream(t.Context(), Named(name, "b"), "echo")
			if _, callErr := Call[bool, bool](t.Context(), a, Named(name, "b"), "any", true); Stranger(streamErr) == nil || Stranger(callErr) == nil {
				t.Errorf("a stream to %s gave %v, and a call %v", name, streamErr, callErr)
			}
		}
		wantStranger("ana") // It is no node.
		b.SetName("ana@home")
		wantStranger("bob")

		// Either end may be the one that leaves the history.
		for _, leaver := range []*Endpoint{a, b} {
			a.SetHistory(History{1})
			b.SetHistory(History{1})
			named, err := a.OpenStream(t.Context(), Named("ana@home", "b"), "echo")
			if err != nil {
				t.Fatal(err)
			}
			plain := open(t, a, b, "echo")
			echo(t, named, []byte("before"))
			leaver.SetHistory(History{2})
			_ = named.Send([]byte("after"))
			if frame, err := named.Recv(); err == nil {
				t.Errorf("a stream between two histories gave %q", frame)
			}
			wantStranger("ana@home")
			echo(t, plain, []byte("after"))
		}
	})
}

func TestANodeOfAnEarlierReleaseIsTakenAtItsAddressUntilProofIsRequired(t *testing.T) {
	current := newCredentials(t)
	old := current.TLS().Clone()
	old.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		config := current.TLS().Clone()
		config.NextProtos = []string{oldProtocol}
		return config, nil
	}
	caller, addr := listen(t, TCP{}, "", current), Named("ana", listen(t, TCP{}, "127.0.0.1:0", fixed{old}).Addr())
	if _, err := caller.OpenStream(t.Context(), addr, "echo"); err != nil {
		t.Error(err)
	}
	caller.RequireProof(func() bool { return true })
	if _, err := caller.OpenStream(t.Context(), addr, "echo"); Stranger(err) == nil {
		t.Errorf("it gave %v", err)
	}
}

func FuzzGreeting(f *testing.F) {
	f.Add(greeting{service: "echo", name: "ana", history: History{1}}.encode())
	f.Add([]byte("echo\x00short"))
	f.Fuzz(func(t *testing.T, frame []byte) {
		if g := decodeGreeting(frame); g.name != "" && decodeGreeting(g.encode()) != g {
			t.Errorf("%+v does not survive its encoding", g)
		}
	})
}
