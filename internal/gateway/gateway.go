// Package gateway serves the API as JSON over HTTP, on SpiceDB's paths.
//
// grpc-gateway does the routing and the JSON. In place of a gRPC connection it is given a loopback, which
// calls the server's handlers in the same process, so a request costs no second port, hop or encoding.
package gateway

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
)

const healthPath = "/healthz"

// Config describes the server behind the gateway.
type Config struct {
	// Register adds the services, whose handlers do their own authentication.
	Register func(grpc.ServiceRegistrar)
	// Authenticate vets an Authorization header, so that no body is read for a stranger.
	Authenticate func(header string) error
	// MaxMessageBytes bounds the JSON of each message of a request.
	MaxMessageBytes int64
	// IdleTimeout bounds each wait for the client to send or to read.
	IdleTimeout time.Duration
}

// New returns the handler of /v1/... and /healthz.
func New(cfg Config) http.Handler {
	conn := newLoopback()
	cfg.Register(conn)
	mux := runtime.NewServeMux(runtime.WithHealthzEndpoint(healthpb.NewHealthClient(conn)))
	ctx := context.Background() // Registering uses no context, and cannot fail for a client.
	_ = v1.RegisterPermissionsServiceHandlerClient(ctx, mux, v1.NewPermissionsServiceClient(conn))
	_ = v1.RegisterSchemaServiceHandlerClient(ctx, mux, v1.NewSchemaServiceClient(conn))
	_ = v1.RegisterWatchServiceHandlerClient(ctx, mux, v1.NewWatchServiceClient(conn))
	_ = v1.RegisterExperimentalServiceHandlerClient(ctx, mux, v1.NewExperimentalServiceClient(conn))

	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != healthPath {
			if err := cfg.Authenticate(r.Header.Get("Authorization")); err != nil {
				_, marshaler := runtime.MarshalerForRequest(mux, r)
				runtime.HTTPError(r.Context(), mux, marshaler, w, r, err)
				return
			}
		}
		x := &exchange{ResponseWriter: w, control: http.NewResponseController(w), body: r.Body, cfg: &cfg}
		r = r.WithContext(context.WithValue(r.Context(), exchangeKey{}, x))
		r.Body = io.NopCloser(withoutBOM(x))
		mux.ServeHTTP(x, r)
		_ = x.control.SetWriteDeadline(time.Now().Add(cfg.IdleTimeout)) // For what is still buffered.
	})
}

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
	_ = x.control.SetWriteDeadline(time.Now().Add(x.cfg.IdleTimeout))
	return x.ResponseWriter.Write(p)
}

// Flush only notes that there is something to flush.
func (x *exchange) Flush() { x.unflushed = true }

// pause sends what has been written, before a wait for more.
func (x *exchange) pause() error {
	if !x.unflushed {
		return nil
	}
	x.unflushed = false
	err := x.control.Flush()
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
