package mesh

import (
	"crypto/tls"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/model/format"
)

func TestAnOldProcessIsNotCalled(t *testing.T) {
	current := newCredentials(t)
	caller := listen(t, TCP{}, "", current)
	for _, offered := range [][]string{oldProtocols, oldProtocols[1:], nil} {
		old := current.TLS().Clone()
		old.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
			config := current.TLS().Clone()
			config.NextProtos = offered
			return config, nil
		}
		addr := listen(t, TCP{}, "127.0.0.1:0", fixed{old}).Addr()
		for _, to := range []string{addr, Named("ana", addr)} {
			if _, err := caller.OpenStream(t.Context(), to, "echo"); Stranger(err) == nil || !strings.Contains(err.Error(), "too old") {
				t.Errorf("a stream to %s, which offers %q, gave %v", to, offered, err)
			}
		}
	}
}

func TestAnOldProcessThatCallsIsToldWhyItIsRefused(t *testing.T) {
	credentials := newCredentials(t)
	server := listen(t, TCP{}, "127.0.0.1:0", credentials)
	for _, offered := range [][]string{oldProtocols, oldProtocols[1:], nil} {
		raw, err := TCP{}.Dial(t.Context(), server.Addr())
		if err != nil {
			t.Fatal(err)
		}
		config := credentials.TLS().Clone()
		config.NextProtos = offered
		s := newStream(t.Context(), raw, tls.Client(raw, config), true)
		t.Cleanup(s.Close)
		if err := s.Send([]byte("echo")); err != nil {
			t.Fatal(err)
		}
		if refusal, err := s.Recv(); !strings.Contains(string(refusal), "too old") {
			t.Errorf("a caller that offers %q was told %q, %v", offered, refusal, err)
		}
		_ = s.Send([]byte("regardless")) // It may be buffered or fail.
		if frame, err := s.Recv(); err == nil {
			t.Errorf("a caller that offers %q was served: %q", offered, frame)
		}
	}
}

func TestTheLastProtocolIsSpokenOnlyWhereTheSixthReleaseCannotBe(t *testing.T) {
	current := newCredentials(t)
	last := current.TLS().Clone()
	last.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		config := current.TLS().Clone()
		config.NextProtos = append([]string{lastProtocol}, oldProtocols...)
		return config, nil
	}
	at := func(level format.Level) func() (format.Level, bool) {
		return func() (format.Level, bool) { return level, true }
	}
	caller, server := listen(t, TCP{}, "127.0.0.1:0", current), listen(t, TCP{}, "127.0.0.1:0", fixed{last})
	for level, spoken := range map[format.Level]bool{0: true, format.Level1: false, format.Level5: false, format.Level6: true, format.Level7: true} {
		for _, judge := range []*Endpoint{caller, server} {
			caller.SetFormat(at(format.Level6))
			server.SetFormat(at(format.Level6))
			judge.SetFormat(at(level))
			if _, err := caller.OpenStream(t.Context(), server.Addr(), "echo"); spoken != (err == nil) || (!spoken && !strings.Contains(err.Error(), "too old")) {
				t.Errorf("at format %d: %v", level, err)
			}
		}
	}
}
