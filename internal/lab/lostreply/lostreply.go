// Package lostreply tests what clients say of a write whose reply is lost or replaced on its way.
//
// cases.json is the one table of such cases. The Go client, the proxy and the commands run it
// through Run, and the package for Node.js through a relay of its own. A case says what the relay
// does with each try, and with all further ones as with the last:
//
//	answer    passes the node's reply on
//	refuse    spoils the request, so that the node itself refuses it
//	cut       closes the connection in place of the reply
//	reset N   resets the stream with that code of HTTP/2
//	goaway N  ends the connection with that code
//	http N    answers with that status of HTTP
//	grpc N    answers with that status of gRPC
//
// All but the first two wait until the node has saved the write.
package lostreply

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"io"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

//go:embed cases.json
var table []byte

// Schema is what a client must write. The relay knows its request by the type's name.
const Schema, marker, spoilt = "definition " + marker + " {}", "lostreply", "!!!!!!!!!"

// Dial connects to the relay, at any address.
type Dial = func(context.Context, string) (net.Conn, error)

// Run has a client write the Schema in each case, and judges the gRPC status that it ends with.
func Run(t *testing.T, write func(*testing.T, *testcluster.Cluster, Dial) error) {
	var cases []struct {
		Name, Outcome string
		Tries         []string
	}
	must.Do(json.Unmarshal(table, &cases))
	for _, c := range cases {
		t.Run(c.Name, func(t *testing.T) {
			testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
				direct := cluster.Nodes[0].Client()
				direct.MustWriteSchema("definition user {}")
				r := &relay{node: cluster.Nodes[0], tries: c.Tries}
				listener := must.Get(cluster.Network.Host("relay").Listen("relay"))
				t.Cleanup(func() { _ = listener.Close() })
				go r.serve(t.Context(), listener)
				err := write(t, cluster, func(ctx context.Context, _ string) (net.Conn, error) {
					return cluster.Network.Host(testcluster.ClientHost).Dial(ctx, "relay")
				})
				if got := outcomeOf(err); got != c.Outcome {
					t.Errorf("the client says %s, want %s: %v", got, c.Outcome, err)
				}
				read := must.Get(direct.ReadSchema(t.Context(), &v1.ReadSchemaRequest{}))
				if isSaved := strings.Contains(read.GetSchemaText(), marker); isSaved == (c.Outcome == "not saved") || r.sent.Load() == 0 {
					t.Errorf("after %d tries the schema is %q", r.sent.Load(), read.GetSchemaText())
				}
			})
		})
	}
}

func outcomeOf(err error) string {
	switch status.Code(err) {
	case codes.OK:
		return "saved"
	case codes.Unavailable, codes.DeadlineExceeded, codes.Canceled:
		return "in doubt"
	default:
		return "not saved"
	}
}

type relay struct {
	node  *testcluster.Process
	tries []string
	sent  atomic.Int32
}

func (r *relay) serve(ctx context.Context, listener net.Listener) {
	for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
		node, err := r.node.Dial(ctx, "")
		if err != nil {
			_ = client.Close()
			continue
		}
		hangUp := func() { _, _ = client.Close(), node.Close() }
		context.AfterFunc(ctx, hangUp)
		struck := new(sync.Map) // maps a stream to what takes the place of its reply
		go func() {
			defer hangUp()
			r.passRequests(client, node, struck)
		}()
		go func() {
			defer hangUp()
			passReplies(node, client, struck)
		}()
	}
}

// readFrame returns nil once the connection has ended.
func readFrame(from io.Reader) (_ []byte, header http2.FrameHeader) {
	var frame bytes.Buffer
	header, err := http2.ReadFrameHeader(io.TeeReader(from, &frame))
	if err == nil {
		_, err = io.CopyN(&frame, from, int64(header.Length))
	}
	if err != nil {
		return nil, header
	}
	return frame.Bytes(), header
}

func (r *relay) passRequests(client, node net.Conn, struck *sync.Map) {
	_, _ = io.CopyN(node, client, int64(len(http2.ClientPreface))) // A failure comes again below.
	for frame, header := readFrame(client); frame != nil; frame, header = readFrame(client) {
		if header.Type == http2.FrameData && bytes.Contains(frame, []byte(marker)) {
			switch try := r.tries[min(int(r.sent.Add(1)), len(r.tries))-1]; try {
			case "answer":
			case "refuse":
				frame = bytes.ReplaceAll(frame, []byte(marker), []byte(spoilt))
			default:
				struck.Store(header.StreamID, try)
			}
		}
		_, _ = node.Write(frame) // passReplies sees the end.
	}
}

// passReplies can drop and add headers, since a node's use no dynamic table.
func passReplies(node, client net.Conn, struck *sync.Map) {
	for frame, header := readFrame(node); frame != nil; frame, header = readFrame(node) {
		try, isStruck := struck.Load(header.StreamID)
		switch {
		case !isStruck:
			_, _ = client.Write(frame) // passRequests sees the end.
		case header.Type <= http2.FrameHeaders && header.Flags.Has(http2.FlagDataEndStream):
			if !strike(http2.NewFramer(client, nil), header.StreamID, try.(string)) {
				return
			}
		}
	}
}

// strike sends what takes the place of a reply, and reports whether the connection goes on.
func strike(client *http2.Framer, stream uint32, try string) bool {
	how, number, _ := strings.Cut(try, " ")
	code, _ := strconv.Atoi(number) // A cut has none.
	respond := func(namesAndValues ...string) error {
		block := new(bytes.Buffer)
		encoder := hpack.NewEncoder(block)
		for i := 0; i < len(namesAndValues); i += 2 {
			must.Do(encoder.WriteField(hpack.HeaderField{Name: namesAndValues[i], Value: namesAndValues[i+1], Sensitive: true}))
		}
		return client.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true})
	}
	switch how {
	case "reset":
		return client.WriteRSTStream(stream, http2.ErrCode(code)) == nil
	case "http":
		return respond(":status", number) == nil
	case "grpc":
		return respond(":status", "200", "content-type", "application/grpc", "grpc-status", number) == nil
	case "goaway":
		_ = client.WriteGoAway(stream, http2.ErrCode(code), nil) // The connection ends in any case.
	}
	return false
}
