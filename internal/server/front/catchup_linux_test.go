package front

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/hangup"
)

const writeMethod = "/writes/Write"

// writeServer notes the writes that go ahead. Its inline handler takes those with the word "inline".
type writeServer struct {
	*echoServer
	made chan string
}

// newWriteServer returns a server that stops reading a connection at a call of the public method, until it is released.
func newWriteServer() *writeServer {
	s := &writeServer{newEchoServer(), make(chan string, 8)}
	s.config.Describe = func(string) (budget.Kind, bool) { return budget.Writes, false }
	write := func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		request := new(text)
		err := decode(request)
		if err == nil {
			err = hangup.Check(ctx)
		}
		if err == nil {
			s.made <- request.Value
		}
		return request, err
	}
	s.RegisterService(&grpc.ServiceDesc{
		ServiceName: "writes", Methods: []grpc.MethodDesc{{MethodName: "Write", Handler: write}, {MethodName: "Other", Handler: write}},
	}, nil)
	s.RegisterInline(writeMethod, func(call *Call, message string) bool {
		if !strings.Contains(message, "inline") {
			return false
		}
		s.made <- strings.Clone(message[2:])
		call.Reply([]byte(message))
		return true
	})
	s.RegisterInline(publicMethod, func(call *Call, message string) bool {
		s.entered <- struct{}{}
		<-s.release
		call.Reply([]byte(message))
		return true
	})
	return s
}

func TestAWriteWhoseCancellationIsAlreadyInTheSocketIsNotMade(t *testing.T) {
	for _, cancellation := range []string{"reset", "reset after many reads", "close", "none"} {
		t.Run(cancellation, func(t *testing.T) {
			onEachDriver(t, func(t *testing.T, d driver) { cancelDuringPause(t, d, cancellation) })
		})
	}
}

func cancelDuringPause(t *testing.T, d driver, cancellation string) {
	s := newWriteServer()
	conn := must.Get(d.serve(t, s.echoServer)(t.Context()))
	defer conn.Close()
	p := newPeer(t, conn, nil)
	p.open(1, echoMethod)
	p.say(1, "now", true)
	p.await("grpc-status: 0")
	p.open(3, publicMethod)
	p.say(3, "pause", true)
	<-s.entered

	writes := []struct{ method, word string }{{writeMethod, "inline"}, {writeMethod, "declined"}, {"/writes/Other", "ordinary"}}
	for i, w := range writes {
		p.open(uint32(5+2*i), w.method)
		p.say(uint32(5+2*i), w.word, true)
	}
	if cancellation != "reset" {
		for range 3 {
			_ = p.WriteRawFrame(0xf0, 0, 0, make([]byte, maxFrameBytes)) // A frame of an unknown type is ignored.
		}
	}
	if strings.HasPrefix(cancellation, "reset") {
		for i := range writes {
			_ = p.WriteRSTStream(uint32(5+2*i), http2.ErrCodeCancel)
		}
	}
	served := s.established()[0]
	if cancellation == "close" {
		must.Do(conn.Close())
	} else {
		_ = p.WritePing(false, [8]byte{1})
	}
	close(s.release)

	if cancellation == "none" {
		for range writes {
			<-s.made
		}
		return
	}
	if cancellation != "close" {
		p.await("pong 1")
		must.Do(conn.Close())
	}
	<-served.ctx.Done()
	s.stopNow()
	for len(s.made) > 0 {
		t.Errorf("the %s write was made", <-s.made)
	}
}

func TestAHangUpIsSeenBehindAnUnreadBodyOfHTTP1(t *testing.T) {
	onEachDriver(t, func(t *testing.T, d driver) {
		s, verdicts := newEchoServer(), make(chan error, 2)
		s.config.HTTP = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			verdicts <- hangup.Check(r.Context())
			<-s.release
			verdicts <- hangup.Check(r.Context())
		})
		conn := must.Get(d.serve(t, s)(t.Context()))
		must.Get(io.WriteString(conn, "POST / HTTP/1.1\r\nHost: pemba\r\nAuthorization: key\r\nContent-Length: 2\r\n\r\n{}"))
		waiting := <-verdicts
		must.Do(conn.Close())
		close(s.release)
		if gone := <-verdicts; waiting != nil || gone == nil {
			t.Errorf("a caller that waits got %v, and one that has gone got %v", waiting, gone)
		}
	})
}
