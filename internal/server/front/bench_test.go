package front

import (
	"bytes"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
)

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
	b.Run("answered", func(b *testing.B) { benchmarkCalls(b, false) })
	b.Run("shed", func(b *testing.B) { benchmarkCalls(b, true) })
}

func benchmarkCalls(b *testing.B, late bool) {
	read := prepareCalls(b, b.N, func(i int) string { return fmt.Sprint(2999999-i%1000, "u") })
	b.ReportAllocs()
	b.ResetTimer()
	if answered, refused := read(func(queue *backlog) { queue.late = late }); answered+refused != b.N {
		b.Fatalf("%d of %d calls were answered", answered+refused, b.N)
	}
}

// prepareCalls returns a function that has a connection read so many calls. That lets its caller judge the queue of each read.
func prepareCalls(t testing.TB, calls int, timeoutOf func(int) string) func(judge func(*backlog)) (answered, refused int) {
	var block, sent bytes.Buffer
	encoder, framer := hpack.NewEncoder(&block), http2.NewFramer(&sent, nil)
	_ = framer.WriteWindowUpdate(0, 1<<31-1-firstWindow)
	for i := range calls {
		block.Reset()
		for _, f := range [][2]string{
			{":method", "POST"}, {":scheme", "http"}, {":path", echoMethod}, {":authority", "pemba:50051"}, {"content-type", "application/grpc"},
			{"user-agent", "grpc-go/1.86.0"}, {"te", "trailers"}, {"grpc-timeout", timeoutOf(i)}, {"authorization", "Bearer key"},
		} {
			_ = encoder.WriteField(hpack.HeaderField{Name: f[0], Value: f[1]})
		}
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: uint32(2*i + 1), BlockFragment: block.Bytes(), EndHeaders: true})
		_ = framer.WriteData(uint32(2*i+1), true, append(appendPrefix(nil, 110), strings.Repeat("x", 110)...))
	}
	s, answered, refused := newEchoServer(), 0, 0
	s.RegisterInline(echoMethod, func(call *Call, _ string) bool {
		batch := call.Batch().(*gathered)
		*batch, answered = append(*batch, call), answered+1
		return true
	})
	s.config.Refused = func(_ string, _ codes.Code, calls int) { refused += calls }
	_, unused := net.Pipe()
	socket := &socket{Conn: unused}
	s.anonymous.arrive(socket, false)
	c, w := newConn(s.Server, socket, socket), newWorker(new(gathered))
	return func(judge func(*backlog)) (int, int) {
		for sent.Len() > 0 {
			data := sent.Next(5000) // About 32 calls.
			c.beginRead(w.batch, time.Now(), len(data), wait{})
			judge(&c.backlog)
			if err := c.consume(w, data, nil); err != nil {
				t.Fatal(err)
			}
			c.reportRefusals()
			if _, isTimed := t.(*testing.B); isTimed { // A reply has the loop serve the connection too, beside this goroutine.
				w.batch.Flush()
				c.pending, c.opened = c.pending[:0], c.opened[:0]
			}
		}
		return answered, refused
	}
}
