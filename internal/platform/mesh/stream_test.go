package mesh

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/platform/credentials"
)

func listen(t testing.TB, network Network, addr string, c Credentials) *Endpoint {
	t.Helper()
	e, err := Listen(network, addr, c)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(e.Close)
	e.HandleStream("echo", func(_ context.Context, s *Stream) {
		for frame, err := s.Recv(); err == nil; frame, err = s.Recv() {
			_ = s.Send(frame)
		}
	})
	return e
}

// simulate runs a test with endpoints a and b on a network with fake time. It fails if goroutines remain.
func simulate(t *testing.T, test func(t *testing.T, network *Memory, a, b *Endpoint)) {
	synctest.Test(t, func(t *testing.T) {
		network := NewMemory()
		test(t, network, listen(t, network.Host("a"), "a", nil), listen(t, network.Host("b"), "b", nil))
	})
}

func open(t testing.TB, from, to *Endpoint, service string) *Stream {
	t.Helper()
	s, err := from.OpenStream(t.Context(), to.Addr(), service)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func echo(t testing.TB, s *Stream, frame []byte) {
	t.Helper()
	if err := s.Send(frame); err != nil {
		t.Fatal(err)
	}
	if got, err := s.Recv(); err != nil || !bytes.Equal(got, frame) {
		t.Fatalf("sent %d bytes, and got %d: %v", len(frame), len(got), err)
	}
}

func newCredentials(t testing.TB) Credentials {
	t.Helper()
	dir := t.TempDir()
	if _, err := credentials.Issue(dir); err != nil {
		t.Fatal(err)
	}
	c, err := credentials.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestFramesCrossTLSWhole(t *testing.T) {
	c := newCredentials(t)
	s := open(t, listen(t, TCP{}, "", c), listen(t, TCP{}, "127.0.0.1:0", c), "echo")
	for _, size := range []int{0, 1, bufferBytes - headerBytes, bufferBytes, 3 << 20} {
		echo(t, s, bytes.Repeat([]byte{byte(size) + 1}, size))
	}
	if err := s.Send(make([]byte, MaxFrameBytes+1)); !errors.Is(err, ErrTooLarge) {
		t.Fatalf("an oversized frame gave %v", err)
	}
	echo(t, s, []byte("still open"))
}

func TestStrangersAreRefused(t *testing.T) {
	ours := newCredentials(t)
	server := listen(t, TCP{}, "127.0.0.1:0", ours)
	anonymous, foreign := ours.TLS().Clone(), ours.TLS().Clone()
	anonymous.Certificates, foreign.Certificates = nil, newCredentials(t).TLS().Certificates
	for name, c := range map[string]Credentials{
		"no certificate": fixed{anonymous}, "a foreign certificate": fixed{foreign}, "another cluster": newCredentials(t),
	} {
		if _, err := listen(t, TCP{}, "", c).OpenStream(t.Context(), server.Addr(), "echo"); err == nil {
			t.Errorf("a caller with %s was served", name)
		}
	}
	if _, err := Listen(TCP{}, "127.0.0.1:0", nil); err == nil {
		t.Error("a real network was used without credentials")
	}
}

func TestDelayAndShortCut(t *testing.T) {
	simulate(t, func(t *testing.T, network *Memory, a, b *Endpoint) {
		s := open(t, a, b, "echo")
		network.Delay("a", "b", 30*time.Millisecond)
		network.Delay("b", "a", 10*time.Millisecond)
		start := time.Now()
		if echo(t, s, []byte("x")); time.Since(start) != 40*time.Millisecond {
			t.Fatalf("the round trip took %v", time.Since(start))
		}
		network.Cut("b", "a")
		time.AfterFunc(2*time.Second, func() { network.Heal("b", "a") })
		start = time.Now()
		if echo(t, s, []byte("y")); time.Since(start) != 2*time.Second {
			t.Fatalf("across the cut it took %v", time.Since(start))
		}
	})
}

func TestSilenceIsNoticedByAnEndThatOnlySends(t *testing.T) {
	for _, cut := range [][2]string{{"a", "b"}, {"b", "a"}} {
		simulate(t, func(t *testing.T, network *Memory, a, b *Endpoint) {
			s := open(t, a, b, "echo")
			time.Sleep(time.Hour)
			echo(t, s, []byte("idle is not dead"))
			network.Cut(cut[0], cut[1])
			time.Sleep(9 * time.Second)
			if s.Send(nil) == nil {
				t.Fatalf("the stream outlived a cut from %s to %s", cut[0], cut[1])
			}
		})
	}
}

func TestASlowReaderGetsEverythingAndThenEOF(t *testing.T) {
	simulate(t, func(t *testing.T, _ *Memory, a, b *Endpoint) {
		const frames = 5
		b.HandleStream("bulk", func(_ context.Context, s *Stream) {
			for range frames {
				_ = s.Send(make([]byte, pipeBytes))
			}
		})
		s := open(t, a, b, "bulk")
		for range frames {
			time.Sleep(20 * time.Second)
			if _, err := s.Recv(); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := s.Recv(); !errors.Is(err, io.EOF) {
			t.Fatalf("the end was %v", err)
		}
	})
}

func TestALostPeerIsNotEOF(t *testing.T) {
	simulate(t, func(t *testing.T, _ *Memory, a, b *Endpoint) {
		if _, err := a.OpenStream(t.Context(), "b", "unknown"); err == nil {
			t.Error("opened a service that does not exist")
		}
		s := open(t, a, b, "echo")
		b.Close()
		if _, err := s.Recv(); err == nil || errors.Is(err, io.EOF) {
			t.Fatalf("the end was %v", err)
		}
	})
}

// FuzzPeer plays arbitrary bytes to a stream that serves calls, which must end without a panic or a leak.
func FuzzPeer(f *testing.F) {
	call, _ := encoding.Marshal(message{ID: 1, Method: "twice", Body: []byte{2}})
	f.Add(append([]byte{0, 0, 0, byte(len(call))}, call...))
	f.Add([]byte{255, 255, 255, 255, 0, 0, 0, 1, 0x85, 255, 255, 255, 254})
	f.Add([]byte{127, 0, 0, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		simulate(t, func(t *testing.T, _ *Memory, a, b *Endpoint) {
			Handle(b, "twice", func(_ context.Context, n int) (int, error) { return 2 * n, nil })
			_, _ = open(t, a, b, callService).conn.Write(data)
			synctest.Wait()
			if got, err := Call[int, int](t.Context(), a, "b", "twice", 21); got != 42 {
				t.Fatalf("afterwards a call gave %d, %v", got, err)
			}
		})
	})
}

func BenchmarkRoundTrip(b *testing.B) {
	c := newCredentials(b)
	s := open(b, listen(b, TCP{}, "", c), listen(b, TCP{}, "127.0.0.1:0", c), "echo")
	frame := make([]byte, 1024)
	for b.Loop() {
		echo(b, s, frame)
	}
}

type fixed struct{ config *tls.Config }

func (f fixed) TLS() *tls.Config { return f.config }
