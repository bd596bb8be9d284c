package front

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/platform/budget"
)

const (
	echoMethod   = "/test/Echo"
	publicMethod = "/test/Public"
	chatMethod   = "/test/Chat"
	maxMessage   = 3 << 20
	maxFiles     = 16
)

type text = wrapperspb.StringValue

type replies []func()

func (r *replies) Flush() {
	for _, reply := range *r {
		reply()
	}
	*r = nil
}

// echoServer answers with the request. Words in it choose how.
type echoServer struct {
	*Server
	entered chan struct{}
	release chan struct{}
	// failure, if set, replaces the usual one.
	failure atomic.Pointer[status.Status]
}

func newEchoServer() *echoServer { return newEchoServerFor(maxFiles) }

func newEchoServerFor(files int) *echoServer {
	s := &echoServer{entered: make(chan struct{}, 1), release: make(chan struct{}), Server: New(Config{
		Identify:        allBut(new("")),
		Describe:        func(method string) (budget.Kind, bool) { return budget.Checks, method == publicMethod },
		Budget:          budget.New(1<<30, 0),
		NewBatch:        func() Batch { return new(replies) },
		MaxMessageBytes: maxMessage,
		MaxFiles:        files,
		HTTP:            http.HandlerFunc(echoPage),
	})}
	s.RegisterService(&grpc.ServiceDesc{
		ServiceName: "test",
		Methods:     []grpc.MethodDesc{{MethodName: "Echo", Handler: s.echo}, {MethodName: "Public", Handler: s.echo}},
		Streams:     []grpc.StreamDesc{{StreamName: "Chat", Handler: chat}},
	}, nil)
	s.RegisterInline(echoMethod, func(call *Call, message string) bool {
		message = strings.Clone(message)
		switch {
		case strings.Contains(message, "now"):
			batch := call.Batch().(*replies)
			*batch = append(*batch, func() { call.Reply([]byte(message)) })
		case strings.Contains(message, "later"):
			go call.Reply([]byte(message))
		case strings.Contains(message, "never"):
		case strings.Contains(message, "fail"):
			failure, _ := status.New(codes.Aborted, "100% naïve\n").WithDetails(&errdetails.ErrorInfo{Reason: strings.Repeat("r", 300)})
			call.Fail(cmp.Or(s.failure.Load(), failure))
		default:
			return false
		}
		return true
	})
	return s
}

//nolint:revive // The order of the parameters is that of grpc.MethodHandler.
func (s *echoServer) echo(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
	request := new(text)
	if err := decode(request); err != nil {
		return nil, err
	}
	if request.Value == "wait" {
		s.entered <- struct{}{}
		select {
		case <-s.release:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	md := metadata.MD{"note-bin": metadata.ValueFromIncomingContext(ctx, "note-bin")}
	return request, errors.Join(grpc.SetHeader(ctx, md), grpc.SetTrailer(ctx, md))
}

func chat(_ any, stream grpc.ServerStream) error {
	for {
		m := new(text)
		if err := stream.RecvMsg(m); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := stream.SendMsg(m); err != nil {
			return err
		}
	}
}

func (s *echoServer) stopNow() {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	s.Stop(ctx)
}

func TestEveryPathAndSizeAtOnce(t *testing.T) {
	onEachDriver(t, func(t *testing.T, d driver) {
		_, client, ctx := d.start(t)
		var callers sync.WaitGroup
		for _, word := range []string{"now", "later", "plain"} {
			for size, calls := range map[int]int{0: 400, 20_000: 20, 100_000: 8, 2 << 20: 1} {
				for _, options := range [][]grpc.CallOption{nil, {grpc.UseCompressor(gzip.Name)}} {
					callers.Go(func() {
						want := word + strings.Repeat("x", size)
						for range calls {
							var got text
							if err := client.Invoke(ctx, echoMethod, wrapperspb.String(want), &got, options...); err != nil || got.Value != want {
								t.Errorf("%s, %d bytes: got %d bytes, %v", word, size, len(got.Value), err)
								return
							}
						}
					})
				}
			}
		}
		callers.Wait()
	})
}

func TestStreamsOutrunTheirWindows(t *testing.T) {
	onEachDriver(t, func(t *testing.T, d driver) {
		_, client, ctx := d.start(t)
		stream, err := client.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, chatMethod)
		if err != nil {
			t.Fatal(err)
		}
		const messages = 1000
		go func() {
			for i := range messages {
				_ = stream.SendMsg(wrapperspb.String(strings.Repeat("x", 20*i)))
			}
			_ = stream.CloseSend()
		}()
		var got text
		for i := range messages {
			if err := stream.RecvMsg(&got); err != nil || len(got.Value) != 20*i {
				t.Fatalf("message %d: %d bytes, %v", i, len(got.Value), err)
			}
		}
		if err := stream.RecvMsg(&got); !errors.Is(err, io.EOF) {
			t.Fatal(err)
		}
	})
}

func TestErrorsAndMetadata(t *testing.T) {
	onEachDriver(t, func(t *testing.T, d driver) {
		_, client, ctx := d.start(t)
		call := func(ctx context.Context, method, request string, options ...grpc.CallOption) *status.Status {
			return status.Convert(client.Invoke(ctx, method, wrapperspb.String(request), new(text), options...))
		}
		if s := call(ctx, echoMethod, "fail"); s.Code() != codes.Aborted || s.Message() != "100% naïve\n" || len(s.Details()) != 1 {
			t.Errorf("got %v with %v", s, s.Details())
		}
		for name, c := range map[string]struct {
			got  *status.Status
			want codes.Code
		}{
			"an unknown method":             {call(ctx, "/test/Other", ""), codes.Unimplemented},
			"a large message":               {call(ctx, echoMethod, strings.Repeat("x", maxMessage)), codes.ResourceExhausted},
			"a large message, compressed":   {call(ctx, echoMethod, strings.Repeat("x", maxMessage), grpc.UseCompressor(gzip.Name)), codes.ResourceExhausted},
			"an anonymous inline failure":   {call(t.Context(), echoMethod, "fail"), codes.Unauthenticated},
			"an anonymous public call":      {call(t.Context(), publicMethod, ""), codes.OK},
			"an anonymous middling message": {call(t.Context(), publicMethod, strings.Repeat("x", 2000)), codes.ResourceExhausted},
		} {
			if c.got.Code() != c.want {
				t.Errorf("%s: got %v, want %v", name, c.got, c.want)
			}
		}
		var header, trailer metadata.MD
		note := strings.Repeat("\x00\xff", 10_000)
		s := call(metadata.AppendToOutgoingContext(ctx, "note-bin", note), echoMethod, "", grpc.Header(&header), grpc.Trailer(&trailer))
		if s.Err() != nil || strings.Join(header["note-bin"], "") != note || strings.Join(trailer["note-bin"], "") != note {
			t.Errorf("the metadata did not come back: %v", s)
		}
	})
}

func TestAGracefulStopLetsCallsFinish(t *testing.T) {
	onEachDriver(t, func(t *testing.T, d driver) {
		s, client, ctx := d.start(t)
		cancelled, cancel := context.WithCancel(ctx)
		results := make(chan error)
		for _, ctx := range []context.Context{cancelled, ctx} {
			go func() { results <- client.Invoke(ctx, echoMethod, wrapperspb.String("wait"), new(text)) }()
			<-s.entered
		}
		cancel()
		if err := <-results; status.Code(err) != codes.Canceled {
			t.Fatal(err)
		}
		stopped, ready := make(chan struct{}), client.GetState()
		go func() {
			s.Stop(ctx)
			close(stopped)
		}()
		client.WaitForStateChange(ctx, ready)
		close(s.release)
		if err := <-results; err != nil {
			t.Fatal(err)
		}
		<-stopped
	})
}

func TestABusyClientHasOneTurnForEachProcessor(t *testing.T) {
	all := newTurns()
	defer all.close()
	first := all.take("flood")
	for range cap(first) - 1 {
		defer all.take("flood").end()
	}
	all.take("other").end()
	if len(first) != runtime.GOMAXPROCS(0) || len(first) != cap(first) {
		t.Errorf("the client has %d turns, and may take %d", len(first), cap(first))
	}
	next := make(chan turn)
	go func() { next <- all.take("flood") }()
	first.end()
	(<-next).end()
}

// Whatever a client sends, the server answers in well-formed frames, and ends when the client goes.
func FuzzConnection(f *testing.F) {
	var block, seed bytes.Buffer
	encoder, framer := hpack.NewEncoder(&block), http2.NewFramer(&seed, nil)
	_ = framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 3})
	for i, method := range []string{echoMethod, chatMethod} {
		block.Reset()
		for _, field := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":path", method}, {"content-type", "application/grpc"}, {"authorization", "key"}, {"grpc-timeout", "5S"}} {
			_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
		}
		id := uint32(2*i + 1)
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true})
		_ = framer.WriteData(id, true, []byte("\x00\x00\x00\x00\x05\x0a\x03now"))
		_ = framer.WriteWindowUpdate(id, 100)
	}
	_ = framer.WriteRSTStream(3, http2.ErrCodeCancel)
	page := appendField(appendField(appendField(appendField(nil, ":method", "PUT"), ":scheme", "http"), ":path", "/"), "authorization", "key")
	_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 5, BlockFragment: page, EndHeaders: true})
	_ = framer.WriteData(5, true, []byte("abandon"))
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, sent []byte) {
		s := newEchoServer()
		defer s.stopNow()
		client, server := net.Pipe()
		s.files <- struct{}{}
		s.mu.Lock()
		s.arrive(server)
		s.mu.Unlock()
		go func() {
			_, _ = client.Write(append([]byte(http2.ClientPreface), sent...))
			_ = client.Close()
		}()
		for reader := http2.NewFramer(nil, client); ; {
			if _, err := reader.ReadFrame(); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.ErrClosedPipe) {
				return
			} else if err != nil {
				t.Fatal(err)
			}
		}
	})
}

// allBut identifies each client by its authorization, but for one.
func allBut(anonymous *string) func(string) (string, error) {
	return func(authorization string) (string, error) {
		if authorization == *anonymous {
			return authorization, status.Error(codes.Unauthenticated, "no key")
		}
		return authorization, nil
	}
}
