package front

import (
	"bytes"
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"quillhouse.example/pemba/internal/lab/must"
)

// A client takes a reset that comes before its own deadline for CANCELLED.
func TestACallThatArrivesWhileItsReadIsHeldUpHasItsWholeTimeout(t *testing.T) {
	s := newEchoServer()
	var deadline time.Time
	s.RegisterInline(echoMethod, func(call *Call, _ string) bool {
		deadline, _ = call.Deadline()
		return true
	})
	s.methods[echoMethod].changes = false
	_, unused := net.Pipe()
	socket := &socket{Conn: unused}
	s.anonymous.arrive(socket, false)
	c, w := newConn(s.Server, socket, socket), newWorker(new(gathered))
	c.flushDue = true // The loop is never told of output.

	var block, sent bytes.Buffer
	encoder, framer := hpack.NewEncoder(&block), http2.NewFramer(&sent, nil)
	fields := []string{":method", "POST", ":scheme", "http", ":path", echoMethod, "content-type", "application/grpc", "authorization", "ana", "grpc-timeout", "1H"}
	for f := range slices.Chunk(fields, 2) {
		must.Do(encoder.WriteField(hpack.HeaderField{Name: f[0], Value: f[1]}))
	}
	must.Do(framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true}))
	must.Do(framer.WriteData(1, true, appendPrefix(nil, 0)))
	sentAt := time.Now()
	socket.inbox = sent.Bytes()
	w.read(c, readable, time.Time{}, sentAt.Add(-time.Second), wait{})
	if early := sentAt.Add(time.Hour).Sub(deadline); early > 0 {
		t.Errorf("the deadline is %v early", early)
	}
}
