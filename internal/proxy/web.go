package proxy

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/server/api"
	"quillhouse.example/pemba/internal/server/console"
	"quillhouse.example/pemba/internal/server/front"
	"quillhouse.example/pemba/internal/server/gateway"
)

const (
	// maxKeptBodyBytes is the largest request that is kept for another try.
	maxKeptBodyBytes = 256 << 10
	// webCallBytes is the buffers of one request and of its connection to a node.
	webCallBytes = 64 << 10
	// webIdleTime is well within the time after which a node closes an idle connection.
	webIdleTime = 30 * time.Second
	// maxIdleWebConns is for each node.
	maxIdleWebConns = 64
)

// Probes returns the paths that the proxy answers itself. They need no key, and hold no API.
func (p *Proxy) Probes() *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc(console.LivePattern, console.Live)
	mux.Handle("GET /metrics", p.metrics())
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, r *http.Request) {
		if !p.serving.Load() || p.stopping.Err() != nil {
			writeError(w, r, fault.Unavailable("the proxy is stopping, or no node says that it can answer"))
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(w, `{"status":"SERVING"}`+"\n")
	})
	return mux
}

func newTransport(c Config) *http.Transport {
	return &http.Transport{
		TLSClientConfig: c.Nodes.TLS, DisableCompression: true, IdleConnTimeout: webIdleTime, MaxIdleConnsPerHost: maxIdleWebConns,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return c.Dial(ctx, address) },
	}
}

// newWeb passes every other path to a node as it came, so the proxy need not know what the nodes serve.
func (p *Proxy) newWeb() http.HandlerFunc {
	own := p.Probes()
	gateway.AddDescriptions(own)
	relay := &httputil.ReverseProxy{
		Rewrite:   func(r *httputil.ProxyRequest) { r.Out.URL.RawQuery = r.In.URL.RawQuery },
		Transport: toNodes{p}, ErrorHandler: writeError, ErrorLog: slog.NewLogLogger(p.log.Handler(), slog.LevelDebug),
	}
	return func(w http.ResponseWriter, r *http.Request) {
		if handler, pattern := own.Handler(r); pattern != "" {
			handler.ServeHTTP(w, r)
			return
		}
		method := gateway.MethodOf(r.URL.Path)
		kind, _ := api.Classify(method)
		grant := p.memory.Open(callers, kind)
		defer grant.Close()
		r = r.WithContext(r.Context()) // The server's own request must keep its body.
		if err := prepareBody(r, method, grant); err != nil {
			writeError(w, r, err)
			return
		}
		relay.ServeHTTP(w, r)
	}
}

// prepareBody keeps a small request that only reads, so that it can be sent again. Any other is passed on as it arrives.
func prepareBody(r *http.Request, method string, grant *budget.Grant) error {
	if kind, _ := api.Classify(method); kind == budget.Imports && r.ContentLength > 0 {
		r.ContentLength = -1 // Otherwise the node would take the last byte for the end.
	}
	sized := r.ContentLength >= 0
	if !sized && !onlyReads(method) {
		r.Body = confirmedBody{r.Body, r.Context()}
	}
	if !sized || r.ContentLength > maxKeptBodyBytes || !onlyReads(method) {
		return grant.Await(r.Context(), webCallBytes)
	}
	if err := grant.Await(r.Context(), webCallBytes+int(r.ContentLength)); err != nil {
		return err
	}
	body := make([]byte, r.ContentLength)
	r.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
	_, err := io.ReadFull(r.Body, body)
	return err
}

// confirmedBody ends only if its end is not the start of a cancellation, since a node commits an import then.
type confirmedBody struct {
	io.ReadCloser
	ctx context.Context
}

func (b confirmedBody) Read(into []byte) (int, error) {
	n, err := b.ReadCloser.Read(into)
	if errors.Is(err, io.EOF) {
		err = cmp.Or(front.ConfirmEnd(b.ctx), err)
	}
	return n, err
}

// toNodes sends each request by the router of its own key.
type toNodes struct{ *Proxy }

func (p toNodes) RoundTrip(r *http.Request) (_ *http.Response, err error) {
	defer p.count("HTTP", &err)
	k, err := p.keys.acquire(front.Bearer(r.Header.Get("Authorization")))
	if err != nil {
		return nil, err
	}
	defer k.release()
	response, err := k.RoundTrip(p.transport, r)
	if err == nil {
		err = router.ConfirmAssumed(gateway.MethodOf(r.URL.Path), r, response)
	}
	if err != nil {
		return nil, statusOf(err).Err()
	}
	response.Header.Del(front.RequestID) // The proxy's own port repeats it.
	return response, nil
}

func statusOf(err error) *status.Status {
	if s, ok := status.FromError(err); ok {
		return s
	}
	return fault.From(err).GRPCStatus()
}

// writeError reports the proxy's own refusal in the form that a node's has.
func writeError(w http.ResponseWriter, _ *http.Request, err error) {
	s := statusOf(err)
	body, _ := protojson.MarshalOptions{EmitUnpopulated: true}.Marshal(s.Proto()) // The status line says enough by itself.
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(runtime.HTTPStatusFromCode(s.Code()))
	_, _ = w.Write(body)
}
