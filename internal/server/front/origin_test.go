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

// A proxy puts many keys' calls on one connection, and a key may be removed between two reads.
func TestCallsShareAnIdentityOnlyWithinOneReadAndOneKey(t *testing.T) {
	s, revoked := newEchoServer(), ""
	s.config.Identify = allBut(&revoked)
	var served []string
	var origins []Origin
	s.RegisterInline(echoMethod, func(call *Call, _ string) bool {
		served, origins = append(served, call.Client()), append(origins, call.Origin())
		return true
	})
	_, unused := net.Pipe()
	socket := &socket{Conn: unused}
	s.anonymous.arrive(socket, false)
	c, w := newConn(s.Server, socket, socket), newWorker(new(gathered))
	c.flushDue = true // The loop is never told of output.

	var block, sent bytes.Buffer
	encoder, framer, stream := hpack.NewEncoder(&block), http2.NewFramer(&sent, nil), uint32(1)
	read := func(keys ...string) {
		for _, key := range keys {
			block.Reset()
			for f := range slices.Chunk([]string{":method", "POST", ":scheme", "http", ":path", echoMethod, "content-type", "application/grpc", "authorization", key}, 2) {
				must.Do(encoder.WriteField(hpack.HeaderField{Name: f[0], Value: f[1]}))
			}
			must.Do(framer.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: block.Bytes(), EndHeaders: true}))
			must.Do(framer.WriteData(stream, true, appendPrefix(nil, 0)))
			stream += 2
		}
		c.beginRead(w.batch, time.Now(), sent.Len(), wait{})
		must.Do(c.consume(w, sent.Next(sent.Len()), nil))
	}
	read("ana", "ana", "bob", "ana")
	revoked = "ana"
	read("ana", "bob")
	if want := []string{"ana", "ana", "bob", "ana", "bob"}; !slices.Equal(served, want) {
		t.Fatalf("it served %q, want %q", served, want)
	}
	if origins[0] != origins[1] || origins[1] == origins[2] || origins[2] == origins[4] {
		t.Errorf("the origins are %v", origins)
	}
}
