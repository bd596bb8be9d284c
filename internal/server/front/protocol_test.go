package front

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/lab/must"
)

// peer is a client that writes its own frames.
type peer struct {
	*http2.Framer
	t *testing.T
	// heard describes the frames that were received on streams, and any GOAWAY.
	heard chan string
}

func (d driver) connectPeer(t *testing.T, settings ...http2.Setting) *peer {
	return d.servePeers(t, newEchoServer())(settings...)
}

// servePeers returns the way to connect.
func (d driver) servePeers(t *testing.T, server *echoServer) func(...http2.Setting) *peer {
	dial := d.serve(t, server)
	return func(settings ...http2.Setting) *peer {
		conn := must.Get(dial(t.Context()))
		t.Cleanup(func() { _ = conn.Close() })
		return newPeer(t, conn, settings)
	}
}

func newPeer(t *testing.T, conn io.ReadWriter, settings []http2.Setting) *peer {
	p := &peer{Framer: http2.NewFramer(conn, conn), t: t, heard: make(chan string, 8*maxStreams)}
	p.ReadMetaHeaders = hpack.NewDecoder(headerTableSize, nil)
	go func() {
		for frame, err := p.ReadFrame(); err == nil; frame, err = p.ReadFrame() {
			switch f := frame.(type) {
			case *http2.MetaHeadersFrame:
				for _, field := range f.Fields {
					p.heard <- field.Name + ": " + field.Value
				}
			case *http2.DataFrame:
				p.heard <- fmt.Sprintf("%d bytes", f.Length)
			case *http2.RSTStreamFrame:
				p.heard <- "reset: " + f.ErrCode.String()
			case *http2.PingFrame:
				if f.IsAck() {
					p.heard <- fmt.Sprint("pong ", f.Data[0])
				}
			case *http2.GoAwayFrame:
				p.heard <- "go away: " + f.ErrCode.String()
			}
		}
	}()
	_, _ = io.WriteString(conn, http2.ClientPreface) // A failure to write shows in what is heard.
	_ = p.WriteSettings(settings...)
	return p
}

// open begins a call, with some more fields.
func (p *peer) open(stream uint32, method string, fields ...string) {
	p.request(stream, append([]string{":method", "POST", ":scheme", "http", ":path", method, "content-type", "application/grpc", "authorization", "key"}, fields...))
}

func (p *peer) request(stream uint32, fields []string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for f := range slices.Chunk(fields, 2) {
		_ = encoder.WriteField(hpack.HeaderField{Name: f[0], Value: f[1], Sensitive: true})
	}
	first := block.Next(maxFrameBytes)
	_ = p.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: first, EndHeaders: block.Len() == 0})
	for block.Len() > 0 {
		next := block.Next(maxFrameBytes)
		_ = p.WriteContinuation(stream, block.Len() == 0, next)
	}
}

func (p *peer) say(stream uint32, word string, end bool) {
	_ = p.WriteData(stream, end, append(appendPrefix(nil, 2+len(word)), append([]byte{0x0a, byte(len(word))}, word...)...))
}

// expect checks that these, among others, have been heard in order since it was last called. With none, it expects silence.
func (p *peer) expect(after time.Duration, want ...string) {
	p.t.Helper()
	time.Sleep(after)
	synctest.Wait()
	var heard []string
	for len(p.heard) > 0 {
		heard = append(heard, <-p.heard)
	}
	missing := want
	for _, line := range heard {
		if len(missing) > 0 && line == missing[0] {
			missing = missing[1:]
		}
	}
	if len(missing) > 0 || len(want) == 0 && len(heard) > 0 {
		p.t.Errorf("heard %.100q, want %q", heard[:min(len(heard), 20)], want[:min(len(want), 20)])
	}
}

// await returns once this has been heard.
func (p *peer) await(want string) {
	for line := range p.heard {
		if line == want {
			return
		}
	}
}

func TestProtocol(t *testing.T) {
	window := func(size uint32) http2.Setting { return http2.Setting{ID: http2.SettingInitialWindowSize, Val: size} }
	const ok = "grpc-status: 0"
	for name, test := range map[string]func(*testing.T, driver){
		"the last of a repeated setting counts": func(t *testing.T, d driver) {
			p := d.connectPeer(t, window(100), window(1))
			p.open(1, echoMethod)
			p.say(1, "now", true)
			p.expect(0, "1 bytes")
			_ = p.WriteSettings(window(1), window(100))
			p.expect(0, "9 bytes", ok)
		},
		"a bandwidth ping is answered once much has been sent, and any other at once": func(t *testing.T, d driver) {
			p := d.connectPeer(t)
			_ = p.WritePing(false, bandwidthPing)
			p.expect(time.Second)
			_ = p.WritePing(false, [8]byte{1})
			p.expect(0, "pong 1")
			word := "now" + strings.Repeat("x", 118)
			for i := range probedBytes / 128 {
				p.open(uint32(2*i+1), echoMethod)
				p.say(uint32(2*i+1), word, true)
			}
			p.expect(time.Second, ok, "pong 2")
		},
		"a malformed request costs only its stream": func(t *testing.T, d driver) {
			p, stream := d.connectPeer(t), uint32(1)
			for _, fields := range []string{
				":method POST :scheme http :path /a :path /b", ":method POST :path /", ":scheme http :path /", ":method POST :scheme http",
				":method POST :scheme http a b :path /", ":method POST :scheme http :path / :status 200", ":method POST :scheme http :path / A b",
				":method POST :scheme http :path / connection close", ":method POST :scheme http :path / te gzip",
				":method POST :scheme http :path / a b\x00c", ":method POST :scheme http :path / content-length -1",
				":method POST :scheme http :path / content-length 1 content-length 2",
			} {
				p.request(stream, strings.Fields(fields))
				p.expect(0, "reset: PROTOCOL_ERROR")
				p.say(stream, "now", true)
				p.expect(0)
				stream += 2
			}
			for length, want := range map[string]string{"9": "reset: PROTOCOL_ERROR", "10": ok, "11": "reset: PROTOCOL_ERROR"} {
				p.open(stream, echoMethod, "content-length", length)
				p.say(stream, "now", true)
				p.expect(0, want)
				stream += 2
			}
		},
		"data after a request's end is an error": func(t *testing.T, d driver) {
			p := d.connectPeer(t)
			for i, word := range []string{"now", "wait"} {
				p.open(uint32(2*i+1), echoMethod)
				p.say(uint32(2*i+1), word, true)
				synctest.Wait()
				p.say(uint32(2*i+1), word, true)
				p.expect(0, "reset: STREAM_CLOSED")
			}
		},
		"calls past the limit are refused": func(t *testing.T, d driver) {
			p := d.connectPeer(t)
			for i := range uint32(maxStreams) {
				p.open(2*i+1, echoMethod)
			}
			p.expect(0)
			p.open(2*maxStreams+1, echoMethod)
			p.expect(0, "reset: REFUSED_STREAM")
			_ = p.WriteRSTStream(1, http2.ErrCodeCancel)
			p.open(2*maxStreams+3, echoMethod)
			p.say(2*maxStreams+3, "now", true)
			p.expect(0, ok)
		},
		"an end is confirmed by two pings, unless a reset comes first": func(t *testing.T, d driver) {
			server, outcomes := newEchoServer(), make(chan error, 1)
			server.methods[chatMethod].stream = func(_ any, stream grpc.ServerStream) error {
				outcomes <- ConfirmEnd(stream.Context())
				return nil
			}
			p := d.servePeers(t, server)()
			for i, want := range []codes.Code{codes.OK, codes.Canceled} {
				stream := uint32(2*i + 1)
				answer := [8]byte(append([]byte(confirmMark), 0, 0, 0, byte(stream)))
				p.open(stream, chatMethod)
				p.expect(time.Second)
				_ = p.WritePing(true, answer)
				p.expect(time.Second)
				if want == codes.Canceled {
					_ = p.WriteRSTStream(stream, http2.ErrCodeCancel)
				}
				_ = p.WritePing(true, answer)
				if err := <-outcomes; status.Code(err) != want {
					t.Errorf("got %v, want %v", err, want)
				} else if err == nil {
					p.expect(0, ok)
				}
			}
		},
		"only a POST is a call": func(t *testing.T, d driver) {
			p := d.connectPeer(t)
			p.request(1, []string{":method", "GET", ":scheme", "http", ":path", echoMethod, "content-type", "application/grpc", "authorization", "key"})
			p.say(1, "plain", true)
			p.expect(0, ":status: 405", "grpc-status: 13")
		},
		"a deadline holds while the request is awaited": func(t *testing.T, d driver) {
			p := d.connectPeer(t)
			for i, method := range []string{echoMethod, publicMethod, chatMethod} {
				p.open(uint32(2*i+1), method, "grpc-timeout", "2500m")
				p.expect(2499 * time.Millisecond)
				p.expect(time.Millisecond, "grpc-status: 4")
			}
		},
		"a deadline holds while a window is awaited": func(t *testing.T, d driver) {
			p := d.connectPeer(t, window(1))
			for i, word := range []string{"now", "plain"} {
				p.open(uint32(2*i+1), echoMethod, "grpc-timeout", "100m")
				p.say(uint32(2*i+1), word, true)
				p.expect(0, "1 bytes")
				p.expect(100*time.Millisecond, "reset: CANCEL")
			}
		},
		"a request that is left unfinished ends": func(t *testing.T, d driver) {
			p := d.connectPeer(t)
			p.open(1, echoMethod)
			p.open(3, chatMethod)
			p.expect(29 * time.Second)
			p.expect(3*time.Second, "grpc-status: 4", "grpc-status: 4")
		},
		"a long header costs only its call": func(t *testing.T, d driver) {
			p := d.connectPeer(t)
			p.open(1, echoMethod, "note", strings.Repeat("~", 70_000))
			p.expect(time.Second, "grpc-status: 8")
			p.open(3, echoMethod)
			p.say(3, "now", true)
			p.expect(0, ok)
		},
		"trailers end a request": func(t *testing.T, d driver) {
			p := d.connectPeer(t)
			p.open(1, echoMethod)
			p.say(1, "now", false)
			_ = p.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: appendField(nil, "a", "b"), EndHeaders: true, EndStream: true})
			p.expect(0, ok)
		},
		"an unknown compression is told what is accepted": func(t *testing.T, d driver) {
			p := d.connectPeer(t)
			p.open(1, echoMethod, "grpc-encoding", "snappy")
			_ = p.WriteData(1, true, []byte{1, 0, 0, 0, 0})
			p.expect(0, "grpc-accept-encoding: gzip", "grpc-status: 12")
		},
		"a message is escaped no more than it must be": func(t *testing.T, d driver) {
			p := d.connectPeer(t)
			p.open(1, "/doc#owner,100%")
			p.expect(0, `grpc-message: unknown method "/doc#owner,100%25"`)
		},
		"a response's headers and trailers repeat the request's id": func(t *testing.T, d driver) {
			p := d.connectPeer(t)
			for i, word := range []string{"now", "later", "fail", "plain", "\xff"} {
				p.open(uint32(2*i+1), echoMethod, RequestID, fmt.Sprint(i))
				p.say(uint32(2*i+1), word, true)
				if id := fmt.Sprint(RequestID, ": ", i); word == "fail" || word == "\xff" {
					p.expect(0, id) // One block is both.
				} else {
					p.expect(0, id, ok, id)
				}
			}
		},
		"trailers repeat the request's id too": func(t *testing.T, d driver) {
			for _, size := range []uint32{1000, 1} {
				p := d.connectPeer(t, window(size))
				for i, method := range []string{echoMethod, chatMethod} {
					p.open(uint32(2*i+1), method, RequestID, "r")
					p.say(uint32(2*i+1), "now", true)
					synctest.Wait()
					_ = p.WriteWindowUpdate(uint32(2*i+1), 1000)
					p.expect(0, RequestID+": r", ok, RequestID+": r")
				}
			}
		},
		"an old connection is asked to go, and its streams go on": func(t *testing.T, d driver) {
			p := d.connectPeer(t)
			p.open(1, chatMethod)
			for age := time.Duration(0); age < maxAge; age += 10 * time.Second {
				if p.say(1, "", false); age < maxAge/2-10*time.Second {
					p.expect(0, "5 bytes")
				}
				time.Sleep(10 * time.Second)
			}
			p.say(1, "last", true)
			p.expect(0, "go away: NO_ERROR", "11 bytes", ok)
		},
	} {
		t.Run(name, func(t *testing.T) { simulateEachDriver(t, test) })
	}
}

func TestALongStatusKeepsItsReason(t *testing.T) {
	onEachDriver(t, func(t *testing.T, d driver) {
		s, client, ctx := d.start(t)
		long := strings.Repeat("é", 5000)
		failure, _ := status.New(codes.Aborted, long).WithDetails(&errdetails.ErrorInfo{Reason: "WHY", Metadata: map[string]string{"long": long, "short": "kept"}})
		s.failure.Store(failure)
		got := status.Convert(client.Invoke(ctx, echoMethod, wrapperspb.String("fail"), new(text)))
		if size := len(statusBlock(failure)); size > 3500 || len(got.Details()) != 1 || !strings.HasPrefix(got.Message(), "ééé") {
			t.Fatalf("%d bytes of trailers gave %.50v with %v", size, got, got.Details())
		}
		if info := got.Details()[0].(*errdetails.ErrorInfo); info.Reason != "WHY" || info.Metadata["short"] != "kept" {
			t.Errorf("got %.100v", info)
		}
	})
}
