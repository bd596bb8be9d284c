package front

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// recording is a client that has sent all its calls, and whose replies go nowhere. A read brings about 32 calls.
type recording struct {
	net.Conn
	sent io.Reader
}

func (r recording) Read(p []byte) (int, error)  { return r.sent.Read(p[:min(len(p), 5000)]) }
func (r recording) Write(p []byte) (int, error) { return len(p), nil }

// gathered replies to its calls when it is flushed, as a batch of checks does.
type gathered []*Call

func (g *gathered) Flush() {
	for _, call := range *g {
		call.Reply([]byte("an answer and its token, of forty bytes."))
	}
	*g = (*g)[:0]
}

// BenchmarkInlineCall is the port's own work on a call whose headers are as grpc-go sends them, without system calls.
func BenchmarkInlineCall(b *testing.B) {
	var block, sent bytes.Buffer
	encoder, framer := hpack.NewEncoder(&block), http2.NewFramer(&sent, nil)
	sent.WriteString(http2.ClientPreface)
	_ = framer.WriteWindowUpdate(0, 1<<31-1-firstWindow)
	for i := range b.N {
		block.Reset()
		for _, f := range [][2]string{
			{":method", "POST"}, {":scheme", "http"}, {":path", echoMethod}, {":authority", "pemba:50051"}, {"content-type", "application/grpc"},
			{"user-agent", "grpc-go/1.86.0"}, {"te", "trailers"}, {"grpc-timeout", fmt.Sprint(2999999-i%1000, "u")}, {"authorization", "Bearer key"},
		} {
			_ = encoder.WriteField(hpack.HeaderField{Name: f[0], Value: f[1]})
		}
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: uint32(2*i + 1), BlockFragment: block.Bytes(), EndHeaders: true})
		_ = framer.WriteData(uint32(2*i+1), true, append(appendPrefix(nil, 110), strings.Repeat("x", 110)...))
	}
	s, answered := newEchoServer(), 0
	s.config.NewBatch = func() Batch { return new(gathered) }
	s.RegisterInline(echoMethod, func(call *Call, _ string) bool {
		batch := call.Batch().(*gathered)
		*batch, answered = append(*batch, call), answered+1
		return true
	})
	_, unused := net.Pipe()
	socket := &socket{Conn: recording{unused, &sent}, retireAt: time.Now().Add(time.Hour), closed: func() {}}
	s.anonymous.arrive(socket, false)
	b.ReportAllocs()
	b.ResetTimer()
	if s.greet(socket); answered != b.N {
		b.Fatalf("%d of %d calls were answered", answered, b.N)
	}
}
