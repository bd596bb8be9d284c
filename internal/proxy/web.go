package proxy

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"

	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/server/api"
	"quillhouse.example/pemba/internal/server/console"
	"quillhouse.example/pemba/internal/server/gateway"
)

// newWeb serves the JSON API with the nodes' own gateway, so its calls take the same way as any others.
func (p *Proxy) newWeb(nodes router.Config, memory *budget.Budget) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc(console.LivePattern, console.Live)
	mux.Handle("GET /metrics", p.metrics())
	json := gateway.New(gateway.Config{
		Register: p.register, Authenticate: func(string) error { return nil }, MaxMessageBytes: api.MaxMessageBytes,
		Open: func(_, method string) *budget.Grant {
			kind, _ := describe(method)
			return memory.Open(callers, kind)
		},
	})
	mux.Handle("/v1/", json)
	mux.Handle("/healthz", json)
	mux.Handle("/", p.passConsole(nodes))
	return mux
}

// Probes returns the part of the proxy's HTTP that an orchestrator and a scraper need, which holds no API.
func (p *Proxy) Probes() http.Handler {
	mux := http.NewServeMux()
	for _, pattern := range []string{console.LivePattern, "GET /healthz", "GET /metrics"} {
		mux.Handle(pattern, p.web)
	}
	return mux
}

// passConsole passes on the HTTP that is no part of the API, such as the status page.
func (p *Proxy) passConsole(nodes router.Config) http.HandlerFunc {
	transport := &http.Transport{
		TLSClientConfig: nodes.TLS, DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return nodes.Dial(ctx, address) },
	}
	return func(w http.ResponseWriter, r *http.Request) {
		address, secure, ok := p.router.Healthy()
		if !ok {
			http.Error(w, "no node can be reached", http.StatusServiceUnavailable)
			return
		}
		toNode := func(r *httputil.ProxyRequest) {
			r.Out.Host, r.Out.URL.Host, r.Out.URL.Scheme = address, address, "http"
			if secure {
				r.Out.URL.Scheme = "https"
			}
		}
		(&httputil.ReverseProxy{Rewrite: toNode, Transport: transport, ErrorLog: slog.NewLogLogger(p.log.Handler(), slog.LevelDebug)}).ServeHTTP(w, r)
	}
}
