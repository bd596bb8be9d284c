package proxy

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"log"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"sync"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	"quillhouse.example/pemba/internal/client/outcome"
	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/hangup"
	"quillhouse.example/pemba/internal/server/console"
	"quillhouse.example/pemba/internal/server/front"
	"quillhouse.example/pemba/internal/server/gateway"
	"quillhouse.example/pemba/internal/server/methods"
)

const (
	// maxKeptBodyBytes is the largest request that is kept for another try.
	maxKeptBodyBytes = 256 << 10
	// webCallBytes is the buffers of one request and of its connection to a node.
	webCallBytes = 32<<10 + router.WebWindowBytes
)

// Probes returns the paths that the proxy answers itself. They need no key, and hold no API.
func (p *Proxy) Probes() *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc(console.LivePattern, console.Live)
	mux.Handle("GET /metrics", p.metrics())
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, r *http.Request) {
		if !p.serving.Load() || p.stopping.Err() != nil {
			writeError(w, fault.Unavailable("the proxy is stopping, or no node says that it can answer"))
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(w, `{"status":"SERVING"}`+"\n")
	})
	return mux
}

// newWeb passes every other path to a node as it came, so the proxy need not know what the nodes serve.
func (p *Proxy) newWeb() http.HandlerFunc {
	own := p.Probes()
	gateway.AddDescriptions(own)
	errorLog := slog.NewLogLogger(p.log.Handler(), slog.LevelDebug)
	return func(w http.ResponseWriter, r *http.Request) {
		if handler, pattern := own.Handler(r); pattern != "" {
			handler.ServeHTTP(w, r)
			return
		}
		gateway.ServeUpload(w, r, func(w http.ResponseWriter) bool {
			hasKey, err := p.passWeb(w, r, errorLog)
			if err != nil {
				writeError(w, err)
			}
			return hasKey
		})
	}
}

// passWeb reports whether the key may be valid, and returns an error if no node has begun to answer.
func (p *Proxy) passWeb(w http.ResponseWriter, r *http.Request, errorLog *log.Logger) (hasKey bool, err error) {
	defer p.count("HTTP", &err)
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	r = r.WithContext(ctx) // The server's own request must keep its body.
	body := &patientBody{ReadCloser: r.Body, control: http.NewResponseController(w)}
	defer body.end()
	r.Body = body

	k, err := p.keys.acquire(front.Bearer(r.Header.Get("Authorization")))
	if err != nil {
		return false, err
	}
	defer k.release()
	account := callers
	if refused, err := k.AwaitVerdict(ctx); refused {
		account = strangers
	} else if err != nil {
		return true, err
	}
	method := gateway.MethodOf(r.URL.Path)
	if err := k.ConfirmSchemaConditionOverHTTP(method, r); err != nil {
		return account == callers, err
	}
	grant := p.memory.Open(account, methods.Of(method).Memory)
	defer grant.Close()
	transport, err := prepareBody(r, method, grant, k.Router)
	if err != nil {
		return account == callers, err
	}
	relay := httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) { rewrite(method, r) }, Transport: transport, ErrorLog: errorLog,
		ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, failure error) { err = failure },
		ModifyResponse: func(response *http.Response) error {
			router.NoteTokens(method, response)
			if err := readInTime(ctx, response); err != nil {
				return err
			}
			if err := outcome.ProveHTTP(method, response); err != nil {
				return err
			}
			response.Header.Del(front.RequestID) // The proxy's own port repeats it.
			if response.ContentLength < 0 {
				// The relay would flush such a response from a timer that is due at once, which can crash the race detector (see pause.For).
				response.ContentLength, response.Body = 0, flushingBody{response.Body, http.NewResponseController(w)}
			}
			return router.ConfirmHeeded(method, r, response)
		},
	}
	relay.ServeHTTP(w, r)
	return account == callers, statusOf(err).Err()
}

// readInTime reads the whole reply to a change that has a deadline. That could otherwise pass once
// the reply had begun, and leave the caller with no status.
func readInTime(ctx context.Context, response *http.Response) error {
	if _, bounded := ctx.Deadline(); !bounded {
		return nil
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if err != nil {
		return cmp.Or(ctx.Err(), error(fault.Unavailable("the write may or may not be saved, since the node's reply broke off: %v", err)))
	}
	response.Body = io.NopCloser(bytes.NewReader(reply))
	return nil
}

func rewrite(method string, r *httputil.ProxyRequest) {
	outcome.NameHTTP(method, r.Out.Header)
	r.Out.URL.RawQuery = r.In.URL.RawQuery
	for _, name := range []string{"Expect", "Upgrade", "Connection"} { // These are for the proxy's own port.
		r.Out.Header.Del(name)
	}
}

// flushingBody is a streamed response. All that has been passed on is sent before each wait for more.
type flushingBody struct {
	io.ReadCloser
	caller *http.ResponseController
}

func (b flushingBody) Read(into []byte) (int, error) {
	if err := b.caller.Flush(); err != nil {
		return 0, err
	}
	return b.ReadCloser.Read(into)
}

// patientBody fails if its caller stalls, as a node's does.
type patientBody struct {
	io.ReadCloser

	mu sync.Mutex // guards control
	// control is nil once the handler has returned, after which the transport may still read.
	control *http.ResponseController
}

func (b *patientBody) Read(into []byte) (int, error) {
	b.setDeadline(time.Now().Add(budget.Patience))
	n, err := b.ReadCloser.Read(into)
	if b.hasEnded() { // Some of the body may have been discarded, so no node may get the rest.
		return 0, http.ErrBodyReadAfterClose
	}
	if err == nil || errors.Is(err, io.EOF) {
		b.setDeadline(time.Time{}) // One left set would end a long response.
	}
	return n, err
}

func (b *patientBody) setDeadline(deadline time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.control != nil {
		_ = b.control.SetReadDeadline(deadline) // Over HTTP/2 the port has its own.
	}
}

func (b *patientBody) hasEnded() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.control == nil
}

func (b *patientBody) end() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.control = nil
}

// prepareBody keeps a small request, so that it can be sent again. Any other is passed on as it arrives.
// It returns the way to the nodes.
func prepareBody(r *http.Request, method string, grant *budget.Grant, nodes *router.Router) (http.RoundTripper, error) {
	if methods.Of(method).Memory == budget.Imports && r.ContentLength > 0 {
		r.ContentLength = -1 // Otherwise the node would take the last byte for the end.
	}
	switch sized := r.ContentLength >= 0; {
	case r.ContentLength == 0 && !onlyReads(method):
		return nodes, grant.Await(r.Context(), webCallBytes)
	case !sized || r.ContentLength > maxKeptBodyBytes:
		if !onlyReads(method) {
			r.Body = confirmedBody{r.Body, r.Context(), sized}
		}
		return nodes, grant.Await(r.Context(), webCallBytes)
	}
	if err := grant.Await(r.Context(), webCallBytes+int(r.ContentLength)); err != nil {
		return nil, err
	}
	body := make([]byte, r.ContentLength)
	_, err := io.ReadFull(r.Body, body)
	if !onlyReads(method) {
		return router.KeptChange{Router: nodes, Body: body}, err
	}
	r.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
	return nodes, err
}

// confirmedBody is that of a change. It gives nothing once its caller has hung up. One of no stated size ends only if
// its end is not the start of a cancellation, since a node commits an import then.
type confirmedBody struct {
	io.ReadCloser
	ctx   context.Context
	sized bool
}

func (b confirmedBody) Read(into []byte) (int, error) {
	n, err := b.ReadCloser.Read(into)
	if gone := hangup.Check(b.ctx); gone != nil {
		return 0, gone
	}
	if !b.sized && errors.Is(err, io.EOF) {
		err = cmp.Or(front.ConfirmEnd(b.ctx), err)
	}
	return n, err
}

func statusOf(err error) *status.Status {
	if s, ok := status.FromError(err); ok {
		return s
	}
	return fault.From(err).GRPCStatus()
}

// writeError reports the proxy's own refusal in the form that a node's has.
func writeError(w http.ResponseWriter, err error) {
	s := statusOf(err)
	body, _ := protojson.MarshalOptions{EmitUnpopulated: true}.Marshal(s.Proto()) // The status line says enough by itself.
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(runtime.HTTPStatusFromCode(s.Code()))
	_, _ = w.Write(body)
}
