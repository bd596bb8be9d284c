package router

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// AwaitVerdict returns once a node has accepted the key. Otherwise it returns why none has, which may be a refusal.
func (r *Router) AwaitVerdict(ctx context.Context) (refused bool, _ error) {
	l, err := r.holdLink(ctx, 0)
	if err == nil {
		l.release()
	}
	return keyRefused(err), err
}

// RoundTrip sends an HTTP request to a node that is up, or else to one that has refused the key, so that it can say so itself.
// A request with GetBody is tried elsewhere if it is refused, or its node goes down before it has begun to answer.
// Any other is only if none of its body was sent. The request's context must end once the response has been read.
func (r *Router) RoundTrip(request *http.Request) (*http.Response, error) {
	return r.roundTrip(request, func(*link, http.Header) error { return nil })
}

// roundTrip lets a function add to the headers of each try, or end the request.
func (r *Router) roundTrip(request *http.Request, prepare func(*link, http.Header) error) (*http.Response, error) {
	deadline := deadlineOf(request)
	for tries := 1; ; tries++ {
		l, err := r.holdLink(request.Context(), tries-1)
		try, body := request.Clone(request.Context()), &lentBody{body: request.Body}
		if request.GetBody != nil {
			try.Body, _ = request.GetBody() // It is in memory.
		} else if request.Body != nil {
			try.Body = body
		}
		if keyRefused(err) {
			// That node may be of any cluster, and may have taken the key since. No node has this history, so it can only refuse.
			try.Header.Set(checkstream.HistoryHeader, "none")
			return newWebConn(request.Context(), r.outage.refuser(), "").roundTrip(try) // A node takes few such calls on one connection.
		}
		if err != nil {
			return nil, err
		}
		if err := prepare(l, try.Header); err != nil {
			l.release()
			return nil, err
		}
		response, err := l.tryHTTP(try, deadline)
		answered := err == nil && response.StatusCode != http.StatusServiceUnavailable
		harmless := request.GetBody != nil || (err != nil && request.Body != nil && body.recall())
		if answered || !harmless || tries == maxRefusals {
			return response, err
		}
		if err == nil {
			_ = response.Body.Close()
		}
	}
}

// lentBody is a request's body for one try. The transport may read it even after that has failed.
type lentBody struct {
	body     io.Reader
	settle   sync.Once
	recalled bool
}

func (b *lentBody) Read(into []byte) (int, error) {
	if b.settle.Do(func() {}); b.recalled {
		return 0, errReplaced
	}
	return b.body.Read(into)
}

func (*lentBody) Close() error { return nil }

// recall reports whether the try has read nothing. It then never will.
func (b *lentBody) recall() bool {
	b.settle.Do(func() { b.recalled = true })
	return b.recalled
}

// tryHTTP makes one try, whose deadline may be zero. It releases the link when the request's context ends.
func (l *link) tryHTTP(request *http.Request, deadline time.Time) (*http.Response, error) {
	l.addStandard(1)
	defer l.addStandard(-1)
	try, cancel := context.WithCancelCause(request.Context()) // It ends with the request, so that the body can still be read.
	context.AfterFunc(try, l.release)
	stop := context.AfterFunc(l.ctx, func() {
		if request.GetBody != nil {
			cancel(status.Errorf(codes.Unavailable, "%s went down", l.node.addr))
		}
	})
	for name, values := range metadata.Pairs(l.ties(time.Now())...) {
		request.Header.Add(name, values[0])
	}
	l.webClocks.addTo(request.Header)
	sent := time.Now()
	if !deadline.IsZero() { // The node counts that of a change from the clocks above.
		request.Header.Set("Grpc-Timeout", timeoutHeader(deadline.Sub(sent)))
	}
	response, err := l.web.roundTrip(request.WithContext(try))
	if err == nil {
		l.webClocks.takeFrom(response.Header, sent)
		if moved := l.newest.noteResponse(response.Header); moved != nil {
			_ = response.Body.Close()
			response, err = nil, moved
		}
	}
	if err == nil {
		response.Body = &streamedBody{ReadCloser: response.Body, newest: l.newest}
	}
	var refusal error
	if err == nil && response.StatusCode == http.StatusServiceUnavailable {
		refusal = peekRefusal(response)
	}
	if !stop() && err == nil && request.GetBody != nil { // Its body is being cut off.
		_ = response.Body.Close()
		return nil, status.Errorf(codes.Unavailable, "%s went down", l.node.addr)
	}
	if err == nil && response.StatusCode == http.StatusGatewayTimeout {
		refusal = status.Error(codes.DeadlineExceeded, response.Status)
	}
	if checkstream.Is(refusal, checkstream.ErrLate) || l.timedOutByGreeting(try, refusal) {
		pause.Wake(l.renew)
	} else if checkstream.Outdated(refusal) { // A balancer may have given this connection to another node than the stream's.
		l.web.retire()
		l.webClocks.forget()
		l.ping(try) // If the greeting itself is out of date, this ends the link.
	}
	if _, hasStatus := status.FromError(err); !hasStatus && request.Context().Err() == nil {
		err = status.Errorf(codes.Unavailable, "%s did not answer: %v", l.node.addr, cmp.Or(context.Cause(try), err))
	}
	return response, err
}

// deadlineOf returns that of a request's context, or else of its Grpc-Timeout, or zero.
// It leaves a malformed header, or one of over a year, to the node.
func deadlineOf(request *http.Request) time.Time {
	deadline, bounded := request.Context().Deadline()
	if text := request.Header.Get("Grpc-Timeout"); !bounded && text != "" {
		if timeout, _ := wire.ParseTimeout(text); timeout > 0 {
			return time.Now().Add(timeout)
		}
	}
	return deadline
}

// timeoutHeader spells a timeout as gRPC does, in eight digits at most.
func timeoutHeader(left time.Duration) string {
	if left < 24*time.Hour {
		return strconv.FormatInt(max(left.Milliseconds(), 1), 10) + "m"
	}
	return strconv.Itoa(int(left.Seconds())) + "S"
}

// peekRefusal returns the error in a response of status 503, if that is short, and leaves the response whole.
func peekRefusal(response *http.Response) error {
	const shortBytes = 512
	body := bufio.NewReaderSize(response.Body, shortBytes)
	response.Body = struct {
		io.Reader
		io.Closer
	}{body, response.Body}
	text, _ := body.Peek(shortBytes) // It is usually shorter.
	var refusal struct {
		Message string
		// Error is how a stream has it.
		Error struct{ Message string }
	}
	_ = json.Unmarshal(text, &refusal) // A balancer's own page has no message.
	return status.Error(codes.Unavailable, cmp.Or(refusal.Message, refusal.Error.Message))
}
