package gateway

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"
)

// writeBytes is how much of a response gathers before it is written.
const writeBytes = 64 << 10

// exchange stands between grpc-gateway and one request's body and response. It bounds what the client
// may send and how long it may stall. It also holds back the flush that follows each streamed message
// until the next one is not ready, so that a long stream is not one system call a row.
type exchange struct {
	http.ResponseWriter
	control *http.ResponseController
	body    io.Reader
	cfg     *Config

	// messageBytes counts what was read since the last whole message.
	messageBytes int64
	unflushed    bool
	unwritten    []byte
}

type exchangeKey struct{}

func exchangeOf(ctx context.Context) *exchange { return ctx.Value(exchangeKey{}).(*exchange) }

func (x *exchange) Read(p []byte) (int, error) {
	if x.messageBytes > x.cfg.MaxMessageBytes {
		return 0, fmt.Errorf("a message is larger than the limit of %d bytes", x.cfg.MaxMessageBytes)
	}
	// Deadlines fail only where the transport has none. One left set would end a long response.
	_ = x.control.SetReadDeadline(time.Now().Add(x.cfg.IdleTimeout))
	n, err := x.body.Read(p)
	if err == nil || errors.Is(err, io.EOF) {
		_ = x.control.SetReadDeadline(time.Time{})
	}
	x.messageBytes += int64(n)
	return n, err
}

func (x *exchange) Write(p []byte) (int, error) {
	if x.unwritten = append(x.unwritten, p...); len(x.unwritten) < writeBytes {
		return len(p), nil
	}
	return len(p), x.drain()
}

func (x *exchange) drain() error {
	_ = x.control.SetWriteDeadline(time.Now().Add(x.cfg.IdleTimeout))
	_, err := x.ResponseWriter.Write(x.unwritten)
	x.unwritten = x.unwritten[:0]
	return err
}

// Flush only notes that there is something to flush.
func (x *exchange) Flush() { x.unflushed = true }

// pause sends what has been written, before a wait for more.
func (x *exchange) pause() error {
	if !x.unflushed {
		return nil
	}
	x.unflushed = false
	err := errors.Join(x.drain(), x.control.Flush())
	_ = x.control.SetWriteDeadline(time.Time{})
	return err
}

// withoutBOM drops the byte order mark that some editors put at the start of a JSON file.
func withoutBOM(body io.Reader) io.Reader {
	const mark = "\ufeff"
	buffered := bufio.NewReaderSize(body, len(mark))
	start, err := buffered.Peek(len(mark))
	if err == nil && string(start) == mark {
		_, _ = buffered.Discard(len(mark)) // They are buffered.
	}
	return buffered
}
